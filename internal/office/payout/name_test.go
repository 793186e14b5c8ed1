package payout

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestSimilarNames(t *testing.T) {
	for names, expected := range map[[2]string]bool{
		{"2027-w02", "2027-w2"}: true, {"2027-w2", "2027 W 002"}: true, {"2027-w02", "2027–W02"}: true, {"2027/1/8", "2027-01-08"}: true,
		{"Nord 2027.01", "nord2027-1"}: true, {"أسبوع ٢", "أسبوع 02"}: true, {"week 0", "week0"}: true,
		{"2027-w02", "2027-w03"}: false, {"2027-w02", "2027-w20"}: false, {"2027-1-12", "2027-11-2"}: false, {"w12", "w1-2"}: false,
		{"week 2", "week 2 b"}: false, {"week 2", strings.Repeat("a 1 ", 6)}: false,
	} {
		similar, found := FindSimilarName(names[1], []ledger.PayoutID{{1}, DeriveID(names[0])})
		if found != expected || found && DeriveID(similar) != DeriveID(names[0]) {
			t.Errorf("%q gave %q, %t; expected %t", names, similar, found, expected)
		}
	}
}

func TestNameMustNotBeEmpty(t *testing.T) {
	for name, isValid := range map[string]bool{"": false, "_ -": false, "w2": true} {
		if err := CheckName(name); (err == nil) != isValid {
			t.Errorf("%q gave %v", name, err)
		}
	}
}
