package state

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// signOldApproval returns an approval of format 1 or 2, which moves no money.
func (f *fixture) signOldApproval(kind ledger.Kind, name string, rows []ledger.Output) ledger.Transaction {
	contents := ledger.UnsignedTransaction{
		Kind: kind, Payout: ledger.DerivePayoutID(name), Payers: []uint32{0}, Outputs: rows,
	}
	if kind == ledger.KindRevisePayout {
		contents.ExpirySlot = distantSlot
		contents.Revision = &ledger.Revision{Name: name, Digest: chain.Hash{1}, TransactionCount: 1}
	}
	return f.signUnsigned(contents)
}

// The proposal was signed before the upgrade, and the office has since approved its file again.
func TestOldProposalDoesNotRepeatAFundedPayout(t *testing.T) {
	for _, kind := range []ledger.Kind{ledger.KindApprovePayout, ledger.KindRevisePayout} {
		f, rows := newFormat4Fixture(t, 3, 100), buildRows(1, 5)
		f.requireApproval(approval{name: "week 5 again", payers: []uint32{0}, rows: rows}, ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signOldApproval(kind, "other", buildRows(2, 5)), ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signOldApproval(kind, "other, next week", buildRows(2, 6)), ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signOldApproval(kind, "week 5", rows), ledger.OutcomeRepeatsEarlier)
		f.reloadSnapshot()
		f.requireOutcomes(f.signRelease("week 5", 0, 1, 5), ledger.OutcomeUnknownPayout)
	}
}

// Two clerks approved one file under two names, and only the first proposal executed before the upgrade.
func TestOldProposalDoesNotRepeatAnUnfundedPayout(t *testing.T) {
	for _, kind := range []ledger.Kind{ledger.KindApprovePayout, ledger.KindRevisePayout} {
		for format, expected := range map[chain.Format]ledger.Outcome{chain.Format3: ledger.OutcomeConfirmed, chain.Format4: ledger.OutcomeRepeatsEarlier} {
			f, rows := newFormatFixture(t, chain.Format2, 3, 100), buildRows(1, 5)
			f.requireOutcomes(f.signOldApproval(kind, "week", rows), ledger.OutcomeConfirmed)
			f.setParent(1000, chain.Protocol{Format: format})
			f.requireOutcomes(f.signOldApproval(kind, "final", rows), expected)
		}
	}
}

func TestApprovalMustNameTheLatestPayoutFromBeforeTheUpgrade(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		f, rows := newFormatFixture(t, chain.Format2, 3, 100), buildRows(1, 5)
		for _, name := range names {
			f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, name, rows))
			f.requireOutcomes(f.signRelease(name, 0, 1, 5), ledger.OutcomeConfirmed)
		}
		f.setParent(1000, chain.Protocol{})
		next := approval{name: "next", repeats: names[0], payers: []uint32{0}, rows: rows}
		f.requireApproval(next, ledger.OutcomeRepeatsEarlier)
		next.repeats = names[1]
		f.requireApproval(next, ledger.OutcomeConfirmed)
	}
}

// Two clerks sign offline during a halt. A record of the first block after it has the slot in which the halt began.
func TestEqualIssuesOfAHaltDoNotBothExecute(t *testing.T) {
	for blockCount := range 9 {
		f := newFormatFixture(t, chain.Format3, 1, 0)
		signIssue := func(repeatSlot uint64) ledger.Transaction {
			return f.signUnsigned(ledger.UnsignedTransaction{
				Kind: ledger.KindIssue, ExpirySlot: distantSlot, RepeatSlot: repeatSlot, Outputs: buildRows(0, 30),
			})
		}
		f.setParent(20, chain.Protocol{Format: chain.Format3})
		pending := []ledger.Transaction{signIssue(50), signIssue(60)}
		for block := range blockCount {
			f.commitBlock(pending[:len(pending)-1]...)
			pending = pending[len(pending)-1:]
			f.setParent(100+uint64(block), chain.Protocol{Format: chain.Format3})
		}
		f.commitBlock(pending...)
		f.requireBalances(30)
		f.setParent(110, chain.Protocol{Format: chain.Format3})
		f.requireOutcomes(signIssue(111), ledger.OutcomeConfirmed)
	}
}

