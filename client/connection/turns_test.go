package connection

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// connectGroups connects one phone of entry for each of groupCount equal parts of the cohort tree.
func (n *testNetwork) connectGroups(groupCount int, entry chain.ValidatorID) []*testPhone {
	phones, parameters := make([]*testPhone, groupCount), chain.Parameters{CohortCount: groupCount}
	view := n.Chain.Genesis.Directory().GetView()
	for slices.Contains(phones, nil) {
		phone := n.newPhoneWithSeed(0, lossless, func(seed uint64) bool {
			return view.GetHomeEntry(seed) == entry && phones[parameters.SelectCohort(seed).GetIndex()] == nil
		})
		phones[parameters.SelectCohort(DeriveDeviceSeed(phone.settings.DeviceKey)).GetIndex()] = phone.start()
	}
	time.Sleep(3 * slotLength)
	return phones
}

// measureUsage returns what each phone sends and receives in slotCount slots.
func (n *testNetwork) measureUsage(phones []*testPhone, slotCount int) (usages []Usage) {
	for _, phone := range phones {
		usages = append(usages, phone.GetStatus().Usage)
	}
	time.Sleep(time.Duration(slotCount) * slotLength)
	for index, phone := range phones {
		before, after := usages[index], phone.GetStatus().Usage
		usages[index] = Usage{
			PacketsSent: after.PacketsSent - before.PacketsSent, RepliesReceived: after.RepliesReceived - before.RepliesReceived,
			BytesSent: after.BytesSent - before.BytesSent, BytesReceived: after.BytesReceived - before.BytesReceived,
			EntryChanges: after.EntryChanges,
		}
	}
	return usages
}

func useQuietParameters(parameters *chain.Parameters) {
	useShortDelays(parameters)
	disableLoops(parameters)
}

func TestPhonesOfAnOverloadedEntryTakeTurns(t *testing.T) {
	const phoneCount, slotCount = 64, 30
	for name, capacity := range map[string]int{"just above": 60, "twice": 32, "five times": 13} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, useQuietParameters, func(n *testNetwork) {
				phones := n.connectGroups(phoneCount, 0)
				n.AdvanceToOffset(slotLength * 55 / 100)
				usual := n.measureUsage(phones[:1], 2)[0]
				n.Validators[0].PhoneCapacity.Store(int64(capacity))
				n.Validators[1].PhoneCapacity.Store(1) // It has no room.
				n.newPhoneOfEntry(0, lossless, 1).start()
				n.newPhoneOfEntry(0, lossless, 1).start()
				time.Sleep(2 * slotLength)
				for _, phone := range phones[:phoneCount/2] {
					phone.sendRequest()
				}
				var replyCount int
				for index, usage := range n.measureUsage(phones, slotCount) {
					replyCount += int(usage.RepliesReceived)
					// The limits allow for probes, and for a request in the first half.
					expectedCount, phone := slotCount*capacity/phoneCount, phones[index]
					if count := int(usage.PacketsSent); count < expectedCount-3 || count > expectedCount+3 {
						n.t.Errorf("phone %d sent %d packets, expected about %d", index, count, expectedCount)
					}
					if size, limit := usage.BytesSent+usage.BytesReceived, (usual.BytesSent+usual.BytesReceived)*slotCount*3/4; size > limit {
						n.t.Errorf("phone %d used %d B, expected at most %d", index, size, limit)
					}
					status := phone.GetStatus()
					if !status.IsOverloaded || !status.Ready || status.Forecast == nil || status.PathHealth < 1 || usage.EntryChanges > 0 ||
						!phone.isAnswered() || phone.CountSlotsWithoutBlock() > 1 {
						n.t.Errorf("phone %d has the status %+v, and isAnswered is %v", index, status, phone.isAnswered())
					}
				}
				if replyCount < capacity*slotCount*9/10 || replyCount > capacity*slotCount*11/10 {
					n.t.Errorf("%d packets were answered in %d slots at a capacity of %d", replyCount, slotCount, capacity)
				}

				remaining := phones[:2]
				for _, phone := range phones[len(remaining):] {
					n.Require(phone.Close())
				}
				time.Sleep(3 * slotLength)
				for index, usage := range n.measureUsage(remaining, 8) {
					if status := remaining[index].GetStatus(); usage.RepliesReceived < 8 || status.IsOverloaded || usage.EntryChanges > 0 {
						n.t.Errorf("after the overload, phone %d has %+v and %+v", index, usage, status)
					}
				}
			})
		})
	}
}

