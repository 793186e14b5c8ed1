package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
)

// receivingClient has a fixed list of incoming payments.
type receivingClient struct {
	Client
	incoming []client.IncomingPayment
}

func (c receivingClient) ListIncoming() []client.IncomingPayment { return c.incoming }

func TestManyOpenSalesShareABoundedListOfArrivals(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		const count = 300
		receiving := receivingClient{Client: p.Client}
		var records []saleRecord
		for index := range uint64(count) {
			payment := client.IncomingPayment{Index: count - index, Kind: client.IncomingTransfer, Amount: 5, Height: 1}
			receiving.incoming = append(receiving.incoming, payment)
			records = append(records, saleRecord{ID: fmt.Sprint(index), Amount: 5, PhoneTime: time.Now()})
		}
		seller := &Session{Client: receiving, Network: p.Network, state: localState{Sales: records}}
		listedCount := 0
		for _, sale := range seller.ListSales() {
			listedCount += len(sale.Arrivals)
		}
		if ownCount := len(must(seller.GetSale("7")).Arrivals); listedCount == 0 || listedCount > maxListedArrivals || ownCount != count {
			t.Errorf("the list has %d arrivals and one sale %d, expected 1 to %d and %d", listedCount, ownCount, maxListedArrivals, count)
		}
	})
}
