package connection

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// rotatingEntry delivers no reply. It reports two refusals at once, and the third when the phone has left after its
// first probe. On its next visit the phone avoids it, which resets both counts. The network's mutex guards it.
type rotatingEntry struct {
	packetAt     time.Time
	refusalCount int
	hasProbe     bool
	heldFrame    []byte
}

func (n *testNetwork) installRotatingEntry(id int, entry *rotatingEntry) {
	n.Validators[id].AcceptFrame = func(_ *phonelink.Session, frame []byte) bool {
		if len(frame) == message.UplinkSize {
			entry.hasProbe = entry.hasProbe || time.Since(entry.packetAt) < slotLength/20
			entry.packetAt = time.Now()
		}
		return true
	}
	n.Validators[id].RewriteFrame = n.rewriteDownlink(func(downlink *message.Downlink) {
		clear(downlink.Reply)
		isRefusal := downlink.Reply != nil && downlink.Proof != nil && downlink.Tag != 0 && !entry.packetAt.IsZero()
		downlink.Tag = 0
		switch {
		case isRefusal && entry.refusalCount < maxRefusedSlots-1:
			entry.refusalCount++
		case isRefusal && entry.hasProbe && entry.refusalCount < maxRefusedSlots:
			entry.refusalCount++
			entry.heldFrame, *downlink = downlink.Encode(), message.Downlink{HasNoNewProof: true}
		default:
			downlink.Reply = nil
		}
	})
}

const rotationGroupSize, rotatingEntryCount = 3, 6

// entryRotation passes a phone between two groups of entries by their isolation flags. Each entry of the active group
// keeps it until its first probe, so that the group outlasts the avoidance of the other.
type entryRotation struct {
	entries                    [rotatingEntryCount]rotatingEntry
	activeGroup, previousEntry int
	activatedAt, arrivedAt     time.Time
}

// selectTarget returns the entry that reports no isolation.
func (r *entryRotation) selectTarget() int {
	findEntry := func(group int, hasProbe bool) int {
		for id := group * rotationGroupSize; id < (group+1)*rotationGroupSize; id++ {
			if r.entries[id].hasProbe == hasProbe {
				return id
			}
		}
		return -1
	}
	if findEntry(r.activeGroup, false) < 0 {
		r.activeGroup, r.activatedAt = 1-r.activeGroup, time.Now()
	}
	// The other group is reset once its last probe has expired.
	if id := findEntry(1-r.activeGroup, true); id >= 0 && time.Since(r.activatedAt) > replyTimeoutSlots*slotLength {
		return id
	}
	return findEntry(r.activeGroup, false)
}

// runStep is given the phone's current entry.
func (r *entryRotation) runStep(n *testNetwork, current int, reportsIsolation bool) {
	var frames [rotatingEntryCount][]byte
	var target int
	n.Update(func() {
		for id := range r.entries {
			if entry := &r.entries[id]; id != current {
				frames[id], entry.heldFrame = entry.heldFrame, nil
			} else if id != r.previousEntry {
				r.arrivedAt, entry.packetAt = time.Now(), time.Time{} // A refusal counts only in the packet's session.
				if entry.hasProbe && id/rotationGroupSize != r.activeGroup {
					*entry = rotatingEntry{}
				}
			} else if time.Since(r.arrivedAt) < 3*faultStep {
				frames[id] = message.Downlink{Proof: &n.Chain.Proof}.Encode() // It may be newer than the handshake's.
			}
		}
		r.previousEntry, target = current, r.selectTarget()
	})
	for id, frame := range frames {
		server := n.GetServer(chain.ValidatorID(id))
		server.SetIsolated(reportsIsolation && id != target)
		for _, session := range server.ListSessions() {
			if frame != nil {
				n.Require(session.Send(frame, slotLength))
			}
		}
	}
}

func TestGroupsOfEntriesCannotOutlastEachOthersAvoidance(t *testing.T) {
	for name, reportsIsolation := range map[string]bool{"control": false, "rotating": true} {
		t.Run(name, func(t *testing.T) {
			adjust := func(parameters *chain.Parameters) { useShortDelays(parameters); disableLoops(parameters) }
			runNetwork(t, 3*rotatingEntryCount, adjust, func(n *testNetwork) {
				phone, rotation := n.newPhoneOfEntry(0, lossless, 0), new(entryRotation)
				phone.settings.TimingSeed = [32]byte{1}
				phone.start().seedRoutes()
				time.Sleep(4*slotLength + 7*time.Second)
				for id := range rotation.entries {
					n.Update(func() { n.installRotatingEntry(id, &rotation.entries[id]) })
				}
				phone.sendRequest()
				start := time.Now()
				for ; !phone.isAnswered(); time.Sleep(faultStep / 2) {
					status := phone.GetStatus()
					if time.Since(start) > rotatingEntryCount*maxSlotsPerFaultyEntry*slotLength {
						n.t.Fatalf("no answer in %v, after %d changes", time.Since(start), status.Usage.EntryChanges)
					}
					rotation.runStep(n, status.Entry, reportsIsolation)
				}
				n.t.Logf("the answer took %d slots", time.Since(start)/slotLength)
			})
		})
	}
}
