package mobile

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/wallet"
)

type carriedListenerFunc func()

func (f carriedListenerFunc) OnCarried(string) { f() }

func TestListenerMayCallTheWallet(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openFundedWallet(t, n, 0), openFundedWallet(t, n, 1)
		var isCreated atomic.Bool
		hasReturned := make(chan struct{})
		seller.SetCarriedListener(carriedListenerFunc(sync.OnceFunc(func() {
			<-hasReturned // On the goroutine of Collect, this is a deadlock that synctest reports.
			must(seller.CreateSale(200))
			isCreated.Store(true)
		})))
		sale := decodeJSON[wallet.Sale](seller.CreateSale(100))
		payment := decodeJSON[client.Payment](buyer.Pay(must(buyer.NewOrderForRequest("bread", sale.Request, ""))))
		must(seller.Collect(sale.ID, payment.Code))
		close(hasReturned)
		n.WaitUntil("the listener's sale", isCreated.Load)
	})
}

func TestReplacedSessionAcknowledgesNoChange(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller := openFundedWallet(t, n, 1)
		sale := decodeJSON[wallet.Sale](seller.CreateSale(100))
		replaced := must(callSession(seller, false, func(session *wallet.Session) (*wallet.Session, error) {
			if seller.mutex.TryLock() {
				seller.mutex.Unlock()
				t.Error("Start can replace the session during a call")
			}
			return session, nil
		}))
		must(0, seller.Start(nil))
		requireKind(t, exportError(getError(replaced.CloseSale(sale.ID, ""))), "wallet_closed")
	})
}
