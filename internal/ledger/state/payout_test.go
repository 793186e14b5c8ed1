package state

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// approval describes a KindFundPayout. Its base is the payout's current state.
type approval struct {
	name, repeats string // repeats holds names, separated by commas
	source        uint32
	payers        []uint32
	rows          []ledger.Output
	isOffline     bool
}

func (f *fixture) getPayout(name string) *system.Payout {
	return f.state.GetSystem().Payouts[ledger.DerivePayoutID(name)]
}

// signApproval returns one transaction per row.
func (f *fixture) signApproval(a approval) (transactions []ledger.Transaction) {
	f.saltCount++
	revision := ledger.Revision{
		Name: a.name, Digest: system.ComputeApprovalDigest(a.payers, a.rows),
		TransactionCount: uint16(len(a.rows)),
	}
	for name := range strings.FieldsFuncSeq(a.repeats, func(character rune) bool { return character == ',' }) {
		revision.Repeats = append(revision.Repeats, ledger.DerivePayoutID(name))
	}
	if current := f.getPayout(a.name); current.IsApproved() {
		revision.Base = system.ComputeApprovalDigest(current.Payers, current.ListApproved())
		if f.state.next.protocol.Format >= chain.Format4 && current.IsFunded() {
			revision.Base = system.BindSource(revision.Base, current.Source)
		}
		if a.isOffline {
			revision.BaseSalt = f.findLatestSalt(a.name)
		}
	}
	for index := range a.rows {
		revision.TransactionIndex = uint16(index)
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindFundPayout, Salt: [8]byte{byte(f.saltCount), byte(f.saltCount >> 8)}, ExpirySlot: distantSlot,
			Account: a.source, Payout: ledger.DerivePayoutID(a.name), Payers: a.payers, Outputs: a.rows[index : index+1],
			Revision: &revision,
		}
		if !a.isOffline && f.state.next.protocol.Format >= chain.Format4 {
			contents.KnownHeight = f.state.GetSummary().Height
		}
		transaction, err := contents.Sign(f.genesis.ID(), approverKeys...)
		requireNoError(f.t, err)
		if transactions = append(transactions, transaction); f.approvalSalts == nil {
			f.approvalSalts = make(map[chain.Hash][8]byte)
		}
		f.approvalSalts[transaction.ComputeID()] = contents.Salt
	}
	return transactions
}

// findLatestSalt returns the salt of the last KindFundPayout that the ledger has accepted for the payout with name.
func (f *fixture) findLatestSalt(name string) [8]byte {
	isRejected := make(map[[8]byte]bool)
	for _, record := range slices.Backward(f.state.GetSystem().Records) {
		salt := f.approvalSalts[record.ID]
		isRejected[salt] = isRejected[salt] || len(record.Outcomes) > 0
		if record.Payout == ledger.DerivePayoutID(name) && record.Kind == ledger.KindFundPayout && !isRejected[salt] {
			return salt
		}
	}
	return [8]byte{}
}

// requireApproval executes a, and compares the outcome of its last transaction.
func (f *fixture) requireApproval(a approval, expected ledger.Outcome) {
	f.t.Helper()
	transactions := f.signApproval(a)
	f.commitBlock(transactions[1:]...)
	f.reloadSnapshot()
	f.requireOutcomes(transactions[0], expected)
	f.reloadSnapshot()
}

func (f *fixture) signRelease(name string, payer uint32, values ...uint64) ledger.Transaction {
	return f.signNext(ledger.UnsignedTransaction{
		Kind: ledger.KindPayout, Account: payer, Payout: ledger.DerivePayoutID(name), Outputs: buildRows(values...),
	})
}

func (f *fixture) signClosure(name string) ledger.Transaction {
	return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: ledger.DerivePayoutID(name)})
}

func (f *fixture) signReversal(name string, recipient, target uint32, amount uint64) ledger.Transaction {
	return f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindReversePayout, ExpirySlot: distantSlot, Payout: ledger.DerivePayoutID(name),
		Account: recipient, Outputs: []ledger.Output{{Recipient: target, Amount: amount}},
	})
}

