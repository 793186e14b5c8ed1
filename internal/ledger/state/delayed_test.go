package state

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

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
		f := newOfficeFixture(t, 1, 0)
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

// submitUndoneCorrection withholds a copy of a correction until that has been executed and undone.
func submitUndoneCorrection(t *testing.T, isOffline bool) ledger.Outcome {
	f := newFixture(t, 3, 100)
	original := approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 5)}
	corrected := approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 7), isOffline: isOffline}
	f.requireApproval(original, ledger.OutcomeConfirmed)
	first, second := f.signApproval(corrected), f.signApproval(corrected)
	f.requireApproval(corrected, ledger.OutcomeConfirmed)
	f.requireOutcomes(first[0], ledger.OutcomeApprovalChanged)
	f.requireApproval(original, ledger.OutcomeConfirmed)
	return f.commitBlock(second[0])[0].Outcomes[0]
}

func TestDelayedCorrectionIsRejectedAfterAnyLaterOne(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		if outcome := submitUndoneCorrection(t, isOffline); outcome != ledger.OutcomeApprovalChanged {
			t.Errorf("with isOffline %t the outcome is %q, expected %q", isOffline, outcome, ledger.OutcomeApprovalChanged)
		}
	}
}

// TestDelayedRoleChangesAndFreezesReplayAcrossUpgrades compares a validator that never restarts with one that loads a
// snapshot before every block.
func TestDelayedRoleChangesAndFreezesReplayAcrossUpgrades(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		protocol := chain.Protocol{Format: chain.Format(rapid.IntRange(1, 3).Draw(t, "format"))}
		f, key := newFormatFixture(t, protocol.Format, 1, 0), chain.Key(derivePublicKey(-9))
		var withheld []ledger.Transaction
		var lostRoles ledger.RoleSet
		for slot := range uint64(30) {
			role := rapid.SampledFrom([]ledger.RoleSet{ledger.RoleApprover, ledger.RoleRegistrar}).Draw(t, "role")
			signer := rapid.SampledFrom([]int{-1, -2, -9}).Draw(t, "signer")
			operation := rapid.IntRange(0, 9).Draw(t, "operation")
			switch {
			case operation < 4:
				kind := []ledger.Kind{ledger.KindFreeze, ledger.KindUnfreeze}[operation%2]
				withheld = append(withheld, f.signFreeze(kind, 0, deriveKey(signer)))
			case operation == 9 || protocol.Format == chain.Format1:
				protocol.Format = min(protocol.Format+chain.Format(rapid.IntRange(1, 2).Draw(t, "step")), chain.Format3)
			case operation < 8:
				withheld = append(withheld, f.signRoleChanges(ledger.RoleChange{Role: role, Key: key, Revoke: operation < 6}))
			default:
				roles := f.genesis.Roles
				if role == ledger.RoleApprover {
					roles.Approvers = append(slices.Clone(roles.Approvers), key)
				}
				protocol.Roles, protocol.RolesEpoch = &roles, protocol.RolesEpoch+1
			}
			f.setParent(slot, protocol)
			reloaded := *f
			reloaded.reloadSnapshot()

			withheld = rapid.Permutation(withheld).Draw(t, "order")
			count := rapid.IntRange(0, min(len(withheld), 2)).Draw(t, "count")
			execution := f.executeBatches(testMaxBodyBytes, f.checkTransactions(withheld[:count]...))
			withheld = withheld[count:]
			replayed, err := reloaded.state.Replay(execution.Height, execution.Body)
			requireNoError(t, err)
			requireEqualExecutions(t, replayed, execution)

			rolesBefore := f.state.GetSystem().Roles.FindRoles(key)
			for _, executed := range f.commitExecution(execution) {
				for _, change := range executed.RoleChanges {
					if !change.Revoke && lostRoles&change.Role != 0 && executed.Outcomes[0] == ledger.OutcomeConfirmed {
						t.Fatalf("the key regained the role %v at height %d", change.Role, execution.Height)
					}
				}
			}
			if protocol.Format >= chain.Format3 {
				lostRoles |= rolesBefore &^ f.state.GetSystem().Roles.FindRoles(key)
			}
		}
		// The office can still unfreeze and add staff.
		f.setParent(30, chain.Protocol{})
		f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, approverKeys[0]), ledger.OutcomeConfirmed)
		successor := ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(-10)}
		f.requireOutcomes(f.signRoleChanges(successor), ledger.OutcomeConfirmed)
	})
}

