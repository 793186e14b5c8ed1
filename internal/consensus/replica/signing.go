package replica

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	signingFileName = "signing"
	signingFormat   = 1
)

// signingState is an upper bound on what this validator has signed, unless isStale is set.
type signingState struct {
	chainID chain.Hash
	// isStale means that the validator may have signed something that this state does not cover.
	isStale bool
	// witnessedHeight is the highest height at which such a vote is known to exist.
	witnessedHeight uint64

	height uint64
	state  tendermint.State
	// proposedRound is the highest round of height in which the validator has sent a stripe or a proposal.
	proposedRound tendermint.Round
	// lockCertificate is the prevote quorum behind the lock, or nil.
	lockCertificate *protocol.Certificate
	// parentCertificate decided the height before. The validator may no longer vote there, so its peers would stall
	// if the record of that block were damaged and held the only certificate.
	parentCertificate *protocol.Certificate
}

func newSigningState(chainID chain.Hash) signingState {
	return signingState{chainID: chainID, state: tendermint.NewState(), proposedRound: tendermint.NoRound}
}

func (s *signingState) encode() []byte {
	buffer := wire.AppendBool(append([]byte{signingFormat}, s.chainID[:]...), s.isStale)
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, s.witnessedHeight), s.height)
	buffer = binary.BigEndian.AppendUint32(s.state.AppendTo(buffer), uint32(s.proposedRound))
	return protocol.AppendOptionalCertificate(protocol.AppendOptionalCertificate(buffer, s.lockCertificate), s.parentCertificate)
}

func readSigningState(reader *wire.Reader) (s signingState) {
	if format := reader.Uint8(); format != signingFormat {
		reader.Fail("signing state has format %d, expected %d", format, signingFormat)
	}
	reader.Fill(s.chainID[:])
	s.isStale, s.witnessedHeight, s.height = reader.Bool(), reader.Uint64(), reader.Uint64()
	state, err := tendermint.DecodeState(reader.Bytes(tendermint.EncodedStateSize))
	if err != nil {
		reader.Fail("%v", err)
	}
	s.state, s.proposedRound = state, tendermint.Round(reader.Uint32())
	s.lockCertificate, s.parentCertificate = protocol.ReadOptionalCertificate(reader), protocol.ReadOptionalCertificate(reader)
	return s
}

// covers reports whether vote is no later than the last one that the state records.
func (s *signingState) covers(vote chain.Vote) bool {
	return compareVotes(vote, chain.Vote{Height: s.height, Round: uint32(s.state.Round), Type: chain.VoteType(s.state.Step)}) <= 0
}

// Initialize marks the data directory fs as belonging to a key that has never signed. Call it once, when the
// validator is created: Open treats a directory without this mark as a wiped one.
func Initialize(fs vfs.FS, genesis *chain.Genesis) (err error) {
	file, err := store.OpenStateFile(fs, signingFileName)
	if err != nil {
		return fmt.Errorf("open signing state: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.Load(); !errors.Is(err, store.ErrNotFound) {
		return errors.New("data directory already holds a signing state")
	}
	state := newSigningState(genesis.ID())
	return file.Save(state.encode())
}

func (r *Replica) loadSigningState() error {
	data, err := r.signingFile.Load()
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		r.logger.Warn("signing state is lost; abstaining until the chain has passed every height that this key may have signed", "error", err)
		r.signing = newSigningState(r.chainID)
		r.signing.isStale = true
		return nil
	}
	if err == nil {
		r.signing, err = wire.Decode(data, readSigningState)
	}
	if err != nil {
		return fmt.Errorf("load signing state: %w", err)
	}
	if r.signing.chainID != r.chainID {
		return fmt.Errorf("data directory belongs to chain %s, but genesis is of chain %s", r.signing.chainID, r.chainID)
	}
	return nil
}

// advanceSigningHeight gives up the right to sign below the current height.
func (r *Replica) advanceSigningHeight() {
	if r.signing.height >= r.current.height {
		return
	}
	r.signing = newSigningState(r.chainID)
	if r.signing.height = r.current.height; r.proof.Header.Height > 0 {
		r.signing.parentCertificate = extractCertificate(r.proof)
	}
}

// saveSigningState makes the machine's state durable. maySign must hold.
func (r *Replica) saveSigningState() {
	h := r.current
	r.advanceSigningHeight()
	r.signing.state = h.machine.GetState()
	r.signing.lockCertificate = h.certificates[certificateKey{r.signing.state.LockedRound, chain.Prevote}]
	if h.round.builder != nil && h.round.builder.hasBegun {
		r.signing.proposedRound = h.round.number
	}
	r.writeSigningState()
}

func (r *Replica) writeSigningState() {
	if r.err != nil {
		return
	}
	if err := r.signingFile.Save(r.signing.encode()); err != nil {
		r.recordError(fmt.Errorf("save signing state: %w", err))
	}
}
