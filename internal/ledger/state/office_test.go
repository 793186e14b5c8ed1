package state

import (
	"cmp"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

const distantSlot = 1 << 30

func buildRows(values ...uint64) (outputs []ledger.Output) {
	for pair := range slices.Chunk(values, 2) {
		outputs = append(outputs, ledger.Output{Recipient: uint32(pair[0]), Amount: pair[1]})
	}
	return outputs
}

// signRevision returns one transaction per row.
func (f *fixture) signRevision(base chain.Hash, payers []uint32, rows []ledger.Output) (digest chain.Hash, transactions []ledger.Transaction) {
	f.saltCount++
	digest = system.ComputeApprovalDigest(payers, rows)
	for index := range rows {
		contents := ledger.UnsignedTransaction{
			Kind: ledger.KindRevisePayout, Salt: [8]byte{byte(f.saltCount)}, ExpirySlot: distantSlot, Payers: payers, Outputs: rows[index : index+1],
			Revision: &ledger.Revision{Base: base, Digest: digest, TransactionIndex: uint16(index), TransactionCount: uint16(len(rows))},
		}
		transaction, err := contents.Sign(f.genesis.ID(), approverKeys...)
		requireNoError(f.t, err)
		transactions = append(transactions, transaction)
	}
	return digest, transactions
}

func (f *fixture) signPayoutRows(payer uint32, values ...uint64) ledger.Transaction {
	return f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Account: payer, Outputs: buildRows(values...)})
}

// reloadSnapshot continues from a snapshot, which must have the same roots.
func (f *fixture) reloadSnapshot() {
	f.t.Helper()
	loaded, err := DecodeSnapshot(f.genesis, f.state.EncodeSnapshot())
	requireNoError(f.t, err)
	if loaded.GetSummary() != f.state.GetSummary() {
		f.t.Fatalf("snapshot has %+v, expected %+v", loaded.GetSummary(), f.state.GetSummary())
	}
	loaded.next, f.state = f.state.next, loaded
}

// setParent sets the slot of the last block, and the protocol of the next.
func (f *fixture) setParent(slot uint64, protocol chain.Protocol) {
	defaultFormat := chain.CurrentFormat
	if f.state.next.protocol.Format == chain.Format4 { // Such a test signs forms that no later format admits.
		defaultFormat = chain.Format4
	}
	protocol.Format, protocol.Parameters = cmp.Or(protocol.Format, defaultFormat), new(chain.GetDefaultParameters(""))
	f.state.SetParent(chain.Header{Slot: slot}, &chain.Roster{Protocol: protocol})
}

func TestRevisionReplacesUnpaidRowsAndPayersAtomically(t *testing.T) {
	f := newFormat4Fixture(t, 6, 1000)
	first, transactions := f.signRevision(chain.Hash{}, []uint32{0, 1}, buildRows(2, 10, 3, 90, 4, 40))
	f.commitBlock(transactions...)
	f.requireOutcomes(f.signPayoutRows(0, 2, 10), ledger.OutcomeConfirmed)

	// The correction withdraws payer 1 and row 4, lowers row 3, and tries to raise the paid row 2.
	_, transactions = f.signRevision(first, []uint32{0}, buildRows(2, 11, 3, 9, 5, 50))
	f.requireOutcomes(transactions[0], ledger.OutcomeAlreadyPaid)
	f.requireOutcomes(transactions[2], ledger.OutcomeConfirmed)
	f.reloadSnapshot()
	f.requireOutcomes(f.signPayoutRows(0, 5, 50), ledger.OutcomeNotApproved)
	f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions[1])) // A discarded execution changes nothing.
	f.requireOutcomes(transactions[1], ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signPayoutRows(1, 3, 9), ledger.OutcomeNotPayer)
	f.requireOutcomes(f.signPayoutRows(0, 4, 40, 3, 90, 2, 11, 3, 9, 5, 50),
		ledger.OutcomeNotApproved, ledger.OutcomeNotApproved, ledger.OutcomePaidOtherAmount, ledger.OutcomeConfirmed, ledger.OutcomeConfirmed)
	f.requireBalances(931, 1000, 1010, 1009, 1000, 1050)

	// Neither an approval that ignores the correction nor one of format 1 brings the withdrawn row back.
	for _, base := range []chain.Hash{{}, first} {
		_, transactions = f.signRevision(base, []uint32{1}, buildRows(4, 40))
		f.requireOutcomes(transactions[0], ledger.OutcomeApprovalChanged)
	}
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{1}, Outputs: buildRows(4, 40)}), ledger.OutcomeApprovalChanged)
	if record := f.state.GetSystem().Payouts[ledger.PayoutID{}]; record.ApprovedCount != 3 || record.ApprovedTotal != 69 || record.PaidTotal != 69 {
		t.Fatalf("summary is %+v", record.PayoutSummary)
	}
	f.reloadSnapshot()
}

