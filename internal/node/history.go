package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/node/overview"
	"github.com/bilvana/mixledger/internal/storage/history"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// shareDirectory creates the directory at path again if it is deleted, since the share can be rebuilt.
type shareDirectory struct {
	vfs.FS
	path string
}

func (d shareDirectory) OpenReadWrite(name string) (vfs.File, error) {
	if os.Mkdir(d.path, 0o700) == nil { // Unlike NewOS, it creates no data directory in place of an unmounted one.
		if _, err := vfs.NewOS(d.path); err != nil {
			return nil, err
		}
	}
	return d.FS.OpenReadWrite(name)
}

// openHistory connects the history service to the replica, which has not started.
func (n *Node) openHistory() error {
	directory := filepath.Join(n.directory, DataDirectory, HistoryDirectory)
	fs, err := vfs.NewOS(directory)
	if err != nil {
		return err
	}
	// The replica's own roster history belongs to its goroutine.
	rosters, err := blocksync.OpenRosterHistory(vfs.NewMemory(), n.genesis.Directory().Roster)
	if err != nil {
		return err
	}
	n.history, err = history.Open(history.Config{
		FS: shareDirectory{fs, directory}, Blocks: n.replica.Blocks(), RequestBackfill: n.replica.RequestBackfill, ChainID: n.genesis.ID(),
		GetFreeBytes: func() uint64 { return readFreeBytes(filepath.Join(n.directory, DataDirectory)) },
		Send: func(to chain.ValidatorID, message []byte) {
			n.transport.mesh.Send(uint16(to), egress.ClassSync, true, message)
		},
		VerifyProof: func(proof chain.BlockProof, signingEpoch uint32) error {
			return n.verifyOldProof(rosters, proof, signingEpoch)
		},
		GetContentLimit: rosters.GetContentLimit, GetReachable: n.watcher.GetReachable, GetSlotOffset: n.getSlotOffset,
		UplinkBitsPerSecond: n.getUplinkRate(), KeepsFullCopy: n.config.FullHistory, Logger: n.logger,
	})
	if err != nil {
		return fmt.Errorf("open history: %w", err)
	}
	n.updateHistoryTip()
	n.replica.SetBackfillFilter(n.history.NeedsBackfill)
	n.replica.SetProofArchive(n.history.ReadProof)
	return nil
}

// updateHistoryTip does nothing while the replica opens.
func (n *Node) updateHistoryTip() {
	if state := n.chainState.Load(); n.history != nil {
		n.history.SetTip(state.Proof.Header.Height, state.Directory.Roster, n.signer.PublicKey())
	}
}

func (n *Node) getSlotOffset() time.Duration {
	now := n.clock.ToNetwork(time.Now())
	return max(0, now.Sub(n.genesis.GetSlotStart(n.genesis.GetSlot(now))))
}

func (n *Node) verifyOldProof(rosters *blocksync.RosterHistory, proof chain.BlockProof, signingEpoch uint32) error {
	for rosters.GetEpoch() < signingEpoch {
		encoded, err := n.replica.ReadTransition(rosters.GetEpoch())
		if err != nil {
			return err
		}
		transition, err := wire.Decode(encoded, chain.ReadTransition)
		if err == nil {
			err = rosters.AddTransition(transition)
		}
		if err != nil {
			return err
		}
	}
	roster, err := rosters.GetRoster(signingEpoch)
	if err != nil {
		return err
	}
	return proof.Verify(&n.scheme, n.genesis.ID(), roster)
}

// restoreTransitions decodes from the coded history the transitions that neither this disk nor a peer has supplied.
func (n *Node) restoreTransitions(ctx context.Context) error {
	const retrySlots = 6
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retrySlots * n.genesis.Parameters.BlockInterval):
		}
		for epoch := n.links.Load().MissingEpoch; epoch < n.chainState.Load().Directory.Roster.Epoch; epoch++ {
			transition, err := n.history.FindTransition(ctx, epoch)
			if err != nil || !n.addTransition(ctx, transition.Append(nil)) {
				break
			}
		}
	}
}

// ReadRecord implements api.Backend. A block that is not intact in the block log takes a request to other validators.
func (n *Node) ReadRecord(height uint64) (store.Record, error) {
	record, logError := n.replica.ReadRecord(height)
	if logError == nil {
		return record, nil
	}
	record, err := n.history.ReadRecord(context.Background(), height)
	if errors.Is(err, store.ErrNotFound) {
		return record, logError
	}
	return record, err
}

func (s *Status) buildDiskRow() ReportRow {
	days := s.History.DaysUntilFull
	value := fmt.Sprintf("%.1f GB, full in %d days", float64(s.DiskFreeBytes)/1e9, days)
	if days >= history.MaxDaysUntilFull {
		value = fmt.Sprintf("%.1f GB", float64(s.DiskFreeBytes)/1e9)
	}
	return ReportRow{"Disk left", value, s.DiskFreeBytes < overview.MinDiskFreeBytes || days < overview.MinDaysUntilFull}
}

func (s *Status) buildHistoryRow() ReportRow {
	h := s.History
	value := fmt.Sprintf("%.1f copies in the network", h.Redundancy)
	if h.SegmentCount == 0 {
		value = "no complete segment yet"
	} else if h.UnsurveyedCount > 0 {
		value = fmt.Sprintf("copies in the network are still unknown for %d segments", h.UnsurveyedCount)
	}
	value += fmt.Sprintf("; holds its share of %d of %d segments", h.HeldCount, h.SegmentCount)
	if h.AtRiskCount > 0 {
		value += fmt.Sprintf("; %d at risk", h.AtRiskCount)
	}
	return ReportRow{"History", value, h.AtRiskCount > 0}
}
