package walletweb

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet"
)

// form holds what the user entered. Key is drawn when the empty form is rendered, so a double click, a reload and a
// resubmission all carry the same idempotency key.
type form struct {
	Key, Recipient, Amount, Rows, Payout, Separator string
}

func readForm(request *http.Request) form {
	return form{
		Key: request.FormValue("key"), Recipient: request.FormValue("recipient"), Amount: request.FormValue("amount"),
		Rows: request.FormValue("rows"), Payout: strings.TrimSpace(request.FormValue("payout")), Separator: request.FormValue("separator"),
	}
}

// review is a parsed payment that awaits confirmation.
type review struct {
	Outputs  []ledger.Output
	Total    uint64
	Warnings []string
}

// EncodeOutputs returns the reviewed rows in minor units, so that confirmation does not parse the user's text again.
func (r review) EncodeOutputs() string {
	var encoded []byte
	for _, output := range r.Outputs {
		encoded = fmt.Appendf(encoded, "%d:%d ", output.Recipient, output.Amount)
	}
	return string(encoded)
}

func decodeOutputs(encoded string) ([]ledger.Output, error) {
	var outputs []ledger.Output
	for field := range strings.FieldsSeq(encoded) {
		recipientText, amountText, _ := strings.Cut(field, ":")
		recipient, recipientError := strconv.ParseUint(recipientText, 10, 32)
		value, amountError := strconv.ParseUint(amountText, 10, 64)
		if recipientError != nil || amountError != nil {
			return nil, fmt.Errorf("reviewed row %q is malformed", field)
		}
		outputs = append(outputs, ledger.Output{Recipient: uint32(recipient), Amount: value})
	}
	return outputs, nil
}

func (s *Server) showForm(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		data := s.newPage()
		data.Form.Key = rand.Text()
		renderPage(writer, name, data)
	}
}

func (s *Server) reviewPayment(writer http.ResponseWriter, request *http.Request) {
	values := readForm(request)
	output, err := wallet.ParseOutput(s.session.Currency, values.Recipient, values.Amount)
	if err != nil {
		s.renderError(writer, "pay", values, err)
		return
	}
	s.renderReview(writer, values, review{Outputs: []ledger.Output{output}, Total: output.Amount})
}

func (s *Server) reviewList(writer http.ResponseWriter, request *http.Request) {
	if err := request.ParseMultipartForm(maxRequestSize); err != nil {
		s.renderError(writer, "list", form{Key: rand.Text()}, fmt.Errorf("upload is unreadable or larger than %d MB: %w", maxRequestSize>>20, err))
		return
	}
	values := readForm(request)
	list, err := s.readList(request, values)
	if err != nil {
		s.renderError(writer, "list", values, err)
		return
	}
	s.renderReview(writer, values, review{Outputs: list.ListOutputs(), Total: list.Total, Warnings: list.Notices})
}

func (s *Server) readList(request *http.Request, values form) (*payout.List, error) {
	data := []byte(values.Rows)
	if file, _, err := request.FormFile("file"); err == nil {
		defer func() { _ = file.Close() }()
		if strings.TrimSpace(values.Rows) != "" {
			return nil, errors.New("both a file and pasted rows are given; use one")
		}
		if data, err = io.ReadAll(file); err != nil {
			return nil, err
		}
	}
	list, err := payout.ReadList(data, payout.Options{Currency: s.session.Currency, Separator: amount.ParseSeparator(values.Separator)})
	if err != nil {
		return nil, err
	}
	return list, errors.Join(list.Validate(), wallet.CheckListSize(len(list.Rows)))
}

func (s *Server) renderReview(writer http.ResponseWriter, values form, reviewed review) {
	data := s.newPage()
	if data.Balance.Known && reviewed.Total > data.Balance.Amount {
		reviewed.Warnings = append(reviewed.Warnings, "The total is more than the last verified balance of "+s.session.Currency.FormatWithCode(data.Balance.Amount)+". What the balance does not cover is rejected.")
	}
	for _, payment := range data.Payments {
		if !payment.Status.IsFinal() && payment.Key != values.Key && len(payment.Rows) == len(reviewed.Outputs) && ledger.Output(payment.Rows[0].Output) == reviewed.Outputs[0] {
			reviewed.Warnings = append(reviewed.Warnings, "A payment like this one is still waiting for its proof. Confirming makes a second payment.")
			break
		}
	}
	data.Form, data.Review = values, reviewed
	renderPage(writer, "review", data)
}

func (s *Server) confirmPayment(writer http.ResponseWriter, request *http.Request) {
	values := readForm(request)
	outputs, err := decodeOutputs(request.FormValue("outputs"))
	if err == nil {
		_, err = s.session.Pay(values.Key, outputs, values.Payout)
	}
	s.redirectToPayment(writer, request, err)
}

func (s *Server) cancelPayment(writer http.ResponseWriter, request *http.Request) {
	_, err := s.session.Cancel(request.FormValue("key"))
	s.redirectToPayment(writer, request, err)
}

func (s *Server) redirectToPayment(writer http.ResponseWriter, request *http.Request, err error) {
	if err != nil {
		s.renderError(writer, "error", form{}, err)
		return
	}
	s.redirect(writer, request, "/payment?key="+url.QueryEscape(request.FormValue("key")))
}