func TestApprovedRowCannotBePaidWithoutItsPayout(t *testing.T) {
	f := newFormat4Fixture(t, 5, 100)
	_, transactions := f.signRevision(chain.Hash{}, []uint32{0}, buildRows(2, 10, 3, 20))
	executed := f.commitBlock(append(transactions, f.signPayment(0, buildRows(2, 10)...))...)
	if outcome := executed[2].Outcomes[0]; outcome != ledger.OutcomeNeedsPayout {
		t.Fatalf("in the approval's block the outcome is %q", outcome)
	}
	f.requireOutcomes(f.signPayoutRows(0, 2, 10), ledger.OutcomeConfirmed)
	f.reloadSnapshot()
	f.requireOutcomes(f.signPayment(0, buildRows(2, 10, 3, 20, 3, 1, 4, 10)...),
		ledger.OutcomeNeedsPayout, ledger.OutcomeNeedsPayout, ledger.OutcomeNeedsPayout, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signPayment(0, buildRows(3, 1)...), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signPayment(1, buildRows(2, 10)...), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: ledger.PayoutID{1}}), ledger.OutcomeUnknownPayout)
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout}), ledger.OutcomeConfirmed)
	for range 2 {
		f.requireOutcomes(f.signPayment(0, buildRows(2, 10, 3, 20, 3, 1)...), ledger.OutcomeNeedsPayout, ledger.OutcomeNeedsPayout, ledger.OutcomeConfirmed)
		f.reloadSnapshot()
	}
	next := ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payout: ledger.PayoutID{2}, Payers: []uint32{0}, Outputs: buildRows(3, 20)}
	f.requireOutcomes(f.signUnsigned(next), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signNext(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Payout: next.Payout, Outputs: next.Outputs}), ledger.OutcomeConfirmed)
}

func TestRemovedPayerCannotPayARowWithoutItsPayout(t *testing.T) {
	f := newFormat4Fixture(t, 4, 100)
	var base chain.Hash
	for _, payers := range [][]uint32{{0, 1}, {0}, {0, 1}, {2}, {0}} {
		digest, transactions := f.signRevision(base, payers, buildRows(3, 10))
		f.requireOutcomes(transactions[0], ledger.OutcomeConfirmed)
		f.reloadSnapshot()
		f.requireOutcomes(f.signPayment(1, buildRows(3, 10)...), ledger.OutcomeNeedsPayout)
		f.requireOutcomes(f.signPayment(1, buildRows(3, 1)...), ledger.OutcomeConfirmed)
		list := f.signPayment(1, buildRows(3, 10, 3, 1, 2, 1)...)
		f.requireOutcomes(list, ledger.OutcomeNeedsPayout, ledger.OutcomeNeedsPayout, ledger.OutcomeConfirmed)
		base = digest
	}
}

