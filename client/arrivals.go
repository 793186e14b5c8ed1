package client

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// arrivalsReading is a reading of the incoming payments that verified arrivals have started.
type arrivalsReading struct {
	// Page grows backwards with each page of the reading.
	ledger.Arrivals
	header chain.Header
	// packet is the one that the arrivals answer, and incomingFrom is that of queryState before them.
	packet, incomingFrom uint64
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
		if !arrivals.Verify(header.proof.Header.AccountRoot, w.book.Number) {
			w.distrustIncomingEnd(start)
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
	if err := w.holdHistories(header, nil, &end, nil); err != nil || w.queries.incomingCursor != nil || end.Count <= w.account.IncomingCount {
		return err
	}
	state, networkTime := &w.queries, w.config.Network.genesis.GetSlotStart(header.proof.Header.Slot)
	reading := &arrivalsReading{*arrivals, header.proof.Header, packet, state.incomingFrom}
	hasGap := arrivals.Page.Start.Count > w.account.IncomingCount
	isCredited := !hasGap && w.creditArrivals(&reading.header, arrivals)
	w.clock.addAnchor(clockAnchor{arrivals.Height, header.proof.Header.Slot})
	if w.startSearch(end, arrivals.Height); w.failure != nil {
		return w.failure
	}
	state.isBehind = arrivals.IsSuperseded || hasGap
	w.startIncomingReading(packet, end, arrivals.Height, networkTime)
	if hasGap && state.incomingCursor != nil {
		state.arrivals, reading.Page = reading, ledger.Page{Start: end}
		w.applyReceivedPage(packet, &arrivals.Page)
	} else {
		w.applyReceivedPage(packet, &arrivals.Page)
		w.endArrivals(reading, isCredited)
	}
	return w.failure
}

// extendArrivals takes a verified page that ends at the cursor. If that closes the gap before the arrivals which started the
// reading, it credits all their entries with creditArrivals.
func (w *wallet) extendArrivals(page *ledger.Page) (isGapClosed, isCredited bool) {
	reading := w.queries.arrivals
	if reading == nil {
		return false, false
	}
	reading.Page = ledger.Page{Start: page.Start, Received: slices.Concat(page.Received, reading.Page.Received)}
	if page.Start.Count > w.account.IncomingCount {
		return false, false
	}
	return true, w.creditArrivals(&reading.header, &reading.Arrivals)
}

// endArrivals ends the requests that reading answers, and keeps the others.
func (w *wallet) endArrivals(reading *arrivalsReading, isCredited bool) {
	state := &w.queries
	state.arrivals = nil
	// A seller who is paid in every block gets no statement unless it asks for one.
	isAnswer := isCredited && !state.needsStatement
	if state.needsStatement {
		state.uncreditedCount = maxUncredited
	} else if !isAnswer && state.balanceFrom != 0 {
		state.uncreditedCount++
	}
	if !isAnswer || reading.IsSuperseded || reading.packet < reading.incomingFrom {
		state.incomingFrom = max(state.incomingFrom, reading.incomingFrom)
	} else {
		state.balanceFrom, state.uncreditedCount = 0, 0
	}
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
