package client

import (
	"math/rand/v2"
)

// TakeOver makes a restored wallet send its takeover in the next packets, which stops the account's earlier phones.
// Otherwise its first payment does that, or a cancel after a random online time of up to an hour, since a transaction
// at a phone's first connection identifies it. The call does nothing unless Health.IsTakingOver is set.
func (c *Client) TakeOver() error {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	if err := w.checkActive(); err != nil {
		return err
	}
	w.hurryTakeover()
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
	w.stageAccount()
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
	w.stageAccount()
	return w.commit()
}

// checkActive returns an error unless the wallet may sign or carry transactions.
func (w *wallet) checkActive() error {
	if w.failure == nil && w.book.IsReplaced {
		return ErrReplaced
	}
	return w.failure
}

// scheduleTakeover follows loadOnlineTime, so that a takeover does not make the time between sessions an outage.
func (w *wallet) scheduleTakeover() {
	if w.book.IsTakingOver() && w.book.FindTakeover() == nil {
		spreadCount := max(uint64(maxSpread/w.config.Network.genesis.Parameters.BlockInterval), 1)
		w.book.AddTakeover(w.history.nextNumber, w.book.OnlineCount+1+rand.Uint64N(spreadCount))
		w.history.nextNumber++
	}
}

func (w *wallet) hurryTakeover() {
	if takeover := w.book.FindTakeover(); takeover != nil {
		w.book.SendDirectly(takeover)
		w.noteDirectSend(takeover)
	}
}
