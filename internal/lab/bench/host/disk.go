package host

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// diskReader reads the block logs of stopped validators.
type diskReader struct {
	cluster *devnet.Cluster
	roster  *chain.Roster // of genesis
	scheme  chain.Scheme
	// signedStakes maps an encoded proof to a func() uint64, so that each is verified once.
	signedStakes sync.Map
}

func newDiskReader(cluster *devnet.Cluster) *diskReader {
	return &diskReader{cluster: cluster, roster: cluster.Genesis.Directory().Roster, scheme: &bls.Scheme{}}
}

// storedBlock is a block with the roster that signed it and the one that follows it.
type storedBlock struct {
	store.Record
	proof                     chain.BlockProof
	signingRoster, nextRoster *chain.Roster
}

func readBlock(stored store.Record, rosters *blocksync.RosterHistory) (block storedBlock, err error) {
	block.Record = stored
	if block.proof, err = wire.Decode(stored.Proof, chain.ReadBlockProof); err != nil {
		return block, err
	}
	if block.signingRoster, err = rosters.FindSigningRoster(block.proof.Header); err != nil {
		return block, err
	}
	block.nextRoster, err = rosters.GetRoster(block.proof.Header.RosterEpoch)
	if err == nil && block.nextRoster.Hash() != block.proof.Header.RosterHash {
		err = fmt.Errorf("stored roster of epoch %d is not the one that the header names", block.nextRoster.Epoch)
	}
	return block, err
}

// visitBlocks calls visit for each block on the validator's disk, in order of height, skipping gaps.
func (r *diskReader) visitBlocks(validator *devnet.Validator, visit func(storedBlock) error) error {
	directory, err := vfs.OpenOS(validator.GetDataDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	blocks, err := store.OpenBlockLogReadOnly(directory)
	if err != nil {
		return err
	}
	defer func() { _ = blocks.Close() }()
	rosters, err := blocksync.OpenRosterHistory(directory, r.roster)
	if err != nil {
		return err
	}
	defer func() { _ = rosters.Close() }()
	for height := uint64(1); height <= blocks.GetLastHeight(); height++ {
		stored, err := blocks.Read(height)
		if errors.Is(err, store.ErrNotFound) {
			continue
		}
		var block storedBlock
		if err == nil {
			block, err = readBlock(stored, rosters)
		}
		if err == nil {
			err = visit(block)
		}
		if err != nil {
			return fmt.Errorf("%s, height %d: %w", devnet.FormatName(validator.Index), height, err)
		}
	}
	return nil
}

func (r *diskReader) readCommits(validator *devnet.Validator) (commits []record.Commit, err error) {
	err = r.visitBlocks(validator, func(block storedBlock) error {
		proof := block.proof
		computeStake := sync.OnceValue(func() uint64 { return r.computeSignedStake(block.signingRoster, proof) })
		verify, _ := r.signedStakes.LoadOrStore(string(block.Proof), computeStake)
		commits = append(commits, record.Commit{
			Validator: validator.Index, Height: block.Height, Hash: proof.Header.Hash().String(),
			SignedStake: verify.(func() uint64)(), TotalStake: block.signingRoster.TotalStake(),
			RosterEpoch: block.signingRoster.Epoch,
		})
		return nil
	})
	return commits, err
}

// computeSignedStake leaves the quorum rule to the checker. It returns 0 for an invalid signature.
func (r *diskReader) computeSignedStake(roster *chain.Roster, proof chain.BlockProof) uint64 {
	certificate := proof.Certificate
	vote := chain.Vote{Type: chain.Precommit, Height: proof.Header.Height, Round: certificate.Round, Block: proof.Header.Hash()}
	if !roster.VerifyAggregate(r.scheme, certificate.Signers, vote.SignBytes(r.cluster.Genesis.ID()), certificate.Signature) {
		return 0
	}
	return roster.SumStake(certificate.Signers)
}

// readLedger lists the stored outcomes of every block on the validator's disk. The balances come
// from replaying those blocks, and are the validators' own because each state root must equal the
// certified one.
func (r *diskReader) readLedger(validator *devnet.Validator, loadStart time.Time) (*Ledger, error) {
	genesis, allocation := r.cluster.Genesis, r.cluster.Network.GetAllocation()
	state, err := ledgerstate.NewState(genesis, allocation)
	if err != nil {
		return nil, err
	}
	result := &Ledger{}
	err = r.visitBlocks(validator, func(block storedBlock) error {
		proof := block.proof
		if result.Height++; block.Height != result.Height {
			return fmt.Errorf("height %d is missing", result.Height)
		}
		execution, err := state.ReplayStored(block.Height, block.Body)
		if err != nil {
			return err
		}
		if execution.AccountRoot != proof.Header.AccountRoot {
			return fmt.Errorf("replay gives account root %v, expected %v", execution.AccountRoot, proof.Header.AccountRoot)
		}
		state.Commit(execution)
		state.SetParent(proof.Header, block.nextRoster)
		proposed := genesis.GetSlotStart(proof.Header.Slot).Add(genesis.Parameters.HandoffOffset)
		return result.appendBlock(block.Record, proposed.Sub(loadStart).Milliseconds())
	})
	for number := range allocation {
		account, _ := state.GetAccount(uint32(number))
		result.Balances = append(result.Balances, account.Balance)
	}
	return result, err
}

func (l *Ledger) appendBlock(block store.Record, proposedMs int64) error {
	executed, err := ledger.DecodeBlock(block.Body, block.Results)
	l.Blocks = append(l.Blocks, record.Block{Height: block.Height, ProposedMs: proposedMs, BodyBytes: len(block.Body), TransactionCount: len(executed)})
	for _, transaction := range executed {
		if transaction.Kind != ledger.KindPayment && transaction.Kind != ledger.KindPayout {
			continue
		}
		if slices.Contains(transaction.Outcomes, ledger.OutcomeStaleCheck) { // Like a cancel, it only uses up its number.
			continue
		}
		outputs := make([]record.Output, len(transaction.Outputs))
		for i, output := range transaction.Outputs {
			outputs[i] = record.Output{Recipient: output.Recipient, Amount: output.Amount, Outcome: record.StatusRejected}
			if transaction.Outcomes[i] == ledger.OutcomeConfirmed {
				outputs[i].Outcome = record.StatusConfirmed
			}
		}
		l.Transactions = append(l.Transactions, record.Transaction{
			Height: block.Height, ProposedMs: proposedMs, ID: transaction.ID.String(), Sender: transaction.Account, Outputs: outputs,
			IsPayout: transaction.Kind == ledger.KindPayout,
		})
	}
	return err
}

// reduceToDigests runs the checks that need the whole ledger, and then drops it.
func (l *Ledger) reduceToDigests(p *plan.Plan) {
	l.TransactionCount, l.Digests, l.Violations = len(l.Transactions), make([]check.Digest, p.WorkerCount), check.Report{}
	l.Violations.VerifyLedger(l.Transactions, l.Balances, plan.BuildExpectations(p.Scenario))
	for _, transaction := range l.Transactions {
		for _, output := range transaction.Outputs {
			l.Digests[p.GetWorker(transaction.Sender)].AddOutput(transaction.ID, transaction.Sender, output)
		}
	}
	l.Transactions, l.Balances = nil, nil
}
