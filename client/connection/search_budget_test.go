package connection

import (
	"testing"
	"time"
)

// An entry that dies just before a probe makes the phone retransmit that probe and then a payload packet.
func TestSpentBudgetDoesNotDelayAFailover(t *testing.T) {
	runNetwork(t, 8, disableLoops, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(slotLength / 2)
		home := phone.GetStatus().Entry
		n.Update(func() { n.Validators[home].IsDead = true })
		n.AdvanceToOffset(slotLength / 10)
		phone.mutex.Lock()
		phone.entries.budget.expenses = []expense{{time.Now(), phone.computeBudget()}}
		phone.mutex.Unlock()
		n.WaitUntil("the phone has moved", slotLength*9/10, func() bool {
			status := phone.GetStatus()
			return status.Ready && status.Entry != home
		})
	})
}
