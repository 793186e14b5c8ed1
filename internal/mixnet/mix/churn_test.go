package mix

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

var (
	churnSeedCount = flag.Uint64("churn-seeds", 8, "number of seeds of TestRandomRosterChangesAndRestarts")
	churnFirstSeed = flag.Uint64("churn-first-seed", 0, "first seed of TestRandomRosterChangesAndRestarts")
)

const (
	// Roster changes, restarts and delayed blocks end with lastChurnSlot. Faulty validators continue.
	lastChurnSlot = 9
	// Every packet on an honest path that names a slot at least recoverySlots later must be answered. The last block
	// can reach a mix one slot late.
	recoverySlots  = 3
	lastPacketSlot = lastChurnSlot + recoverySlots + 2
	maxChurnSize   = 13
)

// A seed fixes the rosters, the faults and the phones' routes, but not the order of simultaneous events.
func TestRandomRosterChangesAndRestarts(t *testing.T) {
	for index := range *churnSeedCount {
		seed := *churnFirstSeed + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				network := startChurnNetwork(t, seed)
				for slot := uint64(1); slot <= lastPacketSlot+1; slot++ {
					network.runSlot(slot)
				}
				network.checkRecovery()
			})
		})
	}
}

// churnPacket is a request of a phone. Its answer repeats the request.
type churnPacket struct {
	phone        *churnPhone
	slot         uint64
	middle, exit chain.ValidatorID
	request      []byte
	keys         onion.ReplyKeys
	// isRequired means that the packet must be answered.
	isRequired, isAnswered bool
}

type churnPhone struct {
	network *churnNetwork
	entry   *churnProcess
}

func (*churnPhone) RTT() time.Duration { return 0 }

func (p *churnPhone) SendPeriodic(frame []byte, _, _ time.Duration) error {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	downlink, err := message.DecodeDownlink(frame, chain.Header{})
	if err != nil {
		n.t.Error(err)
	}
	// A faulty middle can return any reply for a packet. Only the right phone has its keys.
	middle := p.entry.replySenders[string(downlink.Reply)]
	for _, packet := range n.packets {
		if packet.phone != p && middle != nil && middle.isFaulty || downlink.Tag != uint8(packet.slot) {
			continue
		}
		answer, isAuthentic := message.OpenAnswer(&packet.keys, downlink.Reply)
		if isAuthentic && (packet.phone != p || !bytes.HasPrefix(answer, packet.request)) {
			n.t.Errorf("slot %d: a phone of %s gets the answer to another request", packet.slot, p.entry.member.Name)
		}
		packet.isAnswered = packet.isAnswered || isAuthentic
	}
	return nil
}

// runSlot starts one second before slot, and returns one second before the next.
func (n *churnNetwork) runSlot(slot uint64) {
	start, isChurning := n.genesis.GetSlotStart(slot), slot <= lastChurnSlot
	time.Sleep(time.Until(start.Add(-time.Second)))
	n.mutex.Lock()
	if slot <= lastPacketSlot {
		n.sendPackets(slot)
	}
	blockAt := start.Add(blockOffset)
	for _, process := range n.processes {
		if isChurning {
			n.scheduleFaults(process, start)
		} else if slot == lastChurnSlot+1 {
			process.downUntil = time.Time{}
			process.mixer.SetSuspects(chain.Bitmap{})
		}
	}
	if isChurning {
		blockAt = start.Add(n.drawOffset())
	}
	hasBlock := !isChurning || n.plan.IntN(8) > 0
	n.mutex.Unlock()
	time.Sleep(time.Until(blockAt))
	n.mutex.Lock()
	if hasBlock {
		n.commitBlock(slot, isChurning)
	}
	n.mutex.Unlock()
	time.Sleep(time.Until(start.Add(slotLength - time.Second)))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, process := range n.processes {
		for _, request := range process.mixer.TakeRequests(time.Now()) {
			if process.takenRequests[string(request)] {
				n.t.Errorf("slot %d: %s delivers a request twice", slot, process.member.Name)
			}
			process.takenRequests[string(request)] = true
		}
	}
}

// drawOffset returns a time from a slot's boundary. Most are while its packets and replies are in transit.
func (n *churnNetwork) drawOffset() time.Duration {
	limits := [...]time.Duration{1500 * millisecond, 3 * time.Second, 9 * time.Second}
	return time.Duration(n.plan.Int64N(int64(limits[n.plan.IntN(len(limits))])))
}

