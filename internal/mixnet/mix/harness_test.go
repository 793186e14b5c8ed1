package mix

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

const (
	millisecond = time.Millisecond
	linkDelay   = 50 * millisecond
	hopDelay    = 300 * millisecond
	// Validator i is in layer i mod 3 + 1.
	entryID, middleID, exitID = 0, 1, 2
)

var (
	testAnswer  = bytes.Repeat([]byte{7}, message.AnswerSize)
	requestBody = message.EncodeBody(message.BodyRequest, []byte("request"))
	coverBody   = message.EncodeBody(message.BodyCover, nil)
)

type receivedFrame struct {
	message.Downlink
	at   time.Duration // since genesis
	size int
}

type testPhone struct {
	network *testNetwork
	entry   chain.ValidatorID
	frames  []receivedFrame // guarded by network.mutex
}

func (p *testPhone) RTT() time.Duration { return 0 }

func (p *testPhone) SendPeriodic(frame []byte, _, _ time.Duration) error {
	downlink, err := message.DecodeDownlink(frame, chain.Header{})
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	p.frames = append(p.frames, receivedFrame{downlink, time.Since(p.network.Genesis.Time), len(frame)})
	return err
}

// takeFrames returns and forgets the phone's frames.
func (p *testPhone) takeFrames() (frames []receivedFrame) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	frames, p.frames = p.frames, nil
	return frames
}

// sentMessage is a message between mixes, as it is queued.
type sentMessage struct {
	departure time.Duration // since genesis
	from, to  chain.ValidatorID
	data      []byte
	content   any
}

// testNetwork runs real Mixers inside a synctest bubble.
type testNetwork struct {
	// keepsUsedSlots is false if a restarted mix has an empty disk.
	keepsUsedSlots bool
	*chaintest.Network
	t      *testing.T
	uplink int64

	mutex        sync.Mutex
	phones       []*testPhone
	mixers       []*Mixer
	sent         []sentMessage
	phoneBacklog int
	parityCount  int
	// answerTime is what a mixer's committed state takes for each request.
	answerTime time.Duration
	isFetching bool
	// isBlocked, if not nil, selects the messages that are lost.
	isBlocked func(sentMessage) bool
	// getExtraDelay, if not nil, delays messages, and rewrite may change their data.
	getExtraDelay func(sentMessage) time.Duration
	rewrite       func(sentMessage) []byte
	sendsProbes   bool
	// silentSince holds when each mix last answers a ping. Mixes detect silence if it is not nil.
	silentSince map[chain.ValidatorID]time.Time
	// extraRoundTrips is added to the round trips that a mix and its peers measure.
	extraRoundTrips map[chain.ValidatorID]time.Duration
}

// startNetwork returns a network without node loops, unless adjust sets their interval.
func startNetwork(t *testing.T, validatorCount int, schedule chain.Schedule, adjust func(*chain.Parameters)) *testNetwork {
	parameters := chain.GetDefaultParameters(schedule)
	if parameters.NodeLoopInterval = 1e6 * time.Minute; adjust != nil {
		adjust(&parameters)
	}
	network := &testNetwork{Network: chaintest.NewNetwork(t, validatorCount, parameters), t: t, uplink: 20e6, mixers: make([]*Mixer, validatorCount)}
	for id := range chain.ValidatorID(validatorCount) {
		network.startMixer(id)
	}
	return network
}

func (n *testNetwork) update(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *testNetwork) getMixer(id chain.ValidatorID) (mixer *Mixer) {
	n.update(func() { mixer = n.mixers[id] })
	return mixer
}

func (n *testNetwork) connectPhone(entry chain.ValidatorID) *testPhone {
	phone := &testPhone{network: n, entry: entry}
	n.update(func() { n.phones = append(n.phones, phone) })
	return phone
}

func (n *testNetwork) blockMessages(isBlocked func(sentMessage) bool) {
	n.update(func() { n.isBlocked = isBlocked })
}

// listSent returns the messages of validator from whose content has type T.
func listSent[T any](n *testNetwork, from chain.ValidatorID) (messages []sentMessage) {
	n.update(func() {
		for _, sent := range n.sent {
			if _, matches := sent.content.(T); matches && sent.from == from {
				messages = append(messages, sent)
			}
		}
	})
	return messages
}

func answerAll(requests [][]byte) (answers [][]byte) {
	for range requests {
		answers = append(answers, testAnswer)
	}
	return answers
}

