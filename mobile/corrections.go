package mobile

import "github.com/bilvana/mixledger/internal/wallet"

// NewCorrectionOrder returns the order for what the rows of a list still lack, after Pay has refused the list with
// repeated_list. It fails with nothing_to_retry if they lack nothing, or if the earlier list has left the history.
func (w *Wallet) NewCorrectionOrder(list *Order) (*Order, error) {
	if list == nil {
		return nil, newArgumentError(wallet.KindInvalidArgument, "list is nil")
	}
	order, err := callSession(w, false, func(s *wallet.Session) (wallet.Order, error) {
		correction, _, err := s.PrepareCorrection(list.order)
		return correction, err
	})
	return exportResult(&Order{order}, err)
}

// CollectFromFurtherBuyer takes a code that Collect has refused with sale_closed, and returns its own sale as JSON.
func (w *Wallet) CollectFromFurtherBuyer(code string) (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Sale, error) {
		return s.CollectFromFurtherBuyer(code)
	}))
}

// CloseSale ends a sale that got no code, and returns it as JSON. payer is empty, or the sender of one of the sale's
// arrivals, which then pays it.
func (w *Wallet) CloseSale(saleID, payer string) (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Sale, error) {
		return s.CloseSale(saleID, payer)
	}))
}
