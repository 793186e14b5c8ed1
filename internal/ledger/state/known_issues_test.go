package state

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestKnownIssueKeptCodeShowsTheBuyersLaterTransactions(t *testing.T) {
	const blockCount = 500
	f := newFixture(t, 2, 1000)
	code := f.signPayment(0, ledger.Output{Recipient: 1, Amount: 1})
	f.commitBlock(code)
	for sequence := uint64(1); sequence <= blockCount; sequence++ {
		f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: sequence}))
	}
	var violation error
	if submission := newSubmission(code); f.sealAnswer(submission.Encode()) != nil {
		if count := f.fetchConfirmation(submission).Proof.Sent.Count; count > 1 {
			violation = fmt.Errorf("%d blocks after its execution, a code shows that its account has sent %d transactions", blockCount, count)
		}
	}
	knownissue.ExpectFailure(t, violation)
}

// The state is that of a million accounts with their order records, and every block is full.
func TestKnownIssueRestartWithALargeStateReplaysOver60Blocks(t *testing.T) {
	const accountCount, orderBytes, paymentsPerBlock, snapshotBlocks = 1_000_000, 5_000_000_000, 100_000, 60
	s := &State{summary: Summary{AccountCount: accountCount}, orders: orderTable{totalSize: orderBytes}}
	for s.summary.Height == 0 || !s.IsSnapshotDue() {
		s.summary.Height, s.sentCount = s.summary.Height+snapshotBlocks, s.sentCount+snapshotBlocks*paymentsPerBlock
	}
	var violation error
	if s.summary.Height > snapshotBlocks {
		violation = fmt.Errorf("the next snapshot is due after %d blocks, expected %d", s.summary.Height, snapshotBlocks)
	}
	knownissue.ExpectFailure(t, violation)
}
