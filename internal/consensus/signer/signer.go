// Package signer decides whether a validator may vote, and makes each vote durable before it exists.
//
// A validator cannot tell an old copy of its disk from one that was merely offline, so every process starts in
// protocol.DiskUnchecked and probes its peers:
//
//	unchecked --a quorum has replied------> trusted
//	any state --a witness of a lost vote--> stale     (an empty disk starts here; durable)
//	stale -----a quorum of trusted peers had not precommitted the last block--> trusted
//
// Only a trusted validator signs, and only a trusted validator's horizon counts. docs/protocol/consensus.md has the proof.
// A Signer has no goroutine or clock and is not safe for concurrent use.
package signer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Config holds the dependencies of a Signer.
type Config struct {
	ChainID chain.Hash
	Key     chain.Signer
	Scheme  chain.Scheme
	FS      vfs.FS
	// Nonce ties replies to this process. It must differ between starts of one validator.
	Nonce uint64
	// Logger and CountEvent may be nil.
	Logger     *slog.Logger
	CountEvent func(name string)
}

// Tip is the validator's last block.
type Tip struct {
	Height uint64
	// Certificate decided the block. It is nil at height 0.
	Certificate *protocol.Certificate
	// SigningRoster signed Certificate, and is nil if it is unknown. Roster signs the next height.
	SigningRoster, Roster *chain.Roster
}

// Signer holds one validator's signing state and stale-disk guard.
type Signer struct {
	config Config
	file   *store.StateFile
	state  fileState
	// isDirty means that a witness has changed state and Update has not yet saved it.
	isDirty bool
	// wasStateLost means that Open found no signing state.
	wasStateLost bool

	tip   Tip
	peers map[chain.VoteKey]*peer
	// probe is nil before the first BuildProbe, and probeRoster is the roster that it names.
	probe       *protocol.Probe
	probeRoster *chain.Roster

	// hasNewInput means that a reply or a tip has arrived since the last Update.
	hasNewInput bool
	// quorumAt is when a quorum's replies first counted.
	quorumAt                             time.Time
	isInGrace, isSynchronized, isChecked bool
	// repairedHeight is the height of a rollback that this process has repaired, or 0.
	repairedHeight uint64
}

