package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/connection"
)

// ErrFork reports that the wallet has met certified blocks of two different chains, so that an outcome which it has
// shown may no longer hold. It is permanent for the Store: the Client signs and confirms nothing more, and sends only cover.
var ErrFork = errors.New("the ledger has forked, so confirmed payments may be undone; contact the office")

const (
	forkKey = "fork"

	maxUnlinkedSent = 8
)

// forkRecord holds the latest proven facts, with which the wallet compares every later proof.
type forkRecord struct {
	Headers  []connection.HeaderID `json:"headers"` // oldest first
	Sent     provenEnd             `json:"sent"`
	Received provenEnd             `json:"received"`
	// UnlinkedSent holds the latest earlier ends of the sent history that no page has reached since, oldest first.
	UnlinkedSent []ledger.Checkpoint `json:"unlinked_sent,omitempty"`
	// Read is the end of the received history at the last startSearch, or zero until the incoming payments are requested.
	Read ledger.Checkpoint `json:"read,omitzero"`
	// Searches holds the unfinished ones, oldest first.
	Searches []*receivedSearch `json:"searches,omitempty"`
	// Contradiction is empty until a fork is found.
	Contradiction string `json:"contradiction,omitempty"`
}

// provenEnd is the end of one of the account's two histories, after the block at Height.
type provenEnd struct {
	Height uint64            `json:"height"`
	End    ledger.Checkpoint `json:"end"`
}

// advance adopts next if it is later, and reports whether one chain can hold both. page may hold the sent entries
// that precede next.End.
func (p *provenEnd) advance(next provenEnd, page *ledger.Page) (isConsistent bool) {
	known, end := p.End, next.End
	if next.Height >= p.Height && end.Count < known.Count || next.Height <= p.Height && end.Count > known.Count {
		return false
	}
	contradictsPage := page != nil && len(page.Sent) > 0 && page.Verify(end) && !isConsistentWithPage(known, page)
	if next.Height > p.Height {
		*p = next
	}
	return !contradictsPage && (end.Count != known.Count || end.Accumulator == known.Accumulator)
}

func isWithinPage(position ledger.Checkpoint, page *ledger.Page) bool {
	return position.Count >= page.Start.Count && position.Count-page.Start.Count <= uint64(len(page.Sent)+len(page.Received))
}

// isConsistentWithPage reports whether a verified page has position at its count, or does not reach that count.
func isConsistentWithPage(position ledger.Checkpoint, page *ledger.Page) bool {
	if !isWithinPage(position, page) {
		return true
	}
	count := int(position.Count - page.Start.Count)
	prefix := ledger.Page{
		Start: page.Start, Sent: page.Sent[:min(count, len(page.Sent))], Received: page.Received[:min(count, len(page.Received))],
	}
	return prefix.ComputeEnd().Accumulator == position.Accumulator
}

// loadForkRecord needs w.link.
func (w *wallet) loadForkRecord(record []byte) error {
	if record == nil {
		return nil
	}
	err := decodeRecord(forkKey, record, &w.fork)
	for _, id := range w.fork.Headers {
		if contradiction := w.link.HoldHeader(id); contradiction != nil && w.fork.Contradiction == "" {
			w.fork.Contradiction = contradiction.Error()
		}
	}
	if w.fork.Contradiction != "" {
		w.failure = fmt.Errorf("%w (%s)", ErrFork, w.fork.Contradiction)
	}
	return err
}

// holdHeader precedes every use of a certified header. It returns ErrFork if the header contradicts a known one.
func (w *wallet) holdHeader(header certifiedHeader) error {
	id, held := connection.ComputeHeaderID(header.proof.Header), w.fork.Headers
	if err := w.link.HoldHeader(id); err != nil {
		return w.stageFork(err.Error())
	}
	if !slices.Contains(held, id) {
		w.fork.Headers = append(slices.Clone(held[max(len(held)+1-connection.MaxHeldHeaders, 0):]), id)
		w.stage(forkKey, encodeRecord(w.fork))
	}
	return nil
}

