package replica

import (
	"errors"

	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// orderStorage implements ledgerstate.Storage in the data directory.
type orderStorage struct{ store *chainStore }

func (o orderStorage) CreateFile() (ledgerstate.ScratchFile, error) {
	return o.store.scratchPool.OpenFile()
}

func (o orderStorage) ReportFailure(err error) { o.store.recordError(err) }

// RebuildState repeats what a start does, beside the running state.
func (o orderStorage) RebuildState(height uint64, cause error) (*ledgerstate.State, error) {
	s := o.store
	if s.isRebuild {
		return nil, errors.New("the new file of order records is damaged too")
	}
	s.logger.Warn("file of order records is damaged; rebuilding it from the snapshot", "error", cause)
	s.countSlowPath("order records rebuilt")
	rebuilt := &chainStore{
		scope: scope{environment: s.environment}, isRebuild: true,
		blocks: s.blocks, rosters: s.rosters, snapshots: blocksync.NewSnapshots(s.config.FS),
	}
	if err := rebuilt.loadState(); err != nil {
		return nil, err
	}
	for found := true; found && rebuilt.height <= height; {
		var err error
		if found, err = rebuilt.replayNextBlock(); err != nil {
			return nil, errors.Join(err, rebuilt.closeState())
		}
	}
	return rebuilt.state, nil
}
