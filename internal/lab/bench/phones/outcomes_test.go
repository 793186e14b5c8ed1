package phones

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

func TestOutcomesKeepTheFirstReportOfEachRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		row := workload.Payment{OfferedMs: 1000, Amount: 5, Sender: 1, Recipient: 2, RowCount: 2}
		table := newOutcomeTable([]workload.Payment{row, row})
		table.setLoadStart(time.Now())
		reportAfter := func(delay time.Duration, first, second client.Status) {
			time.Sleep(delay)
			rows := []client.Row{{Status: first, TransactionID: "aa"}, {Status: second, TransactionID: "bb"}}
			table.recordUpdate(client.Payment{Key: table.buildOrder(0).Key, Rows: rows})
		}
		reportAfter(10*time.Second, client.StatusConfirmed, client.StatusSent)
		reportAfter(51*time.Second, client.StatusConfirmed, client.StatusUnconfirmed)
		reportAfter(9*time.Second, client.StatusConfirmed, client.StatusRejected)

		result := table.buildResult(false)
		first, second := result.Outcomes[0].Describe(row, "4g"), result.Outcomes[1].Describe(row, "4g")
		if first.Status != record.StatusConfirmed || *first.FinalMs != 10_000 || first.UnconfirmedMs != nil || *first.TransactionID != "aa" {
			t.Errorf("the first row is %+v", result.Outcomes[0])
		}
		if second.Status != record.StatusRejected || *second.FinalMs != 70_000 || *second.UnconfirmedMs != 61_000 || len(result.Contradictions) > 0 {
			t.Errorf("the second row is %+v, with contradictions %q", result.Outcomes[1], result.Contradictions)
		}

		reportAfter(time.Second, client.StatusRejected, client.StatusRejected)
		if result = table.buildResult(true); len(result.Contradictions) != 1 || result.Digest.Count != 2 || result.Outcomes[0].TransactionID != "" {
			t.Errorf("after a changed outcome the result is %+v", result)
		}
	})
}

func TestCarriedPaymentTakesTheCarriersOutcomeAndIsComparedWithThePayers(t *testing.T) {
	for payerStatus, expectedContradictions := range map[client.Status]int{client.StatusConfirmed: 0, client.StatusRejected: 1} {
		table := newOutcomeTable([]workload.Payment{{Sender: 1, Recipient: 2, Amount: 5, RowCount: 1, IsCarried: true}})
		table.recordCarrier(0, "id", 7)
		table.recordUpdate(client.Payment{Key: "0", Rows: []client.Row{{Status: payerStatus, TransactionID: "id"}}})
		if table.getProgress().FinalCount != 0 || !table.isFinalForPayer(0) {
			t.Fatal("the payer's report counts as the carrier's")
		}
		table.recordCarriedUpdate(client.Carried{ID: "id", Sender: client.AccountFromIndex(1), Output: client.Output{Recipient: client.AccountFromIndex(2), Amount: 5}, Status: client.StatusConfirmed})
		result := table.buildResult(false)
		payment := result.Outcomes[0].Describe(table.payments[0], "")
		if payment.Status != "confirmed" || payment.GetSendingPhone() != 7 || len(result.Contradictions) != expectedContradictions || len(table.takeFinalCarried()) != 1 {
			t.Errorf("payer reports %s: the result is %+v", payerStatus, result)
		}
	}
}

func TestFinalOutcomeThatAClientWithdrawsIsRecorded(t *testing.T) {
	for _, status := range []client.Status{client.StatusSent, client.StatusUnconfirmed} {
		synctest.Test(t, func(t *testing.T) {
			row := workload.Payment{Amount: 5, Sender: 1, Recipient: 2, RowCount: 1}
			table := newOutcomeTable([]workload.Payment{row})
			table.setLoadStart(time.Now())
			for _, reported := range []client.Status{client.StatusConfirmed, status} {
				time.Sleep(10 * time.Second)
				table.recordUpdate(client.Payment{Key: "0", Rows: []client.Row{{Status: reported, TransactionID: "aa"}}})
			}
			result := table.buildResult(false)
			if len(result.Contradictions) != 1 {
				t.Errorf("%s after confirmed gives the contradictions %q, expected one", status, result.Contradictions)
			}
			payment := result.Outcomes[0].Describe(row, "4g")
			isReportedLater := payment.UnconfirmedMs != nil && *payment.UnconfirmedMs > *payment.FinalMs
			if isReportedLater != (status == client.StatusUnconfirmed) {
				t.Errorf("%s after confirmed gives the outcome %+v", status, result.Outcomes[0])
			}
		})
	}
}