func (n *testNetwork) startMixer(id chain.ValidatorID) {
	clock := peerwatch.NewClock(time.Now)
	clock.SetOffset(0)
	sendAt := func(departure time.Time, to chain.ValidatorID, data []byte) {
		content, err := message.DecodePeerMessage(data)
		if err != nil {
			n.t.Error(err)
		}
		n.update(func() {
			sent := sentMessage{departure.Sub(n.Genesis.Time), id, to, bytes.Clone(data), content}
			n.sent = append(n.sent, sent)
			delay := linkDelay
			if n.getExtraDelay != nil {
				delay += n.getExtraDelay(sent)
			}
			if n.rewrite != nil {
				data = n.rewrite(sent)
			}
			if n.isBlocked == nil || !n.isBlocked(sent) {
				time.AfterFunc(time.Until(departure)+delay, func() { n.getMixer(to).HandleMessage(id, bytes.Clone(data)) })
			}
		})
	}
	var usedSlots UsedSlots
	if previous := n.getMixer(id); previous != nil {
		clock.SetOffset(previous.config.Clock.GetOffset())
		if n.keepsUsedSlots {
			usedSlots = previous.GetUsedSlots()
		}
	}
	mixer := New(Config{
		UsedSlots:   usedSlots,
		SendsProbes: n.sendsProbes, Links: n.createLinks(id),
		Genesis: n.Genesis, Clock: clock, Scheme: n.Scheme, Signer: n.GetValidator(n.Genesis.Members[id].Name).VoteKey,
		UplinkBitsPerSecond: n.uplink, Answer: func(requests [][]byte) [][]byte {
			var answerTime time.Duration
			if n.update(func() { answerTime = n.answerTime }); answerTime > 0 {
				time.Sleep(answerTime * time.Duration(len(requests)))
			}
			return answerAll(requests)
		},
		IsFetching: func() (isFetching bool) {
			n.update(func() { isFetching = n.isFetching && id == exitID })
			return isFetching
		},
		GetPhoneBacklog: func() (size int) {
			n.update(func() { size = n.phoneBacklog })
			return size
		},
		SendAt: sendAt, SendBundle: func(to chain.ValidatorID, hasParity bool, data []byte) {
			if hasParity {
				n.update(func() { n.parityCount++ })
			}
			sendAt(time.Now(), to, data)
		},
		ListPhones: func() (phones []Phone) {
			n.update(func() {
				for _, phone := range n.phones {
					if phone.entry == id {
						phones = append(phones, phone)
					}
				}
			})
			return phones
		},
	})
	mixer.SetChainState(n.buildChainState(id))
	if previous := n.getMixer(id); previous != nil {
		previous.Stop()
	}
	n.update(func() { n.mixers[id] = mixer })
	go mixer.Run()
	n.t.Cleanup(mixer.Stop)
}

func (n *testNetwork) buildChainState(id chain.ValidatorID) *ChainState {
	keys, err := mixkey.NewRing(n.GetValidator(n.Genesis.Members[id].Name).MixSeed, nil).Update(n.Directory, id, 0)
	if err != nil {
		n.t.Fatal(err)
	}
	return &ChainState{n.Proof, n.Directory, id, keys}
}

func (n *testNetwork) commitBlock() {
	var actions chain.Actions
	for id := range n.Directory.Live.All() {
		if hops := n.getMixer(id).GetProbeVerdict().LossyHops; hops != nil && *hops != n.Directory.GetLossyHops(id) {
			actions.HopReports = append(actions.HopReports, n.ReportHops(n.t, id, *hops))
		}
	}
	n.Commit(n.t, actions)
	for id := range n.Directory.Live.All() {
		n.getMixer(id).SetChainState(n.buildChainState(id))
	}
}

func (n *testNetwork) advanceTo(sinceGenesis time.Duration) {
	time.Sleep(time.Until(n.Genesis.Time.Add(sinceGenesis)))
}

// buildEnvelope returns an envelope with hopDelay at every hop.
func (n *testNetwork) buildEnvelope(slot uint32, middle, exit chain.ValidatorID) *onion.Envelope {
	source, view := route.NewSource(), n.Directory.GetView()
	drawn := source.DrawDelays(&view, onion.Label{Slot: slot, IsBatched: HoldsReplies(n.Genesis)}, middle, exit)
	drawn.EntryDelay, drawn.Middle.Delay, drawn.Exit.Delay = hopDelay, hopDelay, hopDelay
	envelope, err := onion.NewEnvelope(drawn, source)
	if err != nil {
		n.t.Fatal(err)
	}
	return envelope
}

func (p *testPhone) sendEnvelope(kind message.UplinkKind, envelope *onion.Envelope, body []byte) *onion.ReplyKeys {
	p.network.getMixer(p.entry).HandleFrame(p, message.Uplink{
		Kind: kind, Height: uint8(p.network.buildChainState(p.entry).Proof.Header.Height), Tag: 1, Slot: envelope.Route.Slot, Cohort: envelope.Route.Cohort,
		Instruction: envelope.Route.GetEntryInstruction(), Packet: envelope.Seal(body),
	}.Encode())
	return new(envelope.GetReplyKeys())
}

func (p *testPhone) sendPayload(slot uint32, body []byte) *onion.ReplyKeys {
	return p.sendEnvelope(message.UplinkPayload, p.network.buildEnvelope(slot, middleID, exitID), body)
}

// hasAnswer reports whether one of frames holds testAnswer under keys.
func hasAnswer(frames []receivedFrame, keys *onion.ReplyKeys) bool {
	for _, frame := range frames {
		if answer, _ := message.OpenAnswer(keys, frame.Reply); bytes.Equal(answer, testAnswer) {
			return true
		}
	}
	return false
}

func (n *testNetwork) expectDrops(id chain.ValidatorID, reason dropReason, expected uint64) {
	n.t.Helper()
	if drops := n.getMixer(id).GetStatistics().Drops; drops[string(reason)] != expected {
		n.t.Fatalf("validator %d has drops %v, expected %d for %s", id, drops, expected, reason)
	}
}

func expectNear(t *testing.T, name string, actual, expected time.Duration) {
	t.Helper()
	expectWithin(t, name, actual, expected, 10*millisecond)
}

// pacedFrameMargin covers the time for which a slot frame waits for the pacer.
const pacedFrameMargin = 25 * millisecond

func expectWithin(t *testing.T, name string, actual, expected, margin time.Duration) {
	t.Helper()
	if actual < expected || actual > expected+margin {
		t.Errorf("%s is at %v, expected %v", name, actual, expected)
	}
}
