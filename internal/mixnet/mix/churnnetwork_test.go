package mix

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

// churnNetwork runs Mixers that each have their own view of the roster. As in the mesh, the sender and the recipient of
// a message each translate between IDs and processes with their own roster.
type churnNetwork struct {
	t       *testing.T
	genesis *chain.Genesis
	// minSize keeps the faulty validators below a third of the stake.
	minSize int

	mutex sync.Mutex
	// plan and routes are drawn from in a fixed order, and noise is not.
	plan, noise *rand.Rand
	routes      *route.Source
	header      chain.Header
	directory   *chain.Directory
	processes   []*churnProcess
	packets     []*churnPacket
	isStopped   bool
}

// churnProcess is a validator across its restarts, whether or not it is a member.
type churnProcess struct {
	network  *churnNetwork
	member   chain.Member
	signer   chaintest.AdditiveSigner
	isFaulty bool
	seed     mixkey.Seed
	ring     *mixkey.Ring
	state    *ChainState
	// previousState may still be in use in the mixer's goroutine, but only at updatedAt.
	previousState        *ChainState
	updatedAt            time.Time
	mixer                *Mixer
	phones               []Phone
	downSince, downUntil time.Time

	// origins holds the received packets, and whether their replies must be masked.
	origins       map[churnOrigin]bool
	replySenders  map[string]*churnProcess
	takenRequests map[string]bool
}

// churnOrigin names a packet by its circuit ID.
type churnOrigin struct {
	from     *churnProcess
	slot, id uint32
}

func startChurnNetwork(t *testing.T, seed uint64) *churnNetwork {
	n := &churnNetwork{t: t, plan: rand.New(rand.NewPCG(seed, 0)), noise: rand.New(rand.NewPCG(seed, 1))}
	n.routes = newSeededSource(n.plan)
	parameters := chain.GetDefaultParameters(chain.ScheduleSlotted)
	if seed%8 == 7 {
		parameters = chain.GetDefaultParameters(chain.SchedulePoisson)
	}
	parameters.MixKeyEpochBlocks, parameters.NodeLoopInterval = 4, slotLength
	n.genesis = &chain.Genesis{Format: chain.GenesisFormat, Time: time.Now().UTC(), Parameters: parameters}
	faultyCount := n.plan.IntN(4)
	n.minSize = max(chain.LayerCount, 3*faultyCount+1)
	for index := range n.minSize + n.plan.IntN(maxChurnSize-n.minSize+1) {
		member := n.createProcess().member
		member.Layer = uint8(index%chain.LayerCount + 1)
		n.genesis.Members = append(n.genesis.Members, member)
	}
	if err := n.genesis.Validate(); err != nil {
		t.Fatal(err)
	}
	n.directory, n.header = n.genesis.Directory(), n.genesis.Header()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for rank, index := range n.plan.Perm(len(n.processes)) {
		n.processes[index].isFaulty = rank < faultyCount
		n.applyBlock(n.processes[index], n.header, n.directory)
		n.startMixer(n.processes[index])
	}
	t.Cleanup(func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.isStopped = true
		for _, process := range n.processes {
			process.mixer.Stop()
		}
	})
	return n
}

func (n *churnNetwork) createProcess() *churnProcess {
	name, signer := fmt.Sprint("v", len(n.processes)), chaintest.AdditiveSigner(len(n.processes)+1)
	voteKey, secret := signer.PublicKey(), chain.Key(chain.ComputeHash("test validator", []byte(name)))
	process := &churnProcess{
		network: n, signer: signer, seed: mixkey.Seed{Secret: secret}, origins: make(map[churnOrigin]bool),
		replySenders: make(map[string]*churnProcess), takenRequests: make(map[string]bool),
	}
	process.member = chain.Member{
		Name: name, Address: name + ".test:7400", Stake: 1, VoteKey: voteKey, Possession: signer.Sign(voteKey[:]),
		LinkKey: secret, MixKey: process.seed.PublicKey(),
	}
	process.loadRing()
	n.processes = append(n.processes, process)
	return process
}

