//go:build e2e

package office_test

import (
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestEndToEndReceiptOfARejectedPaymentFailsVerify(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 2, getFastParameters())
	m.createFundedWallet("buyer", 0)
	m.startWallet("buyer")
	m.runRefusedCommand("wallet pay %s 5000 --id invoice --wallet buyer", ledger.FormatAccount(1))
	m.runCommand("wallet receipt invoice invoice.receipt --wallet buyer")
	requireText(t, m.runRefusedCommand("verify invoice.receipt"), "Valid receipt", "NOT PAID")
}
