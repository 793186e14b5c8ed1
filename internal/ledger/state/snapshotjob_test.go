package state

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// startShortSteps starts a snapshot each of whose steps writes one account or one page of order logs.
func startShortSteps(state *State, output io.Writer, result *error) {
	state.StartSnapshot(func(write func(io.Writer) error) {
		job := state.snapshot
		yield := job.yield
		job.stepBytes, job.yield = snapshotStepSize, func(value struct{}) bool {
			job.stepBytes = snapshotStepSize
			return yield(value)
		}
		*result = write(output)
	})
}

func TestSnapshotInStepsHoldsTheStateOfItsStart(t *testing.T) {
	f, random := newFixture(t, 200, 1_000_000), rand.New(rand.NewPCG(9, 10))
	storage := &testStorage{fs: vfs.NewMemory(), reference: f}
	stored, savedCount := f.copyState(f.state, storage), 0
	commitBlock := func(transactions ...ledger.Transaction) {
		execution := f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions...))
		replayed, err := stored.ReplayStored(execution.Height, execution.Body)
		requireNoError(t, err)
		stored.Commit(replayed)
		f.commitExecution(execution)
	}
	for round := range 4 {
		var actual bytes.Buffer
		expected, err := f.state.EncodeSnapshot(), errors.New("the snapshot is unfinished")
		startShortSteps(stored, &actual, &err)
		commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(200 + round)}}))
		if !stored.IsWritingSnapshot() {
			t.Fatal("a commit waited for the order logs")
		}
		for range 3 {
			commitBlock(append(f.drawOrderBlock(random), f.signSingle(130, ledger.Output{Recipient: 2, Amount: 1}))...)
		}
		if savedCount += len(stored.snapshot.savedRecords); round == 2 {
			overwriteOrderFile(t, stored)
		}
		for stored.IsWritingSnapshot() {
			stored.ContinueSnapshot()
		}
		if err != nil || !bytes.Equal(actual.Bytes(), expected) {
			t.Fatalf("snapshot %d differs from the state at its start, or has the error %v", round, err)
		}
	}
	if savedCount == 0 || storage.rebuildCount != 1 {
		t.Errorf("setup: %d logs rotated during a snapshot, and the file was rebuilt %d times; expected some, and once", savedCount, storage.rebuildCount)
	}
}

func TestUpgradeThatDropsTheOrderRecordsWaitsForTheSnapshot(t *testing.T) {
	f := newFormatFixture(t, chain.Format4, 200, 1_000_000)
	f.commitBlock(f.drawTaggedBlock(rand.New(rand.NewPCG(5, 6)))...)
	var actual bytes.Buffer
	expected, err := f.state.EncodeSnapshot(), errors.New("the snapshot is unfinished")
	startShortSteps(f.state, &actual, &err)
	f.state.next.protocol = &chain.Protocol{Format: chain.Format5}
	if f.commitBlock(); err != nil || !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("the snapshot differs from the state at its start, or has the error %v", err)
	}
}

func TestCloseAndALaterSnapshotAbortASnapshot(t *testing.T) {
	f := newFixture(t, 3, 1)
	var first, second error
	startShortSteps(f.state, io.Discard, &first)
	startShortSteps(f.state, io.Discard, &second)
	if requireNoError(t, f.state.Close()); !errors.Is(first, ErrSnapshotAborted) || !errors.Is(second, ErrSnapshotAborted) || f.state.IsWritingSnapshot() {
		t.Errorf("the errors are %v and %v, expected %v", first, second, ErrSnapshotAborted)
	}
}

func TestLargeSnapshotIsDueAfterTheSameWorkOnEveryValidator(t *testing.T) {
	const accountCount, orderBytes, interval = 1_000_000, 5_000_000_000, 60
	listDueHeights := func(firstHeight, paymentsPerBlock uint64) (heights []uint64) {
		s := &State{summary: Summary{AccountCount: accountCount}, orders: orderTable{totalSize: orderBytes}}
		for height := firstHeight; height < 9000; height += interval {
			if s.summary.Height, s.sentCount = height, height*paymentsPerBlock; height == firstHeight || s.IsSnapshotDue() {
				heights, s.snapshotWork = append(heights, height), s.countWork()
			}
		}
		return heights[1:]
	}
	if peak, late := listDueHeights(0, 100_000), listDueHeights(240, 100_000); peak[0] != 180 || peak[1] != late[0] || len(peak) != len(late)+1 {
		t.Errorf("at the peak load snapshots are due at %d, and at %d after one at height 240", peak, late)
	}
	if idle := listDueHeights(0, 0); len(idle) != 2 {
		t.Errorf("without load snapshots are due at %d, expected twice in a day", idle)
	}
	if f := newFixture(t, 2, 1); !f.state.IsSnapshotDue() {
		t.Error("a small snapshot is not due")
	}
}
