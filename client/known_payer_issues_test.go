package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// checkSpent lets every open payment finish, and returns an error unless account 0 has then paid expected. It ends the
// test if the total is not knownWrong either.
func (n *testNetwork) checkSpent(expected, knownWrong uint64) error {
	time.Sleep(recoveryTimeout)
	var spent uint64
	for row, count := range n.countCredits() {
		spent += row.Amount * uint64(count)
	}
	if spent != expected && spent != knownWrong {
		n.t.Fatalf("the account has spent %d, expected %d or %d", spent, expected, knownWrong)
	}
	if spent != expected {
		return fmt.Errorf("the account has spent %d, expected %d", spent, expected)
	}
	return nil
}

func TestKnownIssueKeyPaysAnotherRecipientAfterAKeyReplacement(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("invoice", newOutput(2, 100))
		n.replaceKey().pay("invoice", newOutput(3, 100))
		knownissue.ExpectFailure(n.t, n.checkSpent(100, 200))
	})
}

func TestKnownIssueRequestThatVersion3PaidIsPaidAgainAfterAnEqualPurchase(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		knownissue.ExpectFailure(n.t, n.repeatSaleAfterAnEqualPurchase(generateSaleID()))
	})
}

func TestKnownIssueCopyPaysAListsKeyToAnotherAccount(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("invoice", buildList(2, 50)...) }, func(phone *testPhone) {
		phone.pay("invoice", newOutput(2, 100))
		knownissue.ExpectFailure(phone.n.t, phone.n.checkSpent(100, 200))
	})
}

func TestKnownIssuePayoutDoesNotWaitForTheUnreadPaymentOfItsKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original := n.connectPhone(0, lossless)
		original.payAndConfirm("week", buildList(2, 5)...)
		n.executeCancels(0, 1, 30)
		n.Require(original.Close())
		knownissue.ExpectFailure(n.t, n.restoreFromPhrase(0).repeatKeyAsPayout())
	})
}

func TestKnownIssueRestoredBuyerHoldsANewKeyToItsShop(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, saleID := n.openOfflinePhone(0), generateSaleID()
		time.Sleep(2 * slotLength)
		buyer.signCode(saleID, newOutput(1, 5), saleID)
		n.execute(buyer.listSigned()...)
		n.restoreFromPhrase(0).readHistory().pay("rent", newOutput(1, 11))
		knownissue.ExpectFailure(n.t, n.checkSpent(16, 5))
	})
}

func TestKnownIssueUnlockedWalletDisclosesPrunedPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start().payAndConfirm("pruned", newOutput(2, 100))
		phone.payAndConfirm("kept", newOutput(1, 1))
		var violation error
		if phone.restore(new(MemoryStore)).readHistory().HasOtherPayment(newOutput(2, 100)) {
			violation = errors.New("the wallet's credentials recover a payment that has left its history")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
