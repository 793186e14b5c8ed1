package protocol

import (
	"encoding/binary"
	"errors"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// ForkEvidence holds two certified blocks that cannot belong to one chain: they have one height, or Upper is one above
// Lower and has another parent.
type ForkEvidence struct {
	Lower, Upper chain.BlockProof
	// UpperExtension is unused if the heights are equal.
	UpperExtension chain.HeaderExtension
}

// GetKind implements Message.
func (*ForkEvidence) GetKind() Kind { return KindForkEvidence }

func (e *ForkEvidence) appendTo(buffer []byte) []byte {
	return e.UpperExtension.Append(e.Upper.Append(e.Lower.Append(buffer)))
}

func (e *ForkEvidence) readFrom(reader *wire.Reader) {
	*e = ForkEvidence{chain.ReadBlockProof(reader), chain.ReadBlockProof(reader), chain.ReadHeaderExtension(reader)}
}

// IsOfRoster reports whether both headers name rosterHash. Only then does Verify show that a third of that stake is faulty:
// precommits of two rounds under another roster can both be quorums of this one.
func (e *ForkEvidence) IsOfRoster(rosterHash chain.Hash) bool {
	return e.Lower.Header.RosterHash == rosterHash && e.Upper.Header.RosterHash == rosterHash
}

// Verify returns an error unless the blocks conflict and roster has certified both.
func (e *ForkEvidence) Verify(scheme chain.Scheme, chainID chain.Hash, roster *chain.Roster) error {
	lower, upper := e.Lower.Header, e.Upper.Header
	hasOtherParent := upper.Height == lower.Height+1 && upper.ExtensionHash == e.UpperExtension.Hash() && e.UpperExtension.Parent != lower.Hash()
	if isConflict := hasOtherParent || upper.Height == lower.Height && upper != lower; !isConflict || !e.IsOfRoster(roster.Hash()) {
		return errors.New("fork evidence holds no conflict under this roster")
	}
	if err := e.Lower.Verify(scheme, chainID, roster); err != nil {
		return err
	}
	return e.Upper.Verify(scheme, chainID, roster)
}

// ResumedChain names a restart block with which the operators have abandoned every chain that lacks it. The zero value means none.
type ResumedChain struct {
	RestartHeight uint64
	RestartBlock  chain.Hash
}

func (c ResumedChain) appendTo(buffer []byte) []byte {
	if buffer = binary.AppendUvarint(buffer, c.RestartHeight); c.RestartHeight == 0 {
		return buffer
	}
	return append(buffer, c.RestartBlock[:]...)
}

func readResumedChain(reader *wire.Reader) (c ResumedChain) {
	if c.RestartHeight = reader.Bounded(maxHeight); c.RestartHeight > 0 {
		c.RestartBlock = chain.ReadHash(reader)
	}
	return c
}
