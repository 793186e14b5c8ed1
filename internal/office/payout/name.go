package payout

import (
	"fmt"
	"regexp"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

// printedID matches a normalized name that has the form in which commands print a payout's ID.
var printedID = regexp.MustCompile(`^(payout )?id [0-9a-f]{16}$`)

// CheckNewName refuses a printed ID as the name of a new payout, which would pay the rows of the payout with that ID again.
func CheckNewName(name string) error {
	if printedID.MatchString(identifier.NormalizeName(name)) {
		return fmt.Errorf("payout name %q has the form of an ID, which only --repeats takes; pass the payout's name, or a new one such as 2027-w02", name)
	}
	return nil
}

// ResolveName returns identifier.ConvertFormat1Name of name if hasPayout holds only for that ID, and otherwise name.
func ResolveName(name string, hasPayout func(ledger.PayoutID) bool) string {
	if converted := identifier.ConvertFormat1Name(name); converted != name && !hasPayout(identifier.DerivePayoutID(name)) && hasPayout(identifier.DerivePayoutID(converted)) {
		return converted
	}
	return name
}

// CheckName refuses a name of which identifier.DerivePayoutID ignores everything, such as an unset shell variable.
func CheckName(name string) error {
	if identifier.NormalizeName(name) == "" {
		return fmt.Errorf("payout name is %q, expected one such as 2027-w02", name)
	}
	return nil
}
