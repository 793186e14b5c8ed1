package payout

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/ledger"
)

// DeriveID returns the ledger's id for a payout name. Letter case and spacing are ignored, because a name that is
// typed differently would otherwise be a second payout to the same people.
func DeriveID(name string) ledger.PayoutID { return ledger.DerivePayoutID(normalizeName(name)) }

// CheckName refuses a name of which DeriveID ignores everything, such as an unset shell variable.
func CheckName(name string) error {
	if normalizeName(name) == "" {
		return fmt.Errorf("payout name is %q, expected one such as 2027-w02", name)
	}
	return nil
}
