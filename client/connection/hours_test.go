package connection

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// The network of runWithHours is closed from closingOffset to openingOffset after its start. All its phones sleep at
// asleepOffset, and until firstWakeOffset.
const (
	closingOffset   = 2 * time.Minute
	openingOffset   = 32 * time.Minute
	asleepOffset    = closingOffset + (hoursSpreadSlots+confirmationSlots+3)*slotLength
	firstWakeOffset = openingOffset - (hoursSpreadSlots+wakeMarginSlots+1)*slotLength
)

func runWithHours(t *testing.T, entryCount int, test func(n *testNetwork)) {
	runNetwork(t, entryCount, phonenet.UseServiceHours("00:32-00:02"), test)
}

func (n *testNetwork) sleepUntil(offset time.Duration) {
	time.Sleep(time.Until(n.Chain.Genesis.Time.Add(offset)))
}

// countDatagrams returns the number of datagrams that the phone sent between two offsets.
func (p *testPhone) countDatagrams(start, end time.Duration) (count int) {
	p.n.Update(func() {
		for _, datagram := range p.socket.Sent {
			if offset := datagram.At.Sub(p.n.Chain.Genesis.Time); start <= offset && offset < end {
				count++
			}
		}
	})
	return count
}

func (p *testPhone) countBuiltRequests() uint64 {
	p.wallet.mutex.Lock()
	defer p.wallet.mutex.Unlock()
	return p.wallet.number
}

func TestPhonesSleepOutsideTheHoursAndAreAllBackBeforeTheFirstRequest(t *testing.T) {
	runWithHours(t, 2, func(n *testNetwork) {
		phones := []*testPhone{n.connectPhone(0, lossless), n.connectPhone(1, lossless), n.connectPhone(2, lossless2G)}
		n.sleepUntil(closingOffset)
		phones = append(phones, n.newPhone(3, lossless).start()) // It starts in the closure.
		var builtCounts []uint64
		for _, phone := range phones {
			phone.sendRequest()
			builtCounts = append(builtCounts, phone.countBuiltRequests())
		}
		for _, offset := range []time.Duration{closingOffset + 2*slotLength, asleepOffset, openingOffset - slotLength*3/4} {
			n.sleepUntil(offset)
			for index, phone := range phones {
				status := phone.GetStatus()
				if status.Ready || status.IsNetworkDown || status.Connected == (offset == asleepOffset) ||
					!status.ResumesAt.Equal(n.Chain.Genesis.Time.Add(openingOffset)) || phone.countBuiltRequests() != builtCounts[index] {
					t.Errorf("at %v phone %d has built %d requests after %d, and has %+v", offset, index, phone.countBuiltRequests(), builtCounts[index], status)
				}
			}
		}
		for index, phone := range phones {
			phone.waitForAnswer(3 * slotLength)
			if count := phone.countDatagrams(asleepOffset, firstWakeOffset); count > 0 || !phone.GetStatus().Ready {
				t.Errorf("phone %d sent %d datagrams asleep, and has %+v", index, count, phone.GetStatus())
			}
			if phone.countDatagrams(openingOffset-2*slotLength, openingOffset-slotLength) == 0 {
				t.Errorf("phone %d sent no cover before the opening", index)
			}
		}
	})
}

func TestWakeTimesAreEvenlySpreadAndChangeEachDay(t *testing.T) {
	const deviceCount = 60_000
	genesis := &chain.Genesis{Parameters: chain.GetDefaultParameters("")}
	var countBySlot [hoursSpreadSlots]int
	sameSlotCount := 0
	for device := range deviceCount {
		phone := Connection{genesis: genesis, config: Config{DeviceKey: [32]byte{byte(device), byte(device >> 8)}}}
		var slots [2]time.Duration
		for day := range slots {
			closure := chain.Closure{Start: time.Date(2027, 1, day, 20, 0, 0, 0, time.UTC), End: time.Date(2027, 1, day, 23, 0, 0, 0, time.UTC)}
			_, wakeAt := phone.computeSleepInterval(closure)
			slots[day] = closure.End.Sub(wakeAt)/slotLength - wakeMarginSlots
		}
		if countBySlot[slots[0]]++; slots[0] == slots[1] {
			sameSlotCount++
		}
	}
	if limit := deviceCount / hoursSpreadSlots * 12 / 10; slices.Max(countBySlot[:]) > limit || sameSlotCount > limit {
		t.Errorf("the slots have %v phones, of which %d keep theirs; expected at most %d each", countBySlot, sameSlotCount, limit)
	}
}

func TestWallClockCannotLengthenASleepOrEndItForLong(t *testing.T) {
	for _, step := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			runWithHours(t, 1, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				n.sleepUntil(asleepOffset)
				phone.mutex.Lock()
				phone.hours.wallWakeAt = phone.hours.wallWakeAt.Add(-step) // A suspension looks like a step forward.
				phone.mutex.Unlock()
				phone.sendRequest()
				n.sleepUntil(openingOffset - slotLength)
				checkEnd := asleepOffset + sleepCheckInterval + (confirmationSlots+3)*slotLength
				checkCount, laterCount := phone.countDatagrams(asleepOffset, checkEnd), phone.countDatagrams(checkEnd, firstWakeOffset)
				if (checkCount > 0) != (step > 0) || laterCount > 0 || phone.isAnswered() {
					t.Errorf("the phone sent %d datagrams after the step and %d later; answered: %t", checkCount, laterCount, phone.isAnswered())
				}
				phone.waitForAnswer(3 * slotLength)
			})
		})
	}
}

