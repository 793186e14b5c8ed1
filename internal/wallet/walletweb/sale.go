package walletweb

import (
	"net/http"
	"strings"

	"github.com/bilvana/mixledger/client"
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
	Arrivals   []client.IncomingPayment
	IsWatching bool
}

func (s *Server) showSale(writer http.ResponseWriter, request *http.Request) {
	sale, err := s.session.GetSale(request.FormValue("id"))
	view := saleView{Sale: sale, Notice: s.session.GetOverview().DescribeSale(sale)}
	if err == nil && sale.Carried == nil {
		view.Arrivals = s.session.ListArrivals(sale)
		view.IsWatching, err = s.session.WatchSale(sale)
	}
	if err != nil {
		s.renderError(writer, err)
		return
	}
	s.renderPage(writer, request, "sale", view)
}

func (s *Server) showCarried(writer http.ResponseWriter, request *http.Request) {
	carried, err := s.session.Client.GetCarried(request.FormValue("id"))
	if err != nil {
		s.renderError(writer, err)
		return
	}
	s.renderPage(writer, request, "carried", carried)
}

func (s *Server) discardCarried(writer http.ResponseWriter, request *http.Request) {
	s.redirectOrFail(writer, s.session.Client.DiscardCarried(request.FormValue("id")), "")
}
