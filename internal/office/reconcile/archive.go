package reconcile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// errCacheMismatch means that the cache or the chain file is damaged. Rebuilding the cache tells which.
var errCacheMismatch = errors.New("cache does not match the chain file")

// Archive gives random access to the blocks of a chain file, and holds the state after the last one.
//
// Each block is executed once, when it is added to the cache beside the file. The cache is not trusted: the state
// and every block that a report reads are verified against a certificate.
type Archive struct {
	// Last is the state after the last block.
	Last     *Ledger
	Currency amount.Currency

	ctx    context.Context
	path   string
	file   *os.File
	cache  *cache
	replay Replay
	// rosters[i] signs the blocks after transitions[i-1], up to and including transitions[i].
	transitions []chain.Transition
	rosters     []*chain.Roster
	// verifiedParent is the ID of the block before the one read last, which thus needs no certificate.
	verifiedParent chain.Hash
	// lastReadHeight and lastReadEnd are the height and frame end of the block read last.
	lastReadHeight uint64
	lastReadEnd    int64
	// hasSkippedCertificates reports that the cache has blocks whose own certificates nobody has verified.
	hasSkippedCertificates bool
}

// UseArchive runs use on the chain file at path. use must be repeatable: it runs again after a damaged cache is rebuilt.
func UseArchive(ctx context.Context, genesis *chain.Genesis, path string, use func(*Archive) error) error {
	return useArchive(ctx, Replay{Genesis: genesis}, path, func(archive *Archive) error {
		if err := archive.indexNewBlocks(); err != nil {
			return err
		}
		return use(archive)
	})
}

func useArchive(ctx context.Context, replay Replay, path string, use func(*Archive) error) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if prefix, _ := io.ReadAll(io.LimitReader(file, int64(len(fileMagic)))); !IsChainFile(prefix) {
		return fmt.Errorf("%s: file does not start with %q", path, fileMagic)
	}
	unlock, err := lockChainFile(ctx, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, unlock()) }()
	files, err := openCache(ctx, path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, files.close()) }()
	for _, isCached := range []bool{true, false} {
		a := &Archive{Currency: amount.GetCurrency(replay.Genesis), ctx: ctx, path: path, file: file, cache: files, replay: replay}
		a.replay.OnBlock = a.indexBlock
		if isCached && a.loadCheckpoint() != nil {
			continue
		}
		if err = use(a); !errors.Is(err, errCacheMismatch) {
			return errors.Join(err, a.saveCheckpoint())
		}
	}
	return err
}

// indexNewBlocks executes the blocks that the cache lacks.
func (a *Archive) indexNewBlocks() (err error) {
	input := io.NewSectionReader(a.file, a.replay.verifiedSize, math.MaxInt64)
	if a.Last == nil {
		a.Last, err = a.replay.Run(a.ctx, input)
	} else {
		err = a.replay.resume(a.ctx, a.Last, bufio.NewReader(input))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", a.path, err)
	}
	return nil
}

func (a *Archive) indexBlock(current *Ledger) error {
	a.hasSkippedCertificates = a.hasSkippedCertificates || !a.replay.CheckCertificates
	if current.Header.Height == 0 {
		a.rosters = []*chain.Roster{current.directory.Roster}
		return a.cache.appendEntry(0, a.replay.verifiedSize, nil)
	}
	if current.transition != nil {
		a.transitions, a.rosters = append(a.transitions, *current.transition), append(a.rosters, current.directory.Roster)
	}
	return a.cache.appendEntry(current.Header.Height, a.replay.verifiedSize, current.execution.Results)
}

// compareChain returns api.ErrFork if the file contradicts the validators' chain, which ends at latestHeight.
func (a *Archive) compareChain(client *api.Client, latestHeight uint64) error {
	if latestHeight == 0 || latestHeight >= a.Last.Header.Height {
		return client.CompareHeader(a.ctx, a.Last.Header)
	}
	stored, err := a.readBlock(latestHeight)
	if err != nil {
		return err
	}
	return client.CompareHeader(a.ctx, stored.Proof.Header)
}

// block is a certified block with its results.
type block struct {
	*blocksync.Block
	time     time.Time
	frameEnd int64 // offset in the chain file
}

// maxLinkedBytes is about as much of the chain file as can be hashed in the time of one certificate's verification.
const maxLinkedBytes = 128 << 10

// readBlock follows parent hashes from a block that it has just read nearby, and otherwise verifies a certificate.
func (a *Archive) readBlock(height uint64) (*block, error) {
	if frameEnd, _, err := a.cache.readOffsets(height); err == nil && a.lastReadEnd-frameEnd <= maxLinkedBytes {
		for a.lastReadHeight > height+1 {
			if _, err := a.verifyBlock(a.lastReadHeight - 1); err != nil {
				return nil, err
			}
		}
	}
	return a.verifyBlock(height)
}

