package wallet

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// describeStoredWallet lists the key, row count and rows with a final status of each payment, and the state of each sale.
func describeStoredWallet(session *Session) (lines []string) {
	for _, payment := range session.Client.ListPayments() {
		rowCounts := map[string]int{}
		for _, row := range payment.Rows {
			status := string(row.Status)
			if !row.Status.IsFinal() {
				status = "open"
			}
			rowCounts[status]++
		}
		key, _, _ := strings.Cut(payment.Key, "-")
		lines = append(lines, fmt.Sprint(key, " ", rowCounts))
	}
	for _, sale := range session.ListSales() {
		lines = append(lines, fmt.Sprintf("sale of %d: paid %t, code %t", sale.Amount, sale.IsPaid, sale.Carried != nil))
	}
	slices.Sort(lines)
	return lines
}

// test/fixtures/README.md describes the wallets.
func TestWalletsOfFormat5KeepTheirListsCodesAndSales(t *testing.T) {
	for name, expected := range map[string][]string{
		"lists": {
			"invoice map[confirmed:1]", "market map[confirmed:2]", "partial map[confirmed:1 rejected:1]", "pending map[open:2]",
			"retried map[confirmed:2]", "sale map[confirmed:1]", "sale map[confirmed:1]",
		},
		"shop":     {"sale of 0: paid false, code false", "sale of 800: paid true, code false", "sale of 900: paid false, code false"},
		"original": {"rent map[confirmed:1]", "wages map[confirmed:2]"},
		"restored": {"bonus map[confirmed:1 rejected:1]", "rent map[rejected:1]"},
		"buyer":    {"sale map[open:1]"},
		"till":     {"sale of 600: paid false, code true"},
		"bulk":     {"bulk map[confirmed:114 open:106]"},
		"worker":   {"field/field map[open:120]"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			requireNoError(t, os.CopyFS(directory, os.DirFS("../../test/fixtures/05a2f72c/"+name)))
			unlocked := must(Unlock(directory, "fixture-passphrase"))
			t.Cleanup(func() { _ = unlocked.Close() })
			if actual := describeStoredWallet(openSession(t, unlocked.GetClientConfig(), true)); !slices.Equal(actual, expected) {
				t.Errorf("the wallet holds %q, expected %q", actual, expected)
			}
		})
	}
}