func TestPayoutClosedInFormat1CannotBePaidAgainAsAList(t *testing.T) {
	f := newFormatFixture(t, chain.Format1, 3, 100)
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{0}, Outputs: buildRows(1, 5, 2, 6)}), f.signPayoutRows(0, 1, 5, 2, 6))
	f.commitBlock(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout}))
	f.setParent(1000, chain.Protocol{Format: chain.Format2})
	f.requireOutcomes(f.signPayment(0, buildRows(1, 5, 2, 6)...), ledger.OutcomeListNeedsPayout, ledger.OutcomeListNeedsPayout)
	f.requireOutcomes(f.signPayment(0, buildRows(1, 1)...), ledger.OutcomeConfirmed)
	f.requireBalances(88, 106, 106)
}

func TestReversalTakesBackOnePaidRowOnce(t *testing.T) {
	f := newFormat4Fixture(t, 4, 100)
	digest, transactions := f.signRevision(chain.Hash{}, []uint32{0}, buildRows(1, 90, 2, 5))
	f.commitBlock(transactions...)
	signReversal := func(recipient uint32, amount uint64) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReversePayout, ExpirySlot: distantSlot, Account: recipient, Outputs: buildRows(0, amount)})
	}
	f.commitBlock(f.signPayoutRows(0, 1, 90), f.signPayment(1, buildRows(3, 150)...))
	f.requireOutcomes(signReversal(2, 5), ledger.OutcomeNotPaid)
	f.requireOutcomes(signReversal(1, 40), ledger.OutcomeNotPaid)
	f.requireOutcomes(signReversal(1, 90), ledger.OutcomeInsufficientFunds)
	f.commitBlock(f.signPayment(3, buildRows(1, 150)...))
	f.requireOutcomes(signReversal(1, 90), ledger.OutcomeConfirmed)
	f.requireOutcomes(signReversal(1, 90), ledger.OutcomeNotPaid)
	f.requireBalances(100, 100, 100, 100)
	if received := f.fetchHistory(deriveKey(0), ledger.Query{Kind: ledger.QueryReceived}).Received; len(received) != 1 || received[0].Sender != ledger.IssuerAccount {
		t.Fatalf("the payer received %+v", received)
	}
	f.reloadSnapshot()

	// The row stays reversed through another correction, until its amount changes.
	digest, transactions = f.signRevision(digest, []uint32{0}, buildRows(1, 90))
	f.commitBlock(transactions...)
	f.requireOutcomes(f.signPayoutRows(0, 1, 90), ledger.OutcomeNotApproved)
	_, transactions = f.signRevision(digest, []uint32{0}, buildRows(1, 9))
	f.commitBlock(transactions...)
	f.requireOutcomes(f.signPayoutRows(0, 1, 9, 1, 9), ledger.OutcomeConfirmed, ledger.OutcomeAlreadyPaid)
}

func TestRetiredKeyNeverGetsAnAccount(t *testing.T) {
	f := newOfficeFixture(t, 2, 0)
	signReplacement := func(account uint32, current, next int) ledger.Transaction {
		return f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Account: account, Keys: [][32]byte{derivePublicKey(current), derivePublicKey(next)}})
	}
	f.requireOutcomes(signReplacement(0, 0, 7), ledger.OutcomeConfirmed)
	f.reloadSnapshot()
	f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindEnrol, Keys: [][32]byte{derivePublicKey(0), derivePublicKey(8)}}), ledger.OutcomeRetiredKey, ledger.OutcomeConfirmed)
	f.requireOutcomes(signReplacement(1, 1, 0), ledger.OutcomeRetiredKey)
	f.reloadSnapshot()
}

func (f *fixture) signRoleChanges(changes ...ledger.RoleChange) ledger.Transaction {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindChangeRoles, ExpirySlot: distantSlot, RoleChanges: changes}
	if f.state.next.protocol.Format >= chain.Format4 {
		return f.signOnline(contents)
	}
	return f.signUnsigned(contents)
}

