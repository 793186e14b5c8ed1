package reconcile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// writeReports returns every report of the chain file at path, and the number of blocks that it executed for them.
func writeReports(t *testing.T, genesis *chain.Genesis, path string, bounds Bounds, list *payout.List) (text string, executedCount int) {
	t.Helper()
	var output bytes.Buffer
	requireNoError(t, UseArchive(t.Context(), genesis, path, func(a *Archive) error {
		output.Reset()
		period, err := a.FindPeriod(bounds)
		if err != nil {
			return err
		}
		supply, supplyError := a.BuildSupplyTable(period)
		account, accountError := a.BuildAccountTable(1, period)
		balances, balanceError := a.BuildBalanceTable(period)
		payouts, payoutsError := a.BuildPayoutTable(period)
		report, reportError := a.BuildPayoutReport("week", list, period.LastHeight)
		if err := errors.Join(supplyError, accountError, balanceError, payoutsError, reportError); err != nil {
			return err
		}
		executedCount = a.Last.TransactionCount
		return errors.Join(supply.Write(&output), account.Write(&output), balances.Write(&output), payouts.Write(&output), report.WriteCSV(&output))
	}))
	return output.String(), executedCount
}

// requireOnce replaces #n in each pattern by account n, and * by any field.
func requireOnce(t *testing.T, text string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		expression := strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, `[^,\n]*`)
		for account := range uint32(10) {
			expression = strings.ReplaceAll(expression, fmt.Sprint("#", account), ledger.FormatAccount(account))
		}
		if count := len(regexp.MustCompile(expression).FindAllString(text, -1)); count != 1 {
			t.Errorf("found %q %d times, expected once, in:\n%s", pattern, count, text)
		}
	}
}

var (
	sampleList = &payout.List{Rows: []payout.Row{
		{Number: 2, Output: ledger.Output{Recipient: 1, Amount: 100}, Reference: "=A1"},
		{Number: 3, Output: ledger.Output{Recipient: 2, Amount: 200}},
		{Number: 4, Output: ledger.Output{Recipient: 3, Amount: 999}},
	}}
	approvers = formatKeys([]chain.Key{apitest.DerivePublicKey("approver-1"), apitest.DerivePublicKey("approver-2")})
)

func TestReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, _ := buildChain(t)
		text, _ := writeReports(t, network.Genesis, path, Bounds{FirstHeight: 2}, sampleList)
		requireOnce(t, text,
			"\n2,6,XTS,60050.00,0.00,0.70,60049.30\n",
			"\n2,#1,1.00,'=A1,paid,,4,#0,*,week,"+approvers,
			"\n3,#2,2.00,,rejected,"+ledger.OutcomeRecipientFrozen.String(),
			"\n4,#3,9.99,,mismatch,the approved amount is 3.00", "\n,#3,3.00,,paid,", "\n,#4,4.00,,payable,",
			",payout,#0,#1,1.00,confirmed,,*,10001.00,id *,"+approvers, ",redeem,#1,,0.70,confirmed,,*,10000.30,,"+approvers,
			"\n#0,10046.00,XTS\n#1,10000.30,XTS\n", ",open,2,*,4,10.00,2,4.00,0,0.00,#0,"+approvers,
		)
	})
}

func TestRejectedRowOfAClosedPayoutIsUnpaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, _ := buildChain(t)
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: identifier.DerivePayoutID("week")}, "approver-1", "approver-2")
		exportChain(t, network, path)
		for lastHeight, status := range map[uint64]string{6: "rejected", 7: "unpaid"} {
			text, _ := writeReports(t, network.Genesis, path, Bounds{LastHeight: lastHeight}, sampleList)
			requireOnce(t, text, "\n3,#2,2.00,,"+status+","+ledger.OutcomeRecipientFrozen.String())
		}
	})
}

func TestDatesSelectBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, _ := buildChain(t)
		getStart := network.Genesis.GetSlotStart
		text, _ := writeReports(t, network.Genesis, path, Bounds{Start: getStart(2).Add(-time.Second), End: getStart(4)}, sampleList)
		requireOnce(t, text, "\n2,3,XTS,60050.00,0.00,0.00,60050.00\n", "\n#0,10050.00,XTS\n#1,10000.00,XTS\n", "\n2,#1,1.00,'=A1,payable,", "payer\n\ufeffaccount,balance")
		text, _ = writeReports(t, network.Genesis, path, Bounds{Start: getStart(5)}, sampleList)
		if requireOnce(t, text, "payer\n6,*,redeem,#1,,0.70,confirmed,,*,10000.30,"); strings.Contains(text, ",open,") {
			t.Errorf("a payout from before the period is listed:\n%s", text)
		}
		for _, bounds := range []Bounds{{LastHeight: 7}, {Start: getStart(7)}, {Start: getStart(3), End: getStart(2)}, {FirstHeight: 3, LastHeight: 2}} {
			if UseArchive(t.Context(), network.Genesis, path, func(a *Archive) error { _, err := a.FindPeriod(bounds); return err }) == nil {
				t.Errorf("%+v was accepted", bounds)
			}
		}
	})
}

// evictClosedRows approves and closes, in one block, as many payouts as the ledger retains.
func evictClosedRows(t *testing.T, network *apitest.Network) {
	for index := range 256 {
		for _, kind := range []ledger.Kind{ledger.KindApprovePayout, ledger.KindClosePayout} {
			contents := ledger.UnsignedTransaction{Kind: kind, Payout: ledger.PayoutID{byte(index)}, Payers: []uint32{4}, Outputs: []ledger.Output{{Amount: 1 + uint64(index)}}}
			transaction, err := contents.Sign(network.Genesis.ID(), apitest.DeriveKey("approver-1"), apitest.DeriveKey("approver-2"))
			requireNoError(t, errors.Join(err, network.Submit(t.Context(), [][]byte{transaction})))
		}
	}
	network.AdvanceBlocks(1)
}

func TestReportsFollowCorrectionsReversalsAndPaymentsOutsideThePayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, _ := buildChain(t)
		id := identifier.DerivePayoutID("week")
		approve := func(contents ledger.UnsignedTransaction) {
			contents.Payout, contents.ExpirySlot = id, 1000
			network.Execute(contents, "approver-1", "approver-2")
		}
		approve(ledger.UnsignedTransaction{Kind: ledger.KindReversePayout, Account: 1, Outputs: []ledger.Output{{Recipient: 0, Amount: 100}}})
		record, rows := network.State.GetSystem().Payouts[id], []ledger.Output{{Recipient: 1, Amount: 10}}
		approve(ledger.UnsignedTransaction{Kind: ledger.KindRevisePayout, Payers: []uint32{5}, Outputs: rows, Revision: &ledger.Revision{
			Name: "Week", Base: system.ComputeApprovalDigest(record.Payers, record.ListApproved()), Digest: chain.Hash{1}, TransactionCount: 1,
		}})
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Account: 5, Payout: id, Outputs: rows}, 5)
		approve(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout})
		evictClosedRows(t, network)
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 5, Sequence: 1, Outputs: rows}, 5)
		exportChain(t, network, path)
		text, _ := writeReports(t, network.Genesis, path, Bounds{}, &payout.List{Rows: []payout.Row{{Number: 2, Output: rows[0]}}})
		requireOnce(t, text,
			"\n2,#1,0.10,,paid,,9,#5,*,Week,", "\n,#3,3.00,,paid,", "\n,#1,1.00,,reversed,", "\n,#1,0.10,,paid outside,",
			",reverse-payout,#1,#0,1.00,confirmed,,*,9999.30,Week,"+approvers, ",payment,#5,#1,0.10,confirmed,,*,9999.50,,,\n",
			"\nWeek,*,closed,2,*,2,3.10,2,3.10,1,1.00,#5,",
		)
		if strings.Contains(text, ",unpaid,") || strings.Contains(text, ",payable,") {
			t.Errorf("a withdrawn row is listed:\n%s", text)
		}
	})
}

func TestReportsAccountForTheMoneyInAPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, id := apitest.Start(t, 6), identifier.DerivePayoutID("week")
		approve := func(base chain.Hash, rows ...ledger.Output) chain.Hash {
			revision := &ledger.Revision{Name: "week", Base: base, TransactionCount: 1}
			revision.Digest = system.ComputeApprovalDigest([]uint32{5}, rows)
			network.Execute(ledger.UnsignedTransaction{
				Kind: ledger.KindFundPayout, ExpirySlot: 1000, Account: 1, Payout: id, Payers: []uint32{5}, Outputs: rows, Revision: revision,
			}, "approver-1", "approver-2")
			return revision.Digest
		}
		paid := ledger.Output{Recipient: 2, Amount: 200}
		first := approve(chain.Hash{}, paid, ledger.Output{Recipient: 3, Amount: 999})
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Account: 5, Payout: id, Outputs: []ledger.Output{paid}}, 5)
		approve(first, ledger.Output{Recipient: 4, Amount: 2 * apitest.OpeningBalance}) // rejected
		approve(first, ledger.Output{Recipient: 3, Amount: 300})
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 5, Sequence: 1, Outputs: []ledger.Output{paid}}, 5)
		path := filepath.Join(t.TempDir(), "chain")
		exportChain(t, network, path)
		text, _ := writeReports(t, network.Genesis, path, Bounds{}, sampleList)
		requireOnce(t, text, "\n1,5,XTS,60000.00,0.00,0.00,60000.00\n", "\npayout week,3.00,XTS\n", approvers+",#1,3.00\n")

		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, ExpirySlot: 1000, Payout: id}, "approver-1", "approver-2")
		exportChain(t, network, path)
		text, _ = writeReports(t, network.Genesis, path, Bounds{}, sampleList)
		requireOnce(t, text,
			",approve-payout,#1,payout,11.99,confirmed,,*,9988.01,week,", ",approve-payout,payout,#1,6.99,confirmed,,*,9995.00,week,",
			",close-payout,payout,#1,3.00,confirmed,,*,9998.00,week,", "\n3,#2,2.00,,paid,,2,#5,", "\n,#3,3.00,,unpaid,",
		)
		if strings.Contains(text, "paid outside") || strings.Contains(text, "payout week,") {
			t.Errorf("expected no payment outside the payout, and no balance in it:\n%s", text)
		}
		text, _ = writeReports(t, network.Genesis, path, Bounds{LastHeight: 1}, sampleList)
		requireOnce(t, text, "\n#1,9988.01,XTS\n#2,10000.00,XTS\n", "\n#5,10000.00,XTS\npayout week,11.99,XTS\n")
		var payer bytes.Buffer
		requireNoError(t, UseArchive(t.Context(), network.Genesis, path, func(a *Archive) error {
			table, err := a.BuildAccountTable(5, Period{FirstHeight: 1, LastHeight: 6})
			return errors.Join(err, table.Write(&payer))
		}))
		requireOnce(t, payer.String(), ",payout,payout,#2,2.00,confirmed,,*,10000.00,week,"+approvers+",#5\n")
	})
}

func TestCacheSavesExecutionAndCannotChangeAReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, data := buildChain(t)
		expected, executedCount := writeReports(t, network.Genesis, path, Bounds{}, sampleList)
		if executedCount != 0 {
			t.Errorf("a report after the export executed %d transactions", executedCount)
		}
		for _, name := range []string{"results", "offsets", checkpointName} {
			cachePath := filepath.Join(path+cacheSuffix, name)
			original, err := os.ReadFile(cachePath)
			requireNoError(t, err)
			for offset := 0; offset < len(original); offset += 1 + len(original)/24 {
				damaged := bytes.Clone(original)
				damaged[offset] ^= 1
				requireNoError(t, os.WriteFile(cachePath, damaged, 0o600))
				if text, _ := writeReports(t, network.Genesis, path, Bounds{}, sampleList); text != expected {
					t.Fatalf("a flipped bit at offset %d of %s changed the reports to:\n%s", offset, name, text)
				}
			}
		}
		data[len(data)/2] ^= 1
		requireNoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
		if UseArchive(t.Context(), network.Genesis, path, func(*Archive) error { return nil }) == nil {
			t.Error("the cache hid damage to the chain file")
		}
	})
}
