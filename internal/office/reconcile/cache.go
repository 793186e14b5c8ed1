package reconcile

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/gofrs/flock"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The cache of a chain file is a directory that can be deleted at any time:
//
//	results     the results of each block, concatenated
//	offsets     per height, where its frame ends in the chain file and its results end
//	checkpoint  the roster transitions, and the directory and the ledger state after the last block
const (
	cacheSuffix    = ".cache"
	checkpointName = "checkpoint"
	// skippedMark ends the stamp of a checkpoint with Archive.hasSkippedCertificates.
	skippedMark    = " skipped"
	entrySize      = 16
	lockRetryDelay = 100 * time.Millisecond
)

type cache struct {
	directory        string
	isTemporary      bool
	lock             *flock.Flock
	results, offsets *os.File
	// savedStamp identifies the chain file that the stored checkpoint describes.
	savedStamp []byte
}

// lockChainFile waits for other commands on the same file, under any name, whether or not their cache still exists.
// On Windows the lock would block this process's own reads. The cache's lock serves there, since it cannot be deleted
// while it is open.
func lockChainFile(ctx context.Context, path string) (unlock func() error, err error) {
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	if runtime.GOOS != "windows" {
		_, err = lock.TryLockContext(ctx, lockRetryDelay)
	}
	return lock.Unlock, err
}

// openCache waits for other commands on the same cache. Beside a file on a read-only medium, it uses a temporary directory.
func openCache(ctx context.Context, chainPath string) (*cache, error) {
	c := &cache{directory: chainPath + cacheSuffix}
	err := c.openFiles(ctx)
	if err != nil && ctx.Err() == nil {
		c = &cache{isTemporary: true}
		if c.directory, err = os.MkdirTemp("", "mixledger-cache"); err == nil {
			err = c.openFiles(ctx)
		}
	}
	return c, err
}

func (c *cache) openFiles(ctx context.Context) (err error) {
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	c.lock = flock.New(filepath.Join(c.directory, "lock"))
	if _, err := c.lock.TryLockContext(ctx, lockRetryDelay); err != nil {
		return err
	}
	if c.results, err = os.OpenFile(filepath.Join(c.directory, "results"), os.O_RDWR|os.O_CREATE, 0o600); err == nil {
		c.offsets, err = os.OpenFile(filepath.Join(c.directory, "offsets"), os.O_RDWR|os.O_CREATE, 0o600)
	}
	if err != nil {
		_ = c.close() // It also reports the file that did not open.
	}
	return err
}

func (c *cache) close() error {
	err := errors.Join(c.results.Close(), c.offsets.Close(), c.lock.Unlock())
	if c.isTemporary {
		err = errors.Join(err, os.RemoveAll(c.directory))
	}
	return err
}

func (c *cache) readOffsets(height uint64) (frameEnd, resultsEnd int64, err error) {
	var entry [entrySize]byte
	_, err = c.offsets.ReadAt(entry[:], int64(height)*entrySize)
	return int64(binary.BigEndian.Uint64(entry[:])), int64(binary.BigEndian.Uint64(entry[8:])), err
}

func (c *cache) appendEntry(height uint64, frameEnd int64, results []byte) (err error) {
	var start int64
	if height > 0 {
		if _, start, err = c.readOffsets(height - 1); err != nil {
			return errors.Join(errCacheMismatch, err)
		}
	}
	entry := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(frameEnd)), uint64(start)+uint64(len(results)))
	_, resultsError := c.results.WriteAt(results, start)
	_, offsetsError := c.offsets.WriteAt(entry, int64(height)*entrySize)
	return errors.Join(resultsError, offsetsError)
}

// readEntry returns the offset of a block's frame in the chain file, and its results.
func (c *cache) readEntry(height uint64) (frameOffset int64, results []byte, err error) {
	frameOffset, start, startError := c.readOffsets(height - 1)
	_, end, endError := c.readOffsets(height)
	if err := errors.Join(startError, endError); err != nil || start < 0 || end < start || end-start > maxFrameSize {
		return 0, nil, errors.Join(errors.New("offsets are invalid"), err)
	}
	results = make([]byte, end-start)
	_, err = c.results.ReadAt(results, start)
	return frameOffset, results, err
}

// computeStamp changes when anything writes to the chain file, so that a report notices damage outside the blocks that it reads.
func (a *Archive) computeStamp() ([]byte, error) {
	info, err := a.file.Stat()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "%d %d", info.Size(), info.ModTime().UnixNano()), nil
}

func (a *Archive) saveCheckpoint() error {
	stamp, err := a.computeStamp()
	if a.hasSkippedCertificates {
		stamp = append(stamp, skippedMark...)
	}
	if err != nil || a.Last == nil || a.cache.isTemporary || a.Last.execution == nil && bytes.Equal(stamp, a.cache.savedStamp) {
		return err
	}
	if err := errors.Join(a.cache.results.Sync(), a.cache.offsets.Sync()); err != nil {
		return err
	}
	prefix := a.Last.directory.Append(wire.AppendList(wire.AppendSized(nil, stamp), a.transitions))
	err = vfs.ReplaceFile(filepath.Join(a.cache.directory, checkpointName), func(output io.Writer) error {
		_, prefixError := output.Write(prefix)
		return errors.Join(prefixError, a.Last.State.WriteSnapshot(output))
	})
	if errors.Is(err, os.ErrNotExist) { // The cache was deleted meanwhile.
		return nil
	}
	return err
}

// loadCheckpoint sets Last if the checkpoint matches a certified block of the chain file.
func (a *Archive) loadCheckpoint() error {
	genesis, scheme := a.replay.Genesis, new(bls.Scheme)
	data, readError := os.ReadFile(filepath.Join(a.cache.directory, checkpointName))
	stamp, stampError := a.computeStamp()
	reader := wire.NewReader(data)
	savedStamp := bytes.Clone(reader.Sized(len(data)))
	if a.hasSkippedCertificates = bytes.HasSuffix(savedStamp, []byte(skippedMark)); a.hasSkippedCertificates && !a.replay.CheckCertificates {
		stamp = append(stamp, skippedMark...)
	}
	if err := errors.Join(readError, stampError); err != nil || !bytes.Equal(savedStamp, stamp) {
		return errors.Join(errCacheMismatch, err)
	}
	a.transitions, a.rosters = wire.ReadList(reader, len(data), chain.ReadTransition), []*chain.Roster{genesis.Directory().Roster}
	directory := genesis.ReadDirectory(reader)
	state, err := ledgerstate.DecodeSnapshot(genesis, reader.Rest())
	if err = errors.Join(err, reader.Finish()); err != nil {
		return err
	}
	for index, transition := range a.transitions {
		roster, err := a.rosters[index].Follow(scheme, genesis.ID(), transition)
		if err != nil {
			return err
		}
		a.rosters = append(a.rosters, roster)
	}
	summary := state.GetSummary()
	last, err := a.readBlock(summary.Height)
	if err != nil {
		return err
	}
	header := last.Proof.Header
	if summary.Verify(header, last.Extension, directory.Roster) != nil ||
		directory.Hash() != last.Extension.DirectoryHash || a.rosters[len(a.rosters)-1].Hash() != header.RosterHash {
		return errCacheMismatch
	}
	state.SetParent(header, directory.Roster)
	a.Last, a.cache.savedStamp, a.replay.verifiedSize = &Ledger{Genesis: genesis, Header: header, State: state, scheme: scheme, directory: directory}, stamp, last.frameEnd
	return nil
}
