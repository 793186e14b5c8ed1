package walletweb

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/qr"
)

func serveQRCode(writer http.ResponseWriter, request *http.Request) {
	image, err := qr.Encode(request.FormValue("text"))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "image/png")
	_, _ = writer.Write(image) // An error means that the browser has disconnected.
}

// readPart passes the text of the request's picture, or else its field "code", to the assembler.
func (s *Server) readPart(request *http.Request, decode func([]byte) (string, error)) (wallet.Progress, error) {
	picture, err := readUpload(request)
	text := request.FormValue("code")
	if err == nil && picture.data != nil {
		text, err = decode(picture.data)
	}
	if err != nil {
		return wallet.Progress{}, err
	}
	return s.assembler.Add(text), nil
}

// readFrame answers one camera frame with a wallet.Progress. It does not act on the code.
func (s *Server) readFrame(writer http.ResponseWriter, request *http.Request) {
	decode := func(data []byte) (string, error) { return qr.DecodeFrame(data, s.frameCount.Add(1)) }
	progress, _ := s.readPart(request, decode) // Most frames hold no code, which is no progress.
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(progress) // An error means that the browser has disconnected.
}

// readCode returns the whole code that a form of the template "scanner" has sent.
func (s *Server) readCode(request *http.Request) (string, error) {
	progress, err := s.readPart(request, qr.Decode)
	switch {
	case errors.Is(err, qr.ErrNotImage):
		err = newPageError("error.not_picture")
	case errors.Is(err, qr.ErrNotFound):
		err = newPageError("error.no_qr_code")
	case err == nil && progress.ReadCount < progress.PartCount:
		err = newPageError("error.more_parts", progress.ReadCount, progress.PartCount)
	}
	return progress.Code, err
}

func (s *Server) handleScan(writer http.ResponseWriter, request *http.Request) {
	code, err := s.readCode(request)
	switch {
	case err != nil:
	case wallet.FindOfficeCode(code) != "":
		s.redirectToDraft(writer, "office", draft{}, newPageError("error.office_code"))
	case request.FormValue("sale") != "":
		err = s.redirectBySale(writer, request, code)
	default:
		err = s.redirectByCode(writer, request, code)
	}
	if err == nil {
		return
	}
	request.Form.Del("code")
	name, stored := "scan", draft{Form: request.Form}
	if kind := wallet.GetErrorKind(err); kind == wallet.KindWrongSale {
		inspection, _ := s.session.InspectCode(code) // Only a valid payment code has this kind of error.
		if redirectToKnownCode(writer, inspection, request.FormValue("sale")) {
			return
		}
		name, stored.Code, err = "other-code", code, nil
	} else if kind == wallet.KindSaleClosed {
		name, stored.Code, err = "further-buyer", code, nil
	}
	s.redirectToDraft(writer, name, stored, err)
}

// redirectBySale acts on a code that was scanned in a sale. It writes no response if it fails.
func (s *Server) redirectBySale(writer http.ResponseWriter, request *http.Request, text string) error {
	sale, err := s.session.Collect(request.FormValue("sale"), text)
	if err == nil {
		redirect(writer, "sale", listSaleParameters(request, sale)...)
	}
	return err
}

// redirectByCode acts on a code that does not answer the sale on the screen, if there is one. The field "from" names
// that sale. It writes no response if it fails.
func (s *Server) redirectByCode(writer http.ResponseWriter, request *http.Request, text string) error {
	kind, _, err := wallet.FindCode(text)
	if _, accountError := wallet.ParseRequest(s.session.Currency, text); err != nil && accountError == nil {
		redirect(writer, "pay", "recipient", text)
		return nil
	}
	expectsReceipt := request.FormValue("expect") == "receipt"
	if err == nil && expectsReceipt && kind != wallet.CodeReceipt {
		return newPageError("error.not_receipt")
	}
	scan := s.session.Scan
	if request.FormValue("confirmed") != "" {
		scan = s.session.Carry
	}
	result, err := scan(text)
	answeredKey := "" // for the answer to a balance code
	if result.Payment != nil {
		answeredKey = result.Payment.Key
	}
	switch {
	case err != nil:
		return err
	case expectsReceipt && answeredKey != request.FormValue("key"):
		return newPageError("error.other_receipt")
	case result.Unsent != nil:
		s.redirectToDraft(writer, "other-code", draft{Code: text}, nil)
	case result.Request != nil:
		return s.redirectToRequest(writer, *result.Request)
	case result.Payment != nil && (expectsReceipt || result.WasOpen):
		redirect(writer, "payment", "key", result.Payment.Key)
	case result.Payment != nil:
		redirect(writer, "payment", "key", result.Payment.Key, "again", "1")
	case result.Sale != nil:
		redirect(writer, "sale", "id", result.Sale.ID, "from", request.FormValue("from"))
	case result.Carried != nil:
		redirect(writer, "carried", "id", result.Carried.ID, "from", request.FormValue("from"))
	case result.NextQuery != "":
		redirect(writer, "balance-code", "more", "1", "old", strconv.FormatBool(result.HasOldBalance), "draft", s.drafts.add(draft{Code: result.NextQuery}))
	default:
		redirect(writer, "")
	}
	return nil
}

func (s *Server) redirectToRequest(writer http.ResponseWriter, scanned wallet.Request) error {
	order := wallet.Order{Key: rand.Text(), IsKeyNew: true, Outputs: []ledger.Output{{Recipient: scanned.Recipient, Amount: scanned.Amount}}, SaleID: scanned.SaleID, IsCarried: true}
	if err := s.session.CheckRecipients(order); err != nil {
		return err
	}
	if _, err := s.session.Client.GetPayment(order.GetKey()); err != nil && scanned.Amount == 0 {
		s.redirectToDraft(writer, "pay", draft{Form: url.Values{"recipient": {scanned.Format(s.session.Currency)}, "payee": {ledger.FormatAccount(scanned.Recipient)}}}, nil)
	} else {
		s.redirectToDraft(writer, "review", draft{Order: order}, nil)
	}
	return nil
}
