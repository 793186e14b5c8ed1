package connection

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

var faultSeedCount = flag.Int("fault-seeds", 0, "further seeds in TestRandomFaultyEntriesDelayAnAnswerByABoundedTime")

const (
	faultStep = 100 * time.Millisecond
	// maxSlotsPerFaultyEntry covers the wait for a probe, ten lost ones, and the move.
	maxSlotsPerFaultyEntry = 60

	initiationType, statusResponseType = 0x80, 0x8b
)

// entryFault is one behaviour. With none active, a faulty entry erases every reply and claims to have forwarded the packet.
type entryFault string

const (
	passReplies       entryFault = "pass replies"
	dropPackets       entryFault = "drop packets"
	dropSlotFrames    entryFault = "drop slot frames"
	dropLargeUplink   entryFault = "drop large datagrams"
	sendNothing       entryFault = "send nothing"
	ignoreHandshakes  entryFault = "ignore handshakes"
	falsifyStatus     entryFault = "falsify status"
	reportIsolation   entryFault = "report isolation"
	skewClock         entryFault = "skew clock"
	followHeaderClock entryFault = "report the time of the last header"
	delayHeaders      entryFault = "delay headers"
	skipHeaders       entryFault = "skip headers"
	endSessions       entryFault = "end sessions"
	certifyFaulty     entryFault = "certify faulty entries"
	forgeRoster       entryFault = "claim a later roster"
	reportBusy        entryFault = "report that it is busy"
	leaveDirectory    entryFault = "leave the directory"
)

var entryFaults = []entryFault{
	passReplies, dropPackets, dropSlotFrames, dropLargeUplink, sendNothing, ignoreHandshakes, falsifyStatus,
	reportIsolation, skewClock, followHeaderClock, delayHeaders, skipHeaders, endSessions, certifyFaulty, leaveDirectory,
	forgeRoster, reportBusy,
}

// faultWindow is active for Duration from Offset into each Period, or from the last probe if Period is 0.
type faultWindow struct{ Period, Offset, Duration time.Duration }

var permanentWindow = faultWindow{Period: slotLength, Duration: slotLength}

type faultPlan struct {
	Windows map[entryFault]faultWindow
	Skew    time.Duration
	// Suspect is the faulty entry that certificates name.
	Suspect chain.ValidatorID
}

