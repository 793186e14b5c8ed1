package replica

import (
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A validator that meets another chain sends the evidence to all before it stops. Whoever verifies that stores and
// repeats it, and abstains from ordinary rounds. The operators' restart ends the roster epoch, and with it the evidence.

const (
	forkFileName       = "fork.bin"
	forkRepeatInterval = 10 * time.Second
)

// recordError is eventSink.recordError, and first broadcasts the evidence of a fork.
func (e *environment) recordError(err error) bool {
	if fork, isFork := errors.AsType[*blocksync.ForkError](err); isFork && fork.Evidence != nil {
		e.outbox.broadcast(e.peers.roster.Occupied(), PriorityVote, true, fork.Evidence)
	}
	return e.eventSink.recordError(err)
}

// isForked reports whether the current roster is proven to have certified two chains.
func (g *guard) isForked() bool { return g.forkEvidence != nil && g.forkEvidence.IsOfRoster(g.roster) }

// loadForkEvidence ignores a damaged file, since the peers repeat the evidence.
func (g *guard) loadForkEvidence() {
	data, _ := vfs.ReadFile(g.config.FS, forkFileName)
	if message, err := protocol.Decode(data); err == nil {
		g.savedForkEvidence, _ = message.(*protocol.ForkEvidence)
	}
}

// adoptSavedForkEvidence verifies the stored evidence once the tip has its roster.
func (g *guard) adoptSavedForkEvidence() {
	if saved := g.savedForkEvidence; saved != nil && saved.IsOfRoster(g.roster) {
		if g.savedForkEvidence = nil; saved.Verify(g.config.Scheme, g.chainID, g.roster) == nil {
			g.forkEvidence = saved
		}
	}
}

func (g *guard) handleForkEvidence(from chain.ValidatorID, evidence *protocol.ForkEvidence) {
	if g.isForked() || !evidence.IsOfRoster(g.roster) {
		return
	}
	if evidence.Verify(g.config.Scheme, g.chainID, g.roster) != nil {
		g.peers.ignore(from, "invalid fork evidence")
		return
	}
	g.logger.Error("the chain has forked; abstaining until the operators approve a restart", "height", evidence.Lower.Header.Height)
	g.forkEvidence = evidence
	g.recordError(vfs.WriteFileAtomic(g.config.FS, forkFileName, protocol.Encode(evidence)))
	g.emit(peerStateReceived)
}

func (g *guard) repeatForkEvidence() {
	if g.isForked() && g.clock.hasReached(g.nextForkBroadcast) {
		g.nextForkBroadcast = g.clock.now.Add(g.peers.scaleInterval(forkRepeatInterval))
		g.clock.wakeAt(g.nextForkBroadcast)
		g.outbox.broadcast(g.roster.Occupied(), PriorityVote, false, g.forkEvidence)
	}
}