func TestPayoutMoneyMovesOnlyThroughItsPayout(t *testing.T) {
	const confirmed, payer = ledger.OutcomeConfirmed, 1
	f := newFixture(t, 5, 0)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: buildRows(0, 100)}))
	week := approval{name: "week", payers: []uint32{payer}, rows: buildRows(2, 20, 3, 50, 4, 31)}
	f.requireApproval(week, ledger.OutcomeInsufficientFunds)
	f.requireOutcomes(f.signRelease("week", payer, 2, 20), ledger.OutcomeUnknownPayout)
	week.rows = buildRows(2, 20, 3, 50, 4, 10)
	f.requireApproval(week, confirmed)
	f.requireBalances(20, 0, 0, 0, 0)

	f.requireOutcomes(f.signPayment(payer, buildRows(2, 20)...), ledger.OutcomeInsufficientFunds)
	f.requireOutcomes(f.signRelease("week", payer, 2, 20, 2, 20, 3, 51), confirmed, ledger.OutcomeAlreadyPaid, ledger.OutcomeNotApproved)
	f.requireOutcomes(f.signRelease("week", 0, 3, 50), ledger.OutcomeNotPayer)
	f.requireBalances(20, 0, 20, 0, 0)

	week.rows = buildRows(2, 20, 3, 71, 4, 10)
	f.requireApproval(week, ledger.OutcomeInsufficientFunds)
	week.rows = buildRows(3, 5, 4, 10)
	f.requireApproval(week, confirmed)
	f.requireBalances(65, 0, 20, 0, 0)

	f.commitBlock(f.signFreeze(ledger.KindFreeze, 4, registrarKey))
	f.requireOutcomes(f.signRelease("week", payer, 3, 5, 4, 10), confirmed, ledger.OutcomeRecipientFrozen)
	f.commitBlock(f.signFreeze(ledger.KindFreeze, payer, registrarKey), f.signFreeze(ledger.KindUnfreeze, 4, registrarKey))
	f.requireOutcomes(f.signRelease("week", payer, 4, 10), ledger.OutcomeSenderFrozen)
	f.commitBlock(f.signFreeze(ledger.KindUnfreeze, payer, registrarKey), f.signFreeze(ledger.KindFreeze, 0, registrarKey))
	f.requireOutcomes(f.signClosure("week"), confirmed)
	f.requireOutcomes(f.signClosure("week"), ledger.OutcomePayoutClosed)
	f.requireBalances(75, 0, 20, 5, 0)

	// The payer's own money buys anything, also at the amount of a row.
	f.commitBlock(f.signPayment(2, buildRows(payer, 5)...))
	f.requireOutcomes(f.signPayment(payer, buildRows(3, 5)...), confirmed)
}

func TestApprovalMustAcknowledgeThePayoutThatItRepeats(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeRepeatsEarlier
	f := newFixture(t, 9, 1000)
	rows := buildRows(1, 5, 2, 5, 3, 5)
	for _, step := range []struct {
		name, repeats string
		rows          []ledger.Output
		expected      ledger.Outcome
	}{
		{"w01", "", rows, confirmed},
		{"w01 final", "", rows, rejected},
		{"w01 final", "unknown", rows, rejected},
		{"one row changed", "", buildRows(1, 5, 2, 5, 3, 6), rejected},
		{"part", "", rows[:1], rejected},
		{"more rows", "", buildRows(1, 5, 2, 5, 3, 5, 4, 5, 5, 5, 6, 5, 7, 5), rejected},
		{"W1", "", buildRows(1, 6), rejected},
		{"one equal row", "", buildRows(1, 5, 2, 7, 3, 7), rejected},
		{"other amounts", "", buildRows(1, 7, 2, 7, 3, 7), confirmed},
		{"w02", "w01", rows, confirmed},
		{"second clerk", "w01", rows, rejected},
		{"w03", "w02", rows, confirmed},
		{"withdrawn", "", buildRows(8, 1), confirmed},
	} {
		f.requireApproval(approval{name: step.name, repeats: step.repeats, payers: []uint32{0}, rows: step.rows}, step.expected)
	}
	f.commitBlock(f.signRelease("w03", 0, 1, 5, 2, 5))
	f.commitBlock(f.signClosure("w03"), f.signClosure("withdrawn"))
	f.requireApproval(approval{name: "after closure", repeats: "w02", payers: []uint32{0}, rows: rows}, rejected)
	f.requireApproval(approval{name: "unpaid", payers: []uint32{0}, rows: buildRows(8, 1)}, confirmed)

	// Two clerks approve at once: under two names, and under one name.
	for index, names := range [][2]string{{"a", "b"}, {"c", "c"}} {
		first := f.signApproval(approval{name: names[0], payers: []uint32{0}, rows: buildRows(7, uint64(50+index))})
		second := f.signApproval(approval{name: names[1], payers: []uint32{0}, rows: buildRows(7, uint64(50+index))})
		executed := f.commitBlock(first[0], second[0])
		if executed[0].Outcomes[0] != confirmed || executed[1].Outcomes[0] == confirmed {
			t.Errorf("%q have the outcomes %q and %q", names, executed[0].Outcomes, executed[1].Outcomes)
		}
	}
}

