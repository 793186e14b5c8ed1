package reconcile

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/payout"
)

var reportSeedCount = flag.Uint64("report-seeds", 3, "number of random chains whose reports are checked")

const randomAccountCount = 5

var randomPayoutNames = []string{"north", "south", "west"}

// randomChain submits random transactions, many of which the ledger rejects.
type randomChain struct {
	*rand.Rand
	t         *testing.T
	network   *apitest.Network
	sequences [randomAccountCount]uint64
}

func (c *randomChain) submit(contents ledger.UnsignedTransaction) {
	signers := []any{"approver-1", "approver-2"}
	switch isFreeze := contents.Kind == ledger.KindFreeze || contents.Kind == ledger.KindUnfreeze; {
	case c.network.GetFormat() < chain.Format5:
		contents.Encoding = ledger.EncodingSalted
	case isFreeze:
		contents.BindsSigner, contents.KnownHeight = true, c.network.State.GetSummary().Height
	case contents.Kind.GetClass() == ledger.ClassOffice:
		contents.ExpirySlot, contents.KnownHeight = 1000, c.network.State.GetSummary().Height
	}
	if contents.Kind.GetClass() == ledger.ClassAccount {
		signers, contents.Sequence = []any{contents.Account}, c.sequences[contents.Account]
		c.sequences[contents.Account]++
	} else if contents.Kind.CountSigners() == 1 {
		signers = []any{"registrar"}
	}
	var approvals []ledger.Approval
	for _, signer := range signers {
		approval, err := contents.Approve(c.network.Genesis.ID(), apitest.DeriveKey(signer))
		requireNoError(c.t, err)
		approvals = append(approvals, approval)
	}
	transaction, err := contents.Assemble(approvals...)
	requireNoError(c.t, errors.Join(err, c.network.Submit(c.t.Context(), [][]byte{transaction})))
}

// drawRows may name an unknown account, and amounts that exceed a balance.
func (c *randomChain) drawRows() (rows []ledger.Output) {
	for _, recipient := range c.Perm(randomAccountCount + 1)[:2+c.IntN(3)] {
		amount := []uint64{10, 10, 20, 400_000}[c.IntN(4)]
		rows = append(rows, ledger.Output{Recipient: uint32(recipient), Amount: amount})
	}
	return rows
}

// submitRevision splits an approval into two transactions, and sometimes omits the second.
func (c *randomChain) submitRevision(contents ledger.UnsignedTransaction, name string, record *system.Payout) {
	revision, rows := ledger.Revision{Name: name, TransactionCount: 2}, contents.Outputs
	revision.Digest = chain.ComputeHash("revision", contents.Salt[:])
	if record != nil {
		revision.Base = system.ComputeApprovalDigest(record.Payers, record.ListApproved())
	}
	contents.ExpirySlot, contents.Revision = 1000, &revision
	for index, part := range [][]ledger.Output{rows[:1], rows[1:]}[:min(1+c.IntN(8), 2)] {
		revision.TransactionIndex, contents.Outputs = uint16(index), part
		c.submit(contents)
	}
}

func (c *randomChain) submitRandom() {
	name := randomPayoutNames[c.IntN(len(randomPayoutNames))]
	contents := ledger.UnsignedTransaction{
		Account: c.Uint32N(randomAccountCount), Payout: identifier.DerivePayoutID(name), Outputs: c.drawRows(),
		Payers: []uint32{0, 1 + c.Uint32N(2)},
	}
	for index := range contents.Salt {
		contents.Salt[index] = byte(c.Uint32())
	}
	record := c.network.State.GetSystem().Payouts[contents.Payout]
	if record != nil && len(record.ListApproved()) > 1 && c.IntN(3) > 0 {
		contents.Outputs = record.ListApproved()
		c.Shuffle(len(contents.Outputs), func(i, j int) {
			contents.Outputs[i], contents.Outputs[j] = contents.Outputs[j], contents.Outputs[i]
		})
	}
	kinds := []ledger.Kind{
		ledger.KindFundPayout, ledger.KindFundPayout, ledger.KindFundPayout, ledger.KindRevisePayout,
		ledger.KindApprovePayout, ledger.KindPayout, ledger.KindPayout, ledger.KindPayout, ledger.KindPayment,
		ledger.KindReversePayout, ledger.KindReversePayout, ledger.KindIssue, ledger.KindRedeem, ledger.KindFreeze,
		ledger.KindUnfreeze, ledger.KindUnfreeze,
	}
	contents.Kind = kinds[c.IntN(len(kinds))]
	if contents.Kind.IsPayoutApproval() && c.network.GetFormat() >= chain.Format5 {
		contents.Kind = ledger.KindFundPayout
	}
	if c.IntN(60) == 0 {
		contents.Kind = ledger.KindClosePayout
	}
	switch contents.Kind {
	case ledger.KindFundPayout, ledger.KindRevisePayout:
		c.submitRevision(contents, name, record)
		return
	case ledger.KindPayout:
		contents.Account, contents.Outputs = c.Uint32N(2), contents.Outputs[:2]
	case ledger.KindReversePayout:
		row := contents.Outputs[0]
		contents.Outputs = []ledger.Output{{Recipient: contents.Account, Amount: row.Amount}}
		contents.Account, contents.ExpirySlot = row.Recipient, 1000
	default:
	}
	c.submit(contents)
}