// Initialize marks the data directory fs as belonging to key, which has never signed. Call it once, when the
// validator is created: Open treats a directory without this mark as a wiped one.
func Initialize(fs vfs.FS, chainID chain.Hash, key chain.VoteKey) (err error) {
	file, err := store.OpenStateFile(fs, FileName)
	if err != nil {
		return fmt.Errorf("open signing state: %w", err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.Load(); !errors.Is(err, store.ErrNotFound) {
		return errors.New("data directory already holds a signing state")
	}
	state := fileState{chainID: chainID, key: key, record: newRecord(0, nil)}
	return file.Save(state.encode())
}

// Open loads the signing state. It refuses the state of another chain or key. Call SetTip before any method that
// concerns peers or votes.
func Open(config Config) (*Signer, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.CountEvent == nil {
		config.CountEvent = func(string) {}
	}
	file, err := store.OpenStateFile(config.FS, FileName)
	if err != nil {
		return nil, fmt.Errorf("open signing state: %w", err)
	}
	s := &Signer{config: config, file: file, peers: make(map[chain.VoteKey]*peer)}
	if err := s.loadState(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (s *Signer) loadState() error {
	key := s.config.Key.PublicKey()
	data, err := s.file.Load()
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		s.config.Logger.Warn("signing state is lost; abstaining until the chain has passed every height that this key may have signed", "error", err)
		s.state = fileState{chainID: s.config.ChainID, key: key, isStale: true, record: newRecord(0, nil)}
		s.wasStateLost = true
		return nil
	}
	if err == nil {
		s.state, err = wire.Decode(data, readFileState)
	}
	switch {
	case err != nil:
		return fmt.Errorf("load signing state: %w", err)
	case s.state.chainID != s.config.ChainID:
		return fmt.Errorf("data directory belongs to chain %s, but genesis is of chain %s", s.state.chainID, s.config.ChainID)
	case s.state.key == chain.VoteKey{}:
		s.state.key = key // The next save binds a state of formatWithoutKey.
	case s.state.key != key:
		return fmt.Errorf("data directory holds the signing state of vote key %x, but this validator's is %x: "+
			"restore this validator's own directory, or delete %[3]s.0 and %[3]s.1 to keep only the blocks", s.state.key[:8], key[:8], FileName)
	}
	return nil
}

// Close releases the files. Everything that a vote depends on is already durable.
func (s *Signer) Close() error { return s.file.Close() }

// GetRecord returns the signing state, which is no upper bound while IsStale holds.
func (s *Signer) GetRecord() Record { return s.state.record }

// IsStale reports whether the validator is known to have lost signing state.
func (s *Signer) IsStale() bool { return s.state.isStale }

// WasStateLost reports whether Open found no signing state, so that the other files may be of any age.
func (s *Signer) WasStateLost() bool { return s.wasStateLost }

// GetDiskState returns the state of the guard.
func (s *Signer) GetDiskState() protocol.DiskState {
	switch {
	case s.state.isStale:
		return protocol.DiskStale
	case s.isChecked:
		return protocol.DiskTrusted
	}
	return protocol.DiskUnchecked
}

// MaySign reports whether the signing state permits votes and proposals at the height after the tip.
func (s *Signer) MaySign() bool {
	return s.GetDiskState() == protocol.DiskTrusted && !s.isDirty && s.state.record.Height <= s.tip.Height+1
}

// Save durably records the state of the height after the tip. It sets record's Height and ParentCertificate, and
// never lowers ProposedRound.
func (s *Signer) Save(record Record) error {
	if !s.MaySign() {
		return fmt.Errorf("signing state of height %d cannot be saved: disk is %v", s.tip.Height+1, s.GetDiskState())
	}
	s.advanceRecord(s.tip.Height+1, s.tip.Certificate)
	previous := s.state.record
	record.Height, record.ParentCertificate = previous.Height, previous.ParentCertificate
	record.ProposedRound = max(record.ProposedRound, previous.ProposedRound)
	if !record.Covers(previous.getPosition()) || record.State.LockedRound < previous.State.LockedRound {
		return fmt.Errorf("signing state %+v of height %d is behind the saved one, %+v", record.State, record.Height, previous.State)
	}
	s.state.record = record
	return s.writeState()
}

// SignVote signs the vote of voteType that the saved record has cast.
func (s *Signer) SignVote(voteType chain.VoteType) (*protocol.Vote, error) {
	vote := s.state.record.BuildVote(voteType)
	if !s.MaySign() || vote.Height != s.tip.Height+1 || !s.state.record.Covers(vote) {
		return nil, fmt.Errorf("vote %+v is not covered by a trusted signing state", vote)
	}
	return &protocol.Vote{Vote: vote, Signature: s.config.Key.Sign(vote.SignBytes(s.config.ChainID))}, nil
}

// SkipTo durably gives up the right to sign below height.
func (s *Signer) SkipTo(height uint64) error {
	s.advanceRecord(height, nil)
	return s.writeState()
}

// Release is SkipTo, and also ends the stale state unless a witness shows a vote at height or above.
// The caller must know that there is no such vote.
func (s *Signer) Release(height uint64) error {
	if s.state.witnessedHeight < height {
		s.state.isStale, s.state.witnessedHeight = false, 0
	}
	return s.SkipTo(height)
}

func (s *Signer) advanceRecord(height uint64, parent *protocol.Certificate) {
	if s.state.record.Height < height {
		s.state.record = newRecord(height, parent)
	}
}

// writeState leaves isDirty set after a failure, so that nothing more is signed.
func (s *Signer) writeState() error {
	err := s.file.Save(s.state.encode())
	if s.isDirty = err != nil; err != nil {
		return fmt.Errorf("save signing state: %w", err)
	}
	return nil
}