func TestOperatorsRestoreARoleThatTheApproversCannot(t *testing.T) {
	f := newFixture(t, 1, 0)
	grant := ledger.RoleChange{Role: ledger.RoleRegistrar, Key: ledger.GetPublicKey(registrarKey)}
	f.setParent(1, chain.Protocol{Roles: &chain.Roles{Approvers: f.genesis.Roles.Approvers}, RolesEpoch: 1})
	f.commitBlock()
	f.requireOutcomes(f.signRoleChanges(grant), ledger.OutcomeRetiredKey)
	f.setParent(2, chain.Protocol{Roles: &f.genesis.Roles, RolesEpoch: 2})
	f.commitBlock()
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 0, registrarKey), ledger.OutcomeConfirmed)
}

func TestRoleThatTheOperatorsRestoreRevivesNoSignature(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.commitBlock()
	freeze, issue := f.signFreeze(ledger.KindFreeze, 0, registrarKey), f.signOnline(buildIssue(5, distantSlot))
	for index, roles := range []*chain.Roles{{Approvers: f.genesis.Roles.Approvers}, &f.genesis.Roles} {
		f.setParent(uint64(index+1), chain.Protocol{Roles: roles, RolesEpoch: uint32(index + 1)})
		f.commitBlock()
	}
	f.reloadSnapshot()
	f.requireOutcomes(freeze, ledger.OutcomeRolesChanged)
	f.requireOutcomes(issue, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(9)}}), ledger.OutcomeConfirmed)
}

func TestDelayedProposalRestoresNoRoleLostInFormat2(t *testing.T) {
	for revoker, expected := range map[string]ledger.Outcome{
		"nobody": ledger.OutcomeConfirmed, "approvers": ledger.OutcomeRolesChanged, "stake": ledger.OutcomeRolesChanged,
	} {
		f := newFormatFixture(t, chain.Format2, 1, 0)
		grant := ledger.RoleChange{Role: ledger.RoleRegistrar, Key: ledger.GetPublicKey(registrarKey)}
		switch revoker {
		case "approvers":
			f.requireOutcomes(f.signRoleChanges(ledger.RoleChange{Role: grant.Role, Key: grant.Key, Revoke: true}), ledger.OutcomeConfirmed)
		case "stake":
			f.setParent(1, chain.Protocol{Format: chain.Format2, Roles: &chain.Roles{Approvers: f.genesis.Roles.Approvers}, RolesEpoch: 1})
			f.commitBlock()
		default:
			grant.Role = ledger.RoleAuditor
		}
		delayed := f.signRoleChanges(grant)
		f.setParent(1000, chain.Protocol{Format: chain.Format4})
		f.requireOutcomes(delayed, expected)
		f.requireOutcomes(f.signRoleChanges(ledger.RoleChange{Role: grant.Role, Key: derivePublicKey(-9)}), ledger.OutcomeConfirmed)
	}
}

// Release 0.3.0 signs no earlier source.
func TestCorrectionFromBeforeTheUpgradeCannotChangeTheSource(t *testing.T) {
	f, week := newFormatFixture(t, chain.Format3, 3, 100), approval{name: "week", payers: []uint32{0}, rows: buildRows(2, 5)}
	f.requireApproval(week, ledger.OutcomeConfirmed)
	week.rows = buildRows(2, 7)
	sameSource := f.signApproval(week)
	week.source = 1
	otherSource := f.signApproval(week)
	f.setParent(1000, chain.Protocol{})
	f.requireOutcomes(otherSource[0], ledger.OutcomeApprovalChanged)
	f.requireOutcomes(sameSource[0], ledger.OutcomeConfirmed)
	f.requireBalances(93, 100)
}

