package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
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

// The copy's sequence number is still open, so nothing tells it of the other payment before it signs.
func TestKnownIssueCopyWithoutACollisionPaysAKeyAgainAtAnotherAmount(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("invoice", newOutput(2, 100)) }, func(phone *testPhone) {
		phone.pay("invoice", newOutput(2, 110))
		knownissue.ExpectFailure(phone.n.t, phone.n.checkSpent(100, 210))
	})
}

func TestKnownIssueKeyPaysAnotherRecipientAfterAKeyReplacement(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("invoice", newOutput(2, 100))
		n.replaceKey().pay("invoice", newOutput(3, 100))
		knownissue.ExpectFailure(n.t, n.checkSpent(100, 200))
	})
}

func TestKnownIssueRequestIsPaidAgainAfterAKeyReplacementAndARestore(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		paySale := func(phone *testPhone) {
			phone.readHistory().signCode("sale", newOutput(1, 5), strings.Repeat("aa", saleIDSize))
			phone.sendDirectly("sale")
			time.Sleep(settleTimeout)
		}
		paySale(n.connectPhone(0, lossless))
		phone := n.replaceKey()
		phone.config.Credentials.IsSeedGenerated = false
		paySale(phone.restore(new(MemoryStore)))
		knownissue.ExpectFailure(n.t, n.checkSpent(5, 10))
	})
}

func TestKnownIssueListMissesAnotherCopysPaymentAfterItsCheck(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		other, phone := n.openOfflinePhone(0), n.connectPhone(0, lossless)
		other.signCode("uncarried", newOutput(1, 9), "")
		other.signCode("row", newOutput(10, 5), "")
		_, err := phone.Pay(Order{Key: "list", Outputs: buildList(2, 5), HasRandomKey: true})
		n.Require(err)
		n.WaitUntil("the check", recoveryTimeout, func() bool { return phone.GetBalance().Known })
		n.Update(func() { n.Validators[0].IsCensoring = true })
		phone.waitForStatus("list", StatusSent, recoveryTimeout)
		n.execute(other.listSigned()[1])
		n.Update(func() { n.Validators[0].IsCensoring = false })
		time.Sleep(recoveryTimeout)
		var violation error
		if n.countCredits()[ledger.Output{Recipient: 10, Amount: 5}] > 1 {
			violation = errors.New("the list has paid the row that the other copy had paid")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueCollidingTagMakesANewOrderPassForAnotherCopys(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		deriver, keysByTag := n.openOfflinePhone(0), map[ledger.OrderTag]string{}
		for number := uint64(1); ; number++ {
			if number%32 == 0 {
				deriver.restore(new(MemoryStore)) // Few open orders keep the search fast.
			}
			key := fmt.Sprint(number)
			deriver.signCode(key, newOutput(1, number), "")
			signed := deriver.listSigned()
			contents, err := signed[len(signed)-1].Decode()
			n.Require(err)
			if firstKey, found := keysByTag[contents.Parts[0].Tag]; found {
				n.connectPhone(0, lossless).payAndConfirm(firstKey, newOutput(2, 100))
				n.restoreFromPhrase(0).pay(key, newOutput(2, 100))
				knownissue.ExpectFailure(n.t, n.checkSpent(200, 100))
				return
			}
			keysByTag[contents.Parts[0].Tag] = key
		}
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

func TestKnownIssueCodeOfVersion3PaysASaleAfterAnUpgradedCopy(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		saleID, phone := orderbook.GenerateSaleID(), n.connectPhone(0, lossless)
		phone.signCode(saleID, newOutput(1, 5), saleID)
		phone.sendDirectly(saleID)
		phone.waitForStatus(saleID, StatusConfirmed, recoveryTimeout)
		n.execute(n.signSaleAsVersion3(saleID))
		knownissue.ExpectFailure(n.t, n.checkSpent(5, 10))
	})
}