// The payer holds the money of a payout from before the upgrade, and sends its first file without the name.
func TestSupersededListOfAnOldPayoutPaysNoRow(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeNeedsPayout
	f := newFormatFixture(t, chain.Format2, 4, 100)
	f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, "week", buildRows(1, 5, 2, 6)))
	f.setParent(1000, chain.Protocol{Format: chain.Format5})
	f.requireOutcomes(f.signRelease("week", 0, 1, 5, 2, 6), confirmed, confirmed)
	superseded := buildRows(1, 5, 2, 60, 3, 1)
	f.requireOutcomes(f.signPayment(0, superseded...), rejected, rejected, confirmed)
	f.requireOrder(newList(1, 1, 5, 2, 60, 3, 1), rejected, rejected, confirmed)
	// These are two payments that the wallet has merged.
	f.requireOrder(testOrder{
		Kind: ledger.KindPayment, Outputs: buildRows(1, 5, 2, 3),
		Orders: []ledger.OrderPart{{ID: ledger.OrderID{2}, RowCount: 1}, {ID: ledger.OrderID{3}, RowCount: 1}},
	}, rejected, confirmed)
	// This list has no row of the payout.
	f.requireOrder(newList(4, 1, 1, 2, 1), confirmed, confirmed)
}

// Two clerks repeat the first week. Between their approvals, a correction adds the row of another payout to that week.
func TestCorrectionDoesNotMakeAPayoutCoverItsRepetition(t *testing.T) {
	const confirmed = ledger.OutcomeConfirmed
	for _, isCorrected := range []bool{false, true} {
		f, payers, rows := newFixture(t, 9, 1000), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5)
		f.requireApproval(approval{name: "other", payers: payers, rows: buildRows(4, 5)}, confirmed)
		f.requireApproval(approval{name: "week", payers: payers, rows: rows}, confirmed)
		f.requireApproval(approval{name: "next", repeats: "week", payers: payers, rows: rows}, confirmed)
		if isCorrected {
			added := approval{name: "week", repeats: "other", payers: payers, rows: buildRows(1, 5, 2, 5, 3, 5, 4, 5)}
			f.commitBlock(f.signApproval(added)...)
		}
		again := approval{name: "next again", repeats: "week", payers: payers, rows: rows}
		f.requireApproval(again, ledger.OutcomeRepeatsEarlier)
	}
}

// The approvers name a payout that is later than the first approval of the repeated one, but not than its rows.
func TestApprovalMustNameAPayoutThatItRepeats(t *testing.T) {
	const confirmed = ledger.OutcomeConfirmed
	f, payers, rows := newFixture(t, 9, 1000), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5)
	f.requireApproval(approval{name: "older", payers: payers, rows: buildRows(4, 5)}, confirmed)
	f.requireApproval(approval{name: "unrelated", payers: payers, rows: buildRows(5, 5)}, confirmed)
	f.requireApproval(approval{name: "older", payers: payers, rows: rows}, confirmed)
	next := approval{name: "next", repeats: "unrelated", payers: payers, rows: rows}
	f.requireApproval(next, ledger.OutcomeRepeatsEarlier)
	next.repeats = "older"
	f.requireApproval(next, confirmed)
}

// The proposal was signed before the upgrade, and the office has since made an equal one.
func TestOldProposalDoesNotRepeatAnIssueOrRedemption(t *testing.T) {
	for _, kind := range []ledger.Kind{ledger.KindIssue, ledger.KindRedeem} {
		for _, expirySlot := range []uint64{0, distantSlot} {
			f := newFormatFixture(t, chain.Format2, 1, 100)
			signChange := func(expirySlot, repeatSlot, amount uint64) ledger.Transaction {
				return f.signUnsigned(ledger.UnsignedTransaction{
					Kind: kind, ExpirySlot: expirySlot, RepeatSlot: repeatSlot, Outputs: buildRows(0, amount),
				})
			}
			equal, other := signChange(expirySlot, 0, 30), signChange(expirySlot, 0, 20)
			f.setParent(1000, chain.Protocol{Format: chain.Format4})
			f.requireOutcomes(signChange(distantSlot, 1000, 30), ledger.OutcomeConfirmed)
			f.requireOutcomes(other, ledger.OutcomeConfirmed)
			f.requireOutcomes(equal, ledger.OutcomeRepeatsEarlier)
		}
	}
}

