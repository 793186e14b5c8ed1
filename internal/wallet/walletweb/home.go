package walletweb

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

// homeRowCount is the length of each list on the home page.
const homeRowCount = 3

// historyView holds the lists, newest first.
type historyView struct {
	Open      []wallet.Summary // payments without an outcome
	OpenTotal uint64           // of their open rows, which the balance may not reflect
	Payments  []wallet.Summary
	Incoming  []client.IncomingPayment
	Sales     []wallet.Sale // with a scanned code
	Others    []client.OtherPayment
}

func (s *Server) buildHistory(limit int) historyView {
	snapshot := s.session.GetSnapshot()
	view := historyView{Incoming: snapshot.Incoming[:min(len(snapshot.Incoming), limit)], Others: snapshot.OtherPayments[:min(len(snapshot.OtherPayments), limit)]}
	for _, payment := range slices.Backward(snapshot.Payments) {
		switch {
		case !payment.Status.IsFinal():
			if len(view.Open) < limit {
				view.Open = append(view.Open, snapshot.Summarize(payment))
			}
			for _, row := range payment.Rows {
				if !row.Status.IsFinal() {
					view.OpenTotal += row.Amount
				}
			}
		case len(view.Payments) < limit:
			view.Payments = append(view.Payments, snapshot.Summarize(payment))
		}
	}
	for _, sale := range slices.Backward(snapshot.Sales) {
		if sale.Carried != nil && len(view.Sales) < limit {
			view.Sales = append(view.Sales, sale)
		}
	}
	return view
}

// Viewing reads local state only. Only an open sale's page causes a query.
func (s *Server) showHome(writer http.ResponseWriter, request *http.Request) {
	s.renderPage(writer, request, "home", s.buildHistory(homeRowCount))
}

func (s *Server) showHistory(writer http.ResponseWriter, request *http.Request) {
	s.renderPage(writer, request, "history", s.buildHistory(client.DefaultMaxQueuedRows))
}

func (s *Server) requestRefresh(writer http.ResponseWriter, _ *http.Request) {
	s.redirectOrFail(writer, s.session.Client.RequestIncoming(), "")
}

func (s *Server) signBalanceCode(writer http.ResponseWriter, _ *http.Request) {
	code, err := s.session.Client.SignBalanceCode()
	s.redirectToDraft(writer, "balance-code", draft{Code: code}, err)
}

func (s *Server) showBalanceCode(writer http.ResponseWriter, request *http.Request) {
	if s.drafts.find(request).ID == "" {
		s.renderError(writer, errExpiredDraft)
		return
	}
	s.renderPage(writer, request, "balance-code", nil)
}

func (s *Server) wipeWallet(writer http.ResponseWriter, request *http.Request) {
	if !strings.EqualFold(strings.TrimSpace(request.FormValue("confirmation")), "erase") {
		s.redirectToDraft(writer, "wipe", draft{}, errors.New("type the word erase to confirm"))
		return
	}
	if err := s.wipe(); err != nil {
		http.Error(writer, "The wallet has stopped, but it was not erased: "+err.Error(), http.StatusInternalServerError)
		return
	}
	writePage(writer, "wiped", page{})
}
