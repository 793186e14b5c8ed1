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

// The credentials are those that FinishEnrolment stores for a grant of account 1 to the key of account 0.
func TestKnownIssueGrantWithAWrongAccountGivesNoError(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		openWithAccount := func(account uint32) *testPhone {
			phone := n.newPhone(0, lossless)
			credentials := &phone.config.Credentials
			credentials.Account, credentials.Restored, credentials.IsSeedGenerated = account, true, true
			return phone.start()
		}
		control, phone := openWithAccount(0), openWithAccount(1)
		time.Sleep(recoveryTimeout)
		order := Order{Key: "purchase", Outputs: []Output{newOutput(2, 5)}}
		_, err := control.SignCode(order, "")
		n.Require(err)
		var violation error
		if _, err := phone.SignCode(order, ""); errors.Is(err, ErrNotSynchronized) {
			violation = fmt.Errorf("after %s SignCode returns %q, expected an error about the account", recoveryTimeout, err.Error())
		} else if err == nil {
			n.t.Fatal("SignCode succeeds with the key of another account")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