func drawElement[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// drawFaultPlan prefers periods and durations near the phone's timeouts.
func drawFaultPlan(random *rand.Rand, faultyCount int) faultPlan {
	drawDuration := func(steps ...time.Duration) time.Duration { return drawElement(random, steps...) * faultStep }
	plan := faultPlan{
		Windows: map[entryFault]faultWindow{}, Skew: drawDuration(-6000, -400, -200, -100, -20, 20, 100, 400),
		Suspect: chain.ValidatorID(random.IntN(faultyCount)),
	}
	for range 1 + random.IntN(6) {
		window := faultWindow{Duration: drawDuration(10, 60, 100, 205, 215, 240)}
		switch random.IntN(4) {
		case 0:
			window = permanentWindow
		case 1, 2:
			window.Period = drawDuration(4, 10, 50, 100, 100, 200, 260, 300, 800, 1300)
			window.Offset = time.Duration(random.Int64N(int64(window.Period/faultStep))) * faultStep
			window.Duration = max(window.Period*drawElement[time.Duration](random, 2, 10, 50, 90, 98)/100, faultStep)
		}
		plan.Windows[drawElement(random, entryFaults...)] = window
	}
	if random.IntN(4) == 0 { // Only a probe's slot is served, without its header.
		plan.Windows[passReplies] = faultWindow{Duration: slotLength}
		plan.Windows[skipHeaders] = faultWindow{Duration: drawDuration(150, 205, 215, 240)}
	}
	return plan
}

// faultyEntry is guarded by the network's mutex.
type faultyEntry struct {
	faultPlan
	n                 *testNetwork
	id                chain.ValidatorID
	packetAt, probeAt time.Time
	// sentProof is the last one that phones got, and heldProofs follow it.
	sentProof  chain.BlockProof
	heldProofs []chain.BlockProof
	lastHeight uint64
	wasActive  map[entryFault]bool
	// certifiedSlot is that of the last certificate that phones got.
	certifiedSlot uint64
	certificates  map[uint64]*suspicion.Certificate
}

func (e *faultyEntry) isActive(fault entryFault) bool {
	window := e.Windows[fault]
	if window.Period == 0 {
		return time.Since(e.probeAt) < window.Duration
	}
	return (time.Since(e.n.Chain.Genesis.Time)+window.Offset)%window.Period < window.Duration
}

// installFilters is called with the network's mutex held.
func (e *faultyEntry) installFilters() {
	validator := e.n.Validators[e.id]
	e.sentProof, e.lastHeight, e.wasActive = e.n.Chain.Proof, e.n.Chain.Proof.Header.Height, map[entryFault]bool{}
	validator.HandshakeProof = &e.sentProof
	validator.AcceptFrame = func(_ *phonelink.Session, frame []byte) bool {
		if len(frame) == message.UplinkSize {
			if time.Since(e.packetAt) < slotLength/20 {
				e.probeAt = time.Now()
			}
			e.packetAt = time.Now()
		}
		return !e.isActive(dropPackets)
	}
	rewrite := e.n.rewriteDownlink(func(downlink *message.Downlink) {
		downlink.HasNoNewProof, downlink.Proof = downlink.HasNoNewProof || downlink.Proof != nil, nil
		downlink.Tag = max(downlink.Tag, 1)
		if e.isActive(reportBusy) {
			downlink.LeadSpread = 15
		}
		if !e.isActive(passReplies) {
			clear(downlink.Reply)
		}
	})
	validator.RewriteFrame = func(session *phonelink.Session, frame []byte) []byte {
		if e.isActive(dropSlotFrames) {
			return nil
		}
		return rewrite(session, frame)
	}
}

// updateState is called with the network's mutex held. It returns the proofs that are now due.
func (e *faultyEntry) updateState() (proofs []chain.BlockProof) {
	validator, genesis := e.n.Validators[e.id], e.n.Chain.Genesis
	if proof := e.n.Chain.Proof; proof.Header.Height > e.lastHeight {
		e.lastHeight, e.heldProofs = proof.Header.Height, append(e.heldProofs, proof)
	}
	if e.isActive(skipHeaders) {
		e.heldProofs = e.heldProofs[max(len(e.heldProofs)-1, 0):]
	} else if !e.isActive(delayHeaders) && len(e.heldProofs) > 0 {
		e.sentProof, proofs, e.heldProofs = e.heldProofs[0], e.heldProofs[:1], e.heldProofs[1:]
	}
	validator.IsPartitioned, validator.PhoneClockSkew = e.isActive(leaveDirectory), 0
	if e.isActive(followHeaderClock) {
		validator.PhoneClockSkew = -time.Since(genesis.GetSlotStart(e.sentProof.Header.Slot)).Truncate(slotLength)
	} else if e.isActive(skewClock) {
		validator.PhoneClockSkew = e.Skew
	}
	return proofs
}

func (e *faultyEntry) getCertificate(slot uint64) *suspicion.Certificate {
	if e.certificates[slot] == nil {
		certificate := e.n.certifySuspect(slot, e.Suspect)
		e.certificates[slot] = &certificate
	}
	return e.certificates[slot]
}

// runStep applies the faults that no filter does.
func (e *faultyEntry) runStep() {
	var frames [][]byte
	var slot uint64
	isActive := map[entryFault]bool{}
	e.n.Update(func() {
		for _, proof := range e.updateState() {
			frames = append(frames, message.Downlink{Proof: &proof}.Encode())
		}
		if forged := e.sentProof; e.isActive(forgeRoster) && !e.wasActive[forgeRoster] {
			forged.Header.RosterEpoch++
			frames = append(frames, message.Downlink{Proof: &forged}.Encode())
		}
		for fault := range e.Windows {
			isActive[fault] = e.isActive(fault)
		}
		slot = e.n.Chain.Genesis.GetSlot(time.Now().Add(e.n.Validators[e.id].PhoneClockSkew))
	})
	if isActive[endSessions] && !e.wasActive[endSessions] {
		e.n.RelaunchServer(e.id)
	}
	if !isActive[certifyFaulty] {
		slot = 0 // An old certificate replaces the current one.
	}
	if slot != e.certifiedSlot {
		frames = append(frames, message.Downlink{Suspicion: e.getCertificate(slot)}.Encode())
	}
	e.wasActive, e.certifiedSlot = isActive, slot
	server := e.n.GetServer(e.id)
	server.SetIsolated(isActive[reportIsolation])
	for _, session := range server.ListSessions() {
		for _, frame := range frames {
			_ = session.Send(frame, slotLength) // A full queue is one more fault.
		}
	}
}

// filterDatagram is called with the network's mutex held, and returns nil to drop data.
func (e *faultyEntry) filterDatagram(isUplink bool, data []byte) []byte {
	switch {
	case isUplink && data[0] == initiationType:
		if e.isActive(ignoreHandshakes) {
			return nil
		}
	case isUplink && len(data) > message.UplinkSize && e.isActive(dropLargeUplink), !isUplink && e.isActive(sendNothing):
		return nil
	case data[0] == statusResponseType && e.isActive(falsifyStatus):
		data = slices.Clone(data)
		data[5], data[6] = data[5]^1, 1 // Availability, and the top byte of the height.
	}
	return data
}

type filteredSocket struct {
	Socket
	filter func(peer netip.AddrPort, isUplink bool, data []byte) []byte
}

func (s filteredSocket) Send(to netip.AddrPort, data []byte) {
	if data = s.filter(to, true, data); data != nil {
		s.Socket.Send(to, data)
	}
}

// filterListener applies the filters of the entries in faulty, which the network's mutex guards.
func (n *testNetwork) filterListener(listen ListenFunc, faulty map[chain.ValidatorID]*faultyEntry) ListenFunc {
	filter := func(peer netip.AddrPort, isUplink bool, data []byte) []byte {
		n.Update(func() {
			if entry := faulty[chain.ValidatorID(peer.Addr().As16()[15]-1)]; entry != nil {
				data = entry.filterDatagram(isUplink, data)
			}
		})
		return data
	}
	return func(receive func(netip.AddrPort, []byte)) (Socket, error) {
		socket, err := listen(func(from netip.AddrPort, data []byte) {
			if data = filter(from, false, data); data != nil {
				receive(from, data)
			}
		})
		return filteredSocket{socket, filter}, err
	}
}

// collectGuessedProbes adds the send time of each probe that has a reply while the packet beside it has none. An entry
// that serves one of the two serves the request in half of the cases, and otherwise restarts its bound.
func (p *testPhone) collectGuessedProbes(sendTimes map[time.Time]bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, probe := range p.replies.awaited {
		isLost := func(other awaitedReply) bool { return other.sentAt.Equal(probe.sentAt) && !other.isAnswered }
		if probe.isProbe && probe.isAnswered && time.Since(probe.sentAt) > slotLength*19/10 &&
			slices.ContainsFunc(p.replies.awaited, isLost) {
			sendTimes[probe.sentAt] = true
		}
	}
}

// runFaultyEntries gives the phone's home and its next backups one of plans each, and requires an answer in time.
// With followsOutage, the last header before the faults lists no honest entry as live.
func (n *testNetwork) runFaultyEntries(random *rand.Rand, plans []faultPlan, followsOutage bool) {
	setHonestEntriesDead := func(isDead bool) {
		for _, validator := range n.Validators[len(plans) : 3*len(plans)] {
			n.Update(func() { validator.IsDead = isDead })
		}
	}
	setHonestEntriesDead(followsOutage)
	faulty := map[chain.ValidatorID]*faultyEntry{}
	phone := n.newPhoneOfEntry(0, drawElement(random, lossless, lossless, lossless2G, "3g"), 0)
	phone.settings.TimingSeed = [32]byte{1, byte(random.Uint32()), byte(random.Uint32())}
	phone.settings.Listen = n.filterListener(phone.settings.Listen, faulty)
	if random.IntN(2) == 0 {
		phone.addFallback()
		phone.settings.ListenFallback = n.filterListener(phone.settings.ListenFallback, faulty)
	}
	phone.start().seedRoutes()
	time.Sleep(4*slotLength + 7*time.Second)
	setHonestEntriesDead(false)
	n.Update(func() {
		for id, plan := range plans {
			entry := &faultyEntry{faultPlan: plan, n: n, id: chain.ValidatorID(id)}
			entry.certificates = map[uint64]*suspicion.Certificate{}
			faulty[entry.id] = entry
			entry.installFilters()
		}
	})
	phone.sendRequest()
	start, timeout := time.Now(), time.Duration(len(plans))*maxSlotsPerFaultyEntry*slotLength
	for guesses := map[time.Time]bool{}; !phone.isAnswered(); time.Sleep(faultStep) {
		phone.collectGuessedProbes(guesses)
		if time.Since(start) > timeout+time.Duration(len(guesses))*maxSlotsPerFaultyEntry*slotLength {
			status := phone.GetStatus()
			n.t.Fatalf("no answer in %v; entry %d after %d changes; plans %+v",
				time.Since(start), status.Entry, status.Usage.EntryChanges, plans)
		}
		for id := range chain.ValidatorID(len(plans)) {
			faulty[id].runStep()
		}
	}
	n.t.Logf("%d faulty entries delayed the answer by %d slots", len(plans), time.Since(start)/slotLength)
}

// A third of the entries are faulty, and they are the first that the phone tries. The seed selects the faults and the
// phone's jitter, routes and Poisson intervals. Link keys and the order of simultaneous events stay random.
func TestRandomFaultyEntriesDelayAnAnswerByABoundedTime(t *testing.T) {
	for seed := range 8 + *faultSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			faultyCount := drawElement(random, 1, 1, 2, 2, 3, 4)
			plans := []faultPlan{drawFaultPlan(random, faultyCount)}
			for range faultyCount - 1 {
				plans = append(plans, drawElement(random, plans[len(plans)-1], drawFaultPlan(random, faultyCount)))
			}
			rotateKeys := func(parameters *chain.Parameters) { parameters.MixKeyEpochBlocks = 10 }
			adjust := drawElement(random, useShortDelays, useShortDelays, nil, rotateKeys, usePoisson)
			runNetwork(t, 3*len(plans), adjust, func(n *testNetwork) {
				n.runFaultyEntries(random, plans, random.IntN(4) == 0)
			})
		})
	}
}

func TestFaultsAtChosenInstantsDoNotKeepAPhone(t *testing.T) {
	type windows = map[entryFault]faultWindow
	untilExpiry := faultWindow{Duration: replyTimeoutSlots*slotLength + 5*faultStep}
	mostOfEachSecond := faultWindow{Period: time.Second, Duration: 9 * faultStep}
	for name, plans := range map[string][]faultPlan{
		"control":                      {{}},
		"no header until probe expiry": {{Windows: windows{delayHeaders: untilExpiry}}},
		"reply without its header":     {{Windows: windows{passReplies: {Duration: slotLength}, skipHeaders: untilExpiry}}},
		"four entries that lie":        {{}, {}, {}, {}},
		"old directory":                {{Windows: windows{delayHeaders: permanentWindow}}},
		"certificates against the backup": {
			{Windows: windows{certifyFaulty: mostOfEachSecond}, Suspect: 1},
			{Windows: windows{ignoreHandshakes: permanentWindow}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 3*len(plans), useShortDelays, func(n *testNetwork) {
				n.runFaultyEntries(rand.New(rand.NewPCG(1, 0)), plans, name == "old directory")
			})
		})
	}
}
