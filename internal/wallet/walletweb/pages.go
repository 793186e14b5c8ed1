package walletweb

import (
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/skip2/go-qrcode"

	"github.com/bilvana/mixledger/internal/wallet"
)

// Reloading reads local state only. It never causes a query or any other packet.
const (
	activeRefreshSeconds = 2
	idleRefreshSeconds   = 15
)

func (s *Server) showHome(writer http.ResponseWriter, _ *http.Request) {
	data := s.newPage()
	data.RefreshSeconds = idleRefreshSeconds
	if data.Balance.QueryPending || data.Health.QueuedRows > 0 || !data.Health.Ready {
		data.RefreshSeconds = activeRefreshSeconds
	}
	for _, payment := range slices.Backward(data.Payments) {
		data.Summaries = append(data.Summaries, data.Summarize(payment))
	}
	renderPage(writer, "home", data)
}

func (s *Server) requestRefresh(writer http.ResponseWriter, request *http.Request) {
	if err := s.session.Client.RequestIncoming(); err != nil {
		s.renderError(writer, "error", form{}, err)
		return
	}
	s.redirect(writer, request, "/")
}

func (s *Server) showPayment(writer http.ResponseWriter, request *http.Request) {
	payment, err := s.session.Client.GetPayment(request.FormValue("key"))
	if err != nil {
		s.renderError(writer, "error", form{}, err)
		return
	}
	data := s.newPage()
	data.Summaries = []wallet.Summary{data.Summarize(payment)}
	if !payment.Status.IsFinal() {
		data.RefreshSeconds = activeRefreshSeconds
	} else if receipts, err := s.session.Client.ExportReceipts(payment.Key); err == nil {
		for index := range receipts {
			data.ReceiptIndexes = append(data.ReceiptIndexes, index+1)
		}
	}
	renderPage(writer, "payment", data)
}

func (s *Server) downloadReceipt(writer http.ResponseWriter, request *http.Request) {
	receipts, err := s.session.Client.ExportReceipts(request.FormValue("key"))
	number, _ := strconv.Atoi(request.FormValue("number")) // Zero, and so out of range, if malformed.
	if err != nil || number < 1 || number > len(receipts) {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="payment-%d.receipt"`, number))
	_, _ = writer.Write(receipts[number-1]) // An error means that the browser has disconnected.
}

// paymentRequest is a request for money, as text and as a QR code.
type paymentRequest struct {
	Text   string
	Amount uint64
	Image  template.URL
}

func (s *Server) showRequest(writer http.ResponseWriter, request *http.Request) {
	const pixelsPerModule = 8
	values := readForm(request)
	data := s.newPage()
	var err error
	if strings.TrimSpace(values.Amount) != "" {
		if data.Request.Amount, err = s.session.Currency.ParseTyped(values.Amount); err != nil {
			s.renderError(writer, "request", values, err)
			return
		}
	}
	data.Request.Text = wallet.FormatRequest(s.session.Currency, s.session.Account, data.Request.Amount)
	image, err := qrcode.Encode(data.Request.Text, qrcode.Medium, -pixelsPerModule)
	if err != nil {
		s.renderError(writer, "request", values, err)
		return
	}
	data.Form, data.Request.Image = values, template.URL("data:image/png;base64,"+base64.StdEncoding.EncodeToString(image))
	renderPage(writer, "request", data)
}

func (s *Server) wipeWallet(writer http.ResponseWriter, request *http.Request) {
	if !strings.EqualFold(strings.TrimSpace(request.FormValue("confirmation")), "erase") {
		s.renderError(writer, "wipe", form{}, errors.New("type the word erase to confirm"))
		return
	}
	if err := s.wipe(); err != nil {
		http.Error(writer, "The wallet has stopped, but it was not erased: "+err.Error(), http.StatusInternalServerError)
		return
	}
	renderPage(writer, "wiped", &page{})
}