func TestEqualRedemptionsDoNotBothExecute(t *testing.T) {
	f := newFormatFixture(t, chain.Format3, 2, 100)
	signChange := func(kind ledger.Kind, repeatSlot, account, amount uint64) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{
			Kind: kind, ExpirySlot: distantSlot, RepeatSlot: repeatSlot, Outputs: buildRows(account, amount),
		})
	}
	f.setParent(20, chain.Protocol{Format: chain.Format3})
	f.commitBlock(signChange(ledger.KindRedeem, 10, 0, 30), signChange(ledger.KindRedeem, 11, 0, 30))
	f.reloadSnapshot()
	f.requireOutcomes(signChange(ledger.KindRedeem, 21, 0, 30), ledger.OutcomeRepeatsEarlier)
	f.requireBalances(70, 100)
	f.requireOutcomes(signChange(ledger.KindRedeem, 22, 0, 30), ledger.OutcomeConfirmed)
	f.requireOutcomes(signChange(ledger.KindRedeem, 1, 1, 30), ledger.OutcomeConfirmed)
	// A rejected redemption does not count.
	f.requireOutcomes(signChange(ledger.KindRedeem, 1, 0, 60), ledger.OutcomeInsufficientFunds)
	f.requireOutcomes(signChange(ledger.KindIssue, 1, 0, 30), ledger.OutcomeConfirmed)
	f.requireOutcomes(signChange(ledger.KindIssue, 1, 0, 30), ledger.OutcomeRepeatsEarlier)
	f.requireOutcomes(signChange(ledger.KindRedeem, 1, 0, 60), ledger.OutcomeConfirmed)
}

func TestOpenPayoutSurvivesTheUpgradeAndPaysNoRowTwice(t *testing.T) {
	const confirmed = ledger.OutcomeConfirmed
	for _, format := range []chain.Format{chain.Format1, chain.Format2} {
		f := newFormatFixture(t, format, 5, 100)
		for name, rows := range map[string][]ledger.Output{"open": buildRows(2, 10, 3, 20, 4, 30), "closed": buildRows(2, 1)} {
			f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{
				Kind: ledger.KindApprovePayout, Payout: ledger.DerivePayoutID(name), Payers: []uint32{0, 1}, Outputs: rows,
			}))
		}
		f.commitBlock(f.signRelease("open", 0, 2, 10), f.signRelease("closed", 0, 2, 1))
		f.commitBlock(f.signClosure("closed"))
		f.setParent(1000, chain.Protocol{})
		f.commitBlock()
		f.reloadSnapshot()
		f.requireBalances(89, 100, 111, 100, 100)

		f.requireOutcomes(f.signRelease("open", 1, 2, 10, 3, 20), ledger.OutcomeAlreadyPaid, confirmed)
		f.requireOutcomes(f.signPayment(1, buildRows(2, 10, 4, 30)...), ledger.OutcomeNeedsPayout, ledger.OutcomeNeedsPayout)
		f.requireOutcomes(f.signPayment(1, buildRows(2, 10)...), ledger.OutcomeNeedsPayout)
		f.requireOutcomes(f.signPayment(1, buildRows(2, 1)...), confirmed)
		f.requireApproval(approval{name: "again", payers: []uint32{0}, rows: buildRows(2, 10, 3, 20)}, ledger.OutcomeRepeatsEarlier)
		f.requireApproval(approval{name: "open", payers: []uint32{1}, rows: buildRows(4, 3)}, confirmed)
		f.requireOutcomes(f.signRelease("open", 1, 4, 3), confirmed)
		f.requireOutcomes(f.signClosure("open"), confirmed)
		f.reloadSnapshot()
		f.requireOutcomes(f.signPayment(0, buildRows(3, 20)...), ledger.OutcomeNeedsPayout)
		f.requireBalances(89, 76, 112, 120, 103)
		f.requireApproval(approval{name: "next", repeats: "open", payers: []uint32{1}, rows: buildRows(2, 10, 3, 20)}, confirmed)
		f.requireBalances(59, 76)
	}
}

