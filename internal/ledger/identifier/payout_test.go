package identifier

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The ledger stores these IDs, so no change to the helpers of NormalizeName may alter them.
func TestNamesKeepTheIDsOfReleasedVersions(t *testing.T) {
	for name, normalized := range map[string]string{
		" 2027-W02_north:*": "2027 w02 north", "الأسبوع ٢، الشمال": "الأسبوع 2, الشمال", "کمک\u200cهای\u00a0۲": "کمکهای 2", "Ｗ１．２，É/(a)": "w1.2,é/(a)",
		ConvertFormat1Name("الأسبوع ٢، الشمال"): "الأسبوع 2، الشمال", ConvertFormat1Name("a, b"): "a, b", "id:12": "id 12",
		"id:0123456789abcdef": "id 0123456789abcdef", "a, b (0.1.0)": "a, b (0.1.0)", ConvertFormat1Name("A\u060c_b- "): "a\u060c b",
	} {
		if id := DerivePayoutID(name); id != ledger.DerivePayoutID(normalized) {
			t.Errorf("%q has the ID %x, expected that of %q", name, id, normalized)
		}
	}
}
