package client

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// arrivalsReading is a reading of the incoming payments that verified arrivals have started.
type arrivalsReading struct {
	// packet is the one that the arrivals answer, and incomingFrom is that of queryState before them.
	packet, incomingFrom uint64
	isSuperseded         bool
	// followsBacklog is set if the previous answer had left entries unread too.
	followsBacklog bool
	// isConclusive is set if a statement would tell nothing more about the balance and the sent history at that height.
	isConclusive bool
	// applyLater, unless it is nil, starts the reading of the latest arrivals that have come during this one.
	applyLater func() error
}

// handleArrivals processes an answer with incoming payments after those that the query names.
func (w *wallet) handleArrivals(sent *sentRequest, data []byte) error {
	if sent.query == nil || sent.query.Kind != ledger.QueryArrivals {
		return fmt.Errorf("%w: the request asked for no arrivals", ErrInvalidProof)
	}
	latest, _ := w.link.GetLatestHeader()
	start := ledger.Checkpoint{Count: sent.query.End.Count, Accumulator: sent.query.End.Accumulator}
	if ledger.IsBacklog(data) {
		page, err := ledger.DecodeBacklog(data, start)
		w.queries.backlog = page
		w.applyBacklog(sent.packet)
		return err
	}
	arrivals, err := ledger.DecodeArrivals(data, start, latest.Height)
	if err != nil {
		return err
	}
	return w.awaitHeader(sent.packet, arrivals.Height, func(header certifiedHeader) error {
		if !arrivals.Verify(header.proof.Header.AccountRoot, w.book.Number, w.viewKey) {
			w.distrustIncomingEnd(start)
			w.requestViewKey(sent.packet)
			return errWrongRoot
		}
		return w.applyArrivals(sent.packet, header, arrivals)
	})
}

// distrustIncomingEnd makes the next reading start from a statement. After a fork no arrivals extend what the wallet has read.
func (w *wallet) distrustIncomingEnd(end ledger.Checkpoint) {
	if end.Accumulator == w.account.IncomingAccumulator {
		w.stageAccount()
		w.account.IncomingAccumulator = chain.Hash{}
	}
}

// applyArrivals reads verified arrivals as if a statement and its page had proven them.
func (w *wallet) applyArrivals(packet uint64, header certifiedHeader, arrivals *ledger.Arrivals) error {
	entries, end := arrivals.Page.Received, arrivals.Page.ComputeEnd()
	end.Height = entries[len(entries)-1].Height
	if err := w.holdHistories(header, nil, &end, nil); err != nil || end.Count <= w.account.IncomingCount {
		return err
	}
	state, proven := &w.queries, &header.proof.Header
	isAdopted := w.adoptBalance(proven, arrivals.Balance, false, arrivals.SentCount)
	if state.incomingCursor != nil {
		if state.arrivals != nil {
			w.listReceived(entries)
			state.arrivals.applyLater = func() error { return w.applyArrivals(packet, header, arrivals) }
		}
		return nil
	}
	reading := &arrivalsReading{
		packet: packet, incomingFrom: state.incomingFrom, isSuperseded: arrivals.IsSuperseded, followsBacklog: state.isBehind,
		isConclusive: isAdopted && w.account.Balance.Known && arrivals.SentCount <= w.book.ProvenCount,
	}
	w.clock.addAnchor(clockAnchor{proven.Height, proven.Slot})
	if w.startSearch(end, arrivals.Height); w.failure != nil {
		return w.failure
	}
	state.isBehind = arrivals.IsSuperseded || arrivals.Page.Start.Count > w.account.IncomingCount
	w.startIncomingReading(packet, end, arrivals.Height, w.config.Network.genesis.GetSlotStart(proven.Slot))
	state.arrivals = reading
	w.applyReceivedPage(packet, &arrivals.Page)
	w.endArrivals()
	return w.failure
}

// endArrivals ends the requests that a finished arrivalsReading answers, and keeps the others.
func (w *wallet) endArrivals() {
	state, reading := &w.queries, w.queries.arrivals
	if reading == nil || state.incomingCursor != nil {
		return
	}
	state.arrivals = nil
	// A seller who is paid in every block gets no statement unless it asks for one.
	isAnswer := reading.isConclusive && !state.needsStatement
	if state.needsStatement {
		state.inconclusiveCount = maxInconclusive
	} else if !isAnswer && state.balanceFrom != 0 {
		state.inconclusiveCount++
	}
	if !isAnswer || reading.isSuperseded || reading.packet < reading.incomingFrom {
		state.incomingFrom = max(state.incomingFrom, reading.incomingFrom)
	} else {
		state.balanceFrom, state.inconclusiveCount = 0, 0
	}
	if reading.applyLater != nil {
		_ = reading.applyLater() // Recorded in w.failure.
	}
}

// isGapRequested reports whether the latest query has asked for the entries below the cursor of an arrivalsReading. Its answer
// cannot change the next packet, which therefore asks for newer arrivals. Without a lasting backlog it
// asks for the gap again, in case that answer is lost.
func (w *wallet) isGapRequested() bool {
	index := slices.IndexFunc(w.packets.sent, func(sent *sentRequest) bool { return sent.packet == w.queries.lastPacket })
	if w.queries.arrivals == nil || !w.queries.arrivals.followsBacklog || index < 0 || w.packets.sent[index].query == nil {
		return false
	}
	sent, cursor := w.packets.sent[index], w.queries.incomingCursor
	isBacklogQuery := sent.query.Kind == ledger.QueryArrivals && sent.hasSelector && sent.packet == w.queries.arrivals.packet+1
	return isBacklogQuery || sent.query.Kind == ledger.QueryReceived && sent.query.End == cursor.end
}

// applyBacklog offers the entries of queryState.backlog below the cursor as the next page, once they reach the cursor.
func (w *wallet) applyBacklog(packet uint64) {
	page, cursor := w.queries.backlog, w.queries.incomingCursor
	if cursor == nil || cursor.end.Count <= page.Start.Count || !isWithinPage(cursor.end, &page) {
		return
	}
	w.queries.backlog, page.Received = ledger.Page{}, page.Received[:cursor.end.Count-page.Start.Count]
	w.applyReceivedPage(packet, &page)
}

// noteBacklog takes the statement in an answer to an own query, verified or not, and whole or not.
func (w *wallet) noteBacklog(sent *sentRequest, data []byte) {
	if sent.query == nil || sent.query.Kind != ledger.QueryArrivals && sent.query.Kind != ledger.QueryReceived {
		return
	}
	if answer, err := ledger.OpenAnswerWithViewKey(w.key, w.viewKey, data); err == nil && answer.Statement != nil {
		w.queries.isBehind = answer.Statement.Received.Count > w.account.IncomingCount
	}
}
