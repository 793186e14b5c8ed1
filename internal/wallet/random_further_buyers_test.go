package wallet

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// furtherBuyerModel has few requests, which several buyers answer with valid, void and invalid codes.
type furtherBuyerModel struct {
	*saleModel
	// transfers holds the transfer of each sale that has been paid, by the sale's ID.
	transfers map[string]transferID
}

// checkPaidSales fails if a paid sale changes its ID or its transfer, if a transfer pays two sales or moved no money,
// or if a confirmed code pays no sale.
func (m *furtherBuyerModel) checkPaidSales() {
	current, isSpent := make(map[string]transferID), make(map[transferID]bool)
	for _, sale := range m.seller.ListSales() {
		if !sale.IsPaid {
			continue
		}
		id := transferID{sender: sale.GetPayer().GetIndex()}
		if sale.Accepted != nil {
			id.sequence = *sale.Accepted.Sequence
		} else {
			id.sequence = sale.Carried.Sequence
		}
		if isSpent[id] || !m.isCredited(id) {
			m.reportViolation("sale %s is paid by %+v, which is spent or moved no money", sale.ID, id)
		}
		current[sale.ID], isSpent[id] = id, true
	}
	for id, expected := range m.transfers {
		if actual, isPaid := current[id]; !isPaid || actual != expected {
			m.reportViolation("sale %s is paid (%t) by %+v, expected %+v", id, isPaid, actual, expected)
		}
	}
	for _, code := range m.seller.Client.ListCarried() {
		id := transferID{code.Sender.GetIndex(), code.Sequence}
		if code.Status == client.StatusConfirmed && !isSpent[id] {
			m.reportViolation("the code %+v of sale %s has paid nothing", id, code.SaleID)
		}
	}
	m.transfers = current
}

func (m *furtherBuyerModel) acceptArrival() {
	m.network.Require(m.seller.Client.RequestIncoming())
	time.Sleep(5 * phonenet.SlotLength)
	sales := slices.DeleteFunc(m.seller.ListSales(), func(sale Sale) bool { return len(sale.Arrivals) == 0 })
	if len(sales) > 0 {
		sale := pickElement(m.randomRun, sales)
		arrival := pickElement(m.randomRun, sale.Arrivals)
		_, err := m.seller.CloseSale(sale.ID, arrival.ID)
		m.logStep("accept", sale.ID, arrival.Sender, arrival.ID, err)
	}
}

func (m *furtherBuyerModel) runOperation() {
	sale, code := pickElement(m.randomRun, m.sales), pickElement(m.randomRun, m.codes)
	switch operation := m.random.IntN(20); {
	case operation < 1:
		m.createSale()
	case operation < 6:
		m.signCode(sale)
	case operation < 13:
		_, err := m.seller.CollectFromFurtherBuyer(code.payment.Code)
		m.logStep("collect", code.payment.SaleID, code.buyer.Account, err)
		time.Sleep(time.Duration(m.random.IntN(4)) * phonenet.SlotLength)
	case operation < 14:
		_, err := code.buyer.SendDirectly(code.payment.Key)
		m.logStep("send", code.payment.SaleID, code.buyer.Account, err)
	case operation < 15:
		order := Order{Key: time.Now().String(), Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}
		_, err := code.buyer.Pay(order)
		m.logStep("pay directly", code.buyer.Account, err)
	case operation < 17:
		m.acceptArrival()
	default:
		isFinal := func(carried client.Carried) bool { return carried.Status.IsFinal() }
		if open := slices.DeleteFunc(m.seller.Client.ListCarried(), isFinal); len(open) > 0 {
			discarded := pickElement(m.randomRun, open)
			m.logStep("discard", discarded.SaleID, discarded.Sender, m.seller.DiscardCarried(discarded.ID))
		}
	}
}

// A paid sale keeps its ID and its transfer, whichever codes of its request are collected or discarded.
func TestRandomFurtherBuyers(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		model := &furtherBuyerModel{saleModel: &saleModel{randomRun: run}}
		model.seller = openSession(run.T, buildPhoneConfig(run.network, 1), false)
		for _, account := range []uint32{2, 3} {
			config := buildPhoneConfig(run.network, account)
			original, invalid := openSession(run.T, config, false), openWithReplacedKey(run.T, config)
			config.Store = new(client.MemoryStore)
			model.buyers = append(model.buyers, original, invalid, openSession(run.T, config, true))
		}
		time.Sleep(2 * phonenet.SlotLength)
		model.createSale()
		model.signCode(model.sales[0])
		for range saleOperationCount {
			model.runOperation()
			model.checkPaidSales()
		}
	})
}