// One person gets a second payment of the week's amount. The week's file is then approved under that payout's name.
func TestSmallRepetitionDoesNotAcknowledgeTheWholeFile(t *testing.T) {
	const confirmed = ledger.OutcomeConfirmed
	f, payers, rows := newFixture(t, 9, 1000), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5, 4, 5)
	f.requireApproval(approval{name: "week", payers: payers, rows: rows}, confirmed)
	f.requireApproval(approval{name: "extra", repeats: "week", payers: payers, rows: buildRows(1, 5)}, confirmed)
	f.requireApproval(approval{name: "extra", payers: payers, rows: rows}, ledger.OutcomeRepeatsEarlier)
	f.requireApproval(approval{name: "extra", payers: payers, rows: buildRows(1, 5, 5, 5, 6, 5, 7, 5)}, confirmed)
}

// A payout has paid 2 of its 5 rows and can pay no other. Approving the whole file again would pay those 2 twice.
func TestApprovalMustAcknowledgeAPayoutThatEndedPartlyPaid(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeRepeatsEarlier
	rows := buildRows(1, 5, 2, 5, 3, 5, 4, 5, 5, 5)
	for _, ending := range []string{"none", "closure", "closure in format 2", "reversals"} {
		t.Run(ending, func(t *testing.T) {
			f := newFixture(t, 6, 100)
			if ending == "closure in format 2" {
				f = newFormatFixture(t, chain.Format2, 6, 100)
				f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, "week", rows))
			} else {
				f.requireApproval(approval{name: "week", payers: []uint32{0}, rows: rows}, confirmed)
			}
			f.commitBlock(f.signRelease("week", 0, 1, 5, 2, 5))
			if ending == "reversals" {
				f.commitBlock(f.signRelease("week", 0, 3, 5, 4, 5, 5, 5))
				for _, row := range rows[2:] {
					f.requireOutcomes(f.signReversal("week", row.Recipient, 0, row.Amount), confirmed)
				}
			} else if ending != "none" {
				f.requireOutcomes(f.signClosure("week"), confirmed)
			}
			f.setParent(1, chain.Protocol{})

			f.requireApproval(approval{name: "again", payers: []uint32{0}, rows: rows}, rejected)
			if f.getPayout("week").Closed {
				f.requireApproval(approval{name: "remainder", payers: []uint32{0}, rows: rows[2:]}, confirmed)
				f.requireApproval(approval{name: "remainder", payers: []uint32{0}, rows: rows}, rejected)
				f.requireOutcomes(f.signClosure("remainder"), confirmed)
			}
			f.requireApproval(approval{name: "next", repeats: "week", payers: []uint32{0}, rows: rows}, confirmed)
		})
	}
}

// A correction is not compared with a payout that its present rows repeat, so reversed rows must count as repeated.
func TestReversedRowDoesNotLetACorrectionRepeatAnotherPayout(t *testing.T) {
	for _, isReversed := range []bool{false, true} {
		f := newFixture(t, 3, 100)
		f.requireApproval(approval{name: "first", payers: []uint32{0}, rows: buildRows(1, 5)}, ledger.OutcomeConfirmed)
		f.commitBlock(f.signRelease("first", 0, 1, 5))
		if isReversed {
			f.requireOutcomes(f.signReversal("first", 1, 0, 5), ledger.OutcomeConfirmed)
		}
		for _, name := range []string{"second", "first"} {
			f.commitBlock(f.signApproval(approval{name: name, payers: []uint32{0}, rows: buildRows(1, 5, 2, 5)})...)
			f.commitBlock(f.signRelease(name, 0, 2, 5))
		}
		if account, _ := f.state.GetAccount(2); account.Balance != 105 {
			t.Errorf("with isReversed %t the balance is %d, expected 105", isReversed, account.Balance)
		}
	}
}

