package identifier

import (
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

const (
	// arabicComma is kept in an ID by version 0.1.0, and replaced by "," in later ones.
	arabicComma = "\u060c"
	// format1Suffix ends a name with an arabicComma that denotes the ID of version 0.1.0.
	format1Suffix = " (0.1.0)"
)

// DerivePayoutID returns the ledger's id for a payout name. Letter case and spacing are ignored, because a name that is
// typed differently would otherwise be a second payout to the same people.
func DerivePayoutID(name string) ledger.PayoutID {
	const placeholder = "\uf8ff" // NormalizeName keeps a private-use character.
	normalized, hasSuffix := strings.CutSuffix(NormalizeName(strings.ReplaceAll(name, arabicComma, placeholder)), format1Suffix)
	if hasSuffix && strings.Contains(name, arabicComma) {
		return ledger.DerivePayoutID(strings.ReplaceAll(normalized, placeholder, arabicComma))
	}
	return ledger.DerivePayoutID(NormalizeName(name))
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
	return DerivePayoutID(name) != ledger.DerivePayoutID(NormalizeName(name))
}

// NormalizeName returns name in lower case, with ASCII digits and one space between words. The ledger stores IDs that
// are derived from the result, so it must never change.
func NormalizeName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(norm.NFKC.String(amount.NormalizeDigits(name))), func(character rune) bool {
		return strings.ContainsRune(" _-:*", character)
	}), " ")
}
