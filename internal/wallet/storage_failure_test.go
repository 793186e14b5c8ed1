package wallet

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// fullStore fails every commit once isFull is set.
type fullStore struct {
	client.Store
	isFull atomic.Bool
}

func (s *fullStore) Commit(changes map[string][]byte) error {
	if s.isFull.Load() {
		return errors.New("the disk is full")
	}
	return s.Store.Commit(changes)
}

func TestStorageFailureIsNotReportedAsNoSignal(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		s.Require(s.seller.Client.Close())
		store := &fullStore{Store: s.config.Store}
		s.config.Store = store
		s.seller = openSession(s.t, s.config, false)
		s.readIncoming()
		sale := must(s.seller.CreateSale(5))
		code := must(s.seller.Collect(sale.ID, signSaleCode(s.buyer, sale).Code)).Carried
		payment := must(s.seller.Pay(Order{Key: "own", Outputs: []ledger.Output{{Recipient: 2, Amount: 1}}}))
		store.isFull.Store(true)
		s.WaitUntil("the client stops", client.RepeatWindow, func() bool { return !s.seller.Client.GetHealth().Ready })

		overview := s.seller.GetOverview()
		for name, text := range map[string]string{
			"sale": overview.DescribeSale(s.getSale(sale)).Detail, "code": overview.DescribeCarried(*code).Detail,
			"payment": overview.Summarize(payment).Detail, "connection": overview.DescribeConnection(),
		} {
			if !strings.Contains(text, "could not save") || strings.Contains(text, "signal") {
				s.t.Errorf("the %s reads %q, expected the storage failure", name, text)
			}
		}
		if _, err := s.seller.SendDirectly(payment.Key); !errors.Is(err, client.ErrStorage) {
			s.t.Errorf("SendDirectly returned %v, expected ErrStorage", err)
		}
	})
}