// TestRandomPayoutsRepeatNothingUnacknowledged approves parts of one file, never with Revision.Repeats. No two
// payouts may then pay one row, or in format 3 only if they share at most half of their rows.
func TestRandomPayoutsRepeatNothingUnacknowledged(t *testing.T) {
	const rowCount = 4
	rapid.Check(t, func(t *rapid.T) {
		format := rapid.SampledFrom([]chain.Format{chain.Format3, chain.Format4}).Draw(t, "format")
		f, names := newFormatFixture(t, format, 1+rowCount, 1000), []string{"a", "b", "c"}
		var pending []ledger.Transaction
		for range 30 {
			name := rapid.SampledFrom(names).Draw(t, "name")
			first := rapid.Uint64Range(1, rowCount).Draw(t, "first")
			switch operation := rapid.IntRange(0, 9).Draw(t, "operation"); {
			case operation < 4:
				rows := buildRows(1, 5, 2, 5, 3, 5, 4, 5)[first-1 : rapid.Uint64Range(first, rowCount).Draw(t, "last")]
				pending = append(pending, f.signApproval(approval{name: name, payers: []uint32{0}, rows: rows})...)
			case operation < 8:
				pending = append(pending, f.signRelease(name, 0, first, 5))
			case operation < 9:
				pending = append(pending, f.signReversal(name, uint32(first), 0, 5))
			default:
				pending = append(pending, f.signClosure(name))
			}
			count := max(len(pending)-rapid.SampledFrom([]int{0, 0, 0, 1}).Draw(t, "delayed"), 0)
			f.commitBlock(pending[:count]...)
			pending = slices.Clone(pending[count:])
			for index, name := range names {
				requireNoRepeatedPayment(t, format, f.getPayout(name), f.getPayout(names[(index+1)%len(names)]))
			}
		}
	})
}

func requireNoRepeatedPayment(t *rapid.T, format chain.Format, first, second *system.Payout) {
	if !first.IsApproved() || !second.IsApproved() {
		return
	}
	var sharedCount, paidTwiceCount uint64
	for recipient, row := range first.ListRows() {
		other := second.GetRow(recipient)
		if other.Amount == row.Amount {
			sharedCount++
		}
		if other == row && row.Paid && !row.Reversed {
			paidTwiceCount++
		}
	}
	if paidTwiceCount > 0 && (format >= chain.Format4 || 2*sharedCount > min(first.ApprovedCount, second.ApprovedCount)) {
		t.Fatalf("%q and %q share %d rows and both paid %d", first.Name, second.Name, sharedCount, paidTwiceCount)
	}
}

// A payout pays one row and is closed. Its file is approved under a new name, possibly with that row's amount changed.
func TestApprovalMustAcknowledgeAClosedPayoutThatPaidAnotherAmount(t *testing.T) {
	for _, amount := range []uint64{5, 6} {
		t.Run(fmt.Sprint("amount ", amount), func(t *testing.T) {
			f, payers, rows := newFixture(t, 5, 100), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5, 4, 5)
			f.requireApproval(approval{name: "week", payers: payers, rows: rows}, ledger.OutcomeConfirmed)
			f.requireOutcomes(f.signRelease("week", 0, 1, 5), ledger.OutcomeConfirmed)
			f.requireOutcomes(f.signClosure("week"), ledger.OutcomeConfirmed)

			rows[0].Amount = amount
			f.requireApproval(approval{name: "again", payers: payers, rows: rows}, ledger.OutcomeRepeatsEarlier)
			f.requireApproval(approval{name: "again", payers: payers, rows: rows[1:]}, ledger.OutcomeConfirmed)
			f.requireApproval(approval{name: "again", payers: payers, rows: rows}, ledger.OutcomeRepeatsEarlier)
		})
	}
}

