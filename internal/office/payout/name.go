package payout

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/internal/ledger"
)

// maxSpellingCount bounds the search of FindSimilarName.
const maxSpellingCount = 1 << 18

// nameParts matches the numbers and the words of a normalised name.
var nameParts = regexp.MustCompile(`[0-9]+|[\pL\pM]+`)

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

// FindSimilarName returns a name that has one of ids, and differs from name only in separators and leading zeros. The
// ledger holds only a hash of each name, so the spellings are enumerated.
func FindSimilarName(name string, ids []ledger.PayoutID) (similar string, found bool) {
	isKnown := make(map[ledger.PayoutID]bool, len(ids))
	for _, id := range ids {
		isKnown[id] = true
	}
	parts, spellingCount := nameParts.FindAllString(normalizeName(name), -1), 0
	var search func(prefix string, index int) bool
	search = func(prefix string, index int) bool {
		if index == len(parts) {
			similar, found, spellingCount = strings.ReplaceAll(prefix, " ", "-"), isKnown[ledger.DerivePayoutID(prefix)], spellingCount+1
			return found || spellingCount == maxSpellingCount
		}
		separators, forms := []string{" ", "/", ".", "–", ""}, []string{parts[index]}
		if index == 0 {
			separators = []string{""}
		} else if isNumber(parts[index-1]) && isNumber(parts[index]) {
			separators = separators[:len(separators)-1] // 1-2 is not 12.
		}
		if digits := strings.TrimLeft(parts[index], "0"); isNumber(digits) && len(digits) <= 2 {
			forms = []string{digits, "0" + digits, "00" + digits}[:4-len(digits)]
		}
		return slices.ContainsFunc(separators, func(separator string) bool {
			return slices.ContainsFunc(forms, func(form string) bool { return search(prefix+separator+form, index+1) })
		})
	}
	if search("", 0); !found {
		return "", false
	}
	return similar, true
}

func isNumber(part string) bool { return part != "" && unicode.IsDigit(rune(part[0])) }
