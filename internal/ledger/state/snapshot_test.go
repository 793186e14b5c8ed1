package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// commitOptionalState adds the parts of the state that commitSampleBlocks leaves empty.
func (f *fixture) commitOptionalState() {
	reversal := ledger.UnsignedTransaction{Kind: ledger.KindReversePayout, ExpirySlot: distantSlot, Account: 1, Outputs: buildRows(0, 5)}
	f.requireOutcomes(f.signUnsigned(reversal), ledger.OutcomeConfirmed)
	_, draft := f.signRevision(chain.Hash{1}, []uint32{1}, buildRows(1, 5, 2, 7))
	f.commitBlock(draft[0], f.signRoleChanges(ledger.RoleChange{Role: ledger.RoleAuditor, Key: derivePublicKey(9)}))
	if f.genesis.Format >= chain.Format3 {
		funded := approval{name: "funded", source: 3, payers: []uint32{1}, rows: buildRows(0, 5, 2, 7)}
		f.requireApproval(funded, ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signRelease("funded", 1, 0, 5), ledger.OutcomeConfirmed)
		f.commitBlock(f.signApproval(approval{name: "draft", source: 3, payers: []uint32{1}, rows: buildRows(0, 1, 2, 2)})[0])
		for index, sequence := range []uint64{100, ledger.OrderGeneration, ledger.OrderGeneration + 1} {
			part := ledger.Part{Tag: ledger.OrderTag{byte(index)}, IsCancelled: index == 2}
			f.commitBlock(f.signPart(2, sequence, part, buildRows(1, 1)...))
		}
		expected := [...]int{1, 2}
		if f.state.next.protocol.Format >= chain.Format4 {
			expected = [...]int{2, 3} // It also records the row.
		}
		if counts := f.countRecords(2); counts != expected {
			f.t.Fatalf("setup: the generations have %d records, expected %d", counts, expected)
		}
	}
	var payments []ledger.Transaction
	for range 4 {
		payments = append(payments, f.signPayment(0, buildRows(1, 1)...))
	}
	f.commitBlock(payments...)
	if len(f.state.recent) == 0 {
		f.t.Fatalf("setup: the state has no recent leaf")
	}
}

// listByteEdits returns content with single bits of one byte changed, with that byte deleted, and with a zero before it.
func listByteEdits(content []byte, offset int) [][]byte {
	edits := [][]byte{slices.Delete(slices.Clone(content), offset, offset+1), slices.Insert(slices.Clone(content), offset, 0)}
	for _, bit := range []int{0, 1, 6, 7} {
		edited := slices.Clone(content)
		edited[offset] ^= 1 << bit
		edits = append(edits, edited)
	}
	return edits
}

// TestEveryByteOfASnapshotIsCoveredByARoot edits each byte in turn and repairs the checksum.
func TestEveryByteOfASnapshotIsCoveredByARoot(t *testing.T) {
	check := func(t *testing.T, f *fixture) {
		snapshot, summary := f.state.EncodeSnapshot(), f.state.GetSummary()
		header, roster := chain.Header{Height: summary.Height, AccountRoot: summary.AccountRoot}, new(chain.Roster)
		roster.Format = summary.Format
		isAccepted := func(content []byte) bool {
			state, err := DecodeSnapshot(f.genesis, codec.AppendChecksum(content))
			return err == nil && state.GetSummary().Verify(header, chain.HeaderExtension{SystemRoot: summary.SystemRoot}, roster) == nil
		}
		content := snapshot[:len(snapshot)-len(codec.AppendChecksum(nil))]
		if !isAccepted(slices.Clone(content)) {
			t.Fatal("the unmodified snapshot is refused")
		}
		for offset := range content {
			if slices.ContainsFunc(listByteEdits(content, offset), isAccepted) {
				t.Errorf("byte %d of %d at height %d is not covered", offset, len(content), summary.Height)
			}
		}
	}
	for format := chain.Format1; format <= chain.Format4; format++ {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			if format < chain.Format4 {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			f := newFormatFixture(t, format, 3, 100)
			check(t, f)
			check(t, commitSampleBlocks(f))
			if format > chain.Format1 {
				f.commitOptionalState()
				check(t, f)
			}
			if format == chain.Format4 {
				commitFormat5Block(f).commitCancels(ledger.RememberedCount)
				f.requireOrder(newSingle(2, 1, 1), ledger.OutcomeConfirmed)
				check(t, f)
			}
		})
	}
}

// A payout without a revision or a reversal keeps its digest of format 1, but its ReversedTotal is decoded.
func TestReversedTotalIsCoveredByTheSystemRoot(t *testing.T) {
	f := newFormat4Fixture(t, 3, 1000)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{0}, Outputs: buildRows(1, 100)}), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signPayoutRows(0, 1, 100), ledger.OutcomeConfirmed)

	faulty, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
	requireNoError(t, err)
	faulty.system.Payouts[ledger.PayoutID{}].ReversedTotal = 777
	proof := faulty.system.BuildPayoutProof(ledger.PayoutID{}, chain.Hash{})
	if payout, err := proof.Verify(f.state.system.Commitment, ledger.PayoutID{}, nil); err == nil {
		t.Errorf("a payout proof with ReversedTotal %d verifies, expected an error", payout.ReversedTotal)
	}

	restored, err := DecodeSnapshot(f.genesis, faulty.EncodeSnapshot())
	if err == nil && restored.GetSummary() == f.state.GetSummary() {
		t.Error("a snapshot with a false ReversedTotal has the certified roots, expected another SystemRoot")
	}
}
