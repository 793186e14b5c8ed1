package client

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// buildReceipt saves a block with contents, and returns the receipt that claims outcome. A wallet exports none for a
// repeat, but its owner can build one.
func (n *testNetwork) buildReceipt(contents ledger.UnsignedTransaction, outcome ledger.Outcome) []byte {
	transaction := n.signAs(0, contents)
	execution, header, _ := n.executeProposal(chain.Actions{}, transaction)
	n.State.Commit(execution)
	submitted := []ledger.Transaction{transaction}
	request, err := ledger.DecodeRequest(ledger.Submission{Transactions: submitted}.Encode())
	n.Require(err)
	answer := n.State.AnswerBatch([]ledger.Request{request}, nil, message.AnswerSize)[0]
	confirmation, err := ledger.DecodeConfirmation(answer, 0, submitted)
	n.Require(err)
	proof := n.Chain.Certify(n.t, header, n.Chain.Directory.Roster.Occupied())
	encoded := wire.AppendList(proof.Append(nil), []chain.Transition(nil))
	outcomes := slices.Repeat([]ledger.Outcome{outcome}, len(contents.Outputs))
	return ledger.NewReceipt(encoded, confirmation.Proof, &confirmation.Page, 0, transaction, outcomes).Encode()
}

func TestReceiptPresentsNoRepeatOrPayoutRowAsAPayment(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		n.Update(func() { n.IsHalted = true })
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}},
			Orders: []ledger.OrderPart{{ID: ledger.OrderID{1}, RowCount: 1}},
		}
		verifyNext := func(outcome ledger.Outcome) (Receipt, error) {
			defer func() { contents.Sequence++ }()
			return n.network.VerifyReceipt(n.buildReceipt(contents, outcome))
		}
		receipt, err := verifyNext(ledger.OutcomeConfirmed)
		if err != nil || receipt.Rows[0].Status != StatusConfirmed || receipt.IsPayout {
			n.t.Fatalf("the payment has the receipt %+v and the error %v", receipt, err)
		}
		if receipt, err = verifyNext(ledger.OutcomeConfirmed); err == nil {
			n.t.Errorf("a repeat that claims to be confirmed has the receipt %+v, expected an error", receipt)
		}
		receipt, err = verifyNext(ledger.OutcomePaidBefore)
		if err != nil || receipt.Rows[0].Status != StatusRejected || receipt.Rows[0].Reason != ReasonAlreadyPaid {
			n.t.Errorf("a repeat has the receipt %+v and the error %v, expected a rejected row", receipt, err)
		}
		contents.Kind, contents.Payout, contents.Orders = ledger.KindPayout, ledger.DerivePayoutID("march"), nil
		if receipt, err = verifyNext(ledger.OutcomeUnknownPayout); err != nil || !receipt.IsPayout {
			n.t.Errorf("a payout's row has the receipt %+v and the error %v, expected IsPayout", receipt, err)
		}
	})
}

func TestReceiptThatHidesItsTransactionDoesNotPassForAnOrdinaryPayment(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		n.Update(func() { n.IsHalted = true })
		whole := n.buildReceipt(ledger.UnsignedTransaction{
			Kind: ledger.KindPayout, Payout: ledger.DerivePayoutID("march"),
			Outputs: []ledger.Output{{Recipient: 1, Amount: 5}, {Recipient: 2, Amount: 5}},
		}, ledger.OutcomeUnknownPayout)
		restricted, err := ledger.DecodeReceipt(whole)
		n.Require(err)
		n.Require(restricted.Restrict(func(rowIndex int) bool { return rowIndex == 0 }))
		for index, file := range [][]byte{whole, restricted.Encode()} {
			receipt, err := n.network.VerifyReceipt(file)
			if isWhole := index == 0; err != nil || receipt.IsPayout != isWhole || receipt.IsKindUnproven == isWhole {
				n.t.Errorf("file %d has the receipt %+v and the error %v", index, receipt, err)
			}
		}
	})
}
