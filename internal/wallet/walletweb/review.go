package walletweb

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// The review shows the plan of a draft's order, and its form holds that plan's digest. Yes pays that plan or nothing.

// keyAnswerPrefix precedes the key of an earlier list in the answer that the order is that list.
const keyAnswerPrefix = "key:"

var errUnconfirmedRepeat = wallet.NewError(wallet.KindRepeatedPayment, "error.tick_repeat")

type reviewView struct {
	Plan  wallet.Plan
	Total uint64
	Rows  rowPage[ledger.Output] // those to pay
	// PaidCount and RefusedCount count the other rows: those that are paid already, and those that are not known to be.
	PaidCount, RefusedCount int
	CanConfirm              bool
	UsesPayout              bool // the money is the payout's, and not this account's
	CanBeCode               bool
	ShowsCode               bool // the main button signs a code
	// AccountCount counts the distinct recipients of Rows.
	AccountCount int
	// IsNewList selects the question whether the order is a new list or one of those with EarlierKeys.
	IsNewList   bool
	EarlierKeys []string
	// These select the question that answers the draft's error.
	MayBeForgotten, NeedsQuery bool
}

// planDraft returns the order of stored and its plan. The review says that a file's name is in use, so the order keeps
// HasDefaultName only if its amounts show that it is another list.
func (s *Server) planDraft(stored draft) (wallet.Order, wallet.Plan, error) {
	order := s.resolveKey(stored.Order)
	if len(order.Outputs) == 0 {
		return order, wallet.Plan{}, errExpiredDraft
	}
	order.MayBeRerun = !order.IsList && !order.IsRetry
	plan, err := s.session.PlanOrder(order)
	if !plan.HasMismatchedRow() {
		order.HasDefaultName, plan.IsNameInUse = false, false
	}
	if order.IsList && (errors.Is(err, client.ErrKeyReused) || errors.Is(err, client.ErrPaymentOpen)) {
		err = errListChanged
	}
	return order, plan, err
}

func (s *Server) showReview(writer http.ResponseWriter, request *http.Request) {
	stored := s.drafts.find(request)
	order, plan, err := s.planDraft(stored)
	if other, ok := errors.AsType[*client.OtherKeyError](err); ok && order.IsList {
		s.reviewAsList(writer, stored, other.Key)
		return
	}
	if payment, unknown := s.session.Client.GetPayment(order.GetKey()); err != nil && unknown == nil {
		plan.Previous, plan.StartsAttempt = &payment, false
	} else if err != nil {
		s.renderError(writer, request, err)
		return
	}
	if !plan.StartsAttempt && (err != nil || len(plan.Rows) == 0) {
		// Back after paying, and a request that is scanned again, both end here.
		if request.Form.Del("draft"); err != nil { // The draft's error is from before the payment.
			request.Form.Set("draft", s.drafts.add(draft{Err: err}))
		}
		s.renderPayment(writer, request, *plan.Previous, true)
		return
	}
	s.renderPage(writer, request, "review", s.buildReview(request, order, plan, stored.Err))
}

func (s *Server) buildReview(request *http.Request, order wallet.Order, plan wallet.Plan, draftErr error) reviewView {
	view := reviewView{Plan: plan, CanConfirm: plan.StartsAttempt && !plan.IsNameInUse, UsesPayout: len(plan.PayoutID) > 0}
	var outputs []ledger.Output
	recipients := make(map[client.Account]bool, len(plan.Outputs))
	for _, row := range plan.Rows {
		switch {
		case row.IsDropped:
		case row.Status == client.StatusQueued:
			outputs, recipients[row.Recipient] = append(outputs, ledger.Output{Recipient: row.Recipient.GetIndex(), Amount: row.Amount}), true
		case wallet.IsAlreadyPaid(row):
			view.PaidCount++
		default:
			view.RefusedCount++
		}
	}
	view.Rows, view.Total, view.AccountCount = selectRowPage(request, outputs), ledger.SumOutputs(outputs), len(recipients)
	view.CanBeCode = len(outputs) == 1 && !view.UsesPayout && !order.IsList && (!order.IsRetry || order.IsCarried)
	view.ShowsCode = view.CanBeCode && (order.IsCarried || s.session.Settings.GetMode() == wallet.ModeCodes)
	view.NeedsQuery = wallet.GetErrorKind(draftErr) == wallet.KindNotSynchronized
	view.MayBeForgotten = wallet.GetErrorKind(draftErr) == wallet.KindForgottenKey ||
		plan.Previous != nil && wallet.GetErrorKind(wallet.CheckForgotten(*plan.Previous)) == wallet.KindForgottenKey
	view.IsNewList = order.IsList && plan.Previous == nil
	for _, earlier := range plan.Earlier {
		if earlier.IsList && earlier.Key != "" {
			view.EarlierKeys = append(view.EarlierKeys, earlier.Key)
		}
	}
	return view
}

