package mobile

import (
	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

// Correction is the result of PrepareCorrection.
type Correction struct {
	order     wallet.Order
	undecided []client.Output
}

// GetOrder returns the order for the rows whose account has got nothing.
func (c *Correction) GetOrder() *Order { return &Order{c.order} }

// ListUndecided returns a JSON array of client.Output: the rows that the order omits because their account has got
// another amount or another payment. Show them.
func (c *Correction) ListUndecided() (string, error) { return encodeResult(c.undecided, nil) }

// PrepareCorrection compares a list that Pay has refused with repeated_list with the history. firstKey is the payment
// that first paid that file, which the user selects. If no row is unpaid it fails with undecided_rows or
// nothing_to_retry, and with the latter also if that payment or a later one has left the history.
func (w *Wallet) PrepareCorrection(list *Order, firstKey string) (*Correction, error) {
	if list == nil {
		return nil, newArgumentError(wallet.KindInvalidArgument, "list is nil")
	}
	corrected := list.order
	corrected.Corrects = firstKey
	return exportResult(callSession(w, false, func(s *wallet.Session) (*Correction, error) {
		order, undecided, err := s.PrepareCorrection(corrected)
		correction := &Correction{order, make([]client.Output, len(undecided))}
		for index, row := range undecided {
			correction.undecided[index] = client.Output{Recipient: client.AccountFromIndex(row.Recipient), Amount: row.Amount}
		}
		return correction, err
	}))
}
