package connection

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

var failoverPhoneCount = flag.Int("failover-phones", 0, "phones for each link in TestFailoverBudget, at most 90")

// Entries die just after they have acknowledged a payload packet, so only the missing slot frame shows it.
func TestEntryThatDiesAfterAcknowledgingCostsOneSlot(t *testing.T) {
	const entryCount = 6
	for _, link := range []string{lossless, lossless2G} {
		for _, deadCount := range []int{1, backupsPerRound} {
			t.Run(fmt.Sprint(link, "/", deadCount), func(t *testing.T) {
				runNetwork(t, entryCount, nil, func(n *testNetwork) {
					phone := n.connectPhone(0, link)
					home := phone.GetStatus().Entry
					time.Sleep(3 * slotLength)
					n.AdvanceToOffset(slotLength / 2)
					phone.sendRequest()
					n.AdvanceToOffset(slotLength - time.Millisecond)
					n.Update(func() {
						for distance := range deadCount {
							n.Validators[(home+distance)%entryCount].IsDead = true
						}
					})
					phone.waitForAnswer(slotLength * 17 / 10)
				})
			})
		}
	}
}

func TestLateSlotFrameCostsPingsAndNoHandshake(t *testing.T) {
	runNetwork(t, 3, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(0)
		n.Update(func() { n.IsHalted = true })
		time.Sleep(slotLength)
		n.Update(func() { n.IsHalted = false })
		time.Sleep(slotLength)
		if count := n.countHandshakes(); count != 1 || phone.GetStatus().Usage.EntryChanges != 0 {
			n.t.Errorf("entries completed %d handshakes, expected 1", count)
		}
	})
}

func (n *testNetwork) countHandshakes() (count uint64) {
	for id := range n.Validators {
		count += n.GetServer(chain.ValidatorID(id)).GetStatistics().Handshakes
	}
	return count
}

// TestFailoverBudget measures phones on lossy links when two neighbouring entries die at each offset from the
// boundary of a payment's first packet.
func TestFailoverBudget(t *testing.T) {
	if *failoverPhoneCount == 0 {
		t.Skip("set -failover-phones")
	}
	for _, offset := range []time.Duration{-2000, -500, -50, 1000, 3000} {
		t.Run(fmt.Sprint(offset*time.Millisecond), func(t *testing.T) {
			runNetwork(t, 4, nil, func(n *testNetwork) { measureFailover(n, offset*time.Millisecond) })
		})
	}
}

func measureFailover(n *testNetwork, offset time.Duration) {
	links := []string{"4g", "3g", "2g"}
	var phones []*testPhone
	for account := range uint32(len(links) * *failoverPhoneCount) {
		phones = append(phones, n.newPhone(account, links[int(account)%len(links)]).start())
	}
	time.Sleep(20 * slotLength)
	n.AdvanceToOffset(slotLength / 2)
	affected := slices.DeleteFunc(
		slices.Clone(phones),
		func(phone *testPhone) bool { return phone.GetStatus().Entry > 1 },
	)
	var homes []int
	for _, phone := range affected {
		homes = append(homes, phone.GetStatus().Entry)
		phone.sendRequest()
	}
	handshakeCount := n.countHandshakes()
	time.Sleep(slotLength/2 + offset)
	n.Update(func() { n.Validators[0].IsDead, n.Validators[1].IsDead = true, true })
	time.Sleep(slotLength - offset)
	handshakeCount = n.countHandshakes() - handshakeCount
	var groupSizes [2][4]int // by home and new entry
	for index, phone := range affected {
		groupSizes[homes[index]][phone.GetStatus().Entry]++
	}
	time.Sleep(slotLength * 8 / 10)
	lateCounts := map[string]int{}
	for _, phone := range affected {
		if !phone.isAnswered() {
			lateCounts[links[int(phone.account)%len(links)]]++
		}
	}
	n.t.Logf(
		"%d phones, %d handshakes, groups by entry %v; over one slot late: %v",
		len(affected),
		handshakeCount,
		groupSizes,
		lateCounts,
	)
}
