package walletweb

import (
	"net/http"
	"slices"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

// homeRowCount is the length of each list on the home page.
const homeRowCount = 3

// liveUpdateHeader marks the requests by which live.js updates a page that the user has already opened.
const liveUpdateHeader = "Live-Update"

// historyView holds the lists, newest first.
type historyView struct {
	unacceptedView
	// These have no outcome yet.
	OpenPayments []wallet.Summary
	OpenSales    []saleRow
	OpenCarried  []client.Carried
	HiddenCount  int    // of open items beyond the limit
	OpenTotal    uint64 // of the open rows, which the balance may not reflect
	SoldTotal    uint64 // of the paid sales that are newer than the balance

	Payments []wallet.Summary
	Incoming []client.IncomingPayment
	Debits   []client.IncomingPayment // by the office
	Unlisted string                   // what makes complete lists add up to the balance
	Sales    []saleRow
}

type saleRow struct {
	wallet.Sale
	wallet.Notice
	Total string
}

func buildSaleRow(snapshot wallet.Snapshot, sale wallet.Sale) saleRow {
	row := saleRow{Sale: sale, Notice: snapshot.DescribeSale(sale), Total: snapshot.FormatAmount(sale.GetAmount())}
	if sale.GetAmount() == 0 {
		row.Total = snapshot.Catalogue.Format("sale.any_amount")
	}
	return row
}

// appendLimited appends value unless values has limit elements, and then adds 1 to hiddenCount.
func appendLimited[T any](values []T, value T, limit int, hiddenCount *int) []T {
	if len(values) == limit {
		*hiddenCount++
		return values
	}
	return append(values, value)
}

func (s *Server) buildHistory(snapshot wallet.Snapshot, limit int) historyView {
	view := historyView{
		unacceptedView: unacceptedView{Unaccepted: wallet.ListUnacceptedPayments(snapshot.Sales)},
	}
	if limit > homeRowCount {
		view.Unlisted = snapshot.FormatUnlisted()
	}
	for _, incoming := range snapshot.Incoming {
		if incoming.IsDebit() && len(view.Debits) < limit {
			view.Debits = append(view.Debits, incoming)
		} else if !incoming.IsDebit() && len(view.Incoming) < limit {
			view.Incoming = append(view.Incoming, incoming)
		}
	}
	for _, payment := range slices.Backward(snapshot.Payments) {
		if !payment.Status.IsFinal() {
			view.OpenPayments = appendLimited(view.OpenPayments, snapshot.Summarize(payment), limit, &view.HiddenCount)
			view.OpenTotal += sumOpenRows(payment)
		} else if len(view.Payments) < limit {
			view.Payments = append(view.Payments, snapshot.Summarize(payment))
		}
	}
	for _, sale := range slices.Backward(snapshot.Sales) {
		if sale.IsOpen() {
			view.OpenSales = appendLimited(view.OpenSales, buildSaleRow(snapshot, sale), limit, &view.HiddenCount)
		} else if !sale.IsClosed && len(view.Sales) < limit {
			view.Sales = append(view.Sales, buildSaleRow(snapshot, sale))
		}
	}
	for _, carried := range slices.Backward(s.session.Client.ListCarried()) {
		if carried.SaleID == "" && !carried.Status.IsFinal() {
			view.OpenCarried = appendLimited(view.OpenCarried, carried, limit, &view.HiddenCount)
		}
	}
	return view
}

// sumOpenRows returns how much of this account's own money payment may still move.
func sumOpenRows(payment client.Payment) (total uint64) {
	for _, row := range payment.Rows {
		if !row.Status.IsFinal() && len(payment.PayoutID) == 0 {
			total += row.Amount
		}
	}
	return total
}

// showHistory returns the handler of a page with lists of up to limit rows. Viewing reads local state, and causes a
// query only for a sale that is new or just paid.
func (s *Server) showHistory(name string, limit int) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		snapshot := s.session.GetSnapshot()
		snapshot.Catalogue = s.selectCatalogue(request)
		view := s.buildHistory(snapshot, limit)
		var err error
		if len(view.OpenSales) > 0 {
			_, err = s.session.WatchSale(view.OpenSales[0].Sale)
		}
		if err == nil {
			view.SoldTotal, err = s.session.RefreshAfterSales(snapshot.Sales)
		}
		if err != nil {
			s.renderError(writer, request, err)
			return
		}
		s.renderPage(writer, request, name, view)
	}
}

// showHome starts a poll when the user opens the page, but not when its script updates it.
func (s *Server) showHome(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get(liveUpdateHeader) == "" {
		if err := s.session.StartPoll(); err != nil {
			s.renderError(writer, request, err)
			return
		}
	}
	s.showHistory("home", homeRowCount)(writer, request)
}

func (s *Server) requestRefresh(writer http.ResponseWriter, _ *http.Request) {
	s.redirectOrFail(writer, s.session.Client.RequestIncoming(), "")
}

func (s *Server) signBalanceCode(writer http.ResponseWriter, _ *http.Request) {
	code, err := s.session.SignQueryCode()
	s.redirectToDraft(writer, "balance-code", draft{Code: code}, err)
}

// takeOver stores the request for the wallet's own signal. Without one, it also offers a code.
func (s *Server) takeOver(writer http.ResponseWriter, _ *http.Request) {
	var err error
	if !s.session.IsOffline {
		err = s.session.Client.TakeOver()
	}
	if health := s.session.Client.GetHealth(); err != nil || health.Ready || !health.IsTakingOver {
		s.redirectOrFail(writer, err, "")
		return
	}
	code, err := s.session.SignTakeoverCode()
	s.redirectToDraft(writer, "balance-code", draft{Code: code}, err)
}

func (s *Server) showBalanceCode(writer http.ResponseWriter, request *http.Request) {
	if s.drafts.find(request).ID == "" {
		s.renderError(writer, request, errExpiredDraft)
		return
	}
	s.renderPage(writer, request, "balance-code", nil)
}
