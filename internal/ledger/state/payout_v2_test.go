package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// TestFormat2PayoutsKeepTheirRoots compares random office blocks with the roots that commit f4269c2 computes for them.
func TestFormat2PayoutsKeepTheirRoots(t *testing.T) {
	const expected = "2cf8a2fdf491df8ded855d6566ae5980ea44e5f066a552fb12de448bdb15d972"
	f, random := newFormatFixture(t, chain.Format2, 6, 400), rand.New(rand.NewPCG(5, 6))
	drawRows := func(count int) (rows []ledger.Output) {
		for _, recipient := range random.Perm(7)[:count] {
			rows = append(rows, ledger.Output{Recipient: uint32(recipient), Amount: 1 + random.Uint64N(2)})
		}
		return rows
	}
	kinds := []ledger.Kind{
		ledger.KindApprovePayout, ledger.KindRevisePayout, ledger.KindRevisePayout, ledger.KindRevisePayout,
		ledger.KindPayout, ledger.KindPayout, ledger.KindPayout, ledger.KindPayment, ledger.KindReversePayout,
		ledger.KindClosePayout, ledger.KindIssue, ledger.KindRedeem,
	}
	var digest chain.Hash
	for block := range 600 {
		var transactions []ledger.Transaction
		for range 3 {
			contents := ledger.UnsignedTransaction{
				Kind: kinds[random.IntN(len(kinds))], Account: random.Uint32N(3), Outputs: drawRows(1 + random.IntN(3)),
				Payout: ledger.PayoutID{byte(block/8 + random.IntN(2))}, Payers: []uint32{random.Uint32N(3)},
			}
			switch current := f.state.GetSystem().Payouts[contents.Payout]; contents.Kind {
			case ledger.KindPayout, ledger.KindPayment:
				contents.Encoding = ledger.EncodingSalted
				transactions = append(transactions, f.signNext(contents))
				continue
			case ledger.KindReversePayout:
				contents.ExpirySlot, contents.Outputs = distantSlot, contents.Outputs[:1]
			case ledger.KindRevisePayout:
				digests := []chain.Hash{{}, {1}, {2}}
				if current != nil {
					digests = append(digests, system.ComputeApprovalDigest(current.Payers, current.ListApproved()))
				}
				contents.ExpirySlot, contents.Revision = distantSlot, &ledger.Revision{
					Base: digests[random.IntN(len(digests))], Digest: digests[random.IntN(len(digests))],
					TransactionCount: uint16(1 + random.IntN(4)/3),
				}
			default:
			}
			transactions = append(transactions, f.signUnsigned(contents))
		}
		f.commitBlock(transactions...)
		last := f.blocks[block]
		digest = chain.ComputeHash("test", slices.Concat(digest[:], last.AccountRoot[:], last.SystemRoot[:], last.Results))
	}
	if digest.String() != expected {
		t.Fatalf("the digest of all roots and results is %s, expected %s", digest, expected)
	}
}
