package client

import (
	"encoding/hex"
	"fmt"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

// maxOpenCarried bounds the codes without an outcome.
const maxOpenCarried = 256

// Sale is a seller's request for one payment. The client does not store it.
type Sale struct {
	// ID is unique. A code for the sale commits to it, and the ledger sees only DeriveSaleTag of it.
	ID        string  `json:"id"`
	Recipient Account `json:"recipient"`
	// Amount is 0 if the buyer chooses it.
	Amount uint64 `json:"amount"`
}

// Carried is a snapshot of a code that this phone sends for another account.
type Carried struct {
	// ID is the transaction's ID, or a hash of the query.
	ID      string `json:"id"`
	IsQuery bool   `json:"is_query,omitempty"`
	// IsCancel marks a result of SignCancelCode, and IsPayout a row of a payout. Neither can pay a sale.
	IsCancel bool `json:"is_cancel,omitempty"`
	IsPayout bool `json:"is_payout,omitempty"`
	// IsTakeover marks a result of SignTakeoverCode. It has IsCancel and no Output, and ends as StatusCancelled.
	IsTakeover bool `json:"is_takeover,omitempty"`
	// SaleID is set by CarryForSale and InspectCode only. That sale is paid if Status is StatusConfirmed.
	SaleID string  `json:"sale_id,omitempty"`
	Sender Account `json:"sender"`
	// Sequence is that of the transaction, and equals IncomingPayment.Sequence once it has paid.
	Sequence uint64 `json:"sequence"`
	// Tag likewise equals IncomingPayment.Tag, unless one of them is empty.
	Tag string `json:"tag,omitempty"`
	Output
	// Status is StatusCancelled if the payer cancelled, or the sequence number was taken by another transaction or left
	// the ledger's window unused, or if an earlier release signed it and it had not executed at the upgrade. A code that is forged, or whose key was replaced before it executed, stays
	// StatusUnconfirmed. A query is StatusConfirmed once it has a reply, which only its owner can verify.
	Status Status `json:"status"`
	Reason Reason `json:"reason,omitempty"`
	// AlreadyPaid means that this scan brought no new money. The wallet knows that from an earlier scan of the code,
	// which only the result of Carry or CarryForSale shows; from ReasonAlreadyPaid; or from ListIncoming.
	AlreadyPaid bool `json:"already_paid,omitempty"`
	// CreatedAt is the phone's wall clock at Carry. Time is a network time at which the outcome was proven to exist.
	CreatedAt time.Time `json:"created_at"`
	Time      time.Time `json:"time,omitzero"`
	// ProofHeight is that of the block that Time dates: the header that proved the outcome, or the payment's own block.
	ProofHeight uint64 `json:"proof_height,omitempty"`
	// ReceiptCode is for the payer's AcceptReceiptCode. It is set once Status is final, unless only the incoming
	// payments have proved an overdue code paid. The payer then needs a balance check.
	ReceiptCode string `json:"receipt_code,omitempty"`
}

// Matches reports whether incoming has the sender, the sequence number, the amount and any tag of this payment code.
func (c Carried) Matches(incoming IncomingPayment) bool {
	hasSequence := incoming.Sequence != nil && *incoming.Sequence == c.Sequence
	hasTag := c.Tag == incoming.Tag || c.Tag == "" || incoming.Tag == ""
	return hasSequence && hasTag && incoming.Sender == c.Sender && incoming.Amount == c.Amount
}

// DeriveSaleTag returns IncomingPayment.Tag of each order whose key is "sale-" and saleID, or saleID alone unless
// version 0.3.0 or earlier made the sale.
func DeriveSaleTag(saleID string) string {
	return hex.EncodeToString(orderbook.DeriveSaleOrderID(saleID))
}

// NewSale returns a request to pay amount to this wallet. It needs no network.
func (c *Client) NewSale(amount uint64) (Sale, error) {
	if amount > ledger.MaxAmount {
		return Sale{}, fmt.Errorf("%w: amount is %d, expected at most %d",
			ErrInvalidPayment, amount, uint64(ledger.MaxAmount))
	}
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	if err := w.checkActive(); err != nil {
		return Sale{}, err
	}
	if !w.book.Synchronized {
		return Sale{}, ErrNotSynchronized
	}
	header, _ := w.link.GetLatestHeader()
	height := max(header.Height, w.balance.Proven.Height)
	for _, held := range w.fork.Headers {
		height = max(height, held.Height)
	}
	return Sale{ID: orderbook.GenerateSaleID(w.key, height), Recipient: AccountFromIndex(w.book.Number), Amount: amount}, nil
}

// InspectCode returns what a payment or balance code claims, and changes nothing.
func (c *Client) InspectCode(code string) (Carried, error) {
	decoded, err := c.wallet.config.Network.decodeRequestCode(code)
	if err != nil {
		return Carried{}, err
	}
	described, _ := decoded.describe()
	described.SaleID = decoded.saleID
	return described, nil
}

// Carry durably queues a payment or balance code, which leaves in a packet that was due anyway. Repeating a
// payment code returns the existing record. An outcome shows that the transaction executed, perhaps long
// ago, so a seller uses CarryForSale.
func (c *Client) Carry(code string) (Carried, error) {
	decoded, err := c.wallet.config.Network.decodeRequestCode(code)
	if err != nil {
		return Carried{}, err
	}
	return c.wallet.addCarried(decoded, "")
}

// CarryForSale is Carry for the payment of sale. It returns ErrWrongSale for any other code.
func (c *Client) CarryForSale(sale Sale, code string) (Carried, error) {
	decoded, err := c.wallet.config.Network.decodeRequestCode(code)
	if err != nil {
		return Carried{}, err
	}
	switch described, _ := decoded.describe(); {
	case sale.ID == "" || decoded.saleID != strings.ToLower(sale.ID):
		return Carried{}, fmt.Errorf("%w: it was signed for another request", ErrWrongSale)
	case described.Tag != DeriveSaleTag(sale.ID) && c.wallet.isSaleTag(described.Tag):
		return Carried{}, fmt.Errorf("%w: its order ID names another sale of this account", ErrWrongSale)
	case described.IsCancel || described.IsPayout:
		return Carried{}, fmt.Errorf("%w: it is a cancellation or a row of a payout", ErrWrongSale)
	case described.Recipient != sale.Recipient:
		return Carried{}, fmt.Errorf("%w: it pays account %s", ErrWrongSale, described.Recipient)
	case sale.Amount != 0 && described.Amount != sale.Amount:
		return Carried{}, fmt.Errorf("%w: its amount is %d, expected %d", ErrWrongSale, described.Amount, sale.Amount)
	}
	return c.wallet.addCarried(decoded, sale.ID)
}

// isSaleTag reports whether a payment with tag gets IncomingPayment.IsForSale.
func (w *wallet) isSaleTag(tag string) bool {
	id, _ := hex.DecodeString(tag) // describe has encoded it.
	return len(id) > 0 && orderbook.IsSaleOf(w.key, ledger.OrderID(id))
}

func (w *wallet) addCarried(code requestCode, saleID string) (Carried, error) {
	w.mutex.Lock()
	defer w.unlock()
	if err := w.checkActive(); err != nil {
		return Carried{}, err
	}
	target, wasPaid, err := w.carrier.addCode(code, saleID)
	if err != nil {
		return Carried{}, err
	}
	if err := w.commit(); err != nil {
		return Carried{}, err
	}
	w.deadlines.armDeadline()
	snapshot := target.takeSnapshot()
	snapshot.AlreadyPaid = snapshot.AlreadyPaid || wasPaid
	return snapshot, nil
}

// GetCarried returns the carried code with id, or ErrUnknownPayment.
func (c *Client) GetCarried(id string) (Carried, error) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	if found := c.wallet.carrier.findByID(id); found != nil && found.committed.ID != "" {
		return found.takeSnapshot(), nil
	}
	return Carried{}, ErrUnknownPayment
}

