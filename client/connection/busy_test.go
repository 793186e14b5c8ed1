package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// The schedule is that of TestEntryThatDiesAfterAcknowledgingCostsOneSlot. An entry with over 1,500 phones reports a LeadSpread.
func TestDeathOfABusyEntryCostsOneSlot(t *testing.T) {
	runNetwork(t, 6, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		home := n.Validators[phone.GetStatus().Entry]
		reportBusy := n.rewriteDownlink(func(downlink *message.Downlink) { downlink.LeadSpread = 1 })
		n.Update(func() { home.RewriteFrame = reportBusy })
		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(slotLength / 2)
		phone.sendRequest()
		n.AdvanceToOffset(slotLength - time.Millisecond)
		n.Update(func() { home.IsDead = true })
		if wait, limit := phone.waitForAnswer(6*slotLength), slotLength*17/10; wait > limit {
			t.Errorf("the request is answered %v after the entry's death, expected at most %v", wait, limit)
		}
	})
}
