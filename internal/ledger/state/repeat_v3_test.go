package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// These tests pin the thresholds by which blocks of format 3 are replayed.

func TestFormat3CorrectionMustAcknowledgeThePayoutThatItStartsToRepeat(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeRepeatsEarlier
	f, north := newFormatFixture(t, chain.Format3, 9, 1000), buildRows(1, 5, 2, 5, 3, 5)
	for _, step := range []struct {
		name, repeats string
		rows          []ledger.Output
		expected      ledger.Outcome
	}{
		{"north", "", north, confirmed},
		{"south", "", buildRows(4, 5, 5, 5, 6, 5, 7, 5), confirmed},
		{"south", "", north, rejected},
		{"south", "", buildRows(1, 5, 4, 5, 5, 5, 6, 5, 7, 5), rejected},
		{"south", "", buildRows(4, 6, 5, 5, 8, 5), confirmed},
		{"south", "north", north, rejected},
		{"south", "north", buildRows(1, 5, 4, 6, 5, 5, 8, 5), confirmed},
		{"next", "north", north, confirmed},
		// The approvers of these already know the repetition.
		{"next", "", buildRows(1, 5, 2, 5, 3, 6), confirmed},
		{"next", "", north, confirmed},
	} {
		next := approval{name: step.name, repeats: step.repeats, payers: []uint32{0}, rows: step.rows}
		f.requireApproval(next, step.expected)
	}
	f.requireBalances(949)
}

// Two clerks repeat one payout: one by a correction of an older payout, and the other under a new name.
func TestFormat3ApprovalMustAcknowledgeACorrectionThatRepeatsTheSamePayout(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeRepeatsEarlier
	for _, format := range []chain.Format{chain.Format2, chain.Format3} {
		f, payers, rows := newFormatFixture(t, format, 9, 1000), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5)
		older := approval{name: "older", payers: payers, rows: buildRows(4, 5)}
		if format == chain.Format2 {
			f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, older.name, older.rows))
			f.setParent(1000, chain.Protocol{Format: chain.Format3})
		} else {
			f.requireApproval(older, confirmed)
		}
		f.requireApproval(approval{name: "week", payers: payers, rows: rows}, confirmed)
		f.requireApproval(approval{name: "older", repeats: "week", payers: payers, rows: rows}, rejected)
		f.requireApproval(approval{name: "new", repeats: "week", payers: payers, rows: rows}, confirmed)
		next := approval{name: "next", repeats: "week", payers: payers, rows: rows}
		f.requireApproval(next, rejected)
		// An ordinary correction does not change which payout is the latest.
		f.requireApproval(approval{name: "week", payers: payers, rows: buildRows(1, 5, 2, 5, 3, 6)}, confirmed)
		next.repeats = "new"
		f.requireApproval(next, confirmed)
	}
}

// Half of the present rows and half of the added ones equal the week's, and together they are most of the file.
func TestFormat3CorrectionDoesNotBecomeARepetitionInTwoHalves(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeRepeatsEarlier
	f, payers, rows := newFormatFixture(t, chain.Format3, 9, 1000), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5, 4, 5, 7, 5, 8, 5)
	f.requireApproval(approval{name: "week", payers: payers, rows: rows[:4]}, confirmed)
	f.requireApproval(approval{name: "south", payers: payers, rows: rows}, rejected)
	f.requireApproval(approval{name: "south", payers: payers, rows: buildRows(1, 5, 2, 5, 5, 5, 6, 5)}, confirmed)
	f.requireApproval(approval{name: "south", payers: payers, rows: rows}, rejected)
	f.requireApproval(approval{name: "south", payers: payers, rows: buildRows(1, 5, 2, 5, 7, 5, 8, 5)}, confirmed)
}

// Without its other rows the payout would pass for an acknowledged repetition, and then take the week's file.
func TestFormat3WithdrawalOfRowsAcknowledgesNoRepetition(t *testing.T) {
	for _, isWithdrawn := range []bool{false, true} {
		t.Run(fmt.Sprint("withdrawn ", isWithdrawn), func(t *testing.T) {
			f, payers, rows := newFormatFixture(t, chain.Format3, 9, 1000), []uint32{0}, buildRows(1, 5, 2, 5, 3, 5, 4, 5, 5, 5, 6, 5)
			f.requireApproval(approval{name: "week", payers: payers, rows: rows[:4]}, ledger.OutcomeConfirmed)
			f.requireApproval(approval{name: "south", payers: payers, rows: rows[2:]}, ledger.OutcomeConfirmed)
			if isWithdrawn {
				f.commitBlock(f.signApproval(approval{name: "south", payers: payers, rows: rows[2:4]})...)
			}
			f.requireApproval(approval{name: "south", payers: payers, rows: rows[:4]}, ledger.OutcomeRepeatsEarlier)
		})
	}
}

// The root is the one that 518807f computes.
func TestFormat3ApprovalsKeepTheirRoots(t *testing.T) {
	const expected = "80547f7828d29c06c88c62ec5e707020bf4ec1e26e36c2e5b5a61590f5e49d68"
	f, random := newFormatFixture(t, chain.Format3, 9, 1_000_000), rand.New(rand.NewPCG(3, 3))
	for step := range 1500 {
		drawName := func() string { return fmt.Sprint([]string{"w", "w", "W0"}[random.IntN(3)], step/20+random.IntN(3)) }
		var rows []ledger.Output
		for recipient := range uint32(8) {
			if random.IntN(2) == 0 || recipient == 7 && len(rows) == 0 {
				rows = append(rows, ledger.Output{Recipient: recipient + 1, Amount: uint64(1 + step/100*2 + random.IntN(5)/4)})
			}
		}
		switch operation, name := random.IntN(20), drawName(); {
		case operation < 13:
			f.commitBlock(f.signApproval(approval{name: name, repeats: drawName(), payers: []uint32{0}, rows: rows})...)
		case operation < 17:
			f.commitBlock(f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: ledger.DerivePayoutID(name), Outputs: rows}))
		case operation < 19:
			f.commitBlock(f.signReversal(name, rows[0].Recipient, 0, rows[0].Amount))
		default:
			f.commitBlock(f.signClosure(name))
		}
	}
	if actual := f.state.GetSummary().SystemRoot.String(); actual != expected {
		t.Errorf("SystemRoot is %s, expected %s", actual, expected)
	}
}
