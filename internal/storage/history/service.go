// Package history spreads old blocks across the validators with an erasure code, repairs the parts, and reads blocks
// back from them. docs/protocol/storage.md specifies it.
//
//	block log segment -> convert -> share -> peers confirm their shares -> the segment is deleted
//	                                share <- repair <- peers' shares -> read
//
// Invariants: a segment leaves the block log only after members have confirmed enough durable columns to decode it
// after any tolerated failure; a column is never deleted; and every block that is returned matches a certified header.
//
// A Service has its own goroutines and never makes the replica wait. It reaches the disk and the network through
// Config only, so the simulation beside it runs it under testing/synctest. Plans, coding and messages are pure
// functions.
package history

import (
	"cmp"
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Background work runs only in this part of each slot, in percent: after the replies to the phones at the peak load,
// and before the phones' next packets.
const (
	idleStartPercent = 50
	idleEndPercent   = 85
)

// Config holds the dependencies and settings of a Service. The functions must be safe for concurrent use.
type Config struct {
	// FS holds the share, and nothing else.
	FS     vfs.FS
	Blocks *store.BlockLog
	// ChainID tells this chain's files in FS from those that an earlier chain has left there.
	ChainID chain.Hash
	// GetFreeBytes returns the space that is left on the disk of FS and Blocks.
	GetFreeBytes func() uint64
	// Send queues a message behind all other traffic. It may be lost.
	Send         func(to chain.ValidatorID, message []byte)
	GetReachable func() chain.Bitmap
	// VerifyProof verifies a certificate of the roster signingEpoch. Calls do not overlap.
	VerifyProof func(proof chain.BlockProof, signingEpoch uint32) error
	// GetContentLimit bounds the content of each block whose proof VerifyProof has accepted. Calls do not overlap
	// those of VerifyProof.
	GetContentLimit func() int
	// RequestBackfill has the block of height, and the missing ones above it, fetched from the peers' block logs.
	RequestBackfill func(height uint64)
	// GetSlotOffset returns the time since the current slot started.
	GetSlotOffset       func() time.Duration
	UplinkBitsPerSecond int64
	// RecentBlockCount is the number of blocks that stay whole. 0 selects store.RecentBlockCount.
	RecentBlockCount uint64
	// KeepsFullCopy keeps every block whole as well, and fetches those that are missing.
	KeepsFullCopy bool
	Logger        *slog.Logger

	// pieceSize is part of the format. Only tests set it.
	pieceSize int64
	// reservedBytes is defaultReservedBytes, except in tests.
	reservedBytes uint64
	// scrubBytes is defaultScrubBytes, except in tests.
	scrubBytes int64
	// maxUnverifiedBlockSize is that constant, except in tests.
	maxUnverifiedBlockSize int64
}

// Service is one validator's part in keeping the history. Its methods are safe for concurrent use.
type Service struct {
	config        Config
	share         *share
	tip           atomic.Pointer[tip]
	peers         peerTable
	cache         pieceCache
	pendingPieces *semaphore.Weighted
	// Requests wait in four queues, so that a slow kind does not delay a read.
	readQueue, confirmQueue, rebuildQueue, scrubQueue *requestQueue
	// lastReadHeight detects sequential reads.
	lastReadHeight atomic.Uint64
	// isSpaceExhausted lasts until the next pass over the segments.
	isSpaceExhausted atomic.Bool

	mutex     sync.Mutex
	segments  map[uint64]segmentState
	logUsage  logUsage
	logScrubs map[uint64]logScrub
}

// tip is the last block's height and the roster after it.
type tip struct {
	*plan
	height uint64
	self   chain.ValidatorID // not in the roster if this validator is no member
}

func (t *tip) getSlotLength() time.Duration { return t.roster.Parameters.BlockInterval }

// countSegments returns the number of complete segments.
func (t *tip) countSegments() uint64 { return (t.height + 1) / store.HeightsPerSegment }

// Open lists the share in config.FS. Call SetTip before any other method.
func Open(config Config) (*Service, error) {
	config.pieceSize = cmp.Or(config.pieceSize, defaultPieceSize)
	config.RecentBlockCount = cmp.Or(config.RecentBlockCount, store.RecentBlockCount)
	config.reservedBytes = cmp.Or(config.reservedBytes, defaultReservedBytes)
	config.scrubBytes = cmp.Or(config.scrubBytes, defaultScrubBytes)
	config.maxUnverifiedBlockSize = cmp.Or(config.maxUnverifiedBlockSize, maxUnverifiedBlockSize)
	share, err := openShare(config.FS, config.pieceSize, config.ChainID)
	if err != nil {
		return nil, err
	}
	return &Service{
		config: config, share: share, segments: make(map[uint64]segmentState), logScrubs: make(map[uint64]logScrub),
		pendingPieces: semaphore.NewWeighted(maxPendingPieces),
		readQueue:     newRequestQueue(), confirmQueue: newRequestQueue(), rebuildQueue: newRequestQueue(),
		scrubQueue: newRequestQueue(),
	}, nil
}

// SetTip reports the height of the last block, the roster after it and this validator's vote key. Calls must not
// overlap.
func (s *Service) SetTip(height uint64, roster *chain.Roster, key chain.VoteKey) {
	next := &tip{height: height, self: chain.MaxValidators}
	if id, isMember := roster.FindVoteKey(key); isMember {
		next.self = id
	}
	if previous := s.tip.Load(); previous != nil && previous.roster.Hash() == roster.Hash() {
		next.plan = previous.plan
	} else {
		next.plan = newPlan(roster)
	}
	s.tip.Store(next)
}

// Run serves peers and maintains the share until ctx ends. Failures are logged and retried.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() { s.servePeers(ctx) })
	s.maintainSegments(ctx)
	group.Wait()
	return ctx.Err()
}

func (s *Service) keepsAllBlocks(t *tip) bool { return s.config.KeepsFullCopy || !t.isSpread }

func (s *Service) isRecent(t *tip, start uint64) bool {
	return getLastHeight(start)+s.config.RecentBlockCount > t.height
}

// isDeletable reports whether members delete their whole copies of the segment start once enough have confirmed it.
func (s *Service) isDeletable(t *tip, start uint64) bool {
	return t.isSpread && !s.isRecent(t, start)
}

// NeedsBackfill reports whether the missing blocks of the segment start are to be fetched from the peers' block logs
// now. It is false while the disk is nearly full, and Config.RequestBackfill follows once it is not.
func (s *Service) NeedsBackfill(start uint64) bool {
	t := s.tip.Load()
	if !t.isSpread || s.isRecent(t, start) {
		return s.config.GetFreeBytes() >= s.config.reservedBytes
	}
	isNeeded := s.getSegmentState(start).isRepairFailing || s.config.KeepsFullCopy && !s.share.getFiles(start).hasIndex()
	return isNeeded && s.config.GetFreeBytes() >= conversionReserveFactor*s.config.reservedBytes
}

// pauseFunc is called between steps of a long task. It may block, and the task stops at its first error.
type pauseFunc = func() error

// newIdlePause returns the pauseFunc of background work.
func (s *Service) newIdlePause(ctx context.Context) pauseFunc {
	return func() error {
		runtime.Gosched()
		slotLength, offset := s.tip.Load().getSlotLength(), s.config.GetSlotOffset()
		idleStart := slotLength * idleStartPercent / 100
		if offset >= idleStart && offset < slotLength*idleEndPercent/100 {
			return ctx.Err()
		}
		return sleep(ctx, (idleStart-offset+slotLength)%slotLength)
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
