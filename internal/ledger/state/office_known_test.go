package state

import (
	"fmt"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// findConfirmation commits transactions, and returns an error if the ledger confirms one of their rows.
func (f *fixture) findConfirmation(transactions ...ledger.Transaction) error {
	for _, executed := range f.commitBlock(transactions...) {
		if slices.Contains(executed.Outcomes, ledger.OutcomeConfirmed) {
			return fmt.Errorf("the outcomes of the %v are %v, expected a rejection", executed.Kind, executed.Outcomes)
		}
	}
	return nil
}

func (f *fixture) payFirstWeek() {
	f.commitBlock(f.signApproval(approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 5, 2, 6)})...)
	f.requireOutcomes(f.signRelease("week", 0, 1, 5, 2, 6), ledger.OutcomeConfirmed, ledger.OutcomeConfirmed)
}

func TestKnownIssueHalfOfAPaidFileIsApprovedAgainUnderANewName(t *testing.T) {
	f := newFixture(t, 4, 100)
	f.payFirstWeek()
	knownissue.ExpectFailure(t, f.findConfirmation(f.signApproval(approval{name: "final", payers: []uint32{0}, rows: buildRows(1, 5, 3, 6)})...))
}

// evictPaidWeek pays rows as "week", and closes so many payouts that its rows are deleted.
func (f *fixture) evictPaidWeek(rows []ledger.Output) {
	f.requireApproval(approval{name: "week", payers: []uint32{0}, rows: rows}, ledger.OutcomeConfirmed)
	for _, row := range rows {
		f.requireOutcomes(f.signRelease("week", 0, uint64(row.Recipient), row.Amount), ledger.OutcomeConfirmed)
	}
	f.requireOutcomes(f.signClosure("week"), ledger.OutcomeConfirmed)
	for index := range 256 {
		name := fmt.Sprint("other ", index)
		f.commitBlock(f.signApproval(approval{name: name, payers: []uint32{0}, rows: buildRows(0, 1)})...)
		f.requireOutcomes(f.signClosure(name), ledger.OutcomeConfirmed)
	}
}

func TestPaidFileIsRecognisedAfter256Closures(t *testing.T) {
	f := newFixture(t, 51, 1000)
	var rows []ledger.Output
	for recipient := range uint32(50) {
		rows = append(rows, ledger.Output{Recipient: recipient + 1, Amount: 5})
	}
	if f.evictPaidWeek(rows); len(f.getPayout("week").ListApproved()) > 0 {
		t.Fatal("the payout still has its rows")
	}
	f.requireApproval(approval{name: "final", payers: []uint32{0}, rows: rows[20:]}, ledger.OutcomeRepeatsEarlier)
	f.requireApproval(approval{name: "next", repeats: "week", payers: []uint32{0}, rows: rows}, ledger.OutcomeConfirmed)
}

func TestKnownIssuePartOfAPayoutIsForgottenAfter256Closures(t *testing.T) {
	f := newFixture(t, 4, 100)
	f.evictPaidWeek(buildRows(1, 5, 2, 6))
	knownissue.ExpectFailure(t, f.findConfirmation(f.signApproval(approval{name: "final", payers: []uint32{0}, rows: buildRows(1, 5)})...))
}

func TestKnownIssuePayerOfAnUnfundedPayoutSendsASupersededRowAlone(t *testing.T) {
	f := newFormatFixture(t, chain.Format2, 4, 100)
	f.commitBlock(f.signOldApproval(ledger.KindRevisePayout, "week", buildRows(2, 6)))
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(f.signRelease("week", 0, 2, 6), ledger.OutcomeConfirmed)
	knownissue.ExpectFailure(t, f.findConfirmation(f.signPayment(0, buildRows(2, 60)...)))
}

func TestKnownIssueRoleThatTheOperatorsRestoreRevivesItsSignatures(t *testing.T) {
	f := newFixture(t, 1, 0)
	freeze := f.signFreeze(ledger.KindFreeze, 0, registrarKey)
	for index, roles := range []*chain.Roles{{Approvers: f.genesis.Roles.Approvers}, &f.genesis.Roles} {
		f.setParent(uint64(index+1), chain.Protocol{Roles: roles, RolesEpoch: uint32(index + 1)})
		f.commitBlock()
	}
	knownissue.ExpectFailure(t, f.findConfirmation(freeze))
}

func TestKnownIssueDelayedProposalRestoresARoleLostInFormat2(t *testing.T) {
	f, grant := newFormatFixture(t, chain.Format2, 1, 0), ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(-9)}
	delayed := f.signRoleChanges(grant)
	f.requireOutcomes(f.signRoleChanges(grant), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signRoleChanges(ledger.RoleChange{Role: grant.Role, Key: grant.Key, Revoke: true}), ledger.OutcomeConfirmed)
	f.setParent(1000, chain.Protocol{})
	knownissue.ExpectFailure(t, f.findConfirmation(delayed))
}
