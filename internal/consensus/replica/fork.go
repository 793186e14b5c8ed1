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
// repeats it, and abstains from ordinary rounds. The operators' restart ends the evidence of every roster before it.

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

// isForked reports whether a roster since the last restart is proven to have certified two chains.
func (g *guard) isForked() bool { return g.forkEvidence != nil && g.isSinceLastRestart(g.forkEvidence) }

// isSinceLastRestart reports whether evidence names the current roster, or an earlier one that no restart has followed.
func (g *guard) isSinceLastRestart(evidence *protocol.ForkEvidence) bool {
	epoch := evidence.Lower.Header.RosterEpoch
	if epoch >= g.roster.Epoch {
		return evidence.IsOfRoster(g.roster.Hash())
	}
	rosterHash, originHeight, found := g.rosters.FindOrigin(epoch)
	return found && originHeight >= g.roster.RestartHeight && evidence.IsOfRoster(rosterHash)
}

// verifyEvidence requires isSinceLastRestart.
func (g *guard) verifyEvidence(evidence *protocol.ForkEvidence) (err error) {
	roster := g.roster
	if epoch := evidence.Lower.Header.RosterEpoch; epoch < roster.Epoch {
		if roster, err = g.rosters.GetRoster(epoch); err != nil {
			return err
		}
	}
	return evidence.Verify(g.config.Scheme, g.chainID, roster)
}

// loadForkEvidence ignores a damaged file, since the peers repeat the evidence.
func (g *guard) loadForkEvidence() {
	data, _ := vfs.ReadFile(g.config.FS, forkFileName)
	if message, err := protocol.Decode(data); err == nil {
		g.savedForkEvidence, _ = message.(*protocol.ForkEvidence)
	}
}

// adoptSavedForkEvidence verifies the stored evidence once the tip has reached its roster.
func (g *guard) adoptSavedForkEvidence() {
	if saved := g.savedForkEvidence; saved != nil && g.isSinceLastRestart(saved) {
		if g.savedForkEvidence = nil; g.verifyEvidence(saved) == nil {
			g.forkEvidence = saved
		}
	}
}

func (g *guard) handleForkEvidence(from chain.ValidatorID, evidence *protocol.ForkEvidence) {
	if g.isForked() || !g.isSinceLastRestart(evidence) {
		return
	}
	if g.verifyEvidence(evidence) != nil {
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
