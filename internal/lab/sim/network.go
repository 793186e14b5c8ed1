package sim

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// suspicionInterval is how often nodes learn which peers they cannot reach.
const suspicionInterval = 2 * time.Second

type outgoingMessage struct {
	to      chain.ValidatorID
	data    []byte
	message protocol.Message // nil if data is malformed
	// witnessedVotes holds, for an honest probe reply, the recipient's votes that the sender had received.
	witnessedVotes []chain.Vote
}

// linkFilter reports whether a fault drops message, which is nil for the heartbeats that decide suspicion.
type linkFilter func(from, to *node, message protocol.Message) bool

// network delivers messages after random delays, so they are also reordered.
type network struct {
	simulation *simulation
	filters    []*linkFilter
	partition  *quorumPartition // nil if there is none
	// maxExtraDelay and lossRate are non-zero while the links are degraded.
	maxExtraDelay time.Duration
	lossRate      float64

	// lastData and lastMessage avoid decoding a broadcast once per recipient.
	lastData    []byte
	lastMessage protocol.Message
}

func (t *network) decodeMessage(data []byte) protocol.Message {
	if len(data) == 0 || len(data) != len(t.lastData) || &data[0] != &t.lastData[0] {
		message, err := protocol.Decode(data)
		if err != nil {
			return nil
		}
		t.lastData, t.lastMessage = data, message
	}
	return t.lastMessage
}

// addFilter applies filter for duration, or until the fault phase ends.
func (t *network) addFilter(duration time.Duration, filter linkFilter) {
	t.filters = append(t.filters, &filter)
	t.simulation.scheduleAfter(duration, func() {
		t.filters = slices.DeleteFunc(t.filters, func(other *linkFilter) bool { return other == &filter })
	})
}

func (t *network) isBlocked(from, to *node, message protocol.Message) bool {
	return t.partition.isBlocked(from, to, message) || slices.ContainsFunc(t.filters, func(filter *linkFilter) bool { return (*filter)(from, to, message) })
}

// transmit sends to every node that holds the key which the sender's links list for sent.to.
func (t *network) transmit(sender *node, sent outgoingMessage) {
	sim, links := t.simulation, sender.links
	sim.result.Fingerprint = mixIntegers(sim.result.Fingerprint, uint64(sim.now), uint64(sent.to), uint64(crc32.ChecksumIEEE(sent.data)))
	if !links.IDs.Has(sent.to) {
		return
	}
	recipient := sim.scenario.getValidator(links.Members[sent.to].VoteKey)
	for _, receiver := range sim.nodes {
		if receiver.validator != recipient {
			continue
		}
		if receiver.validator.behaviors&behaviorEcho != 0 && sender.adversary == nil {
			receiver.adversary.echoMessage(sender, sent.message)
		}
		isDropped := t.isBlocked(sender, receiver, sent.message) || sim.random.Float64() < t.lossRate
		if sim.options.Trace != nil {
			sim.writeTrace("%s -> %s: %s, dropped %v", sender.name, receiver.name, describeMessage(sent.message), isDropped)
		}
		if isDropped {
			continue
		}
		t.scheduleDelivery(sender, receiver, sent)
		if t.maxExtraDelay > 0 && sim.random.IntN(8) == 0 {
			t.scheduleDelivery(sender, receiver, sent)
		}
	}
}

func (t *network) scheduleDelivery(sender, receiver *node, sent outgoingMessage) {
	sim := t.simulation
	delay := sim.drawDuration(sim.scenario.maxLatency)
	if t.maxExtraDelay > 0 {
		delay += sim.drawScaledDuration(t.maxExtraDelay)
	}
	sim.scheduleAfter(delay, func() {
		if !t.partition.isBlocked(sender, receiver, sent.message) {
			receiver.receiveMessage(sender, sent)
		}
	})
}

// updateSuspects models the failure detector: a node suspects the members whose heartbeats cannot arrive.
func (sim *simulation) updateSuspects() {
	for _, n := range sim.nodes {
		if n.replica == nil {
			continue
		}
		roster := n.commit.Directory.Roster
		suspects := roster.Occupied()
		for _, peer := range sim.nodes {
			id, isMember := roster.FindVoteKey(peer.validator.member.VoteKey)
			isHeard := peer.replica != nil && peer.pausedUntil <= sim.now && !sim.network.isBlocked(peer, n, nil)
			isAccused := n.validator.behaviors&behaviorFalseSuspicion != 0 && peer.adversary == nil
			if isMember && isHeard && !isAccused {
				suspects.Clear(id)
			}
		}
		if n.adversary == nil {
			sim.checker.suspectedByHonest = sim.checker.suspectedByHonest.Union(suspects)
		}
		if n.suspects == nil || *n.suspects != suspects {
			n.suspects = &suspects
			n.callReplica(func(now time.Time) error {
				n.replica.SetSuspects(now, suspects)
				return nil
			})
		}
	}
}

func describeVote(vote chain.Vote) string {
	return fmt.Sprintf("%s %d/%d %x", [...]string{"", "prevote", "precommit"}[vote.Type], vote.Height, vote.Round, vote.Block[:3])
}

func describeMessage(message protocol.Message) string {
	switch message := message.(type) {
	case *protocol.Vote:
		return describeVote(message.Vote)
	case *protocol.Certificate:
		return "certificate " + describeVote(message.Vote)
	case *protocol.Proposal:
		return fmt.Sprintf("proposal %v of slot %d, again %v", message.Position, message.Slot, message.Certificate != nil)
	case *protocol.Status:
		text := fmt.Sprintf("status %v step %d, voting %v", message.Position, message.Step, message.Voting)
		for _, vote := range message.Votes {
			text += ", " + describeVote(vote.Vote)
		}
		for _, certificate := range message.Certificates {
			text += ", certificate " + describeVote(certificate.Vote)
		}
		return text
	case *protocol.ProbeReply:
		return fmt.Sprintf("probe reply: height %d, horizon %d, disk %v, witness %v", message.Height, message.Horizon,
			message.Disk, message.Witness != nil)
	case *protocol.ChunkRequest:
		return fmt.Sprintf("chunk request: kind %d, number %d", message.Object.Kind, message.Object.Number)
	case *protocol.Chunk:
		return fmt.Sprintf("chunk: kind %d, number %d, size %d", message.Object.Kind, message.Object.Number, message.Size)
	case protocol.RoundMessage:
		return fmt.Sprintf("%T %v", message, message.GetPosition())
	default:
		return fmt.Sprintf("%T", message)
	}
}
