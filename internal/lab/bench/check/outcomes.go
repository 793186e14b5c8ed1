package check

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// transfer is what a phone and the ledger must agree on for one payment.
type transfer struct {
	transactionID string
	sender        uint32
	output        record.Output
}

func describePayment(payment record.Payment, outcome record.Status) transfer {
	return transfer{payment.GetTransactionID(), payment.Sender, record.Output{Recipient: payment.Recipient, Amount: payment.Amount, Outcome: outcome}}
}

func (t transfer) String() string {
	return fmt.Sprintf("%d from %d to %d, %s, in transaction %q", t.output.Amount, t.sender, t.output.Recipient, t.output.Outcome, t.transactionID)
}

// VerifyCompletion checks that every payment has an outcome.
func (r Report) VerifyCompletion(payments []record.Payment) {
	for _, payment := range payments {
		if payment.Status == record.StatusUnconfirmed {
			r.Addf(KindNoOutcome, "%v, offered at %d ms on %s", describePayment(payment, payment.Status), payment.OfferedMs, payment.Link)
		} else if payment.FinalMs == nil || *payment.FinalMs < payment.OfferedMs {
			r.Addf(KindWrongOutcome, "%v: final_ms is null or before offered_ms %d", describePayment(payment, payment.Status), payment.OfferedMs)
		}
	}
}

// VerifyOutcomes pairs payments with ledger outputs one to one. A final payment without an output is
// a false outcome. An output without a payment is a duplicate, which finds a payment that was signed
// twice and executed under two transaction ids.
func (r Report) VerifyOutcomes(payments []record.Payment, ledger []record.Transaction, expected Expectations) {
	unpaired := make(map[transfer]int, len(payments))
	for _, transaction := range ledger {
		if expected.IsSenderLost != nil && expected.IsSenderLost(transaction.Sender) {
			continue
		}
		for _, output := range transaction.Outputs {
			unpaired[transfer{transaction.ID, transaction.Sender, output}]++
		}
	}
	takeOutput := func(t transfer) bool {
		if unpaired[t] == 0 {
			return false
		}
		unpaired[t]--
		return true
	}
	for _, payment := range payments {
		if t := describePayment(payment, payment.Status); payment.Status != record.StatusUnconfirmed && !takeOutput(t) {
			r.Addf(KindWrongOutcome, "the phone reports %v, which is not in the ledger", t)
		}
	}
	// An unconfirmed payment may have executed with either outcome, or not at all.
	for _, payment := range payments {
		if payment.Status == record.StatusUnconfirmed && !takeOutput(describePayment(payment, record.StatusConfirmed)) {
			takeOutput(describePayment(payment, record.StatusRejected))
		}
	}
	for t, count := range unpaired {
		for range count {
			r.Addf(KindDuplicate, "the ledger has %v, which matches no further offered payment", t)
		}
	}
}

// Digest is an order-independent hash of a multiset of outcomes. Equal digests of the phones' and
// the ledger's outcomes replace VerifyOutcomes when the record is too large to bring to one machine.
type Digest struct {
	Count uint64
	Sum   [4]uint64
}

// AddOutput adds one outcome.
func (d *Digest) AddOutput(transactionID string, sender uint32, output record.Output) {
	hash := sha256.Sum256([]byte(transfer{transactionID, sender, output}.String()))
	d.Count++
	for i := range d.Sum {
		d.Sum[i] += binary.BigEndian.Uint64(hash[8*i:])
	}
}

// VerifyDigest checks that a group of senders reports exactly the ledger's outcomes.
func (r Report) VerifyDigest(group string, phones, ledger Digest) {
	if phones != ledger {
		r.Addf(KindWrongOutcome, "%s: the digest of the phones' %d outcomes differs from that of the ledger's %d", group, phones.Count, ledger.Count)
	}
}
