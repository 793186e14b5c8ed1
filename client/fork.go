package client

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client/connection"
	"github.com/bilvana/mixledger/internal/ledger"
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

// headerHolder is the connection's comparison of certified headers.
type headerHolder interface {
	HoldHeader(id connection.HeaderID) error
}

// forkDetector compares each proof with the earlier ones. fork_search.go has its searches.
type forkDetector struct {
	link     headerHolder
	batch    *recordBatch
	balance  *balanceTracker
	incoming *incomingList
	carrier  *codeCarrier

	forkRecord
	// err matches ErrFork once Contradiction is set.
	err error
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

func (f *forkDetector) loadForkRecord(record []byte) error {
	if record == nil {
		return nil
	}
	err := decodeRecord(forkKey, record, &f.forkRecord)
	for _, id := range f.Headers {
		if contradiction := f.link.HoldHeader(id); contradiction != nil && f.Contradiction == "" {
			f.Contradiction = contradiction.Error()
		}
	}
	if f.Contradiction != "" {
		f.err = fmt.Errorf("%w (%s)", ErrFork, f.Contradiction)
	}
	return err
}

// holdHeader precedes every use of a certified header. It returns ErrFork if the header contradicts a known one.
func (f *forkDetector) holdHeader(header certifiedHeader) error {
	id, held := connection.ComputeHeaderID(header.proof.Header), f.Headers
	if err := f.link.HoldHeader(id); err != nil {
		return f.stageFork(err.Error())
	}
	if !slices.Contains(held, id) {
		f.Headers = append(slices.Clone(held[max(len(held)+1-connection.MaxHeldHeaders, 0):]), id)
		f.batch.stage(forkKey, encodeRecord(f.forkRecord))
	}
	return nil
}

// holdHistories is holdHeader for a verified proof of the wallet's account. It finds a fork also if the phone has missed
// the heights at which the chains' headers could be compared. Each pointer may be nil.
func (f *forkDetector) holdHistories(header certifiedHeader, sent, received *ledger.Checkpoint, page *ledger.Page) error {
	if err := f.holdHeader(header); err != nil {
		return err
	}
	height, earlier := header.proof.Header.Height, f.Sent.End
	if sent != nil && !f.Sent.advance(provenEnd{height, *sent}, page) ||
		received != nil && (received.Count < f.countKnownReceived(height) || !f.Received.advance(provenEnd{height, *received}, nil)) {
		return f.stageFork(fmt.Sprintf("the account's history at height %d contradicts an earlier proof", height))
	}
	if earlier.Count > 0 && earlier.Count < f.Sent.End.Count {
		f.UnlinkedSent = append(f.UnlinkedSent[max(len(f.UnlinkedSent)+1-maxUnlinkedSent, 0):], earlier)
	}
	f.batch.stage(forkKey, encodeRecord(f.forkRecord))
	return nil
}

// holdSentPage precedes every use of a verified page of the sent history. It compares the page with each
// earlier end that other transactions have followed.
func (f *forkDetector) holdSentPage(page *ledger.Page) error {
	unlinked := f.UnlinkedSent
	if slices.ContainsFunc(unlinked, func(end ledger.Checkpoint) bool { return !isConsistentWithPage(end, page) }) {
		return f.stageFork("the account's sent payments contradict an earlier proof")
	}
	f.UnlinkedSent = slices.DeleteFunc(unlinked, func(end ledger.Checkpoint) bool { return isWithinPage(end, page) })
	if len(f.UnlinkedSent) < len(unlinked) {
		f.batch.stage(forkKey, encodeRecord(f.forkRecord))
	}
	return nil
}

// countKnownReceived returns a lower bound of the received history's length at height. A carried code's proof does not
// show its block, so it can only be counted, and not located in that history.
func (f *forkDetector) countKnownReceived(height uint64) (count uint64) {
	for _, incoming := range f.incoming.payments {
		if incoming.Height <= height {
			count++
		}
	}
	for _, code := range f.carrier.codes {
		mayBeCode := func(incoming IncomingPayment) bool {
			return incoming.Sender == code.Sender && (incoming.Sequence == nil || *incoming.Sequence == code.Sequence)
		}
		if f.carrier.hasPaidSale(code) && code.ProofHeight > 0 && code.ProofHeight <= height && !slices.ContainsFunc(f.incoming.payments, mayBeCode) {
			count++
		}
	}
	return count
}

// holdConfirmation is holdHistories for a verified confirmation.
func (f *forkDetector) holdConfirmation(header certifiedHeader, confirmation *ledger.Confirmation) error {
	if confirmation.Proof.IsPartial() { // It does not prove the end of the history.
		return f.holdHeader(header)
	}
	return f.holdHistories(header, &confirmation.Proof.Sent, nil, &confirmation.Page)
}

// stageFork stops the wallet and returns ErrFork. The caller commits.
func (f *forkDetector) stageFork(contradiction string) error {
	f.Contradiction, f.err = contradiction, fmt.Errorf("%w (%s)", ErrFork, contradiction)
	f.batch.stage(forkKey, encodeRecord(f.forkRecord))
	return f.err
}
