package reconcile

import (
	"bufio"
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

// The receipt of the payout precedes the fixture's roster change, and the other one follows it.
func TestReleasedReceiptsAndExportsVerify(t *testing.T) {
	for release, supply := range map[string]string{"8338c1c": "500.00", "f4269c2": "500.00", "518807f": "699.00", "406d9f0": "4819.00", "05a2f72c": "5089.00"} {
		fixture := filepath.Join("../../../test/fixtures", release)
		genesis, err := chain.LoadGenesis(filepath.Join(fixture, "validator/genesis.json"))
		requireNoError(t, err)
		for name, expected := range map[string]string{
			"receipts/week.receipt":      "To account 100008: 100.00 XTS, paid",
			"receipts/confirmed.receipt": "To account 100105: 12.50 XTS, paid",
			"office/chain.export":        "closing " + supply + " XTS",
		} {
			data, err := os.ReadFile(filepath.Join(fixture, name))
			requireNoError(t, err)
			description, err := Verify(t.Context(), genesis, bufio.NewReader(bytes.NewReader(data)))
			if err != nil || !strings.Contains(description, expected) {
				t.Errorf("%s of %s gives %q and error %v, expected %q", name, release, description, err, expected)
			}
		}
	}
}
