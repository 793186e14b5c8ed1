package state

import (
	"errors"
	"io"
	"iter"
	"math/bits"
	"slices"
)

// The order records make a snapshot take up to 5 kB an account, which is too long to write between two blocks. So a
// snapshot is written in steps, on the writer's goroutine, while further blocks are committed. A commit waits for the
// accounts, and saves what it changes of the order logs that are still to be written.

const (
	snapshotStepSize = 8 << 20
	// maxSavedRecordBytes bounds the records that only a running snapshot needs, but for those of one block.
	maxSavedRecordBytes = 16 << 20
	// A snapshot of at most smallSnapshotSize is always due.
	smallSnapshotSize = 64 << 20
	// A larger one is due after a transaction for each snapshotBytesPerTransaction to twice as many of its bytes. A
	// block counts as a transaction for each accountsPerTransaction accounts, since it rebuilds their tree.
	snapshotBytesPerTransaction, accountsPerTransaction = 256, 256
	typicalAccountSize                                  = 128
)

// ErrSnapshotAborted is the error of a snapshot that Close or a later StartSnapshot has ended.
var ErrSnapshotAborted = errors.New("ledger: the snapshot was aborted")

// snapshotJob is the progress of a snapshot.
type snapshotJob struct {
	// runStep, abort and yield are those of the coroutine. They are nil if the snapshot is written at once.
	runStep func() (struct{}, bool)
	abort   func()
	yield   func(struct{}) bool

	output    io.Writer
	stepBytes int // written in this step
	// hasAccounts reports that only order logs remain: those from nextAccount to accountCount - 1.
	hasAccounts               bool
	nextAccount, accountCount uint32
	// savedSizes holds, by page index, the generations' sizes at the snapshot's height, if a block has changed the page.
	savedSizes map[uint32]*[orderPageSize][2]uint32
	// savedRecords holds the generations of the accounts that have dropped one since.
	savedRecords     map[uint32][2]recordList
	savedRecordBytes int
}

func (j *snapshotJob) Write(data []byte) (int, error) {
	j.stepBytes += len(data)
	return j.output.Write(data)
}

// endFullStep pauses the job if it has written a step's bytes. Blocks may have been committed when it returns.
func (j *snapshotJob) endFullStep() error {
	if j.yield == nil || j.stepBytes < snapshotStepSize {
		return nil
	}
	if j.stepBytes = 0; !j.yield(struct{}{}) {
		return ErrSnapshotAborted
	}
	return nil
}

// countWork estimates the time of a replay from genesis, in transactions.
func (s *State) countWork() uint64 {
	return s.sentCount + s.summary.Height*uint64(s.summary.AccountCount/accountsPerTransaction)
}

// IsSnapshotDue reports whether the blocks since the last snapshot justify the cost of another. Validators that ask
// at the same heights agree from the first due snapshot on, so that they offer the same ones.
func (s *State) IsSnapshotDue() bool {
	size := uint64(s.summary.AccountCount)*typicalAccountSize + uint64(s.orders.totalSize)
	shift := bits.Len64(size / (2 * snapshotBytesPerTransaction))
	return size <= smallSnapshotSize || s.countWork()>>shift != s.snapshotWork>>shift
}

// StartSnapshot aborts any running snapshot, and runs the first step of one of the current state. store is suspended
// inside write between two steps, and write produces what WriteSnapshot would now. Only the writer calls it.
func (s *State) StartSnapshot(store func(write func(io.Writer) error)) {
	s.abortSnapshot()
	job := &snapshotJob{savedSizes: map[uint32]*[orderPageSize][2]uint32{}, savedRecords: map[uint32][2]recordList{}}
	job.runStep, job.abort = iter.Pull(func(yield func(struct{}) bool) {
		job.yield = yield
		store(func(output io.Writer) error { return s.writeSnapshot(job, output) })
	})
	s.snapshot, s.snapshotWork = job, s.countWork()
	s.ContinueSnapshot()
}

// IsWritingSnapshot reports whether ContinueSnapshot has work.
func (s *State) IsWritingSnapshot() bool { return s.snapshot != nil }

// ContinueSnapshot runs the next step of the running snapshot.
func (s *State) ContinueSnapshot() {
	if _, isRunning := s.snapshot.runStep(); !isRunning {
		s.snapshot = nil
	}
}

func (s *State) abortSnapshot() {
	if s.snapshot != nil {
		s.snapshot.abort()
		s.snapshot = nil
	}
}

// protectSnapshot precedes the commit of change.
func (s *State) protectSnapshot(change *orderChange) {
	job := s.snapshot
	for s.snapshot != nil && (!job.hasAccounts || job.savedRecordBytes > maxSavedRecordBytes || change.dropsParent) {
		s.ContinueSnapshot()
	}
	for index := 0; s.snapshot != nil && index < change.edits.length; index++ {
		if edit := change.edits.getElement(index); edit.account >= job.nextAccount && edit.account < job.accountCount {
			job.saveLog(&s.orders, edit)
		}
	}
}

func (j *snapshotJob) saveLog(table *orderTable, edit *orderEdit) {
	pageIndex := edit.account / orderPageSize
	if j.savedSizes[pageIndex] == nil {
		sizes := new([orderPageSize][2]uint32)
		for offset := range uint32(orderPageSize) {
			for index := range sizes[offset] {
				sizes[offset][index] = table.getGeneration(pageIndex*orderPageSize+offset, index).size
			}
		}
		j.savedSizes[pageIndex] = sizes
	}
	if _, isSaved := j.savedRecords[edit.account]; edit.rotationCount == 0 || isSaved {
		return
	}
	var saved [2]recordList
	for index := range saved {
		saved[index] = slices.Clone(j.readGeneration(table.readGeneration, edit.account, index))
		j.savedRecordBytes += len(saved[index])
	}
	j.savedRecords[edit.account] = saved
}

// readGeneration returns a generation at the snapshot's height. readCurrent returns it as it is now.
func (j *snapshotJob) readGeneration(readCurrent func(uint32, int) recordList, account uint32, generationIndex int) recordList {
	if saved, isSaved := j.savedRecords[account]; isSaved {
		return saved[generationIndex]
	}
	records := readCurrent(account, generationIndex)
	if sizes := j.savedSizes[account/orderPageSize]; sizes != nil {
		return records[:min(int(sizes[account%orderPageSize][generationIndex]), len(records))] // It is empty after a failure.
	}
	return records
}

// finishPage releases what the job has saved for the page that ends before end.
func (j *snapshotJob) finishPage(end uint32) {
	delete(j.savedSizes, j.nextAccount/orderPageSize)
	for ; j.nextAccount < end; j.nextAccount++ {
		saved := j.savedRecords[j.nextAccount]
		j.savedRecordBytes -= len(saved[olderGeneration]) + len(saved[newerGeneration])
		delete(j.savedRecords, j.nextAccount)
	}
}
