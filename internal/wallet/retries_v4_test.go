package wallet

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
)

// openFixtureWallet opens a copy of a wallet that version 0.4.0 stored, offline.
func openFixtureWallet(t *testing.T, name string) *Session {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("../../test/fixtures/406d9f0/"+name)))
	unlocked := must(Unlock(directory, "fixture-passphrase"))
	t.Cleanup(func() { _ = unlocked.Close() })
	return openSession(t, unlocked.GetClientConfig(), true)
}

func TestRowThatAStoredCorrectionPaidIsNeitherCalledUnpaidNorPaidAgain(t *testing.T) {
	session := openFixtureWallet(t, "lists")
	for _, key := range []string{"market", "retried"} {
		requireNotice(t, session.GetOverview().Summarize(must(session.Client.GetPayment(key))), "A later payment has taken over")
		_, err := session.PrepareRetry(key, nil)
		requireError(t, err, "a later payment")
	}
	order := Order{Key: "retried", IsList: true, IsRetry: true}
	for _, row := range must(session.Client.GetPayment(order.Key)).Rows {
		order.Outputs = append(order.Outputs, convertOutput(row.Output))
	}
	payment := must(session.Pay(order))
	if summary := session.GetOverview().Summarize(payment); summary.EarlierCount != 2 || strings.Contains(summary.Detail, "later payment") {
		t.Errorf("the repeated list reads %q, expected 2 rows that were paid earlier", FormatNotice(summary.Notice))
	}
}

func TestStoredHeldRowsAreSentOnlyWhenAsked(t *testing.T) {
	session := openFixtureWallet(t, "restored")
	for _, key := range []string{"rent", "bonus"} {
		requireNotice(t, session.GetOverview().Summarize(must(session.Client.GetPayment(key))), "Held", "not sent unless you ask")
		order := must(session.PrepareRetry(key, nil))
		order.PaysCancelled = true
		_, err := session.Pay(order)
		requireKind(t, err, KindHeldRows)
		order.PaysHeld, order.PaysAgain = true, true // Offline, the wallet cannot read what the other phone has paid.
		if rows := must(session.Pay(order)).Rows; len(slices.DeleteFunc(rows, func(row client.Row) bool { return row.Status.IsFinal() })) != 1 {
			t.Errorf("the retry of %s has the rows %+v, expected one open row", key, rows)
		}
	}
	if status := must(session.Cancel("next-wages")).Status; status != client.StatusDismissed {
		t.Errorf("the cancelled list is %s, expected dismissed", status)
	}
}