// holdHistories is holdHeader for a verified proof of the wallet's account. It finds a fork also if the phone has missed
// the heights at which the chains' headers could be compared. Each pointer may be nil.
func (w *wallet) holdHistories(header certifiedHeader, sent, received *ledger.Checkpoint, page *ledger.Page) error {
	if err := w.holdHeader(header); err != nil {
		return err
	}
	height, earlier := header.proof.Header.Height, w.fork.Sent.End
	if sent != nil && !w.fork.Sent.advance(provenEnd{height, *sent}, page) ||
		received != nil && (received.Count < w.countKnownReceived(height) || !w.fork.Received.advance(provenEnd{height, *received}, nil)) {
		return w.stageFork(fmt.Sprintf("the account's history at height %d contradicts an earlier proof", height))
	}
	if earlier.Count > 0 && earlier.Count < w.fork.Sent.End.Count {
		w.fork.UnlinkedSent = append(w.fork.UnlinkedSent[max(len(w.fork.UnlinkedSent)+1-maxUnlinkedSent, 0):], earlier)
	}
	w.stage(forkKey, encodeRecord(w.fork))
	return nil
}

// holdSentPage precedes every use of a verified page of the sent history. It compares the page with each
// earlier end that other transactions have followed.
func (w *wallet) holdSentPage(page *ledger.Page) error {
	unlinked := w.fork.UnlinkedSent
	if slices.ContainsFunc(unlinked, func(end ledger.Checkpoint) bool { return !isConsistentWithPage(end, page) }) {
		return w.stageFork("the account's sent payments contradict an earlier proof")
	}
	w.fork.UnlinkedSent = slices.DeleteFunc(unlinked, func(end ledger.Checkpoint) bool { return isWithinPage(end, page) })
	if len(w.fork.UnlinkedSent) < len(unlinked) {
		w.stage(forkKey, encodeRecord(w.fork))
	}
	return nil
}

// countKnownReceived returns a lower bound of the received history's length at height. A carried code's proof does not
// show its block, so it can only be counted, and not located in that history.
func (w *wallet) countKnownReceived(height uint64) (count uint64) {
	for _, incoming := range w.incoming {
		if incoming.Height <= height {
			count++
		}
	}
	for _, code := range w.carrier.codes {
		mayBeCode := func(incoming IncomingPayment) bool {
			return incoming.Sender == code.Sender && (incoming.Sequence == nil || *incoming.Sequence == code.Sequence)
		}
		if w.hasPaidSale(code) && code.ProofHeight > 0 && code.ProofHeight <= height && !slices.ContainsFunc(w.incoming, mayBeCode) {
			count++
		}
	}
	return count
}

// hasPaidSale reports whether code has added an entry to the wallet's received history.
func (w *wallet) hasPaidSale(code *carriedCode) bool {
	return code.Status == StatusConfirmed && code.SaleID != "" && !code.AlreadyPaid && code.Sender != code.Recipient &&
		code.Recipient == AccountFromIndex(w.book.Number)
}

// isUnreadSale reports whether code has paid a sale after the last reading of the received history.
func (w *wallet) isUnreadSale(code *carriedCode) bool {
	return w.hasPaidSale(code) && code.ProofHeight > w.account.IncomingHeight
}

// holdConfirmation is holdHistories for a verified confirmation.
func (w *wallet) holdConfirmation(header certifiedHeader, confirmation *ledger.Confirmation) error {
	if confirmation.Proof.IsPartial() { // It does not prove the end of the history.
		return w.holdHeader(header)
	}
	return w.holdHistories(header, &confirmation.Proof.Sent, nil, &confirmation.Page)
}

// stageFork stops the wallet and returns ErrFork. The caller commits.
func (w *wallet) stageFork(contradiction string) error {
	w.fork.Contradiction, w.failure = contradiction, fmt.Errorf("%w (%s)", ErrFork, contradiction)
	w.stage(forkKey, encodeRecord(w.fork))
	return w.failure
}

// handleFork stores a fork that the connection has found.
func (w *wallet) handleFork(contradiction error) {
	w.mutex.Lock()
	defer w.unlock()
	_ = w.applyAndCommit(0, func() error { return w.stageFork(contradiction.Error()) }) // Recorded in w.failure.
}
