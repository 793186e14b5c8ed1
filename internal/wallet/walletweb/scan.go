package walletweb

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"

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

func (s *Server) handleScan(writer http.ResponseWriter, request *http.Request) {
	progress, err := s.readPart(request, qr.Decode)
	if err == nil && progress.ReadCount < progress.PartCount {
		err = fmt.Errorf("read %d of %d pictures of this code; take the next one", progress.ReadCount, progress.PartCount)
	}
	if saleID := request.FormValue("sale"); err == nil && saleID != "" {
		if _, err = s.session.Collect(saleID, progress.Code); err == nil {
			redirect(writer, "sale", "id", saleID)
		}
	} else if err == nil {
		err = s.redirectByCode(writer, request, progress.Code)
	}
	if err != nil {
		request.Form.Del("code")
		s.redirectToDraft(writer, "scan", draft{Form: request.Form}, err)
	}
}

// redirectByCode acts on a code that was scanned outside a sale. It writes no response if it fails.
func (s *Server) redirectByCode(writer http.ResponseWriter, request *http.Request, text string) error {
	kind, _, err := wallet.FindCode(text)
	if _, accountError := wallet.ParseRequest(s.session.Currency, text); err != nil && accountError == nil {
		redirect(writer, "pay", "recipient", text)
		return nil
	}
	if err == nil && request.FormValue("expect") == "receipt" && kind != wallet.CodeReceipt {
		return errors.New("this is not a receipt yet; wait until the other phone shows one, and scan again")
	}
	result, err := s.session.Scan(text)
	answeredKey := "" // for the answer to a balance code
	if result.Payment != nil {
		answeredKey = result.Payment.Key
	}
	switch {
	case err != nil:
		return err
	case request.FormValue("expect") == "receipt" && answeredKey != request.FormValue("key"):
		return errors.New("this receipt is for something else that you did earlier; ask for the new one")
	case result.Request != nil:
		return s.redirectToRequest(writer, *result.Request)
	case result.Payment != nil:
		redirect(writer, "payment", "key", result.Payment.Key)
	case result.Sale != nil:
		redirect(writer, "sale", "id", result.Sale.ID)
	case result.Carried != nil:
		redirect(writer, "carried", "id", result.Carried.ID)
	default:
		redirect(writer, "")
	}
	return nil
}

func (s *Server) redirectToRequest(writer http.ResponseWriter, scanned wallet.Request) error {
	order := wallet.Order{Key: rand.Text(), Outputs: []ledger.Output{{Recipient: scanned.Recipient, Amount: scanned.Amount}}, SaleID: scanned.SaleID, IsCarried: true}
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
