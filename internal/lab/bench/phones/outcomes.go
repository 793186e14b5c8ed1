package phones

import (
	"cmp"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

// outcomeTable collects what the clients report. buildOrder's key is the index of the payment's first row.
type outcomeTable struct {
	payments []workload.Payment
	// hasFinalCarried signals that finalCarried has grown.
	hasFinalCarried chan struct{}

	mutex          sync.Mutex
	loadStart      time.Time
	outcomes       []Outcome
	offeredCount   int
	finalCount     int
	contradictions []string
	// drawnKeys maps the results of client.NewKey to the keys of buildOrder.
	drawnKeys map[string]string
	// carriedIndexes maps the transaction id of a carried payment to its index.
	carriedIndexes map[string]int
	// payerRows holds the payers' final reports of carried payments. A payer that is online may learn an outcome first.
	payerRows map[int]client.Row
	// finalCarried holds the final carried payments until takeFinalCarried.
	finalCarried []client.Carried
}

func newOutcomeTable(payments []workload.Payment) *outcomeTable {
	return &outcomeTable{
		payments: payments, outcomes: make([]Outcome, len(payments)),
		hasFinalCarried: make(chan struct{}, 1), carriedIndexes: map[string]int{}, payerRows: map[int]client.Row{},
		drawnKeys: map[string]string{},
	}
}

func (t *outcomeTable) buildOrder(firstIndex int) client.Order {
	order := client.Order{Key: strconv.Itoa(firstIndex), IsKeyNew: true, IsRepeat: true, Outputs: make([]client.Output, t.payments[firstIndex].RowCount)}
	for i := range order.Outputs {
		order.Outputs[i] = client.Output{Recipient: client.AccountFromIndex(t.payments[firstIndex+i].Recipient), Amount: t.payments[firstIndex+i].Amount}
	}
	if t.payments[firstIndex].IsPayout {
		order.PayoutID = client.DerivePayoutID(workload.PayoutName)
	}
	return order
}

// replaceKey gives a result of buildOrder a key that c draws, as an app does.
func (t *outcomeTable) replaceKey(c *client.Client, order client.Order) client.Order {
	key := c.NewKey()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drawnKeys[key], order.Key = order.Key, key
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
	for index := range int(t.payments[firstIndex].RowCount) {
		t.outcomes[firstIndex+index].AcceptedMs = time.Since(t.loadStart).Milliseconds() - t.payments[firstIndex].OfferedMs
	}
}

// recordUpdate is the clients' OnUpdate callback.
func (t *outcomeTable) recordUpdate(update client.Payment) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	firstIndex, err := strconv.Atoi(cmp.Or(t.drawnKeys[update.Key], update.Key))
	if err != nil || firstIndex < 0 || firstIndex+len(update.Rows) > len(t.outcomes) {
		t.contradictions = append(t.contradictions, fmt.Sprintf("a client reports payment %q, which was never offered", update.Key))
		return
	}
	elapsedMs := now.Sub(t.loadStart).Milliseconds() - t.payments[firstIndex].OfferedMs
	for i, row := range update.Rows {
		if !t.outcomes[firstIndex+i].IsCarried {
			t.recordRow(firstIndex+i, row, elapsedMs)
		} else if row.Status.IsFinal() {
			t.payerRows[firstIndex+i] = row
			t.comparePayerRow(firstIndex + i)
		}
	}
}

// recordRelease notes that a code that was held back is handed to a client now.
func (t *outcomeTable) recordRelease(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.outcomes[index].HeldMs = time.Since(t.loadStart).Milliseconds() - t.payments[index].OfferedMs
}

func (t *outcomeTable) recordCarrier(index int, transactionID string, carrier uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.carriedIndexes[transactionID], t.outcomes[index].TransactionID = index, transactionID
	t.outcomes[index].IsCarried, t.outcomes[index].Carrier = true, carrier
}

// recordCarriedUpdate is the clients' OnCarriedUpdate callback.
func (t *outcomeTable) recordCarriedUpdate(update client.Carried) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, found := t.carriedIndexes[update.ID]
	if !found || update.Output != t.buildOrder(index).Outputs[0] || update.Sender.GetIndex() != t.payments[index].Sender {
		t.contradictions = append(t.contradictions, fmt.Sprintf("a carrier reports %+v, which was never offered", update))
		return
	}
	t.recordRow(index, client.Row{Status: update.Status, TransactionID: update.ID}, now.Sub(t.loadStart).Milliseconds()-t.payments[index].OfferedMs)
	if update.Status.IsFinal() {
		t.comparePayerRow(index)
		t.finalCarried = append(t.finalCarried, update)
		select {
		case t.hasFinalCarried <- struct{}{}:
		default:
		}
	}
}

// comparePayerRow compares the payer's outcome of a carried payment with the carrier's, once both have one.
func (t *outcomeTable) comparePayerRow(index int) {
	if row, found := t.payerRows[index]; found && t.outcomes[index].Final {
		t.recordRow(index, row, 0)
	}
}

// isFinalForPayer reports whether the payer of a carried payment has verified its outcome.
func (t *outcomeTable) isFinalForPayer(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, found := t.payerRows[index]
	return found
}

func (t *outcomeTable) takeFinalCarried() (final []client.Carried) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	final, t.finalCarried = t.finalCarried, nil
	return final
}

func (t *outcomeTable) recordRow(index int, row client.Row, elapsedMs int64) {
	outcome := &t.outcomes[index]
	final, rejected := row.Status == client.StatusConfirmed || row.Status == client.StatusRejected, row.Status == client.StatusRejected
	switch {
	case outcome.Final:
		if !final || rejected != outcome.Rejected || row.TransactionID != outcome.TransactionID {
			t.contradictions = append(t.contradictions, fmt.Sprintf("payment %+v was final as %+v and is now %+v", t.payments[index], *outcome, row))
		}
		if row.Status == client.StatusUnconfirmed {
			outcome.OverdueMs = elapsedMs
		}
		return
	case final:
		outcome.Final, outcome.Rejected, outcome.LatencyMs = true, rejected, elapsedMs
		t.finalCount++
	case row.Status == client.StatusUnconfirmed && outcome.OverdueMs == 0:
		outcome.OverdueMs = elapsedMs
	}
	if row.TransactionID != "" && outcome.TransactionID == "" {
		outcome.SignedMs = elapsedMs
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
