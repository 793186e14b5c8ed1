package sim

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// behavior is a set of Byzantine behaviours.
type behavior uint32

// The behaviours, in the order of behaviorNames.
const (
	behaviorTwin           behavior = 1 << iota // two nodes hold the key
	behaviorSilent                              // never starts
	behaviorEquivocate                          // votes differently to different peers
	behaviorVoteForAll                          // prevotes and precommits every block that it sees
	behaviorInvalidBlock                        // proposes altered parts
	behaviorInconsistent                        // deals stripes that are not one codeword, and forges shards
	behaviorWithholdShards                      // as proposer and as relay
	behaviorCensor                              // ignores transactions and actions, and delays hand-offs
	behaviorFalseCollector                      // withholds and forges certificates
	behaviorHideLock                            // reveals votes and certificates to one peer only
	behaviorFalseSync                           // alters chunks, heights, snapshot offers and probe replies
	behaviorFalseSuspicion                      // reports every honest validator as down
	behaviorFlood                               // adds altered copies and votes of distant rounds
	behaviorEcho                                // agrees with every peer, and hides witnesses
	behaviorIgnoreLocks                         // ignores prevotes for blocks, and so proposes new blocks in later rounds
	behaviorStop                                // stops for good when another disk is replaced, or when the faults end
)

// truthfulBehaviors only withhold messages.
const truthfulBehaviors = behaviorSilent | behaviorHideLock | behaviorStop

var behaviorNames = [...]string{
	"twin", "silent", "equivocate", "vote for all", "invalid block", "inconsistent coding", "withhold shards", "censor",
	"false collector", "hide lock", "false sync", "false suspicion", "flood", "echo", "ignore locks", "stop",
}

func (b behavior) listNames() (names []string) {
	for bit, name := range behaviorNames {
		if b>>bit&1 == 1 {
			names = append(names, name)
		}
	}
	return names
}

// adversary turns an unmodified replica into a Byzantine one by rewriting what it sends.
type adversary struct {
	node *node
	// outbox holds the messages of the current replica call.
	outbox []outgoingMessage
	// supported holds the votes that behaviorVoteForAll has sent.
	supported map[chain.Vote]bool
	proposalState
}

func newAdversary(n *node) *adversary {
	for _, name := range n.validator.behaviors.listNames() {
		n.simulation.countEvent("behavior: " + name)
	}
	return &adversary{node: n, supported: make(map[chain.Vote]bool)}
}

func (a *adversary) hasBehavior(b behavior) bool { return a.node.validator.behaviors&b != 0 }

// shouldAct is true for one in period calls if the adversary has behaviour b.
func (a *adversary) shouldAct(b behavior, period int) bool {
	return a.hasBehavior(b) && a.node.simulation.random.IntN(period) == 0
}

// acceptMessage observes an incoming message, may replace its data, and reports whether the replica receives it.
func (a *adversary) acceptMessage(sent *outgoingMessage) bool {
	isIgnored := func(vote chain.Vote) bool {
		return a.hasBehavior(behaviorIgnoreLocks) && vote.Type == chain.Prevote && vote.Block != chain.Hash{}
	}
	switch message := sent.message.(type) {
	case *protocol.Handoff, *protocol.Actions, *protocol.Report:
		return !a.hasBehavior(behaviorCensor)
	case *protocol.Proposal:
		a.recordProposal(message)
	case *protocol.Vote:
		a.supportBlock(message.GetPosition(), message.Vote.Block)
		return !isIgnored(message.Vote)
	case *protocol.Certificate:
		return !isIgnored(message.Vote)
	case *protocol.Status:
		if a.hasBehavior(behaviorIgnoreLocks) {
			status := *message
			status.Votes = slices.DeleteFunc(slices.Clone(status.Votes), func(vote *protocol.Vote) bool { return isIgnored(vote.Vote) })
			status.Certificates = slices.DeleteFunc(slices.Clone(status.Certificates), func(c *protocol.Certificate) bool { return isIgnored(c.Vote) })
			sent.data = protocol.Encode(&status)
		}
	}
	return true
}

func (a *adversary) supportBlock(position protocol.Position, block chain.Hash) {
	vote := chain.Vote{Type: chain.Prevote, Height: position.Height, Round: uint32(position.Round), Block: block}
	if !a.hasBehavior(behaviorVoteForAll) || block == (chain.Hash{}) || a.supported[vote] {
		return
	}
	a.supported[vote] = true
	for _, vote.Type = range []chain.VoteType{chain.Prevote, chain.Precommit} {
		for id := range a.node.commit.Directory.Roster.Occupied().All() {
			a.sendMessage(id, a.signVote(vote))
		}
	}
}

func (a *adversary) signVote(vote chain.Vote) *protocol.Vote {
	return &protocol.Vote{Vote: vote, Signature: a.node.validator.signer.Sign(vote.SignBytes(a.node.simulation.genesis.ID()))}
}

func (a *adversary) sendMessage(to chain.ValidatorID, message protocol.Message) {
	a.sendData(to, protocol.Encode(message))
}

func (a *adversary) sendData(to chain.ValidatorID, data []byte) {
	network := &a.node.simulation.network
	network.transmit(a.node, outgoingMessage{to: to, data: data, message: network.decodeMessage(data)})
}

// flushMessages rewrites and sends the outbox.
func (a *adversary) flushMessages() {
	outbox := a.outbox
	a.outbox = nil
	messages := make([]protocol.Message, len(outbox))
	for index, sent := range outbox {
		// A private copy, since a broadcast shares its data and its decoded form.
		messages[index], _ = protocol.Decode(slices.Clone(sent.data))
	}
	if a.hasBehavior(behaviorInconsistent) {
		a.recodeStripes(messages)
	}
	for index, message := range messages {
		if to := outbox[index].to; a.rewriteMessage(to, message) {
			a.sendMessage(to, message)
			if a.shouldAct(behaviorFlood, 4) {
				a.floodPeer(to, message)
			}
		}
	}
	a.supportExecutedBlocks()
}

func (a *adversary) floodPeer(to chain.ValidatorID, message protocol.Message) {
	random := a.node.simulation.random
	altered := protocol.Encode(message)
	altered[random.IntN(min(len(altered), 1<<random.IntN(10)))] = byte(random.Uint32())
	a.sendData(to, altered[:pickElement(random, len(altered), len(altered), random.IntN(len(altered)))])
	a.sendMessage(to, a.signVote(chain.Vote{
		Type: pickElement(random, chain.Prevote, chain.Precommit), Height: a.node.getHeight() + random.Uint64N(4),
		Round: random.Uint32N(protocol.MaxRound >> random.IntN(30)), Block: chain.Hash{byte(random.IntN(2))},
	}))
}