// reviewAsList shows the review of the draft's rows as a later attempt of the list with key.
func (s *Server) reviewAsList(writer http.ResponseWriter, stored draft, key string) {
	stored.Order.Key, stored.Order.HasDefaultName, stored.Order.IsRetry, stored.Order.ContinuesLatestList = key, false, true, false
	stored.Order = s.allowListRetry(stored.Order)
	s.redirectToDraft(writer, "review", stored, nil)
}

// reviewErrorKinds are the errors that the review answers with a question, or that pass with time.
var reviewErrorKinds = []wallet.ErrorKind{
	wallet.KindCancelledRows, wallet.KindHeldRows, wallet.KindPlanChanged,
	wallet.KindForgottenKey, wallet.KindReadingHistory, wallet.KindNotConnected, wallet.KindNotSynchronized,
}

func (s *Server) confirmPayment(writer http.ResponseWriter, request *http.Request) {
	stored := s.drafts.find(request)
	if len(stored.Order.Outputs) > 0 {
		if err := s.session.Settings.CheckPIN(request.FormValue("pin")); err != nil {
			s.redirectToDraft(writer, "review", stored, err)
			return
		}
	}
	request.Form.Del("pin")
	s.payDraft(writer, stored, authorization{form: request.Form})
}

// isReadingAccount reports whether the wallet reads what a confirmed payment waits for.
func (s *Server) isReadingAccount() bool {
	overview := s.session.GetOverview()
	return !overview.IsOffline && overview.DescribeStop() == "" && (overview.Health.IsReadingHistory || !overview.Balance.Known)
}

func (s *Server) showWaiting(writer http.ResponseWriter, request *http.Request) {
	if draftID := request.FormValue("draft"); !s.pending.isValid(draftID) {
		redirect(writer, "review", "draft", draftID)
		return
	}
	s.renderPage(writer, request, "waiting", s.isReadingAccount())
}

// continuePayment repeats a confirmation that had to wait. If its authorization has ended, the user must confirm again.
func (s *Server) continuePayment(writer http.ResponseWriter, request *http.Request) {
	stored := s.drafts.find(request)
	if granted, ok := s.pending.take(stored.ID); ok {
		s.payDraft(writer, stored, granted)
	} else {
		redirect(writer, "review", "draft", stored.ID)
	}
}

// payDraft pays the order of stored as the form of granted says.
func (s *Server) payDraft(writer http.ResponseWriter, stored draft, granted authorization) {
	order, plan, err := s.planDraft(stored)
	form, answer := granted.form, granted.form.Get("latest")
	if key, isKey := strings.CutPrefix(answer, keyAnswerPrefix); isKey && order.IsList {
		s.reviewAsList(writer, stored, key)
		return
	}
	if answer == "same" && order.IsList && !order.ContinuesLatestList {
		stored.Order.ContinuesLatestList = true // That plan pays fewer rows, and gets a review of its own.
		s.redirectToDraft(writer, "review", stored, nil)
		return
	}
	isTicked := func(name string) bool { return form.Get(name) != "" }
	order.IsCarried, order.PaysCancelled, order.PaysHeld = form.Get("method") == "code", isTicked("cancelled"), isTicked("held")
	order.IsRepeat, order.PlanDigest = answer == "new", form.Get("plan")
	order.PaysAgain = order.IsRepeat || isTicked("paid_since") || isTicked("repeat")
	if err == nil && isTicked("new_keys") {
		err = s.session.Client.ConfirmNewKeys()
	}
	if err == nil && plan.StartsAttempt {
		_, err = s.session.Pay(order)
	}
	if err == nil && len(stored.Names) > 0 {
		s.names.setNames(order.GetKey(), stored.Names)
	}
	switch kind := wallet.GetErrorKind(err); {
	case (kind == wallet.KindReadingHistory || kind == wallet.KindNotSynchronized) && s.isReadingAccount():
		stored.Err = nil
		draftID := s.drafts.add(stored)
		s.pending.store(draftID, granted)
		redirect(writer, "waiting", "draft", draftID)
	case kind == wallet.KindRepeatedPayment || kind == wallet.KindRepeatedList || kind == wallet.KindPaidSince:
		s.redirectToDraft(writer, "review", stored, errUnconfirmedRepeat) // The review lists the earlier payments.
	case err != nil && slices.Contains(reviewErrorKinds, kind):
		s.redirectToDraft(writer, "review", stored, err)
	default:
		s.redirectOrFail(writer, err, "payment", "key", order.GetKey())
	}
}
