package payout

import (
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
)

// idPrefix marks a name that is a payout's ID. The ledger has no name of a payout from before format 3.
const idPrefix = "id:"

// DeriveID returns the ledger's id for a payout name, or for a result of FormatID. Letter case and spacing are ignored,
// because a name that is typed differently would otherwise be a second payout to the same people.
func DeriveID(name string) ledger.PayoutID {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(strings.TrimSpace(name)), idPrefix)
	if id, err := hex.DecodeString(digits); hasPrefix && err == nil && len(id) == len(ledger.PayoutID{}) {
		return ledger.PayoutID(id)
	}
	return ledger.DerivePayoutID(normalizeName(name))
}

// FormatID returns a name for which DeriveID gives id.
func FormatID(id ledger.PayoutID) string { return fmt.Sprintf("%s%x", idPrefix, id) }

// ConvertFormat1Name returns a name for the ID that version 0.1.0 derived from name. That version kept the Arabic comma.
func ConvertFormat1Name(name string) string {
	const arabicComma, placeholder = "\u060c", "\uf8ff" // normalizeName keeps a private-use character.
	if !strings.Contains(name, arabicComma) {
		return name
	}
	normalized := normalizeName(strings.ReplaceAll(name, arabicComma, placeholder))
	return FormatID(ledger.DerivePayoutID(strings.ReplaceAll(normalized, placeholder, arabicComma)))
}

// ResolveName returns ConvertFormat1Name of name if hasPayout holds only for that ID, and otherwise name.
func ResolveName(name string, hasPayout func(ledger.PayoutID) bool) string {
	if converted := ConvertFormat1Name(name); converted != name && !hasPayout(DeriveID(name)) && hasPayout(DeriveID(converted)) {
		return converted
	}
	return name
}

// CheckName refuses a name of which DeriveID ignores everything, such as an unset shell variable.
func CheckName(name string) error {
	if normalizeName(name) == "" {
		return fmt.Errorf("payout name is %q, expected one such as 2027-w02", name)
	}
	return nil
}
