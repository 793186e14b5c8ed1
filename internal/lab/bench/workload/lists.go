package workload

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// PayoutName is that of the payout with the rows of all lists with scenario.ListGroup.IsPayout.
const PayoutName = "benchmark"

// appendLists adds the scenario's ListGroups at uniform times of the phases. Each list has a sender of its own. No
// account occurs twice in one list, or in the payout.
func (w *Workload) appendLists(s *scenario.Scenario, includeSender func(uint32) bool) {
	if len(s.Lists) == 0 {
		return
	}
	random := newStream(s.Seed, "lists", 0)
	senders, isInPayout := random.Perm(s.Phones.Count), map[uint32]bool{}
	for _, group := range s.Lists {
		for _, sender := range senders[:group.Count] {
			payment := Payment{OfferedMs: random.Int64N(w.Duration.Milliseconds()), Sender: uint32(sender), RowCount: int32(group.RowCount)}
			isListed := map[uint32]bool{}
			if payment.IsPayout = group.IsPayout; group.IsPayout {
				isListed = isInPayout
			}
			for range group.RowCount {
				for payment.Recipient = payment.Sender; payment.Recipient == payment.Sender || isListed[payment.Recipient]; {
					payment.Recipient = uint32(random.IntN(s.Phones.CountAccounts()))
				}
				isListed[payment.Recipient], payment.Amount = true, 1+random.Uint64N(group.MaxAmount)
				if includeSender(payment.Sender) {
					w.Payments = append(w.Payments, payment)
				}
			}
		}
		senders = senders[group.Count:]
	}
	slices.SortStableFunc(w.Payments, func(a, b Payment) int { return cmp.Compare(a.OfferedMs, b.OfferedMs) })
}
