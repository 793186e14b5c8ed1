// Package signer decides whether a validator may vote, and makes each vote durable before it exists.
//
// A validator cannot tell an old copy of its disk from one that was merely offline, so every process starts in
// protocol.DiskUnchecked and probes its peers:
//
//	unchecked --a trusted third, every member or a supermajority has replied--> intact --a quorum that is not stale has replied--> trusted
//	any state --a witness of a lost vote--> stale     (an empty disk starts here; durable)
//	stale -----a quorum of trusted peers had not precommitted the last block--> trusted
//
// Only a trusted validator signs, and only a trusted validator's horizon counts, except in a restart (restart.go).
// docs/protocol/consensus.md has the proofs.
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
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Config holds the dependencies of a Signer.
type Config struct {
	ChainID chain.Hash
	Key     chain.Signer
	Scheme  chain.Scheme
	FS      vfs.FS
	// IsCopy means that the files of FS are known to be copies.
	IsCopy bool
	// IsCheckedOriginal means that a check of their identities has shown that they are none. IsCopy overrides it.
	IsCheckedOriginal bool
	// MinHeight is a Record.Height that FS is known to have reached. A lower one implies IsCopy.
	MinHeight uint64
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
	// HasUnrecordedVotes means that the validator has signed above the block outside the signing state. It is stale
	// for as long as that holds.
	HasUnrecordedVotes bool
	// HasLaterRoster means that a certified block above this one has replaced Roster.
	HasLaterRoster bool
}

// Signer holds one validator's signing state and stale-disk guard.
type Signer struct {
	config Config
	file   *store.StateFile
	state  fileState
	// isDirty means that a witness has changed state and Update has not yet saved it.
	isDirty bool

	tip   Tip
	peers map[chain.VoteKey]*peer
	// probe is nil before the first BuildProbe, and probeRoster is the roster that it names.
	probe       *protocol.Probe
	probeRoster *chain.Roster

	// hasNewInput means that a reply or a tip has arrived since the last Update.
	hasNewInput bool
	// hasNewWitness is cleared by WitnessFile.
	hasNewWitness bool
	// startedAt is the time of the first Update, and quorumAt is when a quorum's replies first counted. checkAt is
	// the end of the wait that alone delays the check, or zero.
	startedAt, quorumAt, checkAt           time.Time
	isLaunching                            bool
	isSynchronized, isConfirmed, isChecked bool
	// supermajorityAt is when the replies of a supermajority first counted, or zero.
	supermajorityAt time.Time
	// hasReachedThird is protocol.ProbeReply.HasReachedThird, as of the latest check of the replies.
	hasReachedThird bool
	// approvedHeight is the first height of the operator's approval of a restart, or 0.
	approvedHeight uint64
	// renewedHeight is the height of the latest RenewApproval, or 0.
	renewedHeight uint64
	// hasOperatorApproval means that the approval was given to this process, and not read from the disk. isAttested
	// means that the operator has also stated that the disk is current.
	hasOperatorApproval, isAttested bool
	// hasAbandonedVotes means that the operator has called AbandonLostVotes for this process, which has recorded every later vote.
	hasAbandonedVotes bool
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
	s.config.IsCopy = config.IsCopy || s.state.record.Height < config.MinHeight
	if record := s.state.record; !s.state.isStale && IsRestartRound(record.State.Round) {
		s.approvedHeight = record.Height
	}
	return s, nil
}

func (s *Signer) loadState() error {
	key := s.config.Key.PublicKey()
	data, err := s.file.Load()
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrCorrupt) {
		s.config.Logger.Warn("signing state is lost; abstaining until the chain has passed every height that this key may have signed", "error", err)
		s.state = fileState{chainID: s.config.ChainID, key: key, isStale: true, record: newRecord(0, nil)}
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

// HasSignedAboveFirstBlock reports whether fs holds a signing state that only a validator with a stored block reaches.
// It does not modify fs.
func HasSignedAboveFirstBlock(fs vfs.FS) bool {
	state, err := wire.Decode(store.ReadState(fs, FileName), readFileState)
	return err == nil && state.record.Height > 1
}

// Close releases the files. Everything that a vote depends on is already durable.
func (s *Signer) Close() error { return s.file.Close() }

// GetRecord returns the signing state, which is no upper bound while IsStale holds.
func (s *Signer) GetRecord() Record { return s.state.record }

// IsStale reports whether the validator is known to have lost signing state.
func (s *Signer) IsStale() bool { return s.state.isStale || s.tip.HasUnrecordedVotes }

// GetDiskState returns the state of the guard.
func (s *Signer) GetDiskState() protocol.DiskState {
	switch {
	case s.IsStale():
		return protocol.DiskStale
	case s.isChecked:
		return protocol.DiskTrusted
	case s.isConfirmed || s.isAttested:
		return protocol.DiskIntact
	}
	return protocol.DiskUnchecked
}

// MaySign reports whether the signing state permits the ordinary rounds of the height after the tip.
func (s *Signer) MaySign() bool {
	return s.GetDiskState() == protocol.DiskTrusted && !s.isDirty && s.state.record.Height <= s.tip.Height+1
}

// MaySignIn reports whether the signing state permits round of the height after the tip.
func (s *Signer) MaySignIn(round tendermint.Round) bool {
	return round < chain.RestartRound && s.MaySign() || round > chain.RestartRound && s.MayRestart()
}

// Save durably records the state of the height after the tip. It sets record's Height and ParentCertificate, and
// never lowers ProposedRound.
func (s *Signer) Save(record Record) error {
	if !s.MaySignIn(record.State.Round) {
		return fmt.Errorf("signing state of height %d cannot be saved: disk is %v", s.tip.Height+1, s.GetDiskState())
	}
	s.advanceRecord()
	previous := s.state.record
	record.Height, record.ParentCertificate = previous.Height, previous.ParentCertificate
	record.ProposedRound = max(record.ProposedRound, previous.ProposedRound)
	if !record.Includes(previous.getPosition()) || record.State.LockedRound < previous.State.LockedRound {
		return fmt.Errorf("signing state %+v of height %d is behind the saved one, %+v", record.State, record.Height, previous.State)
	}
	s.state.record = record
	return s.writeState()
}

// SignVote signs the vote of voteType that the saved record has cast. supporters have signed the same vote.
func (s *Signer) SignVote(voteType chain.VoteType, supporters chain.Bitmap) (*protocol.Vote, error) {
	vote := s.state.record.BuildVote(voteType)
	isPermitted := s.MaySignIn(s.state.record.State.Round) && s.IsSupportSufficient(supporters)
	if !isPermitted || vote.Height != s.tip.Height+1 || !s.state.record.Includes(vote) {
		return nil, fmt.Errorf("vote %+v is not covered by a trusted signing state", vote)
	}
	return &protocol.Vote{Vote: vote, Signature: s.config.Key.Sign(vote.SignBytes(s.config.ChainID))}, nil
}

// advanceRecord moves the record to the height after the tip, unless it has reached it.
func (s *Signer) advanceRecord() {
	if s.state.record.Height <= s.tip.Height {
		s.state.record = newRecord(s.tip.Height+1, s.tip.Certificate)
	}
}

// writeState leaves isDirty set after a failure, so that nothing more is signed.
func (s *Signer) writeState() error {
	err := s.file.Save(s.state.encode())
	s.isDirty = err != nil
	if err != nil {
		return fmt.Errorf("save signing state: %w", err)
	}
	return nil
}
