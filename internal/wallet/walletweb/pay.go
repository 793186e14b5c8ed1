package walletweb

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

var errExpiredDraft = newPageError("error.expired_draft")

// selectKey returns the key that was drawn with the empty form, so that a form that is sent twice pays once.
func selectKey(request *http.Request) string { return cmp.Or(request.FormValue("key"), rand.Text()) }

// resolveKey gives order another key if its form was also sent with other contents, and those were confirmed first.
func (s *Server) resolveKey(order wallet.Order) wallet.Order {
	existing, err := s.session.Client.GetPayment(order.Key)
	if err == nil && order.Corrects == "" && !order.Matches(existing) {
		digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %v", order.Key, order.Payout, order.Outputs))
		order.Key = hex.EncodeToString(digest[:12])
	}
	return order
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
	order.Key, order.IsCarried = selectKey(request), wallet.HasRequest(recipient)
	if err == nil && request.Form.Has("row") {
		order, err = s.prepareRowCorrection(request, order)
	}
	s.redirectToReview(writer, "pay", draft{Form: request.Form, Order: order}, err)
}

// prepareRowCorrection returns the order that pays the row of typed in place of the one that the form names.
func (s *Server) prepareRowCorrection(request *http.Request, typed wallet.Order) (wallet.Order, error) {
	index, err := strconv.Atoi(request.FormValue("row"))
	if err != nil {
		return wallet.Order{}, errExpiredDraft
	}
	return s.session.PrepareRowCorrection(request.FormValue("payment"), index, typed.Outputs[0])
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
		if len(list.Uninterpreted) > 0 {
			stored.Notes = append(stored.Notes, payout.UninterpretedHeading+": "+strings.Join(list.Uninterpreted, ". "))
		}
		stored.Order = wallet.Order{Outputs: list.ListOutputs(), IsList: true, Payout: strings.TrimSpace(request.FormValue("payout"))}
		stored.Order.Key = selectKey(request)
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
		CommasSeparateColumns: stored.Form.Has("commas"), Ignored: strings.Fields(stored.Form.Get("ignore")),
	})
	if err != nil {
		return nil, err
	}
	return list, cmp.Or(wallet.CheckListSize(len(list.Rows)), list.ValidateWithTotal(s.session.Currency, stored.Form.Get("total")))
}

type reviewView struct {
	Total      uint64
	Rows       rowPage[ledger.Output]
	Repeat     *wallet.Repeat
	UsesPayout bool // the money is the payout's, and not this account's
	CanBeCode  bool
}

func (s *Server) showReview(writer http.ResponseWriter, request *http.Request) {
	order := s.resolveKey(s.drafts.find(request).Order)
	if len(order.Outputs) == 0 {
		s.renderError(writer, request, errExpiredDraft)
		return
	}
	// Back after paying, and a request that is scanned again, both end here.
	if payment, err := s.session.FindPayment(order); err == nil {
		request.Form.Del("draft") // Its error is from before the payment.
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
	order := s.resolveKey(stored.Order)
	if len(order.Outputs) == 0 {
		s.redirectToDraft(writer, "error", draft{}, errExpiredDraft)
		return
	}
	existing, err := s.session.Client.GetPayment(order.GetKey())
	if err != nil {
		order.IsCarried, order.IsRepeat = request.FormValue("method") == "code", request.FormValue("repeat") != ""
		order.IsKeyNew = true
		_, err = s.session.PayReviewed(order, request.FormValue("repeated_key"))
	} else if !order.Matches(existing) {
		err = client.ErrKeyReused
	}
	if errors.Is(err, wallet.ErrUnconfirmedRepeat) || wallet.GetErrorKind(err) == wallet.KindNotConnected {
		s.redirectToDraft(writer, "review", stored, err)
		return
	}
	s.redirectOrFail(writer, err, "payment", "key", order.GetKey())
}