// addProcess starts a validator that is not yet a member.
func (n *churnNetwork) addProcess() *churnProcess {
	process := n.createProcess()
	n.applyBlock(process, n.header, n.directory)
	n.startMixer(process)
	return process
}

func (p *churnProcess) loadRing() {
	p.ring = mixkey.NewRing(p.seed, func(seed mixkey.Seed) error {
		p.seed = seed
		return nil
	})
}

// findProcess returns nil if id is vacant.
func (n *churnNetwork) findProcess(roster *chain.Roster, id chain.ValidatorID) *churnProcess {
	if !roster.Has(id) {
		return nil
	}
	return n.processes[chaintest.DecodeSigner(roster.Members[id].VoteKey)-1]
}

// runAt calls action under the mutex.
func (n *churnNetwork) runAt(at time.Time, action func()) {
	time.AfterFunc(gridtimer.ClampDelay(time.Until(at)), func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if !n.isStopped {
			action()
		}
	})
}

func (n *churnNetwork) applyBlock(process *churnProcess, header chain.Header, directory *chain.Directory) {
	if process.state != nil && header.Height < process.state.Proof.Header.Height {
		return
	}
	state := &ChainState{Proof: chain.BlockProof{Header: header}, Directory: directory}
	var isMember bool
	if state.Self, isMember = directory.Roster.FindVoteKey(process.member.VoteKey); isMember {
		blocksIntoEpoch := header.Height % n.genesis.Parameters.MixKeyEpochBlocks
		state.Keys, _ = process.ring.Update(directory, state.Self, blocksIntoEpoch) // Saving the seed cannot fail.
	}
	process.previousState, process.state, process.updatedAt = process.state, state, time.Now()
	if process.mixer != nil {
		process.mixer.SetChainState(state)
	}
}

// startMixer starts or restarts process.
func (n *churnNetwork) startMixer(process *churnProcess) {
	if process.mixer != nil {
		process.mixer.Stop()
		process.loadRing()
	}
	clock := peerwatch.NewClock(time.Now)
	clock.SetOffset(0)
	sendAt := func(departure time.Time, to chain.ValidatorID, data []byte) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.checkMessage(process, to, data)
		n.sendMessage(process, departure, to, bytes.Clone(data))
	}
	process.mixer = New(Config{
		Genesis: n.genesis, Clock: clock, Scheme: chaintest.AdditiveScheme{}, Signer: process.signer, Links: process,
		SendAt: sendAt, SendBundle: func(to chain.ValidatorID, _ bool, data []byte) { sendAt(time.Now(), to, data) },
		SendsProbes: true, UplinkBitsPerSecond: 20e6, Answer: repeatRequests,
		ListPhones: func() []Phone {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			return slices.Clone(process.phones)
		},
	})
	process.mixer.random = newSeededSource(n.noise)
	n.applyBlock(process, process.state.Proof.Header, process.state.Directory)
	go process.mixer.Run()
}

func (p *churnProcess) isDown() bool { return time.Now().Before(p.downUntil) }

func (*churnProcess) Ping(chain.ValidatorID)                 {}
func (*churnProcess) GetRTT(chain.ValidatorID) time.Duration { return 2 * linkDelay }

func (p *churnProcess) GetLastHeard(id chain.ValidatorID) time.Time {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	switch peer := p.network.findProcess(p.state.Directory.Roster, id); {
	case peer == nil:
		return time.Time{}
	case peer.isDown():
		return peer.downSince
	case p.isDown():
		return p.downSince
	}
	return time.Now()
}

