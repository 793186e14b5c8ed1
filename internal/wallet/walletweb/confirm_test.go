package walletweb

import (
	"net/url"
	"runtime"
	"sync"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// yieldingClient lets other goroutines run between the check for a repeat and the payment.
type yieldingClient struct{ wallet.Client }

func (c yieldingClient) Pay(order client.Order) (client.Payment, error) {
	for range 10_000 {
		runtime.Gosched()
	}
	return c.Client.Pay(order)
}

func TestConcurrentConfirmationsOfEqualPaymentsPayOnce(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.session.Client = yieldingClient{page.session.Client}
	var confirmations sync.WaitGroup
	for _, key := range []string{"a", "b", "c", "d"} {
		order := wallet.Order{Key: key, IsKeyNew: true, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}
		request := page.buildPost("confirm", url.Values{"draft": {page.drafts.add(draft{Order: order})}}, nil)
		confirmations.Go(func() { page.serveRequest(request) })
	}
	confirmations.Wait()
	page.requirePaymentCount(1)
}
