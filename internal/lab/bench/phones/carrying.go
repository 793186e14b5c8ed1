package phones

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client"
)

const (
	// maxCodeDistance holds a payer's next code back while its oldest open one is that many payments
	// earlier. The ledger voids a code once one that is 64 later has executed.
	maxCodeDistance = 48
	// maxHeldCodes is about what a payer gets carried in one slot. A busier payer sends the excess itself.
	maxHeldCodes = 20
	// maxCarrierDraws ends the search for a phone that is online when almost none is.
	maxCarrierDraws = 1000
)

// carriedPayment is a payment code on its way through another phone.
type carriedPayment struct {
	index          int
	payer, carrier *phone
}

// openCode is a signed code without an outcome. ordinal is its payer's orderCount when it was signed.
type openCode struct{ index, ordinal int }

type receipt struct {
	index int
	code  string
}

// offerCode has the payer sign the payment of the given index, and hands the code to a carrier. A payer that is
// crashed, or has too many open codes, does that later.
func (w *worker) offerCode(payer *phone, index int) error {
	switch {
	case len(payer.heldCodes) == 0 && payer.canSignCode():
		return w.handOverCode(payer, index)
	case len(payer.heldCodes) >= maxHeldCodes && payer.crashCount == 0:
		return payer.offer(w.outcomes.buildOrder(index))
	}
	payer.heldCodes = append(payer.heldCodes, index)
	return nil
}

func (p *phone) canSignCode() bool {
	return p.crashCount == 0 && (len(p.openCodes) == 0 || p.orderCount-p.openCodes[0].ordinal < maxCodeDistance)
}

func (w *worker) releaseCodes(payer *phone) error {
	for len(payer.heldCodes) > 0 && payer.canSignCode() {
		index := payer.heldCodes[0]
		payer.heldCodes = payer.heldCodes[1:]
		w.outcomes.recordRelease(index)
		if err := w.handOverCode(payer, index); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) handOverCode(payer *phone, index int) error {
	carrier := w.drawCarrier(payer)
	if carrier == nil {
		return payer.offer(w.outcomes.buildOrder(index))
	}
	var signed client.Payment
	err := payer.useClient(func(c *client.Client) (err error) {
		signed, err = c.SignCode(w.outcomes.buildOrder(index), "")
		return err
	})
	if errors.Is(err, client.ErrNotSynchronized) { // The payer has no proof of its last 64 transactions.
		return payer.offer(w.outcomes.buildOrder(index))
	} else if err != nil {
		return fmt.Errorf("phone %d refused to sign a code: %w", payer.config.Credentials.Account, err)
	}
	id := signed.Rows[0].TransactionID
	w.outcomes.recordCarrier(index, id, carrier.config.Credentials.Account)
	w.carried[id] = carriedPayment{index, payer, carrier}
	payer.openCodes = append(payer.openCodes, openCode{index, payer.orderCount})
	payer.orderCount++
	carrier.carriedCount++
	err = carrier.useClient(func(c *client.Client) error {
		_, err := c.Carry(signed.Code)
		return err
	})
	if err != nil {
		return fmt.Errorf("phone %d refused to carry a code: %w", carrier.config.Credentials.Account, err)
	}
	return nil
}

// drawCarrier returns another phone of this worker that its schedule has online, or nil. Drawing among all
// phones would bring offline ones online, and the phones would be online for longer than the scenario says.
func (w *worker) drawCarrier(payer *phone) *phone {
	for range maxCarrierDraws {
		if p := &w.phones[w.carrierRandom.IntN(len(w.phones))]; p != payer && !p.isOffline && p.crashCount == 0 {
			return p
		}
	}
	return nil
}

// returnReceipts hands the receipts of the final carried payments back to their payers, and lets their carriers go offline.
func (w *worker) returnReceipts() error {
	for _, final := range w.outcomes.takeFinalCarried() {
		carried, found := w.carried[final.ID]
		if !found {
			continue // A reopened carrier reports its history again.
		}
		delete(w.carried, final.ID)
		payer := carried.payer
		payer.openCodes = slices.DeleteFunc(payer.openCodes, func(code openCode) bool { return code.index == carried.index })
		payer.receipts = append(payer.receipts, receipt{carried.index, final.ReceiptCode})
		carried.carrier.carriedCount--
		if err := w.updatePhone(carried.carrier); err != nil {
			return err
		}
		if err := w.updatePhone(payer); err != nil {
			return err
		}
	}
	return nil
}

// acceptReceipts has the phone verify the receipts that were handed back to it. The client then reports the
// outcome as its own, and the outcome table compares that with the carrier's.
func (w *worker) acceptReceipts(p *phone) error {
	for ; len(p.receipts) > 0 && p.crashCount == 0; p.receipts = p.receipts[1:] {
		err := p.useClient(func(c *client.Client) error {
			_, err := c.AcceptReceiptCode(p.receipts[0].code)
			return err
		})
		// A payment whose outcome the phone has learned by itself may have left its history.
		isForgotten := errors.Is(err, client.ErrUnknownPayment) && w.outcomes.isFinalForPayer(p.receipts[0].index)
		if err != nil && !isForgotten {
			return fmt.Errorf("phone %d refused a receipt: %w", p.config.Credentials.Account, err)
		}
	}
	return nil
}
