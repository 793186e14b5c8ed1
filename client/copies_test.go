package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// createCheapFileStore returns the directory of a new, closed FileStore with the passphrase "p".
func createCheapFileStore(t *testing.T) string {
	directory := t.TempDir()
	store, err := openLocked(directory, func(files vfs.FS) (*FileStore, error) { return createStore(files, "p", cheapKeyDerivation) })
	requireNoError(t, err)
	requireNoError(t, errors.Join(store.Commit(nil), store.Close()))
	return directory
}

func copyDirectory(t *testing.T, source string) string {
	destination := t.TempDir()
	requireNoError(t, os.CopyFS(destination, os.DirFS(source)))
	return destination
}

func (p *testPhone) startOnDirectory(directory string) *testPhone {
	store, err := OpenFileStore(directory, "p")
	p.n.Require(err)
	p.n.t.Cleanup(func() { _ = store.Close() })
	return p.restore(store)
}

// runWithOlderCopy calls useLaterCopy on a new wallet, and then test on a copy of its files from before that.
func runWithOlderCopy(t *testing.T, useLaterCopy, test func(phone *testPhone)) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		directory := createCheapFileStore(n.t)
		backup, phone := copyDirectory(n.t, directory), n.newPhone(0, lossless).startOnDirectory(directory)
		// This code leaves sequence number 0 unused.
		phone.signCode("uncarried", Output{1, 9}, "")
		useLaterCopy(phone)
		test(phone.startOnDirectory(backup))
	})
}

func (p *testPhone) payAndConfirm(key string, outputs ...Output) {
	p.n.t.Helper()
	p.pay(key, outputs...)
	p.waitForStatus(key, StatusConfirmed, recoveryTimeout)
}

func (p *testPhone) payAndExpectHeld(key string, outputs ...Output) {
	p.n.t.Helper()
	p.pay(key, outputs...)
	p.waitForStatus(key, StatusHeld, 3*recoveryTimeout)
}

func (p *testPhone) resolveAndConfirm(key string) {
	p.n.t.Helper()
	_, err := p.ResolveHeld(key, true)
	p.n.Require(err)
	p.start().waitForStatus(key, StatusConfirmed, recoveryTimeout)
}

func (n *testNetwork) restoreFromPhrase(account uint32) *testPhone {
	restored := n.newPhone(account, lossless)
	restored.config.Credentials.Restored = true
	return restored.start()
}

func TestOlderCopyDoesNotRepeatAnOrderWithTheSequenceNumberOfAnUncarriedCode(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("first", Output{2, 100}) }, func(phone *testPhone) {
		phone.payAndConfirm("first", Output{2, 100})
		phone.n.ExpectSpent(0, 100)
		phone.payAndConfirm("new", Output{2, 100})
		phone.n.ExpectSpent(0, 200)
	})
}

func TestOlderCopySignsACodeWithoutASaleOnlyAfterTheAccountCheck(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("first", Output{2, 100}) }, func(phone *testPhone) {
		order := Order{Key: "first", Outputs: []Output{{2, 100}}}
		if _, err := phone.SignCode(order, ""); !errors.Is(err, ErrNotSynchronized) {
			phone.n.t.Fatalf("SignCode gave %v, expected ErrNotSynchronized", err)
		}
		phone.n.Require(phone.RequestBalance())
		phone.n.WaitUntil("the history is read", recoveryTimeout, func() bool { return len(phone.ListOtherPayments()) > 0 })
		if payment, err := phone.start().SignCode(order, ""); err != nil || payment.Status != StatusConfirmed {
			phone.n.t.Errorf("SignCode gave %s and error %v, expected the earlier outcome", payment.Status, err)
		}
	})
}

func TestOlderCopyHoldsAListWithAnotherKey(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("random-1", buildList(3, 10)...) }, func(phone *testPhone) {
		phone.payAndExpectHeld("random-2", buildList(3, 10)...)
		time.Sleep(recoveryTimeout)
		phone.n.ExpectSpent(0, 30)
		phone.resolveAndConfirm("random-2")
		phone.payAndExpectHeld("random-3", buildList(3, 10)...)
		phone.n.ExpectSpent(0, 60)
	})
}

func TestOlderCopyHoldsASinglePaymentThatMayHaveBeenMerged(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) {
		for number := range 10 {
			phone.pay(fmt.Sprint(number), Output{2, 1})
		}
		phone.waitForStatus("9", StatusConfirmed, recoveryTimeout)
	}, func(phone *testPhone) {
		phone.payAndExpectHeld("3", Output{2, 1})
		phone.n.ExpectSpent(0, 10)
		phone.payAndExpectHeld("new", Output{3, 5})
		phone.resolveAndConfirm("new")
		phone.payAndConfirm("next", Output{3, 6})
	})
}

