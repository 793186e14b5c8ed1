package client

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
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

func TestKnownIssueInterruptedLaterWeekOfAnotherKeyIsNotFinished(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), buildList(200, 5)
		lost.payAndConfirm("week before", rows...)
		lost.payFirstPartAndClose(rows)
		n.restoreFromPhrase(0).enterList("random", rows).payHeldAgain("random")
		knownissue.ExpectFailure(n.t, n.checkSpent(2*200*5, uint64(len(n.ListExecuted(0)[0].Outputs)+200)*5))
	})
}

// Every second row is rejected, so a full transaction and its outcomes exceed a page.
func TestKnownIssueTransactionWithScatteredRejectionsIsNotDisclosed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", buildScatteredList(200)...)
		n.Require(lost.Close())
		var violation error
		phone := n.restoreFromPhrase(0).readHistory()
		for row := range n.countCredits() {
			if !phone.HasOtherPayment(newOutput(row.Recipient, row.Amount)) {
				violation = errors.New("the restored wallet has read its history, and does not know a paid row")
			}
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueEditedListMissesItsUndisclosedTransaction(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		order := Order{Key: "week", Outputs: buildScatteredList(200), HasRandomKey: true}
		n.payUndisclosedPart(order)
		phone := n.restoreFromPhrase(0)
		order.Outputs[1].Amount++
		_, err := phone.Pay(order)
		n.Require(err)
		phone.payAllHeld("week")
		n.WaitUntil("the list is held or final", time.Hour, func() bool {
			return phone.hasStatus("week", StatusHeld) || phone.hasStatus("week", StatusConfirmed)
		})
		if count := n.countCredits()[ledger.Output{Recipient: 10, Amount: 5}]; count != 1 {
			err = fmt.Errorf("the first row is paid %d times, expected 1", count)
		}
		knownissue.ExpectFailure(n.t, err)
	})
}

func TestKnownIssueRestoredBuyerOfVersion3HoldsANewKeyToItsShop(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		saleID := strings.Repeat("aa", saleIDSize)
		contents, err := n.signSaleAsVersion3(saleID).Decode()
		n.Require(err)
		seed := phonenet.GetAccountSeed(0)
		signed, _, err := contents.SignHedged(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:]), nil, bytes.Repeat([]byte{0xaa}, saleIDSize))
		n.Require(err)
		time.Sleep(2 * slotLength)
		n.execute(signed)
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

// The store's cancelled payment was never signed, or its pruned payment was a list of two transactions.
func TestKnownIssueRestoreUnderTheFirstReleaseIsEstimated(t *testing.T) {
	for name, isRestored := range map[string]bool{"restored": true, "not restored": false} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				transactions := []ledger.Transaction{n.newStoreV1("").sign(0, false, newOutput(2, 100))}
				if !isRestored {
					transactions = append(transactions, n.newStoreV1("").sign(1, false, newOutput(3, 100)))
				}
				n.execute(transactions...)
				n.WaitUntil("the payments execute", settleTimeout, func() bool { return len(n.ListExecuted(0)) == len(transactions) })
				time.Sleep(slotLength)
				account, _ := n.State.GetAccount(0)
				store := n.newStoreV1(fmt.Sprintf(`,"base":%s`, n.newStoreV1("").encodeJSON(account.Sent)))
				expected, knownWrong := uint64(100), uint64(200)
				if isRestored {
					store.addOrder("cancelled", StatusCancelled, "", newOutput(3, 1))
				} else {
					store.put((&wallet{account: accountState{NetworkID: n.network.ID()}}).formatUsedKey("pruned"), "1")
					expected = 300
				}
				store.open().pay("invoice", newOutput(2, 100))
				knownissue.ExpectFailure(n.t, n.checkSpent(expected, knownWrong))
			})
		})
	}
}
