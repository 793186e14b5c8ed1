package wallet

import (
	"os"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
)

func TestWalletClaimsThePayoutsMoneyOnlyIfEveryPayoutIsFunded(t *testing.T) {
	for release, isFunded := range map[string]bool{"8338c1c": false, "f4269c2": false, "518807f": true} {
		genesis, err := os.ReadFile("../../test/fixtures/" + release + "/validator/genesis.json")
		if err != nil {
			t.Fatal(err)
		}
		network, err := client.NewNetwork(genesis)
		if err != nil {
			t.Fatal(err)
		}
		payment := client.Payment{
			Status: client.StatusConfirmed, PayoutID: []byte{1}, Rows: []client.Row{{Output: client.Output{Amount: 300}, Status: client.StatusConfirmed}},
		}
		snapshot := Snapshot{
			MayHaveUnfundedPayouts: network.MayHaveUnfundedPayouts(), Balance: client.Balance{Known: true, Amount: 700}, Payments: []client.Payment{payment},
		}
		detail, unlisted := snapshot.Summarize(payment).Detail, snapshot.FormatUnlisted()
		if strings.Contains(detail, "not yours") != isFunded || (unlisted != "") != isFunded {
			t.Errorf("on a network of %s the notice is %q and the unlisted amount %q", release, detail, unlisted)
		}
	}
}
