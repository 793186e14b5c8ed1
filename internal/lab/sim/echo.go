package sim

import "github.com/bilvana/mixledger/internal/consensus/protocol"

// echoMessage is behaviorEcho. It gives each honest sender the answer that helps that sender most: its own votes back,
// and a probe reply that has no witness and the lowest horizon. The adversary thus completes a quorum on every side
// of a partition, which does not apply to these messages. Of the blocks that a side has missed it serves only those
// that revealBlock has released.
func (a *adversary) echoMessage(sender *node, message protocol.Message) {
	sim := a.node.simulation
	var answer protocol.Message
	switch message := message.(type) {
	case *protocol.Vote:
		answer = a.signVote(message.Vote)
	case *protocol.Status:
		status := &protocol.Status{Position: message.Position, Step: message.Step, Voting: message.Voting, Approved: message.Approved, Reply: true}
		if message.Height <= sim.revealedHeight {
			status.Height, status.Voting = sim.revealedHeight+1, false
		} else if message.Reply {
			return
		}
		for _, vote := range message.Votes {
			status.Votes = append(status.Votes, a.signVote(vote.Vote))
		}
		answer = status
	case *protocol.Probe:
		answer = &protocol.ProbeReply{Nonce: message.Nonce, Horizon: 1, Disk: protocol.DiskTrusted}
	case *protocol.ChunkRequest:
		if message.Object.Kind != protocol.ObjectBlock || message.Object.Number > sim.revealedHeight {
			return
		}
		block := sim.checker.blocks[message.Object.Number]
		data := block.content[min(message.Index*protocol.ChunkSize, len(block.content)):]
		answer = &protocol.Chunk{ChunkRequest: *message, Size: len(block.content), Proof: block.proof, Data: data[:min(len(data), protocol.ChunkSize)]}
	default:
		return
	}
	sim.writeTrace("%s -> %s: echo %s", a.node.name, sender.name, describeMessage(answer))
	sim.scheduleAfter(sim.drawDuration(2*sim.scenario.maxLatency), func() {
		sender.receiveMessage(a.node, outgoingMessage{data: protocol.Encode(answer), message: answer})
	})
}

// revealBlock at random lets behaviorEcho serve one more block, short of the last one.
func (sim *simulation) revealBlock() {
	if sim.revealedHeight+1 < sim.checker.getHeight() && sim.random.IntN(8) == 0 {
		sim.revealedHeight++
	}
}
