package client

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// arrivalsReading is a reading of the incoming payments that verified arrivals have started.
type arrivalsReading struct {
	// packet is the one that the arrivals answer, and incomingFrom is that of accountReader before them.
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
func (r *accountReader) handleArrivals(sent *sentRequest, data []byte) error {
	if sent.query == nil || sent.query.Kind != ledger.QueryArrivals {
		return fmt.Errorf("%w: the request asked for no arrivals", ErrInvalidProof)
	}
	latest, _ := r.link.GetLatestHeader()
	start := ledger.Checkpoint{Count: sent.query.End.Count, Accumulator: sent.query.End.Accumulator}
	if ledger.IsBacklog(data) {
		page, err := ledger.DecodeBacklog(data, start)
		r.backlog = page
		r.applyBacklog(sent.packet)
		return err
	}
	arrivals, err := ledger.DecodeArrivals(data, start, latest.Height)
	if err != nil {
		return err
	}
	return r.headers.awaitHeader(sent.packet, arrivals.Height, func(header certifiedHeader) error {
		if !arrivals.Verify(header.proof.Header.AccountRoot, r.book.Number, r.viewKeys.current) {
			r.distrustIncomingEnd(start)
			r.viewKeys.requestViewKey(sent.packet)
			return errWrongRoot
		}
		return r.applyArrivals(sent.packet, header, arrivals)
	})
}

// distrustIncomingEnd makes the next reading start from a statement. After a fork no arrivals extend what the wallet has read.
func (r *accountReader) distrustIncomingEnd(end ledger.Checkpoint) {
	if end.Accumulator == r.incoming.ReadAccumulator {
		r.batch.stageAccount()
		r.incoming.ReadAccumulator = chain.Hash{}
	}
}

// applyArrivals reads verified arrivals as if a statement and its page had proven them.
func (r *accountReader) applyArrivals(packet uint64, header certifiedHeader, arrivals *ledger.Arrivals) error {
	entries, end := arrivals.Page.Received, arrivals.Page.ComputeEnd()
	end.Height = entries[len(entries)-1].Height
	if err := r.fork.holdHistories(header, nil, &end, nil); err != nil || end.Count <= r.incoming.ReadCount {
		return err
	}
	proven := &header.proof.Header
	isAdopted := r.balance.adoptBalance(proven, arrivals.Balance, false, arrivals.SentCount)
	if r.incomingCursor != nil {
		if r.arrivals != nil {
			r.incoming.listReceived(entries, r.incomingEnd.Count)
			r.arrivals.applyLater = func() error { return r.applyArrivals(packet, header, arrivals) }
		}
		return nil
	}
	reading := &arrivalsReading{
		packet: packet, incomingFrom: r.incomingFrom, isSuperseded: arrivals.IsSuperseded, followsBacklog: r.isBehind,
		isConclusive: isAdopted && r.balance.Proven.Known && arrivals.SentCount <= r.book.ProvenCount,
	}
	r.blockClock.addAnchor(clockAnchor{proven.Height, proven.Slot})
	if r.fork.startSearch(end, arrivals.Height); r.fork.err != nil {
		return r.fork.err
	}
	r.isBehind = arrivals.IsSuperseded || arrivals.Page.Start.Count > r.incoming.ReadCount
	r.startIncomingReading(packet, end, arrivals.Height, r.genesis.GetSlotStart(proven.Slot))
	r.arrivals = reading
	r.applyReceivedPage(packet, &arrivals.Page)
	r.endArrivals()
	return r.fork.err
}

// endArrivals ends the requests that a finished arrivalsReading answers, and keeps the others.
func (r *accountReader) endArrivals() {
	reading := r.arrivals
	if reading == nil || r.incomingCursor != nil {
		return
	}
	r.arrivals = nil
	// A seller who is paid in every block gets no statement unless it asks for one.
	isAnswer := reading.isConclusive && !r.needsStatement
	if r.needsStatement {
		r.inconclusiveCount = maxInconclusive
	} else if !isAnswer && r.balanceFrom != 0 {
		r.inconclusiveCount++
	}
	if !isAnswer || reading.isSuperseded || reading.packet < reading.incomingFrom {
		r.incomingFrom = max(r.incomingFrom, reading.incomingFrom)
	} else {
		r.balanceFrom, r.inconclusiveCount = 0, 0
	}
	if reading.applyLater != nil {
		_ = reading.applyLater() // Recorded in fork.err.
	}
}

// applyBacklog offers the entries of accountReader.backlog below the cursor as the next page, once they reach the cursor. They
// are kept, since they may also close the gap of the next reading.
func (r *accountReader) applyBacklog(packet uint64) {
	page, cursor := r.backlog, r.incomingCursor
	if cursor == nil || cursor.end.Count <= page.Start.Count || !isWithinPage(cursor.end, &page) {
		return
	}
	page.Received = page.Received[:cursor.end.Count-page.Start.Count]
	r.applyReceivedPage(packet, &page)
}

// noteBacklog takes the statement in an answer to an own query, verified or not, and whole or not.
func (r *accountReader) noteBacklog(sent *sentRequest, data []byte) {
	if sent.query == nil || sent.query.Kind != ledger.QueryArrivals && sent.query.Kind != ledger.QueryReceived {
		return
	}
	if answer, err := ledger.OpenAnswerWithViewKey(r.key, r.viewKeys.current, data); err == nil && answer.Statement != nil {
		r.isBehind = answer.Statement.Received.Count > r.incoming.ReadCount
	}
}
