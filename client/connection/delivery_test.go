package connection

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

func TestPhoneLeavesAPathThatStartsToDropLargeDatagrams(t *testing.T) {
	for name, limits := range map[string]struct{ up, down int }{
		"both": {256, 256}, "uplink": {256, 1500}, "downlink": {1500, 256},
		"handshakes pass": {1500, message.MinSlotFrameSize},
	} {
		for schedule, adjust := range map[string]func(*chain.Parameters){"slotted": useShortDelays, "poisson": usePoisson} {
			t.Run(name+"/"+schedule, func(t *testing.T) {
				if schedule == "poisson" && name != "both" && name != "uplink" {
					limits.down = 100 // Its beacons are small.
				}
				runNetwork(t, 3, adjust, func(n *testNetwork) {
					phone := n.newPhone(0, lossless)
					phone.addFallback()
					phone.start().waitForFallback(false, slotLength)
					time.Sleep(3 * slotLength)
					n.Update(func() {
						phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
							return 0, isUplink && size > limits.up || !isUplink && size > limits.down
						}
					})
					timeout := 4 * slotLength
					if schedule == "poisson" {
						timeout *= 6
					}
					phone.waitForFallback(true, timeout)
					for range 2 * maxUDPRetrySlots {
						time.Sleep(slotLength)
						phone.waitForFallback(true, 0)
					}
					phone.sendRequest()
					phone.waitForAnswer(timeout)
					n.Update(func() { phone.socket.Impair = nil })
					phone.waitForFallback(false, (maxUDPRetrySlots+2)*slotLength)
					if count := phone.GetStatus().Usage.EntryChanges; count != 0 {
						n.t.Errorf("the phone changed its entry %d times, expected none", count)
					}
				})
			})
		}
	}
}

// rewriteDownlink returns a RewriteFrame that applies change to each slot frame of n.
func (n *testNetwork) rewriteDownlink(change func(*message.Downlink)) func(*phonelink.Session, []byte) []byte {
	return func(_ *phonelink.Session, frame []byte) []byte {
		downlink, err := message.DecodeDownlink(frame, n.Chain.Proof.Header)
		isRepeatedProof := downlink.Proof != nil && n.Chain.Genesis.Parameters.Schedule == chain.ScheduleSlotted
		if err != nil || downlink.Reply == nil && !isRepeatedProof {
			return frame
		}
		downlink.Reply = slices.Clone(downlink.Reply)
		change(&downlink)
		return downlink.Encode()
	}
}

// No mechanism of the validators removes these entries.
func TestSickEntryCostsItsPhonesAtMostThreeSlots(t *testing.T) {
	for name, breakEntry := range map[string]func(*phonenet.Validator){
		"forwards nothing": func(entry *phonenet.Validator) { entry.IsCensoring = true },
		"behind the chain": func(entry *phonenet.Validator) { entry.IsPartitioned = true },
	} {
		for _, link := range []string{lossless, lossless2G} {
			t.Run(name+"/"+link, func(t *testing.T) {
				runNetwork(t, 3, useShortDelays, func(n *testNetwork) {
					phone := n.connectPhone(0, link)
					time.Sleep(3 * slotLength)
					n.AdvanceToOffset(slotLength / 2)
					home := phone.GetStatus().Entry
					n.Update(func() { breakEntry(n.Validators[home]) })
					phone.sendRequest()
					phone.waitForAnswer(4 * slotLength)
				})
			})
		}
	}
}

func TestPhoneLeavesAnEntryThatPassesOnlyWhatItCanTellFromPayments(t *testing.T) {
	const timeout = (route.MaxProbeInterval + route.MaxLostProbes + 6) * slotLength
	var oldProofs sync.Map
	for name, change := range map[string]func(downlink *message.Downlink, isLoop bool){
		"only loops": func(downlink *message.Downlink, isLoop bool) {
			if !isLoop {
				clear(downlink.Reply)
			}
		},
		"every other header": func(downlink *message.Downlink, _ bool) {
			if downlink.Proof != nil && downlink.Proof.Header.Height%2 == 1 {
				downlink.Proof = nil
			}
		},
		"old headers": func(downlink *message.Downlink, _ bool) {
			if proof := downlink.Proof; proof != nil {
				oldProofs.Store(proof.Header.Height, proof)
				old, _ := oldProofs.Load(proof.Header.Height - 5)
				downlink.Proof, _ = old.(*chain.BlockProof)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				home := phone.GetStatus().Entry
				time.Sleep(3 * slotLength)
				n.Update(func() {
					n.Validators[home].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) {
						offset := time.Since(n.Chain.Genesis.Time) % slotLength
						change(downlink, offset < 3500*time.Millisecond || offset > 4*time.Second)
					})
				})
				phone.waitForEntry(1-home, timeout)
			})
		})
	}
}

// A halt that follows a failure also has a suspicion certificate in each slot, and an entry that stays dead.
func TestHaltAddsAtMostATenthToAPhonesData(t *testing.T) {
	const phoneCount, controlSlotCount = 6, 46
	// haltStartSize is for the first status requests, whose size does not follow that of a frame.
	const haltStartSize = 300
	for _, cause := range []string{"no quorum", "isolated entries", "dead entry"} {
		for _, slotCount := range []int{3, 10, 100} {
			t.Run(fmt.Sprint(cause, "/", slotCount), func(t *testing.T) {
				runNetwork(t, 6, disableLoops, func(n *testNetwork) {
					var phones []*testPhone
					for account := range uint32(phoneCount) {
						phone := n.newPhoneOfEntry(account, lossless, 0)
						// One probe more or less is most of the limit in the shortest measurement.
						phone.settings.TimingSeed = [32]byte{1, byte(account)}
						phones = append(phones, phone.start())
					}
					measureBytesPerSlot := func(slotCount int) float64 {
						sumBytes := func() (sum uint64) {
							for _, phone := range phones {
								usage := phone.GetStatus().Usage
								sum += usage.BytesSent + usage.BytesReceived
							}
							return sum
						}
						before := sumBytes()
						time.Sleep(time.Duration(slotCount) * slotLength)
						return float64(sumBytes()-before) / float64(slotCount*phoneCount)
					}
					time.Sleep(3*slotLength + 9*time.Second)
					control := measureBytesPerSlot(controlSlotCount)
					n.Update(func() { n.IsHalted, n.Validators[0].IsDead = true, cause == "dead entry" })
					if cause == "dead entry" {
						time.Sleep(2 * slotLength) // The move to the backup costs the same without a halt.
					}
					for id := range chain.ValidatorID(6) {
						n.GetServer(id).SetIsolated(cause == "isolated entries")
					}
					excess := measureBytesPerSlot(slotCount) - control
					n.t.Logf("%.0f B per slot, and %.0f B more in the halt", control, excess)
					if limit := control/10 + haltStartSize/float64(slotCount); excess > limit {
						n.t.Errorf("expected at most %.0f B more", limit)
					}
				})
			})
		}
	}
}