// TestPayoutsConserveMoney interleaves approvals of every format with payments, reversals, closures and the upgrade to format 5.
func TestPayoutsConserveMoney(t *testing.T) {
	const accountCount, openingBalance = 5, 20
	rapid.Check(t, func(t *rapid.T) {
		f, names := newFormat4Fixture(t, accountCount, openingBalance), []string{"a", "b"}
		drawAccount := func() uint32 { return rapid.Uint32Range(0, accountCount-1).Draw(t, "account") }
		drawAmount := func() uint64 { return rapid.SampledFrom([]uint64{3, 9}).Draw(t, "amount") }
		upgradeStep := rapid.IntRange(1, 40).Draw(t, "upgradeStep")
		var pending []ledger.Transaction
		for step := range 40 {
			if step == upgradeStep {
				f.setParent(0, chain.Protocol{Format: chain.Format5, FormatHeight: uint64(step + 1)})
			}
			name := rapid.SampledFrom(names).Draw(t, "name")
			rows := buildRows(2, drawAmount(), 3+uint64(drawAccount()), drawAmount())
			switch operation := rapid.IntRange(0, 19).Draw(t, "operation"); {
			case operation < 7:
				repeats := rapid.SampledFrom(names).Draw(t, "repeats")
				pending = append(pending, f.signApproval(approval{name, repeats, drawAccount(), []uint32{0}, rows, false})...)
			case operation < 14:
				pending = append(pending, f.signRelease(name, 0, 2, 3, 2, 9, 3, 3, 3, 9, 4, drawAmount()))
			case operation < 18:
				pending = append(pending, f.signReversal(name, 2, drawAccount(), drawAmount()))
			case operation < 19:
				pending = append(pending, f.signClosure(name))
			case step < upgradeStep:
				pending = append(pending, f.signUnsigned(ledger.UnsignedTransaction{
					Kind: ledger.KindApprovePayout, Payout: ledger.DerivePayoutID(name), Payers: []uint32{0}, Outputs: rows,
				}))
			}
			count := len(pending) - rapid.IntRange(0, min(len(pending), 2)).Draw(t, "delayed")
			f.commitBlock(pending[:count]...)
			pending = slices.Clone(pending[count:])
			f.reloadSnapshot()
			total := f.state.GetSystem().SumPayoutBalances()
			for number := range uint32(accountCount) {
				account, _ := f.state.GetAccount(number)
				total += min(account.Balance, ledger.MaxAmount)
			}
			if total != accountCount*openingBalance {
				t.Fatalf("accounts and payouts hold %d, expected %d", total, accountCount*openingBalance)
			}
			for _, payout := range f.state.GetSystem().Payouts {
				_, expected := payout.SumUnpaid()
				if payout.Closed || !payout.IsFunded() {
					expected = 0
				}
				if payout.Balance != expected {
					t.Fatalf("payout %+v has balance %d, expected %d", payout.PayoutSummary, payout.Balance, expected)
				}
			}
		}
	})
}

func TestCorrectionWithAnotherSourceRefundsTheFirst(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		f, week := newFixture(t, 4, 100), approval{name: "week", payers: []uint32{2}, rows: buildRows(3, 30)}
		f.requireApproval(week, ledger.OutcomeConfirmed)
		week.source, week.rows = 1, buildRows(3, 101)
		expectedRefund := system.Transfer{Change: 30}
		if payer := (ledger.RoleChange{Role: ledger.RolePayer, Key: derivePublicKey(0)}); isRevoked {
			f.commitBlock(f.signRoleChanges(payer))
			payer.Revoke, expectedRefund.Change = true, 0
			f.commitBlock(f.signRoleChanges(payer))
		} else {
			f.requireApproval(week, ledger.OutcomeInsufficientFunds)
		}
		f.requireBalances(70, 100)
		week.rows = buildRows(3, 40)
		f.requireApproval(week, ledger.OutcomeConfirmed)
		f.requireBalances(uint64(70+expectedRefund.Change), uint64(90-expectedRefund.Change))
		if log := f.state.GetSystem().Records; log[len(log)-1].Refund != expectedRefund {
			t.Errorf("record is %+v, expected the refund %+v", log[len(log)-1], expectedRefund)
		}
	}
}
