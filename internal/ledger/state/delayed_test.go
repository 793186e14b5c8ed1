package state

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// In these tests a validator withholds a signed office transaction, and submits it after the office has moved on.

func TestUnfreezeFromBeforeTheUpgradeLiftsNoFreeze(t *testing.T) {
	for _, format := range []chain.Format{chain.Format1, chain.Format2} {
		f := newFormatFixture(t, format, 1, 0)
		signUnfreeze := func() ledger.Transaction { return f.signFreeze(ledger.KindUnfreeze, 0, registrarKey) }
		f.commitBlock(f.signFreeze(ledger.KindFreeze, 0, registrarKey))
		beforeReload, afterReload := signUnfreeze(), signUnfreeze()
		f.requireOutcomes(signUnfreeze(), ledger.OutcomeConfirmed) // The blocks of earlier formats replay unchanged.
		f.commitBlock(f.signFreeze(ledger.KindFreeze, 0, registrarKey))

		f.setParent(1000, chain.Protocol{})
		f.commitBlock(beforeReload)
		f.reloadSnapshot()
		f.commitBlock(afterReload)
		if account, _ := f.state.GetAccount(0); !account.Frozen {
			t.Errorf("an unfreeze of format %d lifted a later freeze", format)
		}
		f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, approverKeys[0]), ledger.OutcomeConfirmed)
	}
}

func TestDelayedProposalDoesNotRestoreARevokedRole(t *testing.T) {
	for format, expected := range map[chain.Format]ledger.Outcome{
		chain.Format2: ledger.OutcomeConfirmed, chain.Format3: ledger.OutcomeRetiredKey,
	} {
		f := newFormatFixture(t, format, 1, 0)
		grant := ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(-9)}
		revocation := ledger.RoleChange{Role: grant.Role, Key: grant.Key, Revoke: true}
		beforeReload, afterReload := f.signRoleChanges(grant), f.signRoleChanges(grant)
		f.requireOutcomes(f.signRoleChanges(grant), ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signRoleChanges(revocation), ledger.OutcomeConfirmed)
		f.requireOutcomes(beforeReload, expected)
		if format == chain.Format3 {
			f.reloadSnapshot()
			f.requireOutcomes(afterReload, expected)
		}
		// The key can still get another role, and an account.
		f.requireOutcomes(f.signRoleChanges(ledger.RoleChange{Role: ledger.RoleAuditor, Key: grant.Key}), ledger.OutcomeConfirmed)
		enrolment := ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{grant.Key}}
		f.requireOutcomes(f.signUnsigned(enrolment), ledger.OutcomeConfirmed)
	}
}

func TestSignaturesOfARevokedApproverStayVoid(t *testing.T) {
	for _, revoker := range []string{"nobody", "approvers", "stake"} {
		f := newFixture(t, 1, 0)
		grant := ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(-9)}
		f.commitBlock(f.signRoleChanges(grant))
		issue := ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: buildRows(0, 5)}
		withheld, expected := f.signUnsigned(issue, approverKeys[0], deriveKey(-9)), uint64(0)
		switch revoker {
		case "approvers":
			f.commitBlock(f.signRoleChanges(ledger.RoleChange{Role: grant.Role, Key: grant.Key, Revoke: true}))
		case "stake":
			f.setParent(1, chain.Protocol{Roles: &f.genesis.Roles, RolesEpoch: 1})
			f.commitBlock()
		default:
			expected = 5
		}
		f.commitBlock(f.signRoleChanges(grant))
		f.commitBlock(withheld)
		if account, _ := f.state.GetAccount(0); account.Balance != expected {
			t.Errorf("after a revocation by %s the balance is %d, expected %d", revoker, account.Balance, expected)
		}
	}
}

// This is a documented limit: a correction signs the rows that it replaces, and not their history.
func TestDelayedCorrectionExecutesOnlyOnTheRowsThatItReplaces(t *testing.T) {
	f := newFixture(t, 3, 100)
	original := approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 5)}
	corrected := approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 7)}
	f.requireApproval(original, ledger.OutcomeConfirmed)
	first, second := f.signApproval(corrected), f.signApproval(corrected)
	f.requireApproval(corrected, ledger.OutcomeConfirmed)
	f.requireOutcomes(first[0], ledger.OutcomeApprovalChanged)
	f.requireApproval(original, ledger.OutcomeConfirmed)
	f.requireOutcomes(second[0], ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signRelease("week", 0, 1, 5, 1, 7, 1, 7),
		ledger.OutcomeNotApproved, ledger.OutcomeConfirmed, ledger.OutcomeAlreadyPaid)
	f.requireBalances(93, 107)
}