// The entry gives a phone few slots, and no usable reply in those.
func TestPhoneLeavesAnEntryThatFeignsOverload(t *testing.T) {
	runNetwork(t, 2, useQuietParameters, func(n *testNetwork) {
		phone := n.newPhoneOfEntry(0, lossless, 0).start()
		n.Update(func() {
			n.Validators[0].RewriteFrame = func(_ *phonelink.Session, frame []byte) []byte {
				downlink, err := message.DecodeDownlink(frame, n.Chain.Proof.Header)
				n.Require(err)
				if downlink.Share = (chain.Share{Depth: chain.MaxShareDepth, GroupCount: 1}); downlink.Reply != nil {
					downlink.Reply = make([]byte, message.ReplySize)
				}
				return downlink.Encode()
			}
		})
		time.Sleep(3 * slotLength)
		phone.sendRequest()
		phone.waitForAnswer((minOverloadedPeriods*overloadPeriodSlots + 3) * slotLength)
		if status := phone.GetStatus(); status.Entry != 1 || status.IsOverloaded {
			n.t.Errorf("the status is %+v, expected entry 1", status)
		}
	})
}

func TestPhoneWaitsForAnEntryThatDefersItForALimitedTime(t *testing.T) {
	for name, backlogDuration := range map[string]time.Duration{"short": 2 * slotLength, "endless": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 2, useQuietParameters, func(n *testNetwork) {
				n.Validators[0].SendDelay.Store(int64(time.Second))
				recovery := time.AfterFunc(backlogDuration, func() { n.Validators[0].SendDelay.Store(0) })
				defer recovery.Stop()
				phone := n.newPhoneOfEntry(0, lossless, 0).start()
				n.WaitUntil("the phone reports the overload", slotLength, func() bool { return phone.GetStatus().IsOverloaded })
				n.WaitUntil("the phone is ready", 9*slotLength, func() bool { return phone.GetStatus().Ready })
				if status := phone.GetStatus(); (status.Entry == 0) != (name == "short") || status.Usage.BytesSent > 6000 {
					n.t.Errorf("the status is %+v", status)
				}
			})
		})
	}
}

// The entry withdraws its Share while the phone's request for room is in flight, and then announces it again.
func TestPhoneLeavesAnEntryThatWithdrawsItsShareDuringEachRoomQuery(t *testing.T) {
	runNetwork(t, 2, useQuietParameters, func(n *testNetwork) {
		phone := n.newPhoneOfEntry(0, lossless, 0).start()
		partial := message.Downlink{Share: chain.Share{Depth: chain.MaxShareDepth, GroupCount: 1}}
		n.Update(func() {
			n.Validators[0].RewriteFrame = func(session *phonelink.Session, frame []byte) []byte {
				go func() {
					for _, downlink := range []message.Downlink{partial, {}} {
						time.Sleep(time.Millisecond)
						_ = session.SendPeriodic(downlink.Encode(), slotLength, 0)
					}
					time.Sleep(slotLength / 10)
					_ = session.SendPeriodic(partial.Encode(), slotLength, 0)
				}()
				return frame
			}
		})
		timeout := (minOverloadedPeriods + 3) * overloadPeriodSlots * slotLength
		n.WaitUntil("the phone uses entry 1", timeout, func() bool { return phone.GetStatus().Entry == 1 })
		n.Update(func() { n.Validators[0].RewriteFrame = nil })
		time.Sleep(slotLength)
	})
}