func (f *fixture) signFreeze(kind ledger.Kind, account uint32, key ed25519.PrivateKey) ledger.Transaction {
	contents := ledger.UnsignedTransaction{
		Kind: kind, Account: account, BindsSigner: f.state.next.protocol.Format >= chain.Format3,
	}
	if contents.BindsSigner && kind == ledger.KindUnfreeze || f.state.next.protocol.Format >= chain.Format4 {
		contents.KnownHeight = f.state.GetSummary().Height
	}
	return f.signUnsigned(contents, key)
}

func TestUnfreezeLiftsOnlyAFreezeThatItsSignerKnew(t *testing.T) {
	for _, format := range []chain.Format{chain.Format4, chain.Format5} {
		f := newFormatFixture(t, format, 2, 0)
		f.commitBlock()
		signUnfreeze := func() ledger.Transaction { return f.signFreeze(ledger.KindUnfreeze, 0, approverKeys[0]) }
		f.commitBlock(f.signFreeze(ledger.KindFreeze, 0, registrarKey))
		control, beforeReload, afterReload := signUnfreeze(), signUnfreeze(), signUnfreeze()
		f.commitBlock(f.signFreeze(ledger.KindFreeze, 1, registrarKey))
		f.requireOutcomes(control, ledger.OutcomeConfirmed)

		f.commitBlock(f.signFreeze(ledger.KindFreeze, 0, registrarKey))
		f.requireOutcomes(beforeReload, ledger.OutcomeFrozenLater)
		f.reloadSnapshot()
		f.requireOutcomes(afterReload, ledger.OutcomeFrozenLater)
		if format == chain.Format4 { // It admits an unfreeze without a KnownHeight.
			f.requireOutcomes(f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindUnfreeze}), ledger.OutcomeFrozenLater)
		}

		// Within one block, the freeze prevails.
		f.commitBlock(signUnfreeze(), f.signFreeze(ledger.KindFreeze, 0, registrarKey))
		if account, _ := f.state.GetAccount(0); !account.Frozen {
			t.Fatal("the account is not frozen")
		}
		f.requireOutcomes(signUnfreeze(), ledger.OutcomeConfirmed)
	}
}

func TestRegistrarCannotOverrideAnApproverOrFreezeTheOffice(t *testing.T) {
	f := newOfficeFixture(t, 2, 0)
	f.requireOutcomes(f.signRoleChanges(ledger.RoleChange{Role: ledger.RolePayer, Key: derivePublicKey(1)}), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 1, registrarKey), ledger.OutcomeApproverNeeded)
	for _, step := range []struct {
		kind     ledger.Kind
		key      ed25519.PrivateKey
		expected ledger.Outcome
	}{
		{ledger.KindFreeze, registrarKey, 0}, {ledger.KindUnfreeze, registrarKey, 0}, {ledger.KindFreeze, registrarKey, 0},
		{ledger.KindFreeze, approverKeys[0], 0}, {ledger.KindFreeze, registrarKey, 0}, {ledger.KindUnfreeze, registrarKey, ledger.OutcomeApproverNeeded},
		{ledger.KindUnfreeze, approverKeys[1], 0}, {ledger.KindFreeze, registrarKey, 0}, {ledger.KindUnfreeze, registrarKey, 0},
	} {
		f.requireOutcomes(f.signFreeze(step.kind, 0, step.key), step.expected)
		if account, _ := f.state.GetAccount(0); account.Frozen != (step.kind == ledger.KindFreeze || step.expected != 0) {
			t.Fatalf("after %v, frozen is %t", step.kind, account.Frozen)
		}
		f.reloadSnapshot()
	}
}

