package walletweb

import (
	"cmp"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

var errExpiredDraft = newPageError("error.expired_draft")

// selectKey returns the key that was drawn with the empty form, so that a form that is sent twice pays once. A form
// that is sent again with other rows gets a new key.
func (s *Server) selectKey(request *http.Request, outputs []ledger.Output) string {
	key := request.FormValue("key")
	existing, err := s.session.Client.GetPayment(key)
	if key == "" || err == nil && !hasOutputs(existing, outputs) {
		return rand.Text()
	}
	return key
}

func hasOutputs(payment client.Payment, outputs []ledger.Output) bool {
	return slices.EqualFunc(payment.Rows, outputs, func(row client.Row, output ledger.Output) bool {
		return row.Output == client.Output{Recipient: client.AccountFromIndex(output.Recipient), Amount: output.Amount}
	})
}

// redirectToReview shows the review of stored.Order, or else the form with the error.
func (s *Server) redirectToReview(writer http.ResponseWriter, formName string, stored draft, err error) {
	if err = cmp.Or(err, s.session.CheckRecipients(stored.Order)); err != nil {
		s.redirectToDraft(writer, formName, stored, err)
		return
	}
	s.redirectToDraft(writer, "review", stored, nil)
}

func (s *Server) submitPayment(writer http.ResponseWriter, request *http.Request) {
	recipient := request.FormValue("recipient")
	order, err := wallet.ParseOrder(s.session.Currency, recipient, request.FormValue("amount"))
	order.Key, order.IsCarried = s.selectKey(request, order.Outputs), wallet.HasRequest(recipient)
	s.redirectToReview(writer, "pay", draft{Form: request.Form, Order: order}, err)
}

func (s *Server) submitList(writer http.ResponseWriter, request *http.Request) {
	file, err := readUpload(request)
	stored := draft{Form: request.Form, File: file}
	if previous := s.drafts.find(request); file.data == nil && strings.TrimSpace(request.FormValue("rows")) == "" {
		stored.File, stored.Worksheets, stored.Columns = previous.File, previous.Worksheets, previous.Columns
	} else if file.data != nil {
		// These were chosen for another file.
		for _, name := range []string{"sheet", "account_column", "amount_column"} {
			stored.Form.Del(name)
		}
	}
	var list *payout.List
	if err == nil {
		list, err = s.readList(stored)
	}
	if choice, ok := errors.AsType[*payout.ChoiceError](err); ok && len(choice.Worksheets) > 0 {
		stored.Worksheets = choice.Worksheets
	} else if ok {
		stored.Columns = choice.Columns
	}
	if list != nil {
		stored.Source, stored.Notes = list.Source.String(), list.Notices
		stored.Order = wallet.Order{Outputs: list.ListOutputs(), IsList: true, Payout: strings.TrimSpace(request.FormValue("payout"))}
		stored.Order.Key = s.selectKey(request, stored.Order.Outputs)
	}
	s.redirectToReview(writer, "list", stored, wallet.WithKind(wallet.KindInvalidList, err))
}

// readList returns the list also if its rows have problems.
func (s *Server) readList(stored draft) (*payout.List, error) {
	data, pasted := stored.File.data, stored.Form.Get("rows")
	switch hasPasted := strings.TrimSpace(pasted) != ""; {
	case data != nil && hasPasted:
		return nil, newPageError("error.file_and_rows")
	case hasPasted:
		data = []byte(pasted)
	case data == nil:
		return nil, newPageError("error.no_rows")
	}
	list, err := payout.ReadList(data, payout.Options{
		Currency: s.session.Currency, Separator: amount.ParseSeparator(stored.Form.Get("separator")), IsForm: true,
		Worksheet: stored.Form.Get("sheet"), AccountColumn: stored.Form.Get("account_column"), AmountColumn: stored.Form.Get("amount_column"),
		CommasSeparateColumns: stored.Form.Has("commas"),
	})
	if err != nil {
		return nil, err
	}
	return list, cmp.Or(wallet.CheckListSize(len(list.Rows)), list.Validate())
}

type reviewView struct {
	Total      uint64
	Rows       rowPage[ledger.Output]
	Repeat     *wallet.Repeat
	UsesPayout bool // the money is the payout's, and not this account's
	CanBeCode  bool
}

func (s *Server) showReview(writer http.ResponseWriter, request *http.Request) {
	order := s.drafts.find(request).Order
	if len(order.Outputs) == 0 {
		s.renderError(writer, request, errExpiredDraft)
		return
	}
	// Back after paying, and a request that is scanned again, both end here.
	if payment, err := s.session.Client.GetPayment(order.GetKey()); err == nil {
		s.renderPayment(writer, request, payment, true)
		return
	}
	view := reviewView{
		Rows: selectRowPage(request, order.Outputs), Repeat: s.session.FindRepeat(order),
		UsesPayout: order.Payout != "" || len(order.PayoutID) > 0,
	}
	view.CanBeCode = len(order.Outputs) == 1 && !view.UsesPayout
	for _, output := range order.Outputs {
		view.Total += output.Amount
	}
	s.renderPage(writer, request, "review", view)
}

// correctList replaces a reviewed list by the rows whose account has got nothing, and shows that for review.
func (s *Server) correctList(writer http.ResponseWriter, request *http.Request) {
	order := s.drafts.find(request).Order
	if len(order.Outputs) == 0 {
		s.redirectToDraft(writer, "error", draft{}, errExpiredDraft)
		return
	}
	order.Corrects = request.FormValue("list")
	correction, undecided, err := s.session.PrepareCorrection(order)
	if err != nil {
		s.redirectToDraft(writer, "error", draft{}, err)
		return
	}
	s.redirectToDraft(writer, "review", draft{Order: correction}, wallet.NewUndecidedError(undecided))
}

func (s *Server) confirmPayment(writer http.ResponseWriter, request *http.Request) {
	stored := s.drafts.find(request)
	order := stored.Order
	if len(order.Outputs) == 0 {
		s.redirectToDraft(writer, "error", draft{}, errExpiredDraft)
		return
	}
	var err error
	if _, lookupError := s.session.Client.GetPayment(order.GetKey()); lookupError != nil {
		order.IsCarried, order.IsRepeat = request.FormValue("method") == "code", request.FormValue("repeat") != ""
		_, err = s.session.PayReviewed(order, request.FormValue("repeated_key"))
	}
	if errors.Is(err, wallet.ErrUnconfirmedRepeat) || wallet.GetErrorKind(err) == wallet.KindNotConnected {
		s.redirectToDraft(writer, "review", stored, err)
		return
	}
	s.redirectOrFail(writer, err, "payment", "key", order.GetKey())
}