// scheduleFaults may restart process, disconnect it or change its suspects in the slot that begins at start.
func (n *churnNetwork) scheduleFaults(process *churnProcess, start time.Time) {
	if n.plan.IntN(10) == 0 {
		n.runAt(start.Add(n.drawOffset()-600*millisecond), func() { n.startMixer(process) })
	}
	if duration := n.drawOffset(); n.plan.IntN(6) == 0 {
		n.runAt(start.Add(n.drawOffset()-600*millisecond), func() {
			process.downSince, process.downUntil = time.Now(), time.Now().Add(duration)
		})
	}
	if n.plan.IntN(3) == 0 {
		suspects := n.drawMembers(1 + n.plan.IntN(5))
		time.AfterFunc(time.Until(start.Add(n.drawOffset())), func() {
			n.mutex.Lock()
			mixer := process.mixer
			suspects.Clear(process.state.Self)
			n.mutex.Unlock()
			mixer.SetSuspects(suspects)
			mixer.ReportSuspects(suspects)
		})
	}
}

// drawMembers returns each member with a probability of 1/divisor.
func (n *churnNetwork) drawMembers(divisor int) (members chain.Bitmap) {
	for id := range n.directory.Roster.Occupied().All() {
		if n.plan.IntN(divisor) == 0 {
			members.Set(id)
		}
	}
	return members
}

// sendPackets sends a request from each phone of an entry. Until the churn ends, the phones of former entries send too.
func (n *churnNetwork) sendPackets(slot uint64) {
	view := n.directory.GetView()
	for _, process := range n.processes {
		id, isMember := view.Roster.FindVoteKey(process.member.VoteKey)
		isEntry := isMember && view.Roster.Members[id].Layer == chain.LayerEntry
		for isEntry && len(process.phones) < 3 {
			process.phones = append(process.phones, &churnPhone{n, process})
		}
		for _, phone := range process.phones {
			if isEntry || slot <= lastChurnSlot {
				n.sendPacket(phone.(*churnPhone), &view, slot)
			}
		}
	}
}

func (n *churnNetwork) sendPacket(phone *churnPhone, view *chain.View, slot uint64) {
	drawn := n.routes.DrawRoute(view, onion.Label{Slot: uint32(slot), IsBatched: HoldsReplies(n.genesis)})
	if !drawn.IsBatched {
		drawn.Slot--
	}
	for _, delay := range []*time.Duration{&drawn.EntryDelay, &drawn.Middle.Delay, &drawn.Exit.Delay} {
		*delay = min(*delay, hopDelay)
	}
	envelope, err := onion.NewEnvelope(drawn, n.routes)
	if err != nil {
		n.t.Fatal(err)
	}
	packet := &churnPacket{
		phone: phone, slot: slot, middle: chain.ValidatorID(drawn.Middle.Node), exit: chain.ValidatorID(drawn.Exit.Node),
		request: binary.BigEndian.AppendUint32([]byte{1}, uint32(len(n.packets))), keys: envelope.GetReplyKeys(),
	}
	packet.isRequired = drawn.Slot >= lastChurnSlot+recoverySlots && !phone.entry.isFaulty &&
		n.isHonestHop(packet.middle) && n.isHonestHop(packet.exit)
	n.packets = append(n.packets, packet)
	phone.entry.mixer.HandleFrame(phone, message.Uplink{
		Kind: message.UplinkPayload, Tag: uint8(slot), Slot: drawn.Slot, Instruction: drawn.GetEntryInstruction(),
		Packet: envelope.Seal(message.EncodeBody(message.BodyRequest, packet.request)),
	}.Encode())
}

// isHonestHop reports whether hop is an honest mix that has its key.
func (n *churnNetwork) isHonestHop(hop chain.ValidatorID) bool {
	return !n.findProcess(n.directory.Roster, hop).isFaulty && n.directory.Live.Has(hop)
}