// The validator that receives an approver's freeze passes its unsigned bytes to a registrar, which signs them too.
func TestRegistrarCannotTakeTheIDOfAnApproversFreeze(t *testing.T) {
	for _, format := range []chain.Format{chain.Format4, chain.Format5} {
		f := newFormatFixture(t, format, 2, 100)
		f.commitBlock()
		byApprover := f.signFreeze(ledger.KindFreeze, 0, approverKeys[0])
		contents, err := byApprover.Decode()
		requireNoError(t, err)
		byRegistrar, err := contents.Sign(f.genesis.ID(), registrarKey)
		requireNoError(t, err)
		f.requireOutcomes(byRegistrar, ledger.OutcomeConfirmed)
		f.commitBlock(byApprover)

		index, isExecuted := f.state.FindRecord(byApprover.ComputeID())
		if !isExecuted || len(f.state.GetSystem().Records[index].Outcomes) > 0 {
			t.Fatal("expected a confirmed record for the approver's transaction ID")
		}
		f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, registrarKey), ledger.OutcomeApproverNeeded)
		if executed := f.commitBlock(byApprover, byRegistrar); len(executed) > 0 {
			t.Errorf("%d transactions executed twice", len(executed))
		}
		if format == chain.Format4 {
			// An ID that any registrar could take has no more than a registrar's authority.
			unbound := f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindUnfreeze}, approverKeys[0])
			f.requireOutcomes(unbound, ledger.OutcomeApproverNeeded)
		}
	}
}

func TestRoleChangesApplyFromTheNextBlock(t *testing.T) {
	f := newOfficeFixture(t, 1, 0)
	revoke := func(role ledger.RoleSet, key ed25519.PrivateKey) ledger.RoleChange {
		return ledger.RoleChange{Role: role, Key: ledger.GetPublicKey(key), Revoke: true}
	}
	add := ledger.RoleChange{Role: ledger.RoleRegistrar, Key: derivePublicKey(9)}
	f.requireOutcomes(f.signRoleChanges(add, revoke(ledger.RoleApprover, approverKeys[0])), ledger.OutcomeTooFewApprovers)
	f.requireOutcomes(f.signRoleChanges(revoke(ledger.RoleAuditor, registrarKey)), ledger.OutcomeRoleNotHeld)
	f.requireOutcomes(f.signRoleChanges(ledger.RoleChange{Role: ledger.RoleApprover}), ledger.OutcomeInvalidKey)

	checkedBefore := f.checkTransactions(f.signFreeze(ledger.KindFreeze, 0, registrarKey))
	replacement, flood := f.signRoleChanges(add, revoke(ledger.RoleRegistrar, registrarKey)), []ledger.Transaction(nil)
	for range 20 {
		flood = append(flood, f.signFreeze(ledger.KindUnfreeze, 0, registrarKey))
	}
	f.commitExecution(f.executeBatches(2*len(replacement), f.checkTransactions(append(flood, replacement)...)))
	if executed := f.commitExecution(f.executeBatches(testMaxBodyBytes, checkedBefore)); len(executed) != 0 {
		t.Fatalf("a revoked key executed %+v", executed)
	}
	f.reloadSnapshot()
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 0, deriveKey(9)), ledger.OutcomeConfirmed)
}

func TestRolesSetByStakeAreAdoptedOnce(t *testing.T) {
	f := newOfficeFixture(t, 1, 0)
	roles := &chain.Roles{Approvers: []chain.Key{derivePublicKey(8), derivePublicKey(9)}}
	f.setParent(1, chain.Protocol{Roles: roles, RolesEpoch: 1})
	f.commitBlock(f.signRoleChanges(ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(7)}))
	if actual := f.state.GetSystem().Roles; !slices.Equal(actual, ledger.NewRoleTable(roles)) {
		t.Fatalf("roles are %v; the replaced approvers kept a key", actual)
	}
	f.reloadSnapshot()
	change := ledger.UnsignedTransaction{Kind: ledger.KindChangeRoles, ExpirySlot: distantSlot, RoleChanges: []ledger.RoleChange{{Role: ledger.RoleRegistrar, Key: derivePublicKey(6)}}}
	change.KnownHeight = 1
	f.requireOutcomes(f.signUnsigned(change, deriveKey(8), deriveKey(9)), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 0, deriveKey(6)), ledger.OutcomeConfirmed)
}

