package phones

import (
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

// outcomeTable collects what the clients report. A payment's idempotency key is the index of its first row.
type outcomeTable struct {
	payments []workload.Payment

	mutex          sync.Mutex
	loadStart      time.Time
	outcomes       []Outcome
	offeredCount   int
	finalCount     int
	contradictions []string
}

func newOutcomeTable(payments []workload.Payment) *outcomeTable {
	return &outcomeTable{payments: payments, outcomes: make([]Outcome, len(payments))}
}

func (t *outcomeTable) buildOrder(firstIndex int) client.Order {
	order := client.Order{Key: strconv.Itoa(firstIndex), Outputs: make([]client.Output, t.payments[firstIndex].RowCount)}
	for i := range order.Outputs {
		order.Outputs[i] = client.Output{Recipient: t.payments[firstIndex+i].Recipient, Amount: t.payments[firstIndex+i].Amount}
	}
	return order
}

func (t *outcomeTable) setLoadStart(loadStart time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.loadStart = loadStart
}

func (t *outcomeTable) getLoadStart() time.Time {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.loadStart
}

func (t *outcomeTable) countOffer(firstIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.offeredCount += int(t.payments[firstIndex].RowCount)
}

// recordUpdate is the clients' OnUpdate callback.
func (t *outcomeTable) recordUpdate(update client.Payment) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	firstIndex, err := strconv.Atoi(update.Key)
	if err != nil || firstIndex < 0 || firstIndex+len(update.Rows) > len(t.outcomes) {
		t.contradictions = append(t.contradictions, fmt.Sprintf("a client reports payment %q, which was never offered", update.Key))
		return
	}
	elapsedMs := now.Sub(t.loadStart).Milliseconds() - t.payments[firstIndex].OfferedMs
	for i, row := range update.Rows {
		t.recordRow(firstIndex+i, row, elapsedMs)
	}
}

func (t *outcomeTable) recordRow(index int, row client.Row, elapsedMs int64) {
	outcome := &t.outcomes[index]
	final, rejected := row.Status == client.StatusConfirmed || row.Status == client.StatusRejected, row.Status == client.StatusRejected
	switch {
	case outcome.Final:
		if final && (rejected != outcome.Rejected || row.TransactionID != outcome.TransactionID) {
			t.contradictions = append(t.contradictions, fmt.Sprintf("payment %+v was final as %+v and is now %+v", t.payments[index], *outcome, row))
		}
		return
	case final:
		outcome.Final, outcome.Rejected, outcome.LatencyMs = true, rejected, elapsedMs
		t.finalCount++
	case row.Status == client.StatusUnconfirmed && outcome.OverdueMs == 0:
		outcome.OverdueMs = elapsedMs
	}
	if row.TransactionID != "" {
		outcome.TransactionID = row.TransactionID
	}
}

func (t *outcomeTable) getProgress() Progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return Progress{PaymentCount: len(t.payments), OfferedCount: t.offeredCount, FinalCount: t.finalCount}
}

// buildResult replaces the transaction ids with a digest if useDigest is set.
func (t *outcomeTable) buildResult(useDigest bool) Result {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result := Result{Outcomes: append([]Outcome(nil), t.outcomes...), Contradictions: t.contradictions}
	if useDigest {
		result.Digest = t.computeDigest()
		for i := range result.Outcomes {
			result.Outcomes[i].TransactionID = ""
		}
	}
	return result
}

func (t *outcomeTable) computeDigest() (digest check.Digest) {
	for i, outcome := range t.outcomes {
		if outcome.Final {
			p := outcome.Describe(t.payments[i], "")
			digest.AddOutput(outcome.TransactionID, p.Sender, record.Output{Recipient: p.Recipient, Amount: p.Amount, Outcome: p.Status})
		}
	}
	return digest
}