func TestRevokedPayerGetsNoRefundUntilItsAccountIsFrozen(t *testing.T) {
	f, payer := newOfficeFixture(t, 5, 100), ledger.RoleChange{Role: ledger.RolePayer, Key: derivePublicKey(0)}
	week := approval{name: "week", payers: []uint32{1}, rows: buildRows(2, 5, 3, 5, 4, 5), isOffline: true}
	f.requireOutcomes(f.signRoleChanges(payer), ledger.OutcomeConfirmed)
	f.requireApproval(week, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signRelease("week", 1, 2, 5), ledger.OutcomeConfirmed)
	payer.Revoke, week.rows = true, week.rows[1:2]
	f.requireOutcomes(f.signRoleChanges(payer), ledger.OutcomeConfirmed)
	f.requireApproval(week, ledger.OutcomeRevokedPayer)
	f.requireOutcomes(f.signClosure("week"), ledger.OutcomeRevokedPayer)
	f.requireOutcomes(f.signReversal("week", 2, 0, 5), ledger.OutcomeRevokedPayer)
	f.requireBalances(85, 100, 105)
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 0, registrarKey), ledger.OutcomeConfirmed)
	f.requireApproval(week, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signClosure("week"), ledger.OutcomeConfirmed)
	f.requireBalances(95)
}

// This is a documented limit: registrars and approvers sign the same freezes and unfreezes.
func TestUnfreezeOfAPromotedRegistrarLiftsOnlyAFreezeThatItKnew(t *testing.T) {
	f, key := newOfficeFixture(t, 2, 0), chain.Key(ledger.GetPublicKey(registrarKey))
	f.commitBlock(f.signFreeze(ledger.KindFreeze, 0, registrarKey), f.signFreeze(ledger.KindFreeze, 1, registrarKey))
	first, second := f.signFreeze(ledger.KindUnfreeze, 0, registrarKey), f.signFreeze(ledger.KindUnfreeze, 1, registrarKey)
	f.commitBlock(f.signRoleChanges(
		ledger.RoleChange{Role: ledger.RoleRegistrar, Key: key, Revoke: true},
		ledger.RoleChange{Role: ledger.RoleApprover, Key: key},
	), f.signFreeze(ledger.KindFreeze, 1, approverKeys[0]))
	f.requireOutcomes(first, ledger.OutcomeConfirmed)
	f.requireOutcomes(second, ledger.OutcomeFrozenLater)
}

func TestDelayedCorrectionDoesNotRestoreAnEarlierSource(t *testing.T) {
	f := newFixture(t, 3, 100)
	week := approval{name: "week", payers: []uint32{0}, rows: buildRows(2, 5)}
	f.requireApproval(week, ledger.OutcomeConfirmed)
	withheld := f.signApproval(week)
	week.source = 1
	f.requireApproval(week, ledger.OutcomeConfirmed)
	f.requireOutcomes(withheld[0], ledger.OutcomeApprovalChanged)
	if source := f.getPayout("week").Source; source != week.source {
		t.Errorf("source is account %d, expected %d", source, week.source)
	}
}

// Only the validators' answers keep the registrar from enrolling such a key, and nothing proves that they are complete.
func TestLimitKeyReplacedInFormat1GetsAnAccountAgain(t *testing.T) {
	f := newFormatFixture(t, chain.Format1, 1, 0)
	keys := [][32]byte{derivePublicKey(0), derivePublicKey(9)}
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Keys: keys}), ledger.OutcomeConfirmed)
	f.setParent(1, chain.Protocol{})
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: keys[:1]}), ledger.OutcomeConfirmed)
}
