package walletweb

import (
	"net/http"
	"strings"

	"github.com/bilvana/mixledger/internal/wallet"
)

func (s *Server) createSale(writer http.ResponseWriter, request *http.Request) {
	var value uint64
	var err error
	if text := request.FormValue("amount"); strings.TrimSpace(text) != "" {
		value, err = wallet.ParseAmount(s.session.Currency, text)
	}
	if err != nil {
		s.redirectToDraft(writer, "request", draft{Form: request.Form}, err)
		return
	}
	sale, err := s.session.CreateSale(value)
	s.redirectOrFail(writer, err, "sale", "id", sale.ID)
}

// unacceptedView is the data of the template "unaccepted".
type unacceptedView struct {
	Unaccepted []wallet.UnacceptedPayment
	OpenSaleID string // of the sale on the screen, if it waits for money
}

type saleView struct {
	unacceptedView
	wallet.Sale
	wallet.Notice
	IsWatching bool
}

func (s *Server) showSale(writer http.ResponseWriter, request *http.Request) {
	sale, err := s.session.PollSale(request.FormValue("id"))
	overview := s.getOverview(request)
	sale.IsRescanned = request.FormValue("again") == sale.GetPaymentID()
	view := saleView{Sale: sale, Notice: overview.DescribeSale(sale)}
	if view.Unaccepted = sale.PaymentsOfOtherSales; !sale.IsPaid {
		view.OpenSaleID = sale.ID
	}
	// The seller expects money for the sale that they came from, and must not take this one's "Paid" for that.
	if request.FormValue("from") != "" && view.Tone == wallet.ToneSuccess {
		view.Tone, view.Headline = wallet.ToneWarning, overview.Catalogue.Format("status.other_sale")
	}
	if err == nil {
		view.IsWatching, err = s.session.WatchSale(sale)
	}
	if err == nil {
		_, err = s.session.RefreshAfterSales([]wallet.Sale{sale})
	}
	if err != nil {
		s.renderError(writer, request, err)
		return
	}
	s.renderPage(writer, request, "sale", view)
}

func (s *Server) closeSale(writer http.ResponseWriter, request *http.Request) {
	sale, err := s.session.CloseSale(request.FormValue("id"), request.FormValue("payer"))
	if sale.IsClosed {
		redirect(writer, "")
		return
	}
	s.redirectOrFail(writer, err, "sale", listSaleParameters(request, sale)...)
}

func (s *Server) collectFromFurtherBuyer(writer http.ResponseWriter, request *http.Request) {
	sale, err := s.session.CollectFromFurtherBuyer(request.FormValue("code"))
	s.redirectOrFail(writer, err, "sale", listSaleParameters(request, sale)...)
}

// listSaleParameters returns the parameters of the page of a collected sale. "again" names the payment that was
// rescanned, so that the address does not call a later payment old.
func listSaleParameters(request *http.Request, sale wallet.Sale) []string {
	parameters := []string{"id", sale.ID, "from", request.FormValue("from")}
	if sale.IsRescanned {
		return append(parameters, "again", sale.GetPaymentID())
	}
	return parameters
}

// showOtherCode describes a payment code that answers no sale on the screen, and asks before it is carried. It shows the
// status of no sale, since that may be another buyer's.
func (s *Server) showOtherCode(writer http.ResponseWriter, request *http.Request) {
	stored := s.drafts.find(request)
	inspection, err := s.session.InspectCode(stored.Code)
	if err != nil {
		s.renderError(writer, request, errExpiredDraft)
	} else if !redirectToKnownCode(writer, inspection, stored.Form.Get("sale")) {
		s.renderPage(writer, request, "other-code", inspection)
	}
}

// redirectToKnownCode shows the status of a code that the wallet carries, and reports whether it does.
func redirectToKnownCode(writer http.ResponseWriter, inspection wallet.CodeInspection, openSaleID string) bool {
	switch code := inspection.Code; {
	case code.Status == "":
		return false
	case code.SaleID != "" && inspection.Sale != nil && !code.Status.IsFinal():
		redirect(writer, "sale", "id", inspection.Sale.ID, "from", openSaleID)
	default:
		redirect(writer, "carried", "id", code.ID, "from", openSaleID)
	}
	return true
}

func (s *Server) showCarried(writer http.ResponseWriter, request *http.Request) {
	carried, err := s.session.Client.GetCarried(request.FormValue("id"))
	if err != nil {
		s.renderError(writer, request, err)
		return
	}
	s.renderPage(writer, request, "carried", carried)
}

func (s *Server) discardCarried(writer http.ResponseWriter, request *http.Request) {
	s.redirectOrFail(writer, s.session.DiscardCarried(request.FormValue("id")), "")
}
