package replica

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A restart after a fork abandons every chain that lacks its block. That is a property of the resumed chain, which no
// block records. So a validator learns it from its operator's approval or from a third of the stake, stores it, and
// repeats it in each Status and Probe.

const abandonFileName = "abandon-height.bin"

// abandonOtherChains durably records the operator's approval of a restart at height after a fork.
func (g *guard) abandonOtherChains(height uint64) {
	g.saveAbandonHeight(height)
	g.signer.AbandonLostVotes()
}

func (g *guard) saveAbandonHeight(height uint64) {
	g.abandonHeight, g.earlierAbandonHeight = height, g.resumed.RestartHeight
	content := binary.AppendUvarint(binary.AppendUvarint(nil, height), g.earlierAbandonHeight)
	g.recordError(vfs.WriteFileAtomic(g.config.FS, abandonFileName, content))
	g.updateResumedChain()
}

// loadAbandonHeight gives 0 for a missing or unreadable file, so that a block of another chain stops the validator.
func (g *guard) loadAbandonHeight() {
	data, _ := vfs.ReadFile(g.config.FS, abandonFileName)
	reader := wire.NewReader(data)
	g.abandonHeight, g.earlierAbandonHeight = reader.Uvarint(), reader.Uvarint()
}

// updateResumedChain finds the saved restart block that the approval of abandonHeight covers, or else that of
// earlierAbandonHeight.
func (g *guard) updateResumedChain() {
	g.resumed, g.resumedEpoch = protocol.ResumedChain{}, 0
	header, found := g.rosters.FindRestart(g.abandonHeight, min(g.abandonHeight+signer.ApprovalSpan-1, g.proof.Header.Height))
	if !found {
		header, found = g.rosters.FindRestart(g.earlierAbandonHeight, min(g.earlierAbandonHeight, g.proof.Header.Height))
	}
	if found && g.abandonHeight > 0 {
		g.resumed, g.resumedEpoch = protocol.ResumedChain{RestartHeight: header.Height, RestartBlock: header.Hash()}, header.RosterEpoch
	}
}

func (g *guard) recordResumedClaim(from chain.ValidatorID, claim protocol.ResumedChain) {
	if p := g.peers.byID.Get(from); p.resumed != claim {
		p.resumed = claim
		g.adoptResumedClaims()
	}
}

// adoptResumedClaims stores a later restart of this chain than g.resumed, if a third of the stake claims it. One below
// the operator's approval counts only once that has expired.
func (g *guard) adoptResumedClaims() {
	stakes := make(map[protocol.ResumedChain]uint64)
	hasExpired := g.proof.Header.Height >= g.abandonHeight+signer.ApprovalSpan-1
	for id := range g.roster.Occupied().All() {
		claim := g.peers.byID.Get(id).resumed
		if claim.RestartHeight <= g.resumed.RestartHeight || claim.RestartHeight <= g.abandonHeight && !hasExpired {
			continue
		}
		if stakes[claim] += g.roster.Members[id].Stake; g.roster.IncludesHonest(stakes[claim]) && g.hasRestartBlock(claim) {
			g.logger.Warn("a third of the stake reports that a restart has abandoned the other chains", "height", claim.RestartHeight)
			g.saveAbandonHeight(claim.RestartHeight)
		}
	}
}

func (g *guard) hasRestartBlock(resumed protocol.ResumedChain) bool {
	header, found := g.rosters.FindRestart(resumed.RestartHeight, min(resumed.RestartHeight, g.proof.Header.Height))
	return found && header.Hash() == resumed.RestartBlock
}

// isAbandonedBy reports whether the stored chain has another block at the height of the restart that resumed names.
func (g *guard) isAbandonedBy(resumed protocol.ResumedChain) bool {
	hasAllTransitions := g.rosters.GetEpoch() >= g.roster.Epoch
	return resumed.RestartHeight > 0 && resumed.RestartHeight <= g.proof.Header.Height && hasAllTransitions && !g.hasRestartBlock(resumed)
}

// maskNonce converts between the signer's nonce and that on the wire. The reply to a probe that did not yet name the
// resumed chain then counts as lost, since its sender may hold an abandoned one.
func (g *guard) maskNonce(nonce uint64) uint64 { return nonce ^ g.resumed.RestartHeight }