func TestProposalsExpireWhateverTwoProposersClaim(t *testing.T) {
	f := newFormatFixture(t, chain.Format3, 1, 0)
	for index, slot := range []uint64{10, 11, 12, distantSlot, distantSlot, 15, 16, 17, 100, 101, 102, 103, 104, 0, 0} {
		expected := ledger.OutcomeConfirmed
		if index >= 10 {
			expected = ledger.OutcomeExpired
		}
		f.setParent(slot, chain.Protocol{Format: chain.Format3})
		issue := ledger.UnsignedTransaction{Kind: ledger.KindIssue, ExpirySlot: 100, Outputs: buildRows(0, 1<<index)}
		f.requireOutcomes(f.signUnsigned(issue), expected)
		f.reloadSnapshot()
	}
	f.requireBalances(1<<10 - 1)
}

func TestFormat1OfficeStateIsConverted(t *testing.T) {
	f := newFormatFixture(t, chain.Format1, 3, 100)
	f.commitBlock(
		f.signFreeze(ledger.KindFreeze, 2, registrarKey), f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindClosePayout, Payout: ledger.PayoutID{1}}),
		f.signUnsigned(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payers: []uint32{0}, Outputs: buildRows(1, 5, 2, 6)}), f.signPayment(0, buildRows(1, 5)...))
	f.requireBalances(95, 105)
	replayed := f.state
	f.reloadSnapshot()
	for _, f.state = range []*State{replayed, f.state} {
		f.setParent(1000, chain.Protocol{Format: chain.Format4})
	}
	converted := replayed.Execute(2, nil, testMaxBodyBytes)
	if f.commitBlock(); f.state.GetSummary().SystemRoot != converted.SystemRoot {
		t.Fatal("conversion from a snapshot differs from conversion after a replay")
	}
	f.reloadSnapshot()
	f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 2, registrarKey), ledger.OutcomeApproverNeeded)
	f.requireOutcomes(f.signPayment(0, buildRows(1, 5)...), ledger.OutcomeNeedsPayout)
	_, transactions := f.signRevision(system.ComputeApprovalDigest([]uint32{0}, buildRows(1, 5, 2, 6)), []uint32{0}, buildRows(1, 4))
	f.requireOutcomes(transactions[0], ledger.OutcomeConfirmed)

	closure := ledger.UnsignedTransaction{Kind: ledger.KindClosePayout}
	f.requireOutcomes(f.signUnsigned(closure), ledger.OutcomeConfirmed)
	f.setParent(distantSlot, chain.Protocol{})
	f.commitBlock()
	f.commitBlock()
	f.requireOutcomes(f.signUnsigned(closure), ledger.OutcomeExpired)
}

func TestExecutionReportsOnlyTheRoleChangesOfItsTransactions(t *testing.T) {
	f := newOfficeFixture(t, 1, 0)
	f.commitBlock()
	requireChange := func(expected bool, transactions ...ledger.Transaction) {
		t.Helper()
		execution := f.executeBatches(testMaxBodyBytes, f.checkTransactions(transactions...))
		if f.commitExecution(execution); execution.ChangesRoles != expected {
			t.Fatalf("ChangesRoles of block %d is %v, expected %v", execution.Height, execution.ChangesRoles, expected)
		}
	}
	requireChange(true, f.signRoleChanges(ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(7)}))
	requireChange(false)
	f.setParent(1, chain.Protocol{Roles: &chain.Roles{Approvers: []chain.Key{derivePublicKey(8), derivePublicKey(9)}}, RolesEpoch: 1})
	requireChange(false)
}
