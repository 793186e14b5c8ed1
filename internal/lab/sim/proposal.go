package sim

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// proposalState is what an adversary keeps of proposals and their stripes. The zero value is empty.
type proposalState struct {
	// position is that of the latest proposal of a new block, and slots holds the slots that its versions have.
	position protocol.Position
	slots    []uint64
	// executed holds the headers that the replica has computed in the current call. A proposal has none.
	executed []chain.Header
	// recodedHashes maps the hash of each stripe that this adversary has dealt to the one that it has sent.
	recodedHashes map[erasure.Hash]erasure.Hash
}

// recordProposal notes a proposal that the adversary has received or sent.
func (a *adversary) recordProposal(proposal *protocol.Proposal) {
	if proposal.Certificate != nil {
		a.supportBlock(proposal.Position, proposal.Certificate.Vote.Block)
		return
	}
	if proposal.Position != a.position {
		a.position, a.slots = proposal.Position, nil
	}
	if !slices.Contains(a.slots, proposal.Slot) {
		a.slots = append(a.slots, proposal.Slot)
	}
}

// supportExecutedBlocks is behaviorVoteForAll for the blocks of proposals, whether or not anybody has voted for them.
func (a *adversary) supportExecutedBlocks() {
	for _, header := range a.executed {
		if header.Height != a.position.Height || !a.hasBehavior(behaviorVoteForAll) {
			continue
		}
		a.node.simulation.countEvent("votes for a proposal")
		for _, header.Slot = range a.slots {
			a.supportBlock(a.position, header.Hash())
		}
	}
	a.executed = nil
}

func (a *adversary) rewriteProposal(to chain.ValidatorID, proposal *protocol.Proposal) {
	defer a.recordProposal(proposal)
	if proposal.Certificate != nil {
		return
	}
	for _, part := range proposal.Parts {
		for index, hash := range part.Hashes {
			if recoded, isRecoded := a.recodedHashes[hash]; isRecoded {
				part.Hashes[index] = recoded
			}
		}
	}
	if a.hasBehavior(behaviorEquivocate) && to%2 == 0 {
		a.equivocateProposal(proposal)
	}
	if !a.hasBehavior(behaviorInvalidBlock) {
		return
	}
	choice := mixIntegers(proposal.Height, uint64(proposal.Round))
	switch part := &proposal.Parts[choice/4%uint64(len(proposal.Parts))]; {
	case choice%4 == 0:
		part.Lane++
	case choice%4 == 1:
		proposal.Parts = proposal.Parts[1:]
	case len(part.Hashes) > 0:
		a.flipBit(part.Hashes[0][:])
	default:
		a.flipBit(part.Data)
	}
}

// equivocateProposal makes proposal name another valid block.
func (a *adversary) equivocateProposal(proposal *protocol.Proposal) {
	// slotTolerance is that of the prevoters, whose window always includes one of the two adjacent slots.
	const slotTolerance = 5 * time.Second
	sim := a.node.simulation
	if proposal.Parts[0].Size > 0 {
		proposal.Parts[0] = protocol.Part{}
		sim.countEvent("equivocation by range")
		return
	}
	latestTime := genesisTime.Add(sim.now + a.node.clockError + slotTolerance)
	if proposal.Slot == 0 || sim.genesis.GetSlot(latestTime) > proposal.Slot {
		proposal.Slot++
	} else {
		proposal.Slot--
	}
	sim.countEvent("equivocation by slot")
}

// rewriteShard reports whether to send shard. A withholding adversary sends none in half of the rounds.
func (a *adversary) rewriteShard(shard *protocol.Shard) bool {
	isRecoded := a.recodedHashes[shard.Stripe.Hash] == shard.Stripe.Hash
	if !isRecoded && a.shouldAct(behaviorInconsistent|behaviorWithholdShards, 2) {
		a.flipBit(shard.Data)
		a.node.simulation.countEvent("forged shards")
	}
	isSilent := mixIntegers(shard.Height, uint64(shard.Round))%2 == 0
	return !a.hasBehavior(behaviorWithholdShards) || !isSilent && a.node.simulation.random.IntN(2) == 0
}

// recodeStripes alters one shard of each whole stripe with proofs in messages, and gives all the paths to a new hash.
// Every shard then verifies, but receivers that use the altered one restore other bytes than the rest.
func (a *adversary) recodeStripes(messages []protocol.Message) {
	var stripes []protocol.Stripe
	shardsByStripe := make(map[protocol.Stripe][]*protocol.Shard)
	for _, message := range messages {
		if shard, isShard := message.(*protocol.Shard); isShard {
			if shardsByStripe[shard.Stripe] == nil {
				stripes = append(stripes, shard.Stripe)
			}
			shardsByStripe[shard.Stripe] = append(shardsByStripe[shard.Stripe], shard)
		}
	}
	for _, stripe := range stripes {
		encoded := copyWholeStripe(shardsByStripe[stripe])
		if encoded == nil || erasure.CommitShards(encoded) != stripe.Hash {
			continue
		}
		altered := pickElement(a.node.simulation.random, encoded...)
		a.flipBit(altered[len(altered)-64:]) // Every payload has at least 64 bytes.
		hash := erasure.CommitShards(encoded)
		for _, shard := range shardsByStripe[stripe] {
			shard.Stripe.Hash, shard.Data = hash, encoded[shard.ShardIndex]
		}
		if a.recodedHashes == nil {
			a.recodedHashes = make(map[erasure.Hash]erasure.Hash)
		}
		a.recodedHashes[stripe.Hash], a.recodedHashes[hash] = hash, hash
		a.node.simulation.countEvent("inconsistent stripes")
	}
}

// copyWholeStripe returns the data of shards by index, or nil if they lack an index below the highest one.
func copyWholeStripe(shards []*protocol.Shard) (encoded [][]byte) {
	for _, shard := range shards {
		encoded = append(encoded, make([][]byte, max(0, shard.ShardIndex+1-len(encoded)))...)
		encoded[shard.ShardIndex] = slices.Clone(shard.Data)
	}
	if slices.ContainsFunc(encoded, func(data []byte) bool { return data == nil }) {
		return nil
	}
	return encoded
}
