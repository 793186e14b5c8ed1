package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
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
	config.UplinkBitsPerSecond = cmp.Or(config.UplinkBitsPerSecond, defaultUplinkBitsPerSecond)
	r := &Replica{
		config: config, chainID: config.Genesis.ID(), parameters: &config.Genesis.Parameters,
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		random: rand.New(rand.NewPCG(config.Seed, goldenRatio)),
		clock:  clock{now: now, deadline: now, getResumeTime: config.GetResumeTime},
		drops:  make(map[string]uint64), events: make(map[string]uint64),
	}
	r.mempool = mempool.New(r.addDrops)
	for _, step := range [...]func() error{r.openFiles, r.loadState, r.replayBlocks} {
		if err := step(); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	r.loadEvidence()
	r.enterHeight(true)
	if r.removeCandidateLogs(); r.err != nil {
		return nil, errors.Join(r.err, r.Close())
	}
	r.publishCommit()
	return r, nil
}

func (r *Replica) openFiles() (err error) {
	r.signer, err = signer.Open(signer.Config{
		ChainID: r.chainID, Key: r.config.Signer, Scheme: r.config.Scheme, FS: r.config.FS,
		Nonce: r.random.Uint64() ^ uint64(r.now.UnixNano()), Logger: r.logger, CountEvent: r.countEvent,
	})
	if err != nil {
		return err
	}
	if r.approver, err = restart.OpenApprover(r.config.FS, cmp.Or[vfs.FS](r.config.KeyFS, vfs.NewMemory()), r.signer.WasStateLost()); err != nil {
		return err
	}
	if r.blocks, err = store.OpenBlockLog(r.config.FS); err != nil {
		return fmt.Errorf("open block log: %w", err)
	}
	if r.evidence, err = store.OpenKeyedLog(r.config.FS, evidenceFileName); err != nil {
		return err
	}
	if r.rosters, err = blocksync.OpenRosterHistory(r.config.FS, r.config.Genesis.Directory().Roster); err != nil {
		return err
	}
	r.snapshots = blocksync.NewSnapshots(r.config.FS)
	host := syncHost{r}
	syncConfig := blocksync.Config{
		Environment: host, ChainID: r.chainID, Scheme: r.config.Scheme, Random: r.random, Blocks: r.blocks, Rosters: r.rosters, Snapshots: r.snapshots,
	}
	r.sync, r.server = blocksync.NewClient(syncConfig, host), blocksync.NewServer(syncConfig, r.config.UplinkBitsPerSecond, host.findRecord)
	return nil
}

// loadState loads the newest usable snapshot, or else genesis.
func (r *Replica) loadState() error {
	heights, err := store.ListSnapshots(r.config.FS)
	if err != nil {
		return err
	}
	for _, height := range slices.Backward(heights) {
		err := r.snapshots.Load(height, r.adoptSnapshot)
		if err == nil || errors.Is(err, store.ErrUnsupportedVersion) {
			return err
		}
		r.logger.Warn("snapshot is unusable", "height", height, "error", err)
	}
	allocation, err := r.config.LoadAllocation()
	if err != nil {
		return fmt.Errorf("load opening allocation: %w", err)
	}
	if r.state, err = ledgerstate.NewState(r.config.Genesis, allocation); err != nil {
		return err
	}
	r.setCommitted(chain.BlockProof{Header: r.config.Genesis.Header()}, chain.HeaderExtension{}, r.config.Genesis.Directory(), nil)
	return nil
}

func (r *Replica) replayBlocks() error {
	for r.err == nil {
		record, err := r.blocks.Read(r.proof.Header.Height + 1)
		if errors.Is(err, store.ErrCorrupt) {
			r.logger.Warn("stored block is corrupt; fetching it from peers", "error", err)
			return nil
		}
		if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		parsed, err := blocksync.ParseRecord(record)
		if err != nil {
			return err
		}
		b, err := r.replayRecord(parsed, r.state.ReplayStored)
		if err != nil {
			return err
		}
		r.applyBlock(b, parsed.Proof.Certificate)
	}
	return r.err
}

// Close releases the replica's files. Everything is already durable.
func (r *Replica) Close() error {
	var errs []error
	if r.current != nil && r.current.candidateLog != nil {
		errs = append(errs, r.current.candidateLog.Close())
	}
	if r.rosters != nil {
		errs = append(errs, r.rosters.Close())
	}
	if r.evidence != nil {
		errs = append(errs, r.evidence.Close())
	}
	if r.blocks != nil {
		errs = append(errs, r.blocks.Close())
	}
	if r.signer != nil {
		errs = append(errs, r.signer.Close())
	}
	r.recordError(errors.New("replica is closed"))
	return errors.Join(errs...)
}
