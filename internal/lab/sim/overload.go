package sim

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// An overload run has small blocks, many accounts, and phones that offer half of the capacity. A halt or a burst
// builds a backlog, which the phones resend to random exits after each block, so that pools overlap and hold
// sequence numbers with gaps. The checks start when every validator has recovered.
const (
	overloadAccountCount = 400
	overloadBlockBytes   = 1 << 16
	// burstBlockCount is the size of a burst in blocks.
	burstBlockCount = 10
	// loadAfterHealing is how long new payments continue to arrive in the liveness phase.
	loadAfterHealing = 90 * time.Second
	minFullPercent   = 80
	// shrinkBlockCount is the number of blocks over which a backlog must shrink.
	shrinkBlockCount = 3
)

// backlog is the checker's view of an overload run.
type backlog struct {
	// waiting holds the payments that were resent after the last block, if every validator had recovered by then.
	waiting []signedPayment
	// sizes holds the signed bytes of waiting for each consecutive block that had such payments.
	sizes []int
}

func (l *workload) scheduleOverload() {
	sim := l.simulation
	// Payments are smaller in a block than when signed, so this is less than half of the capacity.
	bytesPerSecond := overloadBlockBytes / 2 / int(sim.genesis.Parameters.BlockInterval/time.Second)
	sim.scheduleEvery(time.Second, func() {
		if sim.healedAt == 0 || sim.now < sim.healedAt+loadAfterHealing {
			l.offerBytes(bytesPerSecond)
		}
	})
	if !sim.scenario.hasLongHalt {
		sim.scheduleAfter(sim.scenario.faultDuration, func() { l.offerBytes(burstBlockCount * overloadBlockBytes) })
	}
}

func (l *workload) offerBytes(size int) {
	random, first := l.simulation.random, len(l.payments)
	for size > 0 {
		// A few accounts are far busier than the rest, and every payment is within its account's sequence window.
		account := uint32(random.IntN(1 + random.IntN(overloadAccountCount)))
		if sequence := l.nextSequences[account]; sequence >= ledger.WindowSize/2 && !l.isExecuted(signedPayment{account: account, sequence: sequence - ledger.WindowSize/2}) {
			continue
		}
		outputs := make([]ledger.Output, 1+random.IntN(l.simulation.scenario.maxRowCount))
		for row := range outputs {
			outputs[row] = ledger.Output{Recipient: uint32(random.IntN(overloadAccountCount)), Amount: 1 + random.Uint64N(100_000)}
		}
		size -= max(1, len(l.signPayment(account, l.nextSequences[account], outputs)))
		l.nextSequences[account]++
	}
	l.scatterPayments(l.payments[first:])
}

// scatterPayments gives each payment to a random exit.
func (l *workload) scatterPayments(payments []signedPayment) {
	sim, roster := l.simulation, l.simulation.checker.getRoster()
	exits := slices.DeleteFunc(sim.listHonestMembers(), func(n *node) bool {
		id, _ := roster.FindVoteKey(n.validator.member.VoteKey)
		return roster.Members[id].Layer != chain.LayerExit
	})
	shares := make([][][]byte, len(exits))
	for _, payment := range payments {
		index := sim.random.IntN(len(exits))
		shares[index] = append(shares[index], payment.transaction)
	}
	for index, exit := range exits {
		exit.submitTransactions(shares[index])
	}
}

// checkBacklog checks the new block of bodySize bytes against the backlog before it, and resends the rest.
func (l *workload) checkBacklog(bodySize int) {
	sim, b := l.simulation, &l.backlog
	omitted := slices.DeleteFunc(b.waiting, l.isExecuted)
	if len(omitted) > 0 {
		sim.countEvent("blocks with a backlog")
		if 100*bodySize < minFullPercent*overloadBlockBytes {
			sim.reportViolation(ViolationBacklog, "block %d has %d of %d bytes and omits %d payments", sim.checker.getHeight(), bodySize, overloadBlockBytes, len(omitted))
		}
	}
	l.payments = slices.DeleteFunc(l.payments, l.isExecuted)
	l.scatterPayments(l.payments)
	if b.waiting = nil; sim.healedAt == 0 || sim.now < sim.healedAt+maxRecoveryDelay || sim.result.HasLastingFault || sim.findUnrecoveredNode(1) != nil {
		b.sizes = nil
		return
	}
	size := 0
	for _, payment := range l.payments {
		size += len(payment.transaction)
	}
	b.waiting, b.sizes = slices.Clone(l.payments), append(b.sizes, size)
	if earlier := len(b.sizes) - 1 - shrinkBlockCount; earlier >= 0 && size > overloadBlockBytes && size >= b.sizes[earlier] {
		sim.reportViolation(ViolationBacklog, "backlog grew from %d to %d bytes in %d blocks", b.sizes[earlier], size, shrinkBlockCount)
	}
}
