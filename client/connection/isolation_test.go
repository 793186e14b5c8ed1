package connection

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

var radioLossSlotCount = flag.Int("radio-loss-slots", 40, "slots in TestRadioLossRarelyMovesAPhone")

// A phone that moves alone leaves its group, and shows its packets to a second entry.
func TestRadioLossRarelyMovesAPhone(t *testing.T) {
	const phoneCount, maxMoveShare = 10, 0.005
	for _, link := range []string{"4g", "3g", "2g"} {
		for _, burst := range []time.Duration{0, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(link, "/", burst), func(t *testing.T) {
				runNetwork(t, 4, nil, func(n *testNetwork) {
					n.LossBurst = burst
					var phones []*testPhone
					for account := range uint32(phoneCount) {
						phones = append(phones, n.newPhoneOfEntry(account, link, 0).start())
					}
					time.Sleep(6 * slotLength)
					countMoves := func() (count uint64) {
						for _, phone := range phones {
							count += phone.GetStatus().Usage.EntryChanges
						}
						return count
					}
					initialCount := countMoves()
					time.Sleep(time.Duration(*radioLossSlotCount) * slotLength)
					moveCount, packetCount := (countMoves()-initialCount+1)/2, phoneCount**radioLossSlotCount
					n.t.Logf("%d moves to a backup in %d packets", moveCount, packetCount)
					if float64(moveCount) > 1+maxMoveShare*float64(packetCount) {
						n.t.Errorf("expected at most one and a share of %v", maxMoveShare)
					}
				})
			})
		}
	}
}

// runIsolationReports sets the isolation flags of entries 0 and 1 every 40 ms, until isDone or for slotCount slots.
func (n *testNetwork) runIsolationReports(slotCount int, getFlags func(step int) [2]bool, isDone func() bool) {
	const stepLength = 40 * time.Millisecond
	for step := 0; step < slotCount*int(slotLength/stepLength) && !isDone(); step++ {
		flags := getFlags(step)
		n.GetServer(0).SetIsolated(flags[0])
		n.GetServer(1).SetIsolated(flags[1])
		time.Sleep(stepLength)
	}
}

func TestEntryCannotKeepAPhoneByTogglingItsIsolation(t *testing.T) {
	for name, togglesFlag := range map[string]bool{"control": false, "toggling": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 4, useShortDelays, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				time.Sleep(6 * slotLength)
				n.Update(func() { n.Validators[0].IsCensoring = true })
				phone.sendRequest()
				getFlags := func(step int) [2]bool { return [2]bool{togglesFlag && step%4 < 2} }
				n.runIsolationReports(60, getFlags, phone.isAnswered)
				phone.waitForAnswer(0)
			})
		})
	}
}

// Entries 0 and 1 send no slot frames. Each takes the phone for two slots, so its probes expire at the other.
func TestTwoEntriesCannotKeepAPhoneByTakingTurns(t *testing.T) {
	for name, takesTurns := range map[string]bool{"control": false, "turns": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 4, useShortDelays, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				time.Sleep(6 * slotLength)
				n.AdvanceToOffset(1500 * time.Millisecond)
				dropFrame := func(*phonelink.Session, []byte) []byte { return nil }
				for _, entry := range n.Validators[:2] { // Their slow clocks hide the age of the headers.
					n.Update(func() { entry.RewriteFrame, entry.PhoneClockSkew = dropFrame, -2*slotLength })
				}
				phone.sendRequest()
				getFlags := func(int) [2]bool {
					isFirstTurn := time.Since(n.Chain.Genesis.Time.Add(1500*time.Millisecond))/(2*slotLength)%2 == 1
					return [2]bool{takesTurns && isFirstTurn, takesTurns && !isFirstTurn}
				}
				n.runIsolationReports(200, getFlags, phone.isAnswered)
				phone.waitForAnswer(0)
			})
		})
	}
}

// Most of the middles can make every honest entry report its isolation while blocks continue.
func TestReportsOfIsolationMoveAPhoneOnlyToItsFirstBackups(t *testing.T) {
	const entryCount = 8
	for name, test := range map[string]struct {
		available, expected chain.ValidatorID
		isPartitioned       bool
	}{"near": {3, 3, false}, "far": {6, 0, false}, "far_without_headers": {6, 6, true}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, entryCount, useShortDelays, func(n *testNetwork) {
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				time.Sleep(6 * slotLength)
				for id := range chain.ValidatorID(entryCount) {
					n.GetServer(id).SetIsolated(id != test.available)
					n.Update(func() { n.Validators[id].IsPartitioned = test.isPartitioned && id != test.available })
				}
				time.Sleep(12 * slotLength)
				phone.waitForEntry(int(test.expected), 0)
			})
		})
	}
}

// Most of the middles make the honest entries report their isolation, while those still deliver. Entry 0 does not.
func TestReportsOfIsolationDoNotKeepAPhoneAtAFaultyEntry(t *testing.T) {
	type windows = map[entryFault]faultWindow
	for name, plan := range map[string]faultPlan{
		"no replies": {},
		"no headers": {Windows: windows{delayHeaders: permanentWindow}},
		"isolated":   {Windows: windows{reportIsolation: permanentWindow}},
	} {
		for variant, reportsIsolation := range map[string]bool{"control": false, "reports": true} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
					n.GetServer(1).SetIsolated(reportsIsolation)
					n.GetServer(2).SetIsolated(reportsIsolation)
					n.runFaultyEntries(rand.New(rand.NewPCG(1, 0)), []faultPlan{plan}, false)
				})
			})
		}
	}
}

func TestPhoneStaysAtAnIsolatedEntryThatReplacesAnAvoidedOne(t *testing.T) {
	runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
		phone := n.startSeededPhone(lossless, 0)
		time.Sleep(4 * slotLength)
		n.GetServer(1).SetIsolated(true)
		n.Update(func() { n.Validators[0].IsCensoring = true })
		time.Sleep(avoidanceSlots / 2 * slotLength)
		if count := phone.GetStatus().Usage.EntryChanges; count != 1 {
			n.t.Fatalf("the phone has changed its entry %d times, expected 1", count)
		}
	})
}