// sendMessage lets a faulty sender drop, delay, corrupt, repeat or redirect data, and add a message of another type.
func (n *churnNetwork) sendMessage(sender *churnProcess, departure time.Time, to chain.ValidatorID, data []byte) {
	if sender.isFaulty {
		memberCount, delay := len(sender.state.Directory.Roster.Members), time.Duration(n.noise.Int64N(int64(slotLength)))
		other, slot := chain.ValidatorID(n.noise.IntN(memberCount)), uint32(n.genesis.GetSlot(departure.Add(delay)))
		forged := [...]interface{ Encode() []byte }{
			message.Replies{Label: onion.Label{Slot: slot, IsBatched: true}, MessageCount: uint8(n.noise.IntN(3))},
			message.ReleaseRequest{Slot: slot},
		}
		n.deliverAt(sender, departure.Add(delay), other, forged[n.noise.IntN(len(forged))].Encode())
		switch n.noise.IntN(10) {
		case 0:
			return
		case 1:
			departure = departure.Add(delay / 4)
		case 2:
			data[n.noise.IntN(min(len(data), 16))] ^= 1 << n.noise.IntN(8)
		case 3:
			n.deliverAt(sender, departure.Add(delay), to, data)
		case 4:
			n.deliverAt(sender, departure, other, data)
		}
	}
	n.deliverAt(sender, departure, to, data)
}

func (n *churnNetwork) deliverAt(sender *churnProcess, departure time.Time, to chain.ValidatorID, data []byte) {
	recipient := n.findProcess(sender.state.Directory.Roster, to)
	if recipient == nil || recipient == sender {
		return
	}
	n.runAt(departure.Add(linkDelay), func() {
		from, isMember := recipient.state.Directory.Roster.FindVoteKey(sender.member.VoteKey)
		if isMember && !sender.isDown() && !recipient.isDown() {
			recipient.recordMessage(sender, data)
			recipient.mixer.HandleMessage(from, bytes.Clone(data))
		}
	})
}

func (p *churnProcess) recordMessage(from *churnProcess, data []byte) {
	decoded, err := message.DecodePeerMessage(data)
	if err != nil {
		return
	}
	switch content := decoded.(type) {
	case message.Packet:
		origin := churnOrigin{from, content.Label.Slot, onion.GetCircuitID(content.Data)}
		p.origins[origin] = len(content.Data) == message.OuterPacketSize
	case message.Probe:
		p.origins[churnOrigin{from, content.Slot, onion.GetCircuitID(content.Packet)}] = false
	case message.Replies:
		for _, item := range content.Items {
			p.replySenders[string(item.Data)] = from
		}
	}
}

// checkMessage requires that batched packets go to the next layer, and that a reply returns to the process that sent
// its packet, with a middle's mask.
func (n *churnNetwork) checkMessage(sender *churnProcess, to chain.ValidatorID, data []byte) {
	name, recipient := sender.member.Name, n.findProcess(sender.state.Directory.Roster, to)
	if recipient == nil {
		return
	}
	checkLayer := func(packet []byte) {
		layer := uint8(chain.LayerExit)
		if len(packet) == message.OuterPacketSize {
			layer = chain.LayerMiddle
		}
		wasInLayer := sender.updatedAt.Equal(time.Now()) && sender.previousState.hasLayer(to, layer)
		if !sender.state.hasLayer(to, layer) && !wasInLayer {
			n.t.Errorf("%s sends validator %d a packet for layer %d", name, to, layer)
		}
	}
	checkReply := func(origin churnOrigin, reply []byte) {
		needsMask, found := sender.origins[origin]
		if !found {
			n.t.Errorf("%s sends %s a reply to no packet of it in slot %d", name, recipient.member.Name, origin.slot)
		}
		if needsMask && sender.replySenders[string(reply)] != nil && !bytes.Equal(reply, dummyReply) {
			n.t.Errorf("%s returns a reply without its mask in slot %d", name, origin.slot)
		}
	}
	decoded, err := message.DecodePeerMessage(data)
	if err != nil {
		n.t.Errorf("%s sends a malformed message: %v", name, err)
		return
	}
	switch content := decoded.(type) {
	case message.Packet:
		if content.Label.IsBatched {
			checkLayer(content.Data)
		}
	case message.Replies:
		for _, item := range content.Items {
			checkReply(churnOrigin{recipient, content.Label.Slot, item.CircuitID}, item.Data)
		}
	}
}

func (s *ChainState) hasLayer(id chain.ValidatorID, layer uint8) bool {
	return s != nil && s.Directory.Roster.Has(id) && s.Directory.Roster.Members[id].Layer == layer
}