// recordedState is the ledger after one block.
type recordedState struct {
	balances []uint64
	payouts  map[ledger.PayoutID]*system.Payout
}

func checkPayoutReport(t *testing.T, a *Archive, name string, record *system.Payout, height uint64) {
	report, err := a.BuildPayoutReport(name, new(payout.List), height)
	if (err == nil) != record.IsApproved() {
		t.Fatalf("report of %s at height %d has error %v, and approval is %t", name, height, err, record.IsApproved())
	}
	if err != nil {
		return
	}
	var paidTotal, reversedTotal uint64
	for index, outcome := range report.Outcomes {
		switch outcome.Status {
		case payout.StatusPaid:
			paidTotal += report.Rows[index].Amount
		case payout.StatusReversed:
			reversedTotal += report.Rows[index].Amount
		default:
		}
	}
	if paidTotal != record.PaidTotal || reversedTotal != record.ReversedTotal {
		t.Errorf("%s has paid %d and reversed %d at height %d, expected %d and %d",
			name, paidTotal, reversedTotal, height, record.PaidTotal, record.ReversedTotal)
	}
	for index, output := range record.ListApproved() {
		if index >= len(report.Rows) || report.Rows[index].Output != output {
			t.Errorf("the report of %s at height %d lacks the row %v", name, height, output)
		}
	}
}

func checkAccountTable(t *testing.T, a *Archive, account uint32, states []recordedState) {
	table, err := a.BuildAccountTable(account, Period{1, a.Last.Header.Height})
	requireNoError(t, err)
	balanceColumn, balances := slices.Index(table.Header, "balance"), make(map[string]string)
	for row := range table.Rows {
		balances[row[0]] = row[balanceColumn]
	}
	balance := a.Currency.Format(apitest.OpeningBalance)
	for index, state := range states {
		if listed, isListed := balances[strconv.Itoa(index+1)]; isListed {
			balance = listed
		}
		if expected := a.Currency.Format(state.balances[account]); balance != expected {
			t.Fatalf("account %d has %s at height %d, expected %s", account, balance, index+1, expected)
		}
	}
}

func checkReports(t *testing.T, a *Archive, states []recordedState) {
	for index, state := range states {
		period := Period{1, uint64(index) + 1}
		sheet, balanceError := a.computeBalances(period.LastHeight)
		_, supplyError := a.ComputeSupply(period)
		_, tableError := a.BuildPayoutTable(period)
		requireNoError(t, errors.Join(balanceError, supplyError, tableError))
		if !slices.Equal(sheet.accounts, state.balances) {
			t.Errorf("the balances at height %d are %v, expected %v", period.LastHeight, sheet.accounts, state.balances)
		}
		for _, name := range randomPayoutNames {
			checkPayoutReport(t, a, name, state.payouts[identifier.DerivePayoutID(name)], period.LastHeight)
		}
	}
	for account := range uint32(randomAccountCount) {
		checkAccountTable(t, a, account, states)
	}
}

// Reports undo or replay blocks with rules of their own, which must agree with the ledger at every height.
func TestReportsOfRandomChainsMatchTheLedger(t *testing.T) {
	for seed := range *reportSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := &randomChain{Rand: rand.New(rand.NewPCG(seed, 0)), t: t}
				c.network = apitest.StartInFormat(t, randomAccountCount, chain.Format4)
				var states []recordedState
				recordStates := func() {
					state := recordedState{payouts: c.network.State.GetSystem().Payouts}
					for number := range uint32(randomAccountCount) {
						account, _ := c.network.State.GetAccount(number)
						state.balances = append(state.balances, account.Balance)
					}
					for uint64(len(states)) < c.network.State.GetSummary().Height {
						states = append(states, state)
					}
				}
				for index := range uint64(25) {
					if index == 12*(seed%3) {
						c.network.Upgrade()
						recordStates()
					}
					for range 1 + c.IntN(4) {
						c.submitRandom()
					}
					c.network.AdvanceBlocks(1)
					recordStates()
				}
				path := filepath.Join(t.TempDir(), "chain")
				exportChain(t, c.network, path)
				requireNoError(t, UseArchive(t.Context(), c.network.Genesis, path, func(a *Archive) error {
					checkReports(t, a, states)
					return nil
				}))
			})
		})
	}
}
