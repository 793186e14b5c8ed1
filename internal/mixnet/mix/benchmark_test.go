package mix

import (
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

type countingPhone struct{ frameCount int }

func (*countingPhone) RTT() time.Duration { return 0 }

func (p *countingPhone) SendPeriodic([]byte, time.Duration, time.Duration) error {
	p.frameCount++
	return nil
}

// steppedMix is a Mixer without its goroutine. elapsed is the time that it has computed.
type steppedMix struct {
	*Mixer
	keys     []onion.KeyPair
	outgoing [][]byte
	elapsed  time.Duration
}

// deliverAll passes inputs to handle in groups of the size that one unwrapWindow collects, and returns what the mix sends.
func (s *steppedMix) deliverAll(inputs [][]byte, handle func(index int, data []byte)) (outgoing [][]byte) {
	const groupSize = 20
	start := time.Now()
	for index, data := range inputs {
		if handle(index, data); index%groupSize == 0 {
			s.advance(time.Now())
		}
	}
	for s.advance(time.Now()); len(s.entry.paced) > 0; {
		s.advance(s.entry.pacedUntil.Add(unwrapWindow))
	}
	s.entry.pacedUntil, s.elapsed = time.Time{}, s.elapsed+time.Since(start)
	outgoing, s.outgoing = s.outgoing, nil
	return outgoing
}

func (s *steppedMix) deliverMessages(from chain.ValidatorID, messages [][]byte) [][]byte {
	return s.deliverAll(messages, func(_ int, data []byte) { s.HandleMessage(from, data) })
}

// BenchmarkSlot reports each role's time for one of 12,500 phones in 16 cohorts, without the transport and the ledger.
func BenchmarkSlot(b *testing.B) {
	parameters := chain.GetDefaultParameters("")
	parameters.CohortCount, parameters.NodeLoopInterval = 16, 1e6*time.Minute
	network, clock := chaintest.NewNetwork(b, chain.LayerCount, parameters), peerwatch.NewClock(time.Now)
	phones := make([]Phone, 12_500)
	for index := range phones {
		phones[index] = new(countingPhone)
	}
	var mixes [chain.LayerCount]steppedMix
	for id := range chain.ValidatorID(len(mixes)) {
		mix := &mixes[id]
		send := func(_ chain.ValidatorID, data []byte) { mix.outgoing = append(mix.outgoing, data) }
		mix.Mixer = New(Config{
			Genesis: network.Genesis, Clock: clock, UplinkBitsPerSecond: 20e6, Answer: answerAll, ListPhones: func() []Phone { return phones },
			SendBundle: func(to chain.ValidatorID, _ bool, data []byte) { send(to, data) },
			SendAt:     func(_ time.Time, to chain.ValidatorID, data []byte) { send(to, data) },
		})
		mix.startedAt, mix.loops.nextLoop = time.Now().AddDate(-1, 0, 0), time.Now().Add(time.Hour)
		mix.keys, _ = mixkey.NewRing(network.GetValidator(network.Genesis.Members[id].Name).MixSeed, nil).Update(network.Directory, id, 0)
	}
	enterSlot := func(slot uint64, offset time.Duration, blockSlot uint64) {
		clock.SetOffset(time.Until(network.Genesis.GetSlotStart(slot).Add(offset)))
		for id := range mixes {
			proof := chain.BlockProof{Header: chain.Header{Height: blockSlot, Slot: blockSlot}}
			mixes[id].SetChainState(&ChainState{proof, network.Directory, chain.ValidatorID(id), mixes[id].keys})
		}
	}
	source, view, entry, middle, exit := route.NewSource(), network.Directory.GetView(), &mixes[entryID], &mixes[middleID], &mixes[exitID]
	for slot := uint64(2); b.Loop(); slot++ {
		frames := make([][]byte, len(phones))
		for index := range frames {
			label := onion.Label{Slot: uint32(slot), IsBatched: true, Cohort: parameters.SelectCohort(uint64(index))}
			envelope, err := onion.NewEnvelope(source.DrawRoute(&view, label), source)
			if err != nil {
				b.Fatal(err)
			}
			frames[index] = message.Uplink{
				Kind: message.UplinkPayload, Tag: 1, Slot: label.Slot, Cohort: label.Cohort, Height: uint8(slot - 1),
				Instruction: envelope.Route.GetEntryInstruction(), Packet: envelope.Seal(coverBody),
			}.Encode()
		}
		enterSlot(slot, -4*time.Second, slot-1)
		packets := entry.deliverAll(frames, func(index int, frame []byte) { entry.HandleFrame(phones[index], frame) })
		enterSlot(slot, 0, slot-1)
		middle.advance(time.Now())
		exit.advance(time.Now())
		exit.deliverMessages(middleID, middle.deliverMessages(entryID, packets))
		enterSlot(slot, 2*time.Second, slot)
		entry.deliverMessages(middleID, middle.deliverMessages(exitID, exit.deliverMessages(middleID, nil)))
	}
	for id, role := range []string{"entry", "middle", "exit"} {
		// On a single link, two packets in one of 50 slots share a circuit ID.
		if statistics := mixes[id].GetStatistics(); int(statistics.DummyReplies) > b.N || int(statistics.Forwarded+statistics.Delivered) < b.N*(len(phones)-1) {
			b.Fatalf("the %s has the drops %v and %d dummy replies", role, statistics.Drops, statistics.DummyReplies)
		}
		b.ReportMetric(mixes[id].elapsed.Seconds()*1e6/float64(b.N*len(phones)), role+"-µs/phone")
	}
}
