package main

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestWalletPrintsNoPaymentCodeAfterCancel(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	command := "pay " + ledger.FormatAccount(1) + " 1 --carry --id bread"
	shell.requireSuccess(command, client.PaymentCodePrefix)
	shell.requireSuccess("cancel bread --wait 0")
	for _, flags := range []string{"", " --json"} {
		if output, _, err := shell.executeCommand(command + flags); err == nil || strings.Contains(output, client.PaymentCodePrefix) {
			t.Errorf("%q printed %q and returned %v, expected an error and no code", command+flags, output, err)
		}
	}
}

func TestWalletRefusesACodeForAQueuedPayment(t *testing.T) {
	shell := newWalletShell(t)
	shell.startOfflineWallet("wallet", 0)
	command := "pay " + ledger.FormatAccount(1) + " 1 --id bread --wait 0"
	shell.requireSuccess(command, "Queued")
	shell.requireRefusal(command+" --carry", "has no code", "do not pay again")
}