func TestOlderCopyDoesNotSendASaleThatALaterOnePaid(t *testing.T) {
	paidSaleID := strings.Repeat("ab", saleIDSize)
	sendSale := func(phone *testPhone, saleID string, amount uint64) {
		if phone.signCode(saleID, Output{1, amount}, saleID) != "" {
			_, err := phone.SendDirectly(saleID)
			phone.n.Require(err)
		}
		phone.waitForStatus(saleID, StatusConfirmed, recoveryTimeout)
	}
	for name, testCase := range map[string]struct {
		saleID                string
		amount, expectedSpent uint64
	}{"paid": {paidSaleID, 5, 5}, "new": {strings.Repeat("cd", saleIDSize), 7, 12}} {
		t.Run(name, func(t *testing.T) {
			runWithOlderCopy(t, func(phone *testPhone) { sendSale(phone, paidSaleID, 5) }, func(phone *testPhone) {
				order := Order{Key: testCase.saleID, Outputs: []Output{{1, testCase.amount}}}
				if _, err := phone.SignCode(order, testCase.saleID); !errors.Is(err, ErrNotSynchronized) {
					phone.n.t.Fatalf("SignCode gave %v, expected ErrNotSynchronized", err)
				}
				sendSale(phone.checkBalance(), testCase.saleID, testCase.amount)
				phone.n.ExpectSpent(0, testCase.expectedSpent)
			})
		})
	}
}

func TestWalletRestoredFromItsPhraseHoldsWhatTheLostPhoneMayHavePaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("rent", Output{2, 100})
		// The first payment is several pages before the end of the history.
		for number := range 20 {
			lost.payAndConfirm(fmt.Sprint(number), Output{3, 1})
		}
		restored := n.restoreFromPhrase(0)
		restored.payAndExpectHeld("rent", Output{2, 100})
		restored.payAndConfirm("different", Output{2, 7})
		restored.payAndConfirm("list", buildList(2, 1)...)
		n.ExpectSpent(0, 129)

		if code := restored.signCode("code", Output{2, 100}, ""); code != "" {
			n.t.Error("the wallet signed a code for a payment that the lost phone may have made")
		}
		if payment, err := restored.start().ResolveHeld("code", true); err != nil || payment.Code == "" {
			n.t.Errorf("ResolveHeld gave %+v and error %v, expected a code", payment, err)
		}
		_, err := restored.Pay(Order{Key: "next-rent", Outputs: []Output{{2, 100}}, IsRepeat: true})
		n.Require(err)
		restored.waitForStatus("next-rent", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 229)
	})
}

func TestWalletRestoredFromItsPhraseHoldsPaymentsIfTheHistoryIsUnavailable(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("rent", Output{2, 100})
		n.Update(func() {
			n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
				if request.Query != nil && request.Query.End.Count > 0 {
					return nil
				}
				return answer
			}
		})
		restored := n.restoreFromPhrase(0)
		restored.pay("rent", Output{2, 100})
		for range 10 {
			time.Sleep(3 * slotLength)
			restored.start()
		}
		restored.waitForStatus("rent", StatusHeld, 0)
		if code := restored.signCode("sale", Output{2, 100}, strings.Repeat("ab", saleIDSize)); code != "" {
			n.t.Error("the wallet signed a code for a sale that the unread history may have paid")
		}
		n.ExpectSpent(0, 100)
	})
}

func TestMarkCopiedPersistsTheCopyRecord(t *testing.T) {
	t.Parallel()
	directory := createCheapFileStore(t)
	for _, expected := range []bool{false, true} {
		store, err := OpenFileStore(directory, "p")
		requireNoError(t, err)
		records, err := store.Load()
		requireNoError(t, errors.Join(err, MarkCopied(store), store.Close()))
		if actual := records[copiedKey] != nil; actual != expected {
			t.Errorf("the store is marked as a copy: %v, expected %v", actual, expected)
		}
	}
}

func TestFileStoreDetectsThatItsFilesWereCopied(t *testing.T) {
	t.Parallel()
	// isMarkedCopied opens directory, and commits changes.
	isMarkedCopied := func(directory string, changes map[string][]byte) bool {
		store, err := OpenFileStore(directory, "p")
		requireNoError(t, err)
		records, err := store.Load()
		requireNoError(t, errors.Join(err, store.Commit(changes), store.Close()))
		return records[copiedKey] != nil
	}
	directory := createCheapFileStore(t)
	backup := copyDirectory(t, directory)
	oldData, err := os.ReadFile(filepath.Join(backup, dataFileName))
	requireNoError(t, err)
	renamed := filepath.Join(t.TempDir(), "renamed")
	if isMarkedCopied(directory, nil) || os.Rename(directory, renamed) != nil || isMarkedCopied(renamed, nil) {
		t.Error("the original is marked as a copy")
	}
	if !isMarkedCopied(backup, nil) || !isMarkedCopied(backup, map[string][]byte{copiedKey: nil}) || isMarkedCopied(backup, nil) {
		t.Error("expected the copy to be marked until the record is deleted")
	}
	requireNoError(t, os.WriteFile(filepath.Join(renamed, dataFileName), oldData, 0o600))
	if !isMarkedCopied(renamed, nil) {
		t.Errorf("overwriting %s in place was not detected", dataFileName)
	}
}