// replayClosure records the headers of the next slots. From replayOffset on, entry 0 sends them again, and its clock agrees.
func (n *testNetwork) replayClosure(replayOffset time.Duration) {
	proofs := make([]chain.BlockProof, 2*confirmationSlots)
	delay := time.Until(n.Chain.Genesis.Time.Add(replayOffset))
	for index := range proofs {
		n.Update(func() { proofs[index] = n.Chain.Proof })
		time.Sleep(slotLength)
	}
	n.sleepUntil(replayOffset)
	startTime := time.Now()
	n.Update(func() {
		entry := n.Validators[0]
		entry.PhoneClockSkew, entry.HandshakeProof = -delay, &proofs[0]
		entry.RewriteFrame = func(*phonelink.Session, []byte) []byte {
			return message.Downlink{Proof: &proofs[min(int(time.Since(startTime)/slotLength)+1, len(proofs)-1)]}.Encode()
		}
	})
}

func TestEntryThatReplaysAClosureCannotPutItsPhoneToSleep(t *testing.T) {
	runWithHours(t, 3, func(n *testNetwork) {
		n.sleepUntil(asleepOffset)
		n.replayClosure(openingOffset + time.Minute)
		phone := n.newPhoneOfEntry(0, lossless, 0).start()
		n.WaitUntil("the phone believes the replay", slotLength, func() bool { return !phone.GetStatus().ResumesAt.IsZero() })
		phone.sendRequest()
		phone.waitForAnswer(2 * confirmationSlots * slotLength)
	})
}

// The entry announces a Share and falls silent, which is no fault in the skipped slots. The other entries answer only
// after confirmationSlots, as if the first ones that the phone asks were faulty.
func TestEntryThatFeignsOverloadCannotShortenTheConfirmationOfAClosure(t *testing.T) {
	runWithHours(t, 3, func(n *testNetwork) {
		n.sleepUntil(asleepOffset)
		n.replayClosure(openingOffset + time.Minute)
		phone, answersFrom := n.newPhoneOfEntry(0, lossless, 0), time.Now().Add((confirmationSlots+2)*slotLength)
		n.Update(func() {
			entry := n.Validators[0]
			entry.RewriteFrame = func(*phonelink.Session, []byte) []byte {
				if time.Until(answersFrom) < confirmationSlots*slotLength {
					return nil
				}
				return message.Downlink{Proof: entry.HandshakeProof, Share: chain.Share{Depth: chain.MaxShareDepth, GroupCount: 1}}.Encode()
			}
		})
		phone.start()
		n.Update(func() {
			phone.socket.Impair = func(isUplink bool, _ int) (time.Duration, bool) {
				destinations := phone.socket.Destinations
				return 0, isUplink && destinations[len(destinations)-1] != destinations[0] && time.Now().Before(answersFrom)
			}
		})
		phone.sendRequest()
		phone.waitForAnswer(4 * chain.MaxSkippedSlots * slotLength)
	})
}

// The slot of an announced packet moves while the phone has no session.
func TestPacketThatIsPostponedIntoAClosureIsCover(t *testing.T) {
	runWithHours(t, 1, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.sleepUntil(closingOffset + slotLength/2)
		phone.mutex.Lock()
		phone.schedule.next.isAnnounced = true
		phone.mutex.Unlock()
		builtCount := phone.countBuiltRequests()
		if time.Sleep(2 * slotLength); phone.countBuiltRequests() != builtCount {
			t.Error("the wallet has built a request for a closed slot")
		}
	})
}

func TestOnlyEntryCannotMakeAPhoneSleepThroughOneClosureTwice(t *testing.T) {
	runWithHours(t, 1, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.sleepUntil(asleepOffset)
		n.replayClosure(firstWakeOffset)
		for offset := firstWakeOffset; offset < openingOffset+5*time.Minute; offset += slotLength {
			n.sleepUntil(offset)
			n.Update(func() { n.Validators[0].PhoneClockSkew = asleepOffset - offset }) // Its clock stands still.
			if offset > openingOffset && phone.countDatagrams(offset-time.Minute, offset) == 0 {
				n.t.Fatalf("the phone sleeps at %v", offset)
			}
		}
	})
}

// The advice on cohort_count follows that number.
func TestClosedHoursAreNotAnEntrysQuietestHour(t *testing.T) {
	runNetwork(t, 1, phonenet.UseServiceHours("05:00-00:02"), func(n *testNetwork) {
		n.connectPhone(0, lossless)
		n.sleepUntil(asleepOffset)
		n.Update(func() { n.IsHalted = true }) // Blocks would only slow the test.
		n.sleepUntil(2*time.Hour + time.Minute)
		if count := n.Validators[0].Mixer.GetStatistics().QuietHourPhones; count != 1 {
			t.Errorf("the quietest hour has %d phones, expected 1", count)
		}
	})
}