// An approval that names a payout is delayed, and meanwhile a new or an older payout gets most of its rows.
func TestNamedPayoutCoversNoLaterRowsOfAnother(t *testing.T) {
	for _, name := range []string{"new", "older"} {
		for _, isOffline := range []bool{false, true} {
			f, payers, rows := newFixture(t, 6, 100), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5, 4, 5)
			f.requireApproval(approval{name: "older", payers: payers, rows: buildRows(5, 5)}, ledger.OutcomeConfirmed)
			f.requireApproval(approval{name: "named", payers: payers, rows: rows[:1]}, ledger.OutcomeConfirmed)
			delayed := f.signApproval(approval{name: "delayed", repeats: "named", payers: payers, rows: rows, isOffline: isOffline})
			f.requireApproval(approval{name: name, payers: payers, rows: rows[1:]}, ledger.OutcomeConfirmed)
			if f.commitBlock(delayed...); f.getPayout("delayed").IsApproved() {
				t.Errorf("with isOffline %t, the delayed payout repeats the rows that %q got after its signatures", isOffline, name)
			}
		}
	}
}

func TestOfflineApprovalsRepeatAWeeklyPayout(t *testing.T) {
	f, week := newFormat4Fixture(t, 2, 100), approval{payers: []uint32{0}, rows: buildRows(1, 5), isOffline: true}
	for _, name := range []string{"first", "second", "third"} {
		week.name, week.repeats = name, week.name
		f.requireApproval(week, ledger.OutcomeConfirmed)
		f.requireApproval(week, ledger.OutcomeConfirmed) // A correction.
	}
}

// The office records of formats 1 and 2 have no amount.
func TestOpenIssueOfFormat2DoesNotExecuteAfterAnEqualOne(t *testing.T) {
	for _, format := range []chain.Format{chain.Format1, chain.Format2} {
		for _, kind := range []ledger.Kind{ledger.KindIssue, ledger.KindRedeem} {
			f, contents := newFormatFixture(t, format, 1, 100), ledger.UnsignedTransaction{Kind: kind, Outputs: buildRows(0, 30)}
			first, second := f.signUnsigned(contents), f.signUnsigned(contents)
			f.requireOutcomes(first, ledger.OutcomeConfirmed)
			f.setParent(1000, chain.Protocol{Format: chain.Format4})
			f.requireOutcomes(second, ledger.OutcomeMayRepeat)
			f.reloadSnapshot()
			contents.ExpirySlot = distantSlot
			f.requireOutcomes(f.signUnsigned(contents), ledger.OutcomeMayRepeat)
			if kind == ledger.KindRedeem {
				contents.RepeatSlot = 1
				f.requireOutcomes(f.signUnsigned(contents), ledger.OutcomeMayRepeat)
			}
			f.requireOutcomes(f.signOnline(contents), ledger.OutcomeConfirmed)
		}
	}
}

func TestOpenIssueOfFormat2ExecutesIfNoIssueWasConfirmed(t *testing.T) {
	f := newFormatFixture(t, chain.Format2, 1, 100)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindRedeem, Outputs: buildRows(0, 30)}), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: buildRows(9, 30)}), ledger.OutcomeUnknownAccount)
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(f.signUnsigned(buildIssue(30, distantSlot)), ledger.OutcomeConfirmed)
}

func TestApprovalMustAcknowledgeAPayoutToTheSameAccountsAtOtherAmounts(t *testing.T) {
	buildApproval := func(name string, firstAccount, rowCount uint32, amount uint64) approval {
		result := approval{name: name, payers: []uint32{0}}
		for offset := range rowCount {
			result.rows = append(result.rows, ledger.Output{Recipient: firstAccount + offset, Amount: amount})
		}
		return result
	}
	for format, expected := range map[chain.Format]ledger.Outcome{chain.Format5: ledger.OutcomeConfirmed, chain.Format6: ledger.OutcomeRepeatsEarlier} {
		f := newFormatFixture(t, format, 30, 1000)
		f.requireApproval(buildApproval("food", 1, 20, 1), ledger.OutcomeConfirmed)
		f.requireApproval(buildApproval("shelter", 6, 20, 2), ledger.OutcomeConfirmed)
		f.requireApproval(buildApproval("new rate", 1, 16, 3), expected)
		named := buildApproval("next week", 1, 20, 4)
		if named.repeats = "food"; format == chain.Format6 {
			f.requireApproval(named, ledger.OutcomeConfirmed)
		}
	}
}
