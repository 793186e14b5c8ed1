package client

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The exit hands off a payout's transaction and reports that it could not, so the wallet's cancel comes too late.
func TestFalseUnpackFailureGivesEachRowItsOutcomeOnce(t *testing.T) {
	for _, accounts := range []int{400, largeAccountCount} {
		t.Run(fmt.Sprint(accounts, " accounts"), func(t *testing.T) {
			runWithAccounts(t, accounts, func(n *testNetwork) {
				list, id := buildShuffledList(250, 4000), ledger.DerivePayoutID("week 1")
				n.ApprovePayout(id, 0, convertOutputs(list))
				var paid []ledger.Output
				for index := 0; index < len(list); index += 3 {
					paid = append(paid, convertOutputs(list)[index])
				}
				n.execute(n.signAs(0, ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: id, Outputs: paid, Orders: []ledger.OrderPart{
					{ID: ledger.OrderID{1}, IsList: true, RowCount: len(paid), Offsets: make([]uint64, len(paid))},
				}}))
				failureCount := 0
				n.Update(func() {
					n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
						for _, transaction := range request.Submission.Transactions {
							if contents, _ := transaction.Decode(); len(contents.Outputs) > 100 {
								failure := ledger.ComputeUnpackFailure(transaction)
								failureCount++
								return append(failure[:], make([]byte, len(answer)-len(failure))...)
							}
						}
						return answer
					}
				})
				phone := n.restoreFromPhrase(0)
				n.WaitUntil("the account is found", recoveryTimeout, func() bool { return phone.GetBalance().Known })
				payment := phone.settle((*Client).Pay, Order{Key: "mine", Outputs: list, PayoutID: id[:], IsRepeat: true})
				credits := n.countCredits()
				for index, row := range convertOutputs(list) {
					if shown := payment.Rows[index]; credits[row] != 1 || index%3 != 0 && shown.Status != StatusConfirmed || (shown.Reason == "") != (index%3 != 0) {
						t.Errorf("row %d is %+v, and was credited %d times", index, shown, credits[row])
					}
				}
				n.Update(func() {
					if failureCount == 0 {
						t.Error("setup: no transaction left without its amounts")
					}
				})
			})
		})
	}
}
