package payout

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// arabicComma is kept in an ID by version 0.1.0, and replaced by "," in later ones.
	arabicComma = "\u060c"
	// format1Suffix ends a name with an arabicComma that denotes the ID of version 0.1.0.
	format1Suffix = " (0.1.0)"
)

// printedID matches a normalized name that has the form in which commands print a payout's ID.
var printedID = regexp.MustCompile(`^(payout )?id [0-9a-f]{16}$`)

// DeriveID returns the ledger's id for a payout name. Letter case and spacing are ignored, because a name that is
// typed differently would otherwise be a second payout to the same people.
func DeriveID(name string) ledger.PayoutID {
	const placeholder = "\uf8ff" // normalizeName keeps a private-use character.
	normalized, hasSuffix := strings.CutSuffix(normalizeName(strings.ReplaceAll(name, arabicComma, placeholder)), format1Suffix)
	if hasSuffix && strings.Contains(name, arabicComma) {
		return ledger.DerivePayoutID(strings.ReplaceAll(normalized, placeholder, arabicComma))
	}
	return ledger.DerivePayoutID(normalizeName(name))
}

// ConvertFormat1Name returns a name for the ID that version 0.1.0 derived from name.
func ConvertFormat1Name(name string) string {
	if !strings.Contains(name, arabicComma) {
		return name
	}
	return name + format1Suffix
}

// IsFormat1Name reports whether name denotes an ID of version 0.1.0 that later versions derive differently.
func IsFormat1Name(name string) bool {
	return DeriveID(name) != ledger.DerivePayoutID(normalizeName(name))
}

// CheckNewName refuses a printed ID as the name of a new payout, which would pay the rows of the payout with that ID again.
func CheckNewName(name string) error {
	if printedID.MatchString(normalizeName(name)) {
		return fmt.Errorf("payout name %q has the form of an ID, which only --repeats takes; pass the payout's name, or a new one such as 2027-w02", name)
	}
	return nil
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
