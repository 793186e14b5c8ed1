package walletweb

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

type paymentRow struct {
	client.Row
	Index         int
	IsCorrectable bool
	Name          string // from the list's file
}

type paymentView struct {
	wallet.Summary
	RetriableCount int
	Revision       string
	MayHavePaid    bool
	Page           rowPage[paymentRow] // retriable rows first
	IsRevisited    bool                // the user tried to make this payment again
	HasReceipt     bool
}

func (s *Server) showPayment(writer http.ResponseWriter, request *http.Request) {
	payment, err := s.session.Client.GetPayment(request.FormValue("key"))
	if err != nil {
		s.renderError(writer, request, err)
		return
	}
	stored := s.drafts.find(request)
	isReconnected := wallet.GetErrorKind(stored.Err) == wallet.KindNotConnected && s.session.Client.GetHealth().Ready
	if stored.PaymentStatus != payment.Status || isReconnected {
		request.Form.Del("draft") // Its error no longer applies.
	}
	s.renderPayment(writer, request, payment, request.URL.Query().Has("again"))
}

func (s *Server) renderPayment(writer http.ResponseWriter, request *http.Request, payment client.Payment, isRevisited bool) {
	overview := s.getOverview(request)
	summarize := overview.Summarize
	if isRevisited {
		summarize = overview.SummarizeRepeat
	}
	view := paymentView{
		Summary: summarize(payment), IsRevisited: isRevisited, MayHavePaid: wallet.MayHavePaid(payment), Revision: wallet.ComputeRevision(payment),
	}
	var retriable, others []paymentRow
	names := s.names.getNames(payment.Key)
	for index, row := range view.Rows {
		name := names[row.Recipient.GetIndex()]
		if wallet.CanRetry(payment) && len(overview.LaterKeys[payment.Key]) == 0 && wallet.IsRetriable(payment, row) {
			retriable = append(retriable, paymentRow{row, index, wallet.IsUnpaid(row) && len(payment.PayoutID) == 0, name})
		} else {
			others = append(others, paymentRow{Row: row, Name: name})
		}
	}
	view.RetriableCount, view.Page = len(retriable), selectRowPage(request, slices.Concat(retriable, others))
	if payment.Status.IsFinal() {
		_, err := s.session.Client.ExportReceipts(payment.Key)
		view.HasReceipt = err == nil
	}
	s.renderPage(writer, request, "payment", view)
}

func (s *Server) changePayment(writer http.ResponseWriter, request *http.Request) {
	key := request.FormValue("key")
	var err error
	switch action := request.FormValue("change"); action {
	case "cancel":
		_, err = s.session.Cancel(key)
	case "send":
		_, err = s.session.SendDirectly(key)
	case "renew":
		_, err = s.session.RenewCode(key)
	case "cancel-code":
		var code string
		code, err = s.session.Client.SignCancelCode(key)
		if err == nil {
			redirect(writer, "balance-code", "key", key, "draft", s.drafts.add(draft{Code: code}))
			return
		}
	default:
		err = fmt.Errorf("change %q is unknown", action)
	}
	if err != nil {
		payment, _ := s.session.Client.GetPayment(key) // showPayment reports an unknown key.
		redirect(writer, "payment", "key", key, "draft", s.drafts.add(draft{Err: err, PaymentStatus: payment.Status}))
		return
	}
	redirect(writer, "payment", "key", key)
}

func (s *Server) retryPayment(writer http.ResponseWriter, request *http.Request) {
	order, err := s.prepareRetry(request, "key", nil)
	order.Payout = cmp.Or(strings.TrimSpace(request.FormValue("payout")), order.Payout)
	s.redirectToReview(writer, "error", draft{Order: order, Names: s.names.getNames(order.Key)}, err)
}

// receiptView is one verified receipt among those of a payment.
type receiptView struct {
	client.Receipt
	Number, Previous, Next, Count int  // from 1; Previous and Next are 0 at the ends
	IsForOthers                   bool // this account is neither its sender nor a recipient
}

// findReceipt returns the receipt file that request names, and its position.
func (s *Server) findReceipt(request *http.Request) ([]byte, receiptView, error) {
	receipts, err := s.session.Client.ExportReceipts(request.FormValue("key"))
	number, _ := strconv.Atoi(cmp.Or(request.FormValue("number"), "1")) // Zero, and so out of range, if malformed.
	if err != nil || number < 1 || number > len(receipts) {
		return nil, receiptView{}, cmp.Or(err, client.ErrNoReceipt)
	}
	return receipts[number-1], receiptView{Number: number, Previous: number - 1, Next: (number + 1) % (len(receipts) + 1), Count: len(receipts)}, nil
}

func (s *Server) showReceipt(writer http.ResponseWriter, request *http.Request) {
	if uploaded := s.drafts.find(request).Receipt; uploaded != nil {
		account := client.AccountFromIndex(s.session.Account)
		isOwn := uploaded.Sender == account || slices.ContainsFunc(uploaded.Rows, func(row client.Row) bool { return row.Recipient == account })
		s.renderPage(writer, request, "receipt", receiptView{Receipt: *uploaded, IsForOthers: !isOwn})
		return
	}
	data, view, err := s.findReceipt(request)
	if err == nil {
		view.Receipt, err = s.session.Network.VerifyReceipt(data)
	}
	if err != nil {
		s.renderError(writer, request, err)
		return
	}
	s.renderPage(writer, request, "receipt", view)
}

func (s *Server) downloadReceipt(writer http.ResponseWriter, request *http.Request) {
	data, view, err := s.findReceipt(request)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="payment-%d.receipt"`, view.Number))
	_, _ = writer.Write(data) // An error means that the browser has disconnected.
}

func (s *Server) verifyReceipt(writer http.ResponseWriter, request *http.Request) {
	file, err := readUpload(request)
	var receipt client.Receipt
	if err == nil {
		receipt, err = s.session.Network.VerifyReceipt(file.data)
	}
	if err != nil {
		s.redirectToDraft(writer, "verify", draft{}, newPageError("error.invalid_receipt"))
		return
	}
	s.redirectToDraft(writer, "receipt", draft{Receipt: &receipt}, nil)
}
