package mix

import (
	"bytes"
	"crypto/ed25519"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/mixkey"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
	"github.com/bilvana/mixledger/internal/transport/peerwatch"
)

const (
	linkDelay = 50 * time.Millisecond
	hopDelay  = 300 * time.Millisecond
	entryID   = 0
	middleID  = 1
	exitID    = 2
)

var testAnswer = bytes.Repeat([]byte{7}, message.AnswerSize)

type receivedFrame struct {
	message.Downlink
	at   time.Duration // since genesis
	size int
}

type testPhone struct {
	network *testNetwork
	mailbox uint64
	frames  []receivedFrame // guarded by network.mutex
}

func (p *testPhone) Mailbox() uint64    { return p.mailbox }
func (p *testPhone) RTT() time.Duration { return 0 }

func (p *testPhone) Send(frame []byte, _ time.Duration) error {
	downlink, err := message.DecodeDownlink(frame)
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	p.frames = append(p.frames, receivedFrame{downlink, time.Since(p.network.Genesis.Time), len(frame)})
	return err
}

// takeFrames returns the frames of one kind, and forgets all frames.
func (p *testPhone) takeFrames(kind message.DownlinkKind) (frames []receivedFrame) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	for _, frame := range p.frames {
		if frame.Kind == kind {
			frames = append(frames, frame)
		}
	}
	p.frames = nil
	return frames
}

// testNetwork runs real Mixers inside a synctest bubble. Its phones are connected to validator entryID.
type testNetwork struct {
	*chaintest.Network
	t      *testing.T
	phones []*testPhone

	mutex  sync.Mutex
	mixers []*Mixer
	// intercept sees each onion as it is queued, and returns false to drop it.
	intercept func(departure time.Duration, from, to chain.ValidatorID, packet sphinx.Packet) bool
}

func startNetwork(t *testing.T, validatorCount int, parameters chain.Parameters) *testNetwork {
	network := &testNetwork{Network: chaintest.NewNetwork(t, validatorCount, parameters), t: t, mixers: make([]*Mixer, validatorCount)}
	network.phones = []*testPhone{{network: network, mailbox: 1}, {network: network, mailbox: 2}, {network: network, mailbox: 3}}
	for id := range chain.ValidatorID(validatorCount) {
		network.startMixer(id)
	}
	return network
}

// startQuietNetwork returns one validator per layer and no node loops.
func startQuietNetwork(t *testing.T, schedule chain.Schedule) *testNetwork {
	parameters := chain.GetDefaultParameters(schedule)
	parameters.NodeLoopInterval = 1e6 * time.Minute
	return startNetwork(t, chain.LayerCount, parameters)
}

func (n *testNetwork) getMixer(id chain.ValidatorID) *Mixer {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.mixers[id]
}

func (n *testNetwork) setIntercept(intercept func(time.Duration, chain.ValidatorID, chain.ValidatorID, sphinx.Packet) bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.intercept = intercept
}

func (n *testNetwork) startMixer(id chain.ValidatorID) {
	clock := peerwatch.NewClock(time.Now())
	clock.SetOffset(0)
	mixer := New(Config{
		Genesis: n.Genesis, Clock: clock, UplinkBitsPerSecond: 20e6,
		SendAt: func(departure time.Time, to chain.ValidatorID, packet []byte) {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			if n.intercept == nil || n.intercept(departure.Sub(n.Genesis.Time), id, to, sphinx.Packet(packet)) {
				time.AfterFunc(time.Until(departure)+linkDelay, func() { n.getMixer(to).HandleOnion(id, (*sphinx.Packet)(packet)) })
			}
		},
		ListPhones: func() (phones []Phone) {
			for _, phone := range n.phones {
				if id == entryID {
					phones = append(phones, phone)
				}
			}
			return phones
		},
		Answer: func(requests []ledger.Request) (answers [][]byte) {
			for range requests {
				answers = append(answers, testAnswer)
			}
			return answers
		},
	})
	n.mutex.Lock()
	n.mixers[id] = mixer
	n.mutex.Unlock()
	n.publishState(id)
	go mixer.Run()
	n.t.Cleanup(mixer.Stop)
}

func (n *testNetwork) publishState(id chain.ValidatorID) {
	keys, err := mixkey.NewRing(n.GetValidator(n.Genesis.Members[id].Name).MixSeed, nil).Update(n.Directory, id, 0)
	if err != nil {
		n.t.Fatal(err)
	}
	n.getMixer(id).SetChainState(&ChainState{n.Proof, n.Directory, id, keys})
}

func (n *testNetwork) commitBlock() {
	n.Commit(n.t, chain.Actions{})
	for id := range n.Directory.Live.All() {
		n.publishState(id)
	}
}

func (n *testNetwork) advanceTo(sinceGenesis time.Duration) {
	time.Sleep(time.Until(n.Genesis.Time.Add(sinceGenesis)))
}

// buildFrame returns a payload frame for slot with hopDelay at every hop.
func (n *testNetwork) buildFrame(phone *testPhone, slot uint64, body []byte) ([]byte, sphinx.ReplyKeys) {
	source, view := route.NewSource(), n.Directory.GetView()
	drawn := source.DrawRoute(&view, hopDelay, entryID, slot, sphinx.ReplyAddress{Mailbox: phone.mailbox, Tag: 1})
	for _, delay := range []*time.Duration{
		&drawn.Forward[0].Delay, &drawn.Forward[1].Delay, &drawn.Forward[2].Delay, &drawn.ExitReplyDelay, &drawn.Reply[0].Delay, &drawn.Reply[1].Delay,
	} {
		*delay = hopDelay
	}
	envelope, err := sphinx.NewEnvelope(&drawn, source)
	if err != nil {
		n.t.Fatal(err)
	}
	return message.Uplink{Kind: message.UplinkPayload, Packet: envelope.Seal(body)}.Encode(), envelope.ReplyKeys()
}

func (n *testNetwork) sendPayload(phone *testPhone, slot uint64, body []byte) sphinx.ReplyKeys {
	frame, keys := n.buildFrame(phone, slot, body)
	n.getMixer(entryID).HandleFrame(phone, frame)
	return keys
}

func (n *testNetwork) buildPayment() (body []byte, transaction ledger.Transaction) {
	contents := ledger.Contents{Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}
	transaction, err := contents.Sign(n.Genesis.ID(), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		n.t.Fatal(err)
	}
	return message.EncodeBody(message.BodyRequest, ledger.EncodeSubmission(0, []ledger.Transaction{transaction})), transaction
}

func (n *testNetwork) expectDrops(id chain.ValidatorID, reason dropReason, expected uint64) {
	n.t.Helper()
	if drops := n.getMixer(id).GetStatistics().Drops; drops[string(reason)] != expected {
		n.t.Fatalf("validator %d has drops %v, expected %d for %s", id, drops, expected, reason)
	}
}
