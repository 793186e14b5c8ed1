package capture

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// generateChurn returns 200 phones that are online in 60% of the slots. A direct payment executes with the
// frame that follows the next one, so the attack has to find that lag.
func generateChurn(carriedShare float64) *Capture {
	const phoneCount, slotCount = 200, 120
	c := &Capture{
		Parameters: chain.GetDefaultParameters(chain.ScheduleSlotted), Datagrams: make([][]Datagram, phoneCount),
		Scenario: &scenario.Scenario{Phases: []scenario.Phase{{Duration: 10 * slotCount}}},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for phone := range phoneCount {
		var offered, due []string
		execute := func(id string, slot int) {
			c.Ledger = append(c.Ledger, record.Transaction{ID: id, Sender: uint32(phone), ProposedMs: int64(slot*10_000 + 1500), Outputs: make([]record.Output, 1)})
		}
		for slot := 1; slot <= slotCount; slot++ {
			if id := strconv.Itoa(len(c.Payments)); random.IntN(2) == 0 {
				payment := record.Payment{TransactionID: &id, Sender: uint32(phone), OfferedMs: int64(slot*10_000 - 5000)}
				if random.Float64() < carriedShare {
					payment.Carrier = new(uint32(0))
					execute(id, slot)
				} else {
					offered = append(offered, id)
				}
				c.Payments = append(c.Payments, payment)
			}
			if random.Float64() < 0.6 {
				c.addDatagram(phone, slot*10_000-900, frameBytes, true)
				c.addDatagram(phone, slot*10_000-800, ackBytes, false)
				for _, id := range due {
					execute(id, slot)
				}
				offered, due = nil, offered
			}
		}
	}
	return c
}

func TestPresenceAttackIdentifiesOnlyPhonesThatSendTheirPayments(t *testing.T) {
	for carriedShare, expected := range map[float64][2]float64{0: {0.98, 1.01}, 0.5: {0.3, 0.98}, 1: {0.004, 0.006}} {
		presence := generateChurn(carriedShare).attackPresence()
		index := slices.IndexFunc(presence.Points, func(p posterior.Point) bool { return p.Transactions == carrying.ReferencePayments })
		point := presence.Points[index]
		if bound := presence.UpperBound[index]; bound.TopOne < point.TopOne {
			t.Errorf("%v carried: the upper bound %+v is below %+v", carriedShare, bound, point)
		}
		if point.TopOne < expected[0] || point.TopOne > expected[1] {
			t.Errorf("%v carried: %+v, expected a first guess that is right for %v to %v of the accounts", carriedShare, point, expected[0], expected[1])
		}
	}
}
