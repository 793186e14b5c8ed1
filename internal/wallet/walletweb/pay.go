package walletweb

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

var (
	errExpiredDraft = newPageError("error.expired_draft")
	errListChanged  = newPageError("error.list_changed")
)

// selectKey returns the key that was drawn with the empty form, so that a form that is sent twice pays once.
func selectKey(request *http.Request) string { return cmp.Or(request.FormValue("key"), rand.Text()) }

// resolveKey gives order another key if its form was also sent with other contents, and those were confirmed first.
func (s *Server) resolveKey(order wallet.Order) wallet.Order {
	existing, err := s.session.Client.GetPayment(order.Key)
	if err == nil && order.IsKeyNew && !order.Matches(existing) {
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
	order.Key, order.IsKeyNew, order.IsCarried = selectKey(request), true, wallet.HasRequest(recipient)
	stored := draft{Form: request.Form, Order: order}
	if err == nil && request.Form.Has("row") {
		stored.Names = rowNames{}
		maps.Copy(stored.Names, s.names.getNames(request.FormValue("payment")))
		if corrected := order.Outputs[0].Recipient; stored.Names[corrected] == "" {
			stored.Names[corrected] = s.findRowName(request.Form)
		}
		stored.Order, err = s.prepareRowCorrection(request, order)
	}
	s.redirectToReview(writer, "pay", stored, err)
}

// findRowName returns the file's name for the row that form corrects, or nothing.
func (s *Server) findRowName(form url.Values) string {
	index, indexError := strconv.Atoi(form.Get("row"))
	payment, err := s.session.Client.GetPayment(form.Get("payment"))
	if err != nil || indexError != nil || index < 0 || index >= len(payment.Rows) {
		return ""
	}
	return s.names.getNames(payment.Key)[payment.Rows[index].Recipient.GetIndex()]
}

func (s *Server) showPaymentForm(writer http.ResponseWriter, request *http.Request) {
	form := s.drafts.find(request).Form
	if form == nil {
		form = request.URL.Query()
	}
	s.renderPage(writer, request, "pay", s.findRowName(form))
}

// prepareRowCorrection returns the retry in which the row of typed replaces the one that the form names.
func (s *Server) prepareRowCorrection(request *http.Request, typed wallet.Order) (wallet.Order, error) {
	index, err := strconv.Atoi(request.FormValue("row"))
	if err != nil {
		return wallet.Order{}, errExpiredDraft
	}
	order, err := s.prepareRetry(request, "payment", map[int]ledger.Output{index: typed.Outputs[0]})
	corrected := typed.Outputs[0].Recipient
	if err != nil {
		return order, err
	}
	payment, err := s.session.Client.GetPayment(order.Key)
	isListed := func(row client.Row) bool { return row.Recipient.GetIndex() == corrected && !row.IsDropped }
	if err == nil && index >= 0 && index < len(payment.Rows) && !isListed(payment.Rows[index]) && slices.ContainsFunc(payment.Rows, isListed) {
		err = newPageError("error.account_in_list", ledger.FormatAccount(corrected))
	}
	return order, err
}

// prepareRetry is Session.PrepareRetry for the payment that keyField names, if that is still as the form's page showed it.
func (s *Server) prepareRetry(request *http.Request, keyField string, replacements map[int]ledger.Output) (wallet.Order, error) {
	order, err := s.session.PrepareRetry(request.FormValue(keyField), replacements)
	if err == nil && order.Revision != request.FormValue("revision") {
		err = errListChanged
	}
	return order, err
}

func (s *Server) submitList(writer http.ResponseWriter, request *http.Request) {
	file, err := readUpload(request)
	stored := draft{Form: request.Form, File: file}
	if previous := s.drafts.find(request); file.data == nil && strings.TrimSpace(request.FormValue("rows")) == "" {
		stored.File, stored.Worksheets, stored.Columns = previous.File, previous.Worksheets, previous.Columns
	} else if file.data != nil {
		// These were chosen for another file.
		for _, name := range []string{"sheet", "account_column", "amount_column", "ignore"} {
			stored.Form.Del(name)
		}
	}
	var list *payout.List
	if err == nil {
		list, err = s.readList(&stored)
	}
	if choice, ok := errors.AsType[*payout.ChoiceError](err); ok && len(choice.Worksheets) > 0 {
		stored.Worksheets = choice.Worksheets
	} else if ok {
		stored.Columns = choice.Columns
	}
	if list != nil {
		stored.Source, stored.Notes, stored.Ambiguities = list.Source.String(), list.Notices, list.Ambiguities
		stored.NeedsTotal = list.NeedsTotal()
		if len(list.Uninterpreted) > 0 {
			stored.Notes = append(stored.Notes, payout.UninterpretedHeading+": "+strings.Join(list.Uninterpreted, ". "))
		}
	}
	if err = wallet.WithKind(wallet.KindInvalidList, err); err == nil {
		stored.Order, err = s.buildListOrder(stored, list)
	}
	s.redirectToReview(writer, "list", stored, err)
}

// buildListOrder returns the order under the form's name, or else the file's. Its review asks about a name in use.
func (s *Server) buildListOrder(stored draft, list *payout.List) (wallet.Order, error) {
	order := wallet.Order{Outputs: list.ListOutputs(), IsList: true, Payout: strings.TrimSpace(stored.Form.Get("payout"))}
	if order.Key = strings.TrimSpace(stored.Form.Get("name")); order.Key == "" && stored.File.Name == "" {
		return order, newPageError("error.no_list_name")
	} else if order.Key == "" {
		order.NameListAfterFile(stored.File.Name)
	}
	return s.allowListRetry(order), nil
}

// allowListRetry makes order a later attempt of the payment with its key, if any, in that payment's present state.
func (s *Server) allowListRetry(order wallet.Order) wallet.Order {
	if earlier, err := s.session.Client.GetPayment(order.Key); err == nil {
		order.IsRetry, order.Revision = true, wallet.ComputeRevision(earlier)
	}
	return order
}

// readList returns the list also if its rows have problems, and sets the Names and EditableRows of stored.
func (s *Server) readList(stored *draft) (*payout.List, error) {
	data, pasted := stored.File.data, stored.Form.Get("rows")
	switch hasPasted := strings.TrimSpace(pasted) != ""; {
	case data != nil && hasPasted:
		return nil, newPageError("error.file_and_rows")
	case hasPasted:
		data = []byte(pasted)
	case data == nil:
		return nil, newPageError("error.no_rows")
	}
	editor := newRowEditor(s.session.Currency, stored.Form, data)
	list, err := payout.ReadList(data, payout.Options{
		EditRow:  editor.editRow,
		Currency: s.session.Currency, Separator: amount.ParseSeparator(stored.Form.Get("separator")), IsForm: true,
		Worksheet: stored.Form.Get("sheet"), AccountColumn: stored.Form.Get("account_column"), AmountColumn: stored.Form.Get("amount_column"),
		CommasSeparateColumns: stored.Form.Has("commas"), Ignored: stored.Form["ignore"],
		AllowsRepeatedAccounts: strings.TrimSpace(stored.Form.Get("payout")) == "",
	})
	if err != nil {
		return nil, err
	}
	stored.Names, stored.EditableRows = editor.collectNames(list), editor.listEditable(list)
	return list, cmp.Or(wallet.CheckListSize(len(list.Rows)), list.ValidateWithTotal(s.session.Currency, stored.Form.Get("total")))
}