// drawChange removes, adds and updates members. Additions reuse vacant IDs, and the roster moves members between layers.
func (n *churnNetwork) drawChange() chain.RosterChange {
	roster := n.directory.Roster
	change, memberCount := chain.RosterChange{Epoch: roster.Epoch}, roster.Occupied().Count()
	removed := n.drawMembers(2 + n.plan.IntN(8))
	if n.plan.IntN(3) == 0 {
		removed = roster.GetLayerSet(1 + n.plan.IntN(chain.LayerCount))
	}
	for id := range removed.All() {
		change.Remove = append(change.Remove, roster.Members[id].Name)
		memberCount--
	}
	for _, process := range n.processes {
		id, isMember := roster.FindVoteKey(process.member.VoteKey)
		isAddition := !isMember || removed.Has(id)
		if n.plan.IntN(8) > 0 || isAddition && memberCount == maxChurnSize {
			continue
		}
		if isAddition {
			memberCount++
		}
		member := process.member
		member.HasSlowUplink = n.plan.IntN(3) == 0
		change.Upsert = append(change.Upsert, member)
	}
	for size := min(max(memberCount+n.plan.IntN(5)-1, n.minSize), maxChurnSize); memberCount < size; memberCount++ {
		change.Upsert = append(change.Upsert, n.addProcess().member)
	}
	return change
}

// commitBlock gives each process the block after a delay of its own.
func (n *churnNetwork) commitBlock(slot uint64, isChurning bool) {
	roster, header := n.directory.Roster, chain.Header{Height: n.header.Height + 1, Slot: slot}
	var actions chain.Actions
	var keyHolders chain.Bitmap
	for id := range roster.Occupied().All() {
		process := n.findProcess(roster, id)
		if len(process.state.Keys) > 0 {
			keyHolders.Set(id)
		}
		key, found := process.ring.GetPublicKey(n.directory.Pending.Epoch)
		if n.plan.IntN(2) == 0 && found && !n.directory.Announced.Has(id) {
			announcement := chain.MixKeyAnnouncement{Validator: id, Epoch: n.directory.Pending.Epoch, Key: key}
			announcement.Signature = process.signer.Sign(announcement.SignBytes(n.genesis.ID(), n.directory.Roster))
			actions.MixKeys = append(actions.MixKeys, announcement)
		}
	}
	if isChurning && n.plan.IntN(4) > 0 {
		actions.Change = n.approveChange(n.drawChange())
	}
	next, err := n.directory.Apply(chaintest.AdditiveScheme{}, n.genesis, header.Height, 0, actions)
	if err != nil {
		n.t.Error(err)
		return
	}
	n.directory = next
	if next.Live = keyHolders; isChurning {
		next.Live = next.Roster.Occupied().Subtract(n.drawMembers(2 + n.plan.IntN(20)))
	}
	next.FillHeader(&header)
	n.header = header
	for _, process := range n.processes {
		executeDelay, commitDelay := time.Duration(0), 300*millisecond
		if isChurning && n.plan.IntN(3) == 0 {
			executeDelay, commitDelay = n.drawOffset()/4, n.drawOffset()/4
		}
		n.runAt(time.Now().Add(executeDelay), func() { process.mixer.SetExecution(header, repeatRequests) })
		n.runAt(time.Now().Add(executeDelay+commitDelay), func() { n.applyBlock(process, header, next) })
	}
}

func (n *churnNetwork) approveChange(change chain.RosterChange) *chain.CertifiedChange {
	if len(change.Remove)+len(change.Upsert) == 0 {
		return nil
	}
	roster := n.directory.Roster
	var signatures []chain.Signature
	for id := range roster.Occupied().All() {
		signatures = append(signatures, n.findProcess(roster, id).signer.Sign(change.SignBytes(n.genesis.ID())))
	}
	signature, _ := chaintest.AdditiveScheme{}.Aggregate(signatures) // It cannot fail.
	return &chain.CertifiedChange{Change: change, Signers: roster.Occupied(), Signature: signature}
}

func (n *churnNetwork) checkRecovery() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	requiredCount := 0
	for _, packet := range n.packets {
		if !packet.isRequired {
			continue
		}
		requiredCount++
		if !packet.isAnswered {
			n.t.Errorf("slot %d: no answer on the path %d, %d, %d",
				packet.slot, packet.phone.entry.state.Self, packet.middle, packet.exit)
		}
	}
	n.t.Logf("%d of %d packets required an answer", requiredCount, len(n.packets))
}

func repeatRequests(requests [][]byte) (answers [][]byte) {
	for _, request := range requests {
		answers = append(answers, slices.Concat(request, make([]byte, message.AnswerSize-len(request))))
	}
	return answers
}

func newSeededSource(random *rand.Rand) *route.Source {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], random.Uint64())
	return route.NewSeededSource(seed)
}
