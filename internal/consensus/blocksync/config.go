// Package blocksync brings a validator up to date and serves the validators that are behind.
//
//	peers' claims -> needed objects -> chunk requests -> verification -> Host.Install...
//
// A Client is always active: Poll derives the needed objects from the last block and the peers' claims. Only
// certificates and hashes are trusted. The package has no goroutine or clock, and its types are not safe for concurrent use.
package blocksync

import (
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// Environment is the event loop that runs a Client or a Server.
type Environment interface {
	GetTime() time.Time
	// HasReached reports whether instant has come, and otherwise requests a Poll at instant.
	HasReached(instant time.Time) bool
	// IsDue is like HasReached, but holds only once the messages that have arrived are handled. It is for timeouts.
	IsDue(deadline time.Time) bool
	// WakeAt requests a Poll at deadline.
	WakeAt(deadline time.Time)

	// Send sends a *protocol.ChunkRequest or a *protocol.Chunk.
	Send(to chain.ValidatorID, message protocol.Message)
	// RemoveSuspects returns the members of set that are thought to be reachable.
	RemoveSuspects(set chain.Bitmap) chain.Bitmap
	CountEvent(name string)
	CountDrop(reason string)
}

// Host is the validator that a Client brings up to date. It handles its own fatal errors.
type Host interface {
	// GetLastProof returns the proof of the last block.
	GetLastProof() chain.BlockProof
	// FindNeededCertificate returns the most urgent certificate of the next height whose block is not held, or nil.
	FindNeededCertificate() (certificate *protocol.Certificate, neededAt time.Time)
	// ListAlternativeBlocks returns the missing blocks that would do if that one is lost. It may include that one.
	ListAlternativeBlocks() []chain.Hash
	// IsDecided reports whether the next height has a precommit certificate.
	IsDecided() bool
	// IsDownloadDue reports whether to stop waiting for the dissemination of a block that has been needed since neededAt.
	IsDownloadDue(neededAt time.Time) bool
	// ListCertifiers returns the validators whose votes show that they hold id, a block or candidate of the next height.
	ListCertifiers(id protocol.ObjectID) chain.Bitmap

	// InstallCandidate receives a block of the next height whose hash a certificate names.
	InstallCandidate(block *Block)
	// InstallBlock receives the certified block of the next height.
	InstallBlock(block *Block)
	// GetResumedEpoch returns the roster epoch that the latest restart after a fork has begun, or 0.
	GetResumedEpoch() uint32
	// PreserveState stores the current state for good. It precedes a snapshot that may be of another chain.
	PreserveState()
	// InstallSnapshot returns an error if content does not match proof, which is verified. isAuthenticated means that a third
	// of the stake has offered the hash of content.
	InstallSnapshot(proof chain.BlockProof, content *wire.Reader, isAuthenticated bool) error
}

// Config holds the dependencies of a Client and a Server.
type Config struct {
	Environment
	ChainID   chain.Hash
	Scheme    chain.Scheme
	Random    *rand.Rand
	Blocks    *store.BlockLog
	Rosters   *RosterHistory
	Snapshots *Snapshots
}