func (a *Archive) verifyBlock(height uint64) (*block, error) {
	if err := context.Cause(a.ctx); err != nil {
		return nil, err
	}
	parsed, frameEnd, err := a.parseBlock(height)
	if err == nil && parsed.Proof.Header.Hash() != a.verifiedParent {
		epoch := min(parsed.GetSigningEpoch(), uint32(len(a.transitions)))
		err = parsed.Proof.Verify(new(bls.Scheme), a.replay.Genesis.ID(), a.rosters[epoch])
	}
	if err != nil {
		return nil, fmt.Errorf("%s: block %d: %w: %w", a.path, height, errCacheMismatch, err)
	}
	a.verifiedParent, a.lastReadHeight, a.lastReadEnd = parsed.Extension.Parent, height, frameEnd
	return &block{parsed, a.replay.Genesis.GetSlotStart(parsed.Proof.Header.Slot).UTC(), frameEnd}, nil
}

func (a *Archive) parseBlock(height uint64) (parsed *blocksync.Block, frameEnd int64, err error) {
	offset, results, err := a.cache.readEntry(height)
	if err != nil {
		return nil, 0, err
	}
	payload, err := readFrame(io.NewSectionReader(a.file, offset, maxFrameSize+frameHeaderSize))
	if err != nil {
		return nil, 0, err
	}
	stored, err := wire.Decode(payload, readBlock)
	if err != nil {
		return nil, 0, err
	}
	parsed, err = blocksync.ParseRecord(store.Record{Height: height, Proof: stored.Proof, Extension: stored.Extension, Actions: stored.Actions, Body: stored.Body, Results: results})
	return parsed, offset + frameHeaderSize + int64(len(payload)), err
}

// transaction is an executed transaction with the block that holds it.
type transaction struct {
	ledger.ExecutedTransaction
	height uint64
	time   time.Time
}

// selectTransactions returns the block's transactions that accept reports true for, last first.
func (b *block) selectTransactions(accept func(*ledger.UnsignedTransaction) bool) (selected []transaction, err error) {
	sections, err := ledger.SplitResults(b.Record.Results)
	if err != nil {
		return nil, err
	}
	var rowError error
	err = sections.VisitOutcomes(b.Record.Body, func(signed ledger.Transaction, contents *ledger.UnsignedTransaction, summary ledger.OutcomeSummary) {
		if !accept(contents) {
			return
		}
		outcomes, err := summary.Expand(contents.CountRows())
		executed := ledger.ExecutedTransaction{UnsignedTransaction: *contents, ID: signed.ComputeID(), Outcomes: outcomes, Signers: signed.ListSigners()}
		executed.Outputs, rowError = slices.Clone(contents.Outputs), errors.Join(rowError, err)
		selected = append(selected, transaction{executed, b.Record.Height, b.time})
	})
	slices.Reverse(selected)
	return selected, errors.Join(err, rowError)
}

// search selects transactions without reading the blocks in between.
type search struct {
	firstHeight uint64
	// chains selects the blocks that extended these hash chains. Each links to the previous one.
	chains map[ledger.ChainKey]bool
	// acceptRecord, if set, selects blocks by their office transactions. It is not asked about those of format 1,
	// whose records have no extensions.
	acceptRecord func(*system.Record) bool
	accept       func(*ledger.UnsignedTransaction) bool
}

func (a *Archive) listStartHeights(s search) (heights []uint64) {
	records := a.Last.State.GetSystem().Records
	for index := range records {
		if record := &records[index]; s.acceptRecord != nil && (!record.HasOutcomes() || s.acceptRecord(record)) {
			heights = append(heights, record.Height)
		}
	}
	for key := range s.chains {
		number := uint32(key / 2)
		if account, _ := a.Last.State.GetAccount(number); key == ledger.GetSentKey(number) {
			heights = append(heights, account.Sent.Height)
		} else {
			heights = append(heights, account.Received.Height)
		}
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// findTransactions returns the transactions that s selects, in execution order.
func (a *Archive) findTransactions(s search) (found []transaction, err error) {
	for heights := a.listStartHeights(s); len(heights) > 0 && heights[len(heights)-1] >= max(s.firstHeight, 1); {
		current, err := a.readBlock(heights[len(heights)-1])
		if err != nil {
			return nil, err
		}
		selected, selectError := current.selectTransactions(s.accept)
		sections, splitError := ledger.SplitResults(current.Record.Results)
		found, heights = append(found, selected...), heights[:len(heights)-1]
		linkError := sections.VisitLinks(current.Record.Height, func(key ledger.ChainKey, link ledger.Link) {
			if !s.chains[key] {
				return
			}
			if index, isListed := slices.BinarySearch(heights, link.Height); !isListed {
				heights = slices.Insert(heights, index, link.Height)
			}
		})
		if err := errors.Join(selectError, splitError, linkError); err != nil {
			return nil, err
		}
	}
	slices.Reverse(found)
	return found, nil
}
