package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

const (
	evidenceFileName           = "evidence.log"
	defaultUplinkBitsPerSecond = 20_000_000
)

// Initialize marks the data directory fs as belonging to key, which has never signed. Call it once, when the
// validator is created: Open treats a directory without this mark as a wiped one.
func Initialize(fs vfs.FS, genesis *chain.Genesis, key chain.VoteKey) error {
	return signer.Initialize(fs, genesis.ID(), key)
}

// Open recovers a replica from config.FS: the newest intact snapshot, then the blocks after it. Whatever is missing
// or damaged is fetched from peers afterwards. Open calls OnCommit once and sends nothing.
func Open(config Config, now time.Time) (*Replica, error) {
	e := newEnvironment(config, now)
	r := &Replica{environment: e, components: components{
		store: &chainStore{scope: scope{environment: e}, snapshots: blocksync.NewSnapshots(config.FS)},
		guard: &guard{scope: scope{environment: e}}, actions: &actionPool{environment: e}, streams: new(streamHistory), mempool: mempool.New(e.addDrops),
	}}
	for _, step := range [...]func() error{r.openFiles, r.store.loadState, r.replayBlocks} {
		if err := step(); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	r.scheduler = newScheduler(e.clock, &e.eventSink, r.listTasks())
	r.actions.loadEvidence()
	r.enterHeight(true)
	if r.current.candidates.removeOlderLogs(); r.err != nil {
		return nil, errors.Join(r.err, r.Close())
	}
	r.store.publishCommit()
	return r, nil
}

func (r *Replica) openFiles() (err error) {
	config, g, s := &r.config, r.guard, r.store
	g.signer, err = signer.Open(signer.Config{
		ChainID: r.chainID, Key: config.Signer, Scheme: config.Scheme, FS: config.FS,
		IsCopy: config.IsCopy, IsCheckedOriginal: config.IsCheckedOriginal, MinHeight: config.MinSigningHeight,
		Nonce: r.random.Uint64() ^ uint64(r.clock.now.UnixNano()), Logger: r.logger, CountEvent: r.countSlowPath,
	})
	if err != nil {
		return err
	}
	if g.witnesses, err = signer.OpenWitnessFile(config.FS, g.signer); err != nil {
		return err
	}
	g.loadForkEvidence()
	g.loadAbandonHeight()
	if g.approvalsV2, err = readApprovalsV2(config.FS, config.KeyFS); err != nil {
		return err
	}
	if s.scratchPool, err = vfs.OpenScratchPool(config.FS); err != nil {
		return err
	}
	if s.blocks, err = store.OpenBlockLog(config.FS); err != nil {
		return fmt.Errorf("open block log: %w", err)
	}
	if r.actions.evidence, err = store.OpenKeyedLog(config.FS, evidenceFileName); err != nil {
		return err
	}
	if s.rosters, err = blocksync.OpenRosterHistory(config.FS, config.Genesis.Directory().Roster); err != nil {
		return err
	}
	syncConfig := blocksync.Config{
		Environment: syncEnvironment{r.environment}, ChainID: r.chainID, Scheme: config.Scheme, Random: r.random,
		Blocks: s.blocks, Rosters: s.rosters, Snapshots: s.snapshots,
	}
	r.sync, r.server = blocksync.NewClient(syncConfig, syncHost{r}), blocksync.NewServer(syncConfig, config.UplinkBitsPerSecond, syncHost{r}.findRecord)
	g.rosters, g.isBehind, g.isAbandonedBlock = s.rosters, r.sync.IsBehind, r.sync.IsAbandonedBlock
	return nil
}

// replayBlocks shows the signer every block, since each certificate is a witness.
func (r *Replica) replayBlocks() error {
	if r.config.OnLoad != nil {
		r.config.OnLoad(r.store.getCommit())
	}
	for {
		r.distributeTip()
		if found, err := r.store.replayNextBlock(); !found || err != nil {
			return err
		}
		r.store.writeSkippedSnapshot()
	}
}

// Close releases the replica's files. Everything is already durable.
func (r *Replica) Close() error {
	if r.scratchPool != nil {
		r.scratchPool.KeepFiles()
	}
	errs := []error{r.store.closeState()}
	if r.sync != nil {
		r.sync.Close()
	}
	if r.current != nil {
		errs = append(errs, r.current.candidates.closeLog())
	}
	if r.store.rosters != nil {
		errs = append(errs, r.store.rosters.Close())
	}
	if r.actions.evidence != nil {
		errs = append(errs, r.actions.evidence.Close())
	}
	if r.store.blocks != nil {
		errs = append(errs, r.store.blocks.Close())
	}
	if r.guard.witnesses != nil {
		errs = append(errs, r.guard.witnesses.Close())
	}
	if r.guard.signer != nil {
		errs = append(errs, r.guard.signer.Close())
	}
	r.recordError(errors.New("replica is closed"))
	return errors.Join(errs...)
}
