package wallet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// transferID identifies a transaction on the ledger.
type transferID struct {
	sender   uint32
	sequence uint64
}

type signedCode struct {
	buyer   *Session
	payment client.Payment
}

// saleModel is a seller who gives goods whenever a sale turns paid.
type saleModel struct {
	*randomRun
	config client.Config
	seller *Session
	buyers []*Session
	sales  []Sale
	codes  []signedCode
	// paidSales holds the IDs of the sales that were paid at the previous check.
	paidSales map[string]bool
	isSpent   map[transferID]bool
}

const saleOperationCount = 50

func (m *saleModel) isCredited(id transferID) bool {
	return slices.ContainsFunc(m.network.ListExecuted(id.sender), func(executed ledger.ExecutedTransaction) bool {
		return executed.Sequence == id.sequence && slices.Equal(executed.Outcomes, []ledger.Outcome{ledger.OutcomeConfirmed})
	})
}

// checkSales fails if a sale turns paid without a transfer of its own, or if a credited code pays no sale.
func (m *saleModel) checkSales() {
	paidSales := make(map[string]bool)
	for _, sale := range m.seller.ListSales() {
		id := transferID{sender: sale.GetPayer().GetIndex()}
		if sale.Carried != nil {
			id.sequence = sale.Carried.Sequence
		} else if sale.Accepted != nil {
			id.sequence = *sale.Accepted.Sequence
		}
		if sale.IsPaid && !m.paidSales[sale.ID] {
			if m.isSpent[id] || !m.isCredited(id) {
				m.reportViolation("sale %s is paid by %+v, which is spent or moved no money", sale.ID, id)
			}
			m.isSpent[id] = true
		}
		if sale.Carried != nil && !sale.IsOpen() && m.isCredited(id) && !m.isSpent[id] {
			m.reportViolation("the code %+v of sale %s has paid nothing", id, sale.ID)
		}
		paidSales[sale.ID] = sale.IsPaid
	}
	m.paidSales = paidSales
}

func (m *saleModel) createSale() {
	sale := must(m.seller.CreateSale(pickElement(m.randomRun, []uint64{0, 5, 5, 7})))
	m.sales = append(m.sales, sale)
	m.logStep("create", sale.ID, sale.Amount)
}

func (m *saleModel) signCode(sale Sale) {
	buyer, amountText := pickElement(m.randomRun, m.buyers), ""
	if sale.Amount == 0 {
		amountText = pickElement(m.randomRun, []string{"0.05", "0.07"})
	}
	if payment, err := buyer.Pay(must(ParseOrder(testCurrency, sale.Request, amountText))); err == nil {
		m.codes = append(m.codes, signedCode{buyer, payment})
		m.logStep("sign", sale.ID, buyer.Account, payment.Rows[0].Amount)
	}
}

func (m *saleModel) showCode(code signedCode) {
	var err error
	if m.random.IntN(2) == 0 {
		_, err = m.seller.Carry(code.payment.Code)
	} else {
		_, err = m.seller.CollectFromFurtherBuyer(code.payment.Code)
	}
	m.logStep("show", code.payment.SaleID, code.buyer.Account, err)
	if m.random.IntN(4) > 0 {
		time.Sleep(3 * phonenet.SlotLength)
	}
}

func (m *saleModel) acceptArrival() {
	m.network.Require(m.seller.Client.RequestIncoming())
	time.Sleep(5 * phonenet.SlotLength)
	m.checkSales()
	sales := slices.DeleteFunc(m.seller.ListSales(), func(sale Sale) bool { return len(sale.Arrivals) == 0 })
	if len(sales) > 0 {
		sale := pickElement(m.randomRun, sales)
		arrival := pickElement(m.randomRun, sale.Arrivals)
		_, err := m.seller.CloseSale(sale.ID, arrival.ID)
		m.logStep("accept", sale.ID, arrival.Sender, arrival.ID, err)
	}
}

func (m *saleModel) runOperation() {
	sale, code := pickElement(m.randomRun, m.sales), pickElement(m.randomRun, m.codes)
	switch operation := m.random.IntN(20); {
	case operation < 3:
		m.createSale()
	case operation < 6:
		m.signCode(sale)
	case operation < 10:
		m.showCode(code)
	case operation < 12:
		_, err := code.buyer.SendDirectly(code.payment.Key)
		m.logStep("send", code.payment.SaleID, code.buyer.Account, err)
	case operation < 13:
		_, err := code.buyer.Pay(Order{Key: fmt.Sprint(len(m.steps)), Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}})
		m.logStep("pay directly", code.buyer.Account, err)
	case operation < 16:
		m.acceptArrival()
	case operation < 17:
		if carried := m.seller.Client.ListCarried(); len(carried) > 0 {
			discarded := pickElement(m.randomRun, carried)
			m.logStep("discard", discarded.SaleID, discarded.Sender, m.seller.DiscardCarried(discarded.ID))
		}
	case operation < 18:
		_, err := m.seller.CloseSale(sale.ID, "")
		m.logStep("close", sale.ID, err)
	case operation < 19:
		m.logStep("prune")
		pruneSales(m.seller)
	default:
		m.logStep("reopen")
		m.network.Require(m.seller.Client.Close())
		m.seller = openSession(m.T, m.config, false)
	}
}

// No sequence of codes, direct payments, acceptances, discards, pruning and reopens lets one transfer pay twice.
func TestRandomSales(t *testing.T) {
	runSeeds(t, func(run *randomRun) {
		model := &saleModel{randomRun: run, config: buildPhoneConfig(run.network, 1), isSpent: map[transferID]bool{}}
		model.config.HistoryLimit = pickElement(run, []int{1, 2, client.DefaultHistoryLimit})
		model.seller = openSession(run.T, model.config, false)
		for _, account := range []uint32{2, 3} {
			model.buyers = append(model.buyers, openSession(run.T, buildPhoneConfig(run.network, account), false))
		}
		time.Sleep(2 * phonenet.SlotLength)
		model.createSale()
		model.signCode(model.sales[0])
		for range saleOperationCount {
			model.runOperation()
			model.checkSales()
		}
	})
}
