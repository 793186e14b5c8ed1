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

type saleView struct {
	wallet.Sale
	wallet.Notice
	IsWatching bool
}

func (s *Server) showSale(writer http.ResponseWriter, request *http.Request) {
	sale, err := s.session.GetSale(request.FormValue("id"))
	overview := s.getOverview(request)
	sale.IsRescanned = request.URL.Query().Has("again")
	view := saleView{Sale: sale, Notice: overview.DescribeSale(sale)}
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
	s.redirectOrFail(writer, err, "sale", "id", sale.ID)
}

func (s *Server) collectFromFurtherBuyer(writer http.ResponseWriter, request *http.Request) {
	sale, err := s.session.CollectFromFurtherBuyer(request.FormValue("code"))
	s.redirectOrFail(writer, err, "sale", "id", sale.ID, "from", request.FormValue("from"))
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
