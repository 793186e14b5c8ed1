package mobile

import (
	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

// CreateSale stores a sale and returns it as JSON with id, amount, request (the text of its QR code), created_at, paid
// and, once a code is collected, carried (a client.Carried). An amount of 0 leaves it to the buyer.
func (w *Wallet) CreateSale(amount int64) (string, error) {
	if amount < 0 {
		return "", newArgumentError(wallet.KindInvalidAmount, "amount is %d, expected 0 or more", amount)
	}
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Sale, error) { return s.CreateSale(uint64(amount)) }))
}

// Collect takes the buyer's code for a sale, and returns the sale as JSON. It fails with wrong_sale for any other
// code. The code leaves once the wallet is started. Show "paid" only for the sale's field paid.
func (w *Wallet) Collect(saleID, code string) (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Sale, error) { return s.Collect(saleID, code) }))
}

// GetSale returns one sale as JSON. While that has undated, it asks for the incoming payments.
func (w *Wallet) GetSale(saleID string) (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Sale, error) { return s.PollSale(saleID) }))
}

// ListSales returns a JSON array of the latest sales, oldest first.
func (w *Wallet) ListSales() (string, error) {
	return encodeResult(callUnlessForked(w, func(s *wallet.Session) ([]wallet.Sale, error) { return s.ListSales(), nil }))
}

// Scan acts on any code but moves no money, and returns JSON with its kind and one of: request, which is only parsed;
// payment, which a receipt has settled; unsent, for a new payment code, which needs Carry; sale, which a known payment
// code answers; or carried, for any other code that this wallet carries. The answer to a balance code has only its kind,
// and updates GetBalance.
func (w *Wallet) Scan(text string) (string, error) {
	return encodeResult(callUnlessForked(w, func(s *wallet.Session) (wallet.ScanResult, error) { return s.Scan(text) }))
}

// Carry is Scan once the user has agreed to send the payment that Scan returned as unsent.
func (w *Wallet) Carry(text string) (string, error) {
	return encodeResult(callUnlessForked(w, func(s *wallet.Session) (wallet.ScanResult, error) { return s.Carry(text) }))
}

// GetCarried returns one client.Carried as JSON.
func (w *Wallet) GetCarried(id string) (string, error) {
	return encodeResult(callUnlessForked(w, func(s *wallet.Session) (client.Carried, error) { return s.Client.GetCarried(id) }))
}

// DiscardCarried stops carrying a code. One that has left can still execute.
func (w *Wallet) DiscardCarried(id string) error {
	_, err := callSession(w, false, func(s *wallet.Session) (any, error) { return nil, s.DiscardCarried(id) })
	return exportError(err)
}

// SignBalanceCode returns a balance query for another phone to carry. Pass its answer to Scan. SignHistoryCode
// then asks for any new incoming payments.
func (w *Wallet) SignBalanceCode() (string, error) {
	return exportResult(callSession(w, false, func(s *wallet.Session) (string, error) {
		s.Client.RequestIncomingByCode()
		return s.Client.SignBalanceCode()
	}))
}

// SignHistoryCode is SignBalanceCode for the next page of history that the wallet lacks, or returns an empty string.
func (w *Wallet) SignHistoryCode() (string, error) {
	return exportResult(callSession(w, false, func(s *wallet.Session) (string, error) { return s.Client.SignHistoryCode() }))
}

// SignCancelCode cancels a payment of one row through another phone. Pass the receipt of the result to Scan.
func (w *Wallet) SignCancelCode(idempotencyKey string) (string, error) {
	return exportResult(callSession(w, false, func(s *wallet.Session) (string, error) {
		return s.Client.SignCancelCode(idempotencyKey)
	}))
}

// SplitCode returns a JSON array with the texts of the QR images that show code in turn. A short code has one.
func SplitCode(code string) (string, error) { return encodeResult(wallet.SplitCode(code), nil) }

// CodeAssembler joins the parts of SplitCode as a camera reads them.
type CodeAssembler struct{ assembler wallet.Assembler }

// NewCodeAssembler returns an assembler without parts.
func NewCodeAssembler() *CodeAssembler { return new(CodeAssembler) }

// AddPart takes the text of any QR image and returns JSON with read_count, part_count and code, which is empty until
// every part is read.
func (a *CodeAssembler) AddPart(text string) (string, error) {
	return encodeResult(a.assembler.Add(text), nil)
}

// CollectFromFurtherBuyer takes a code that Collect has refused with sale_closed, and returns its own sale as JSON.
func (w *Wallet) CollectFromFurtherBuyer(code string) (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Sale, error) {
		return s.CollectFromFurtherBuyer(code)
	}))
}

// CloseSale ends a sale that got no code, and returns it as JSON. arrivalID is empty, or the id of one of the sale's
// arrivals or other_arrivals. The result is then the sale that it pays, which is a new one for a further buyer.
func (w *Wallet) CloseSale(saleID, arrivalID string) (string, error) {
	return encodeResult(callUnlessForked(w, func(s *wallet.Session) (wallet.Sale, error) {
		return s.CloseSale(saleID, arrivalID)
	}))
}
