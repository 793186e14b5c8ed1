package replica

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// environment holds the services that all parts of a replica use. It has no consensus state.
type environment struct {
	eventSink
	counters
	config  Config
	chainID chain.Hash
	logger  *slog.Logger
	random  *rand.Rand
	clock   *clock
	peers   *peerTable
	outbox  *outbox
	// scratchPool holds the files of order records. It is nil until the stores are opened.
	scratchPool *vfs.ScratchPool
}

func newEnvironment(config Config, now time.Time) *environment {
	config.UplinkBitsPerSecond = cmp.Or(config.UplinkBitsPerSecond, defaultUplinkBitsPerSecond)
	e := &environment{
		counters: counters{make(map[string]uint64), make(map[string]uint64)},
		config:   config, chainID: config.Genesis.ID(), logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		random: rand.New(rand.NewPCG(config.Seed, goldenRatio)),
		clock:  &clock{now: now, deadline: now, getResumeTime: config.GetResumeTime},
	}
	e.peers = &peerTable{sink: &e.eventSink, counters: e.counters, clock: e.clock}
	e.outbox = &outbox{sink: &e.eventSink, network: config.Network, random: e.random, peers: e.peers}
	return e
}

// counters holds Status.Drops and Status.Events.
type counters struct{ drops, slowPaths map[string]uint64 }

func (c counters) countDrop(reason string)   { c.drops[reason]++ }
func (c counters) countSlowPath(name string) { c.slowPaths[name]++ }

func (c counters) addDrops(reason string, count int) {
	if count > 0 {
		c.drops[reason] += uint64(count)
	}
}

type envelope struct {
	from    chain.ValidatorID
	message protocol.Message
}

// messageBuffer holds messages that have arrived early. The zero value is empty.
type messageBuffer struct {
	envelopes []envelope
	sizes     map[chain.ValidatorID]int
}

// addMessage reports whether there was room. Each peer has more than its share of the shards of a full block.
func (b *messageBuffer) addMessage(s scope, from chain.ValidatorID, message protocol.Message, size int) bool {
	const perMessageOverhead = 512
	if b.sizes == nil {
		b.sizes = make(map[chain.ValidatorID]int)
	}
	b.sizes[from] += size + perMessageOverhead
	if b.sizes[from] > 1<<20+2*s.parameters.MaxBlockBytes/len(s.roster.Members) {
		return false
	}
	b.envelopes = append(b.envelopes, envelope{from, message})
	return true
}

// outbox sends messages, and none after a fatal error.
type outbox struct {
	sink    *eventSink
	network Network
	random  *rand.Rand
	peers   *peerTable
	// local holds messages to self and buffered messages whose height has started.
	local []envelope
}

func (o *outbox) queueLocal(envelopes ...envelope) {
	o.local = append(o.local, envelopes...)
	o.sink.emit(messageQueued)
}

func (o *outbox) takeLocal() (next envelope, found bool) {
	if found = o.sink.err == nil && len(o.local) > 0; found {
		next, o.local[0], o.local = o.local[0], envelope{}, o.local[1:]
	}
	return next, found
}

func (o *outbox) send(to chain.ValidatorID, priority Priority, message protocol.Message) {
	if to == o.peers.self {
		o.queueLocal(envelope{to, message})
	} else if o.sink.err == nil {
		o.network.Send(to, priority, true, protocol.Encode(message))
	}
}

// sendUnreliably sends message to another validator once.
func (o *outbox) sendUnreliably(to chain.ValidatorID, priority Priority, message protocol.Message) {
	if o.sink.err == nil {
		o.network.Send(to, priority, false, protocol.Encode(message))
	}
}

// broadcast sends message to recipients other than self. The order starts
// at a random ID, so that no validator is always the last to receive.
func (o *outbox) broadcast(recipients chain.Bitmap, priority Priority, reliable bool, message protocol.Message) {
	if o.sink.err != nil {
		return
	}
	data, count := protocol.Encode(message), len(o.peers.roster.Members)
	first := o.random.IntN(count)
	for step := range count {
		if id := chain.ValidatorID((first + step) % count); id != o.peers.self && recipients.Has(id) {
			o.network.Send(id, priority, reliable, data)
		}
	}
}

// broadcastToExitsFirst is for a block's data. Phones wait for the exits' execution, and the others only vote.
func (o *outbox) broadcastToExitsFirst(recipients chain.Bitmap, priority Priority, reliable bool, message protocol.Message) {
	o.broadcast(recipients.Intersect(o.peers.exits), priority, reliable, message)
	o.broadcast(recipients.Subtract(o.peers.exits), priority, reliable, message)
}
