package mobile

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

func TestForkedWalletStatesNoOutcome(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		forked := openFundedWallet(t, n, 0)
		must(0, forked.unlocked.GetClientConfig().Store.Commit(map[string][]byte{"fork": []byte("\x02" + `{"contradiction":"test"}`)}))
		requireKind(t, getError(forked.GetPayment("key")), "ledger_forked")
		requireKind(t, getError(forked.GetCarried("id")), "ledger_forked")
		requireKind(t, getError(forked.ListSales()), "ledger_forked")
		requireKind(t, getError(forked.CloseSale("id", "")), "ledger_forked")
		requireKind(t, getError(forked.Scan("text")), "ledger_forked")
	})
}
