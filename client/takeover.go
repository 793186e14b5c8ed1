package client

import (
	"math/rand/v2"
)

// TakeOver makes a restored wallet send its takeover in the next packets, which stops the account's earlier phones.
// Otherwise its first payment does that, or a cancel after a random online time of up to an hour, since a transaction
// at a phone's first connection identifies it. The request is stored, and no outage delays it. The call does nothing
// unless Health.IsTakingOver is set, and only a later balance proves that no other wallet has the account.
func (c *Client) TakeOver() error {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	if err := w.checkActive(); err != nil {
		return err
	}
	if w.book.IsTakingOver() {
		w.book.IsTakeoverRequested = true
		w.batch.stageAccount()
		w.orders.hurryTakeover()
	}
	return w.commit()
}

// SignTakeoverCode is TakeOver for a phone without a connection. Pass the carrier's receipt code to AcceptReceiptCode.
// It returns nothing unless Health.IsTakingOver is set.
func (c *Client) SignTakeoverCode() (string, error) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	takeover := w.book.FindTakeover()
	if err := w.checkActive(); err != nil || takeover == nil || !w.book.IsTakingOver() {
		return "", err
	}
	w.book.SignCode(takeover)
	w.batch.stageAccount()
	if err := w.commit(); err != nil {
		return "", err
	}
	if code := w.book.EncodeCancelCode(takeover); code != "" {
		return code, nil
	}
	return "", ErrNotSynchronized
}

// ConfirmNewKeys stores the user's confirmation that no key which another wallet of the account has used will be
// entered again. Later orders then get neither ErrKeyMayBeForgotten nor ReasonKeyMayBeForgotten for the entries that the
// wallet has passed. A key that the ledger still remembers is still paid only once.
func (c *Client) ConfirmNewKeys() error {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	if err := w.checkActive(); err != nil {
		return err
	}
	w.book.AreKeysNew = true
	w.batch.stageAccount()
	return w.commit()
}

// scheduleTakeover follows loadOnlineTime, so that a takeover does not make the time between sessions an outage.
func (e *orderEntry) scheduleTakeover() {
	if e.book.IsTakingOver() && e.book.FindTakeover() == nil {
		spreadCount := max(uint64(maxSpread/e.genesis.Parameters.BlockInterval), 1)
		e.book.AddTakeover(e.history.nextNumber, e.book.OnlineCount+1+rand.Uint64N(spreadCount))
		e.history.nextNumber++
	}
	if e.book.IsTakeoverRequested {
		e.hurryTakeover()
	}
}

func (e *orderEntry) hurryTakeover() {
	if takeover := e.book.FindTakeover(); takeover != nil {
		e.book.SendDirectly(takeover)
		e.outage.noteDirectSend(takeover)
	}
}
