package node

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// test/fixtures/README.md has the values.
const format3Fixture = "../../test/fixtures/518807f"

func openFixtureSession(t *testing.T, name string) *wallet.Session {
	unlocked, config := unlockFixtureWallet(t, filepath.Join(format3Fixture, name))
	session, err := unlocked.Connect(config)
	requireFixtureStep(t, "open session", err)
	t.Cleanup(func() { _ = session.Client.Close() })
	return session
}

func TestWalletOfAReleaseKeepsItsListsAndRetries(t *testing.T) {
	session, paid := openFixtureSession(t, "lists"), make(map[string]uint64)
	for _, payment := range session.Client.ListPayments() {
		for _, row := range payment.Rows {
			if row.Status == client.StatusConfirmed {
				paid[row.Recipient.String()] += row.Amount
			}
		}
	}
	expected := make(map[string]uint64)
	for account, amount := range map[uint32]uint64{6: 21_00, 7: 7_50, 8: 5_00, 9: 2_00, 10: 3_00, 11: 1_50} {
		expected[ledger.FormatAccount(account)] = amount
	}
	if !maps.Equal(paid, expected) {
		t.Errorf("confirmed rows sum to %v, expected %v", paid, expected)
	}
	if pending, err := session.Client.GetPayment("pending-list"); err != nil || pending.Status.IsFinal() || len(pending.Rows) != 2 {
		t.Errorf("pending list = %+v, %v; expected two rows without an outcome", pending, err)
	}
	retried, err := session.Client.Retry(client.Order{Key: "partial"})
	open := slices.DeleteFunc(retried.Rows, func(row client.Row) bool { return row.Status.IsFinal() })
	if err != nil || len(open) != 1 || open[0].Output != (client.Output{Recipient: client.AccountFromIndex(5000), Amount: 2_25}) {
		t.Errorf("the retry has the open rows %+v, %v; expected only the rejected row", open, err)
	}
}

func TestWalletOfAReleaseKeepsItsSales(t *testing.T) {
	for name, expected := range map[string]map[uint64]bool{
		"seller": {1_00: true, 2_00: true, 4_00: false},
		"shop":   {8_00: true, 9_00: false, 0: false},
	} {
		isPaid := make(map[uint64]bool)
		for _, sale := range openFixtureSession(t, name).ListSales() {
			if isPaid[sale.Amount] = sale.IsPaid; sale.Amount == 9_00 && len(sale.Arrivals) != 1 {
				t.Errorf("sale of 9.00 has the arrivals %+v, expected one", sale.Arrivals)
			}
		}
		if !maps.Equal(isPaid, expected) {
			t.Errorf("%s: sales by amount are paid as in %v, expected %v", name, isPaid, expected)
		}
	}
}

func TestWalletOfAReleaseAcceptsItsGrant(t *testing.T) {
	unlocked, _ := unlockFixtureWallet(t, filepath.Join(format3Fixture, "enrolling"))
	grant := strings.Fields(readFixtureCode(t, format3Fixture, "enrolling-grant"))[1]
	if err := unlocked.FinishEnrolment(grant); err != nil || len(unlocked.Credentials.Token) == 0 {
		t.Errorf("the token has %d bytes after error %v, expected a token", len(unlocked.Credentials.Token), err)
	}
}