// ListCarried returns the open carried codes and the latest final ones, in the order of their Carry calls.
func (c *Client) ListCarried() []Carried {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return c.wallet.carrier.listCarried()
}

// GetRemovedSaleHeight returns the height up to which an incoming payment may be that of a sale's code that ListCarried
// no longer has.
func (c *Client) GetRemovedSaleHeight() uint64 {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	return c.wallet.carrier.removedSaleHeight
}

// DiscardCarried forgets a carried code and stops sending it. A payment that was sent may still execute.
func (c *Client) DiscardCarried(id string) error { return c.wallet.discardCarried(id, false) }

// DiscardOpenCarried is DiscardCarried, but keeps a code that has an outcome. One can arrive just after GetCarried.
func (c *Client) DiscardOpenCarried(id string) error { return c.wallet.discardCarried(id, true) }

func (w *wallet) discardCarried(id string, keepsFinal bool) error {
	w.mutex.Lock()
	defer w.unlock()
	target := w.carrier.findByID(id)
	switch {
	case w.hasFailed():
		return w.getFailure()
	case target == nil:
		return ErrUnknownPayment
	case keepsFinal && !target.isOpen():
		return nil
	}
	w.outbox.Resolve(target.getGroup(), target.Number, 0)
	w.carrier.removeCarried(target)
	return w.commit()
}
