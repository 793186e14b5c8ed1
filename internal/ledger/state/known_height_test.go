package state

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// signOnline signs contents with the height of the last block.
func (f *fixture) signOnline(contents ledger.UnsignedTransaction) ledger.Transaction {
	contents.KnownHeight = f.state.GetSummary().Height
	return f.signUnsigned(contents)
}

// commitInSlots commits an empty block in each of slots.
func (f *fixture) commitInSlots(slots ...uint64) {
	for _, slot := range slots {
		f.commitBlock()
		f.setParent(slot, chain.Protocol{})
		f.reloadSnapshot()
	}
}

func buildIssue(amount, expirySlot uint64) ledger.UnsignedTransaction {
	return ledger.UnsignedTransaction{Kind: ledger.KindIssue, ExpirySlot: expirySlot, Outputs: buildRows(0, amount)}
}

func TestOneOfTwoOpenIssuesExecutesWhateverTheSlots(t *testing.T) {
	for _, format := range []chain.Format{chain.Format4, chain.Format5} {
		f, issue := newFormatFixture(t, format, 1, 0), buildIssue(30, distantSlot)
		f.commitInSlots(1000)
		fromFastClock := issue
		fromFastClock.RepeatSlot = 5000
		first, others := f.signOnline(issue), []ledger.Transaction{f.signOnline(issue), f.signUnsigned(issue)}
		if format == chain.Format4 { // It admits an issue with a RepeatSlot.
			others = append(others, f.signUnsigned(fromFastClock))
		}
		f.commitInSlots(400)
		f.requireOutcomes(first, ledger.OutcomeConfirmed)
		f.commitInSlots(402, 403)
		for _, other := range others {
			f.requireOutcomes(other, ledger.OutcomeRepeatsEarlier)
		}
		f.requireOutcomes(f.signOnline(issue), ledger.OutcomeConfirmed)
		issue.KnownHeight = f.state.GetSummary().Height + 1
		f.requireOutcomes(f.signUnsigned(issue), ledger.OutcomeUnknownBlock)
		f.requireBalances(60)
	}
}

func TestRedemptionNeedsAnAcknowledgementOfARecentEqualOne(t *testing.T) {
	f := newFixture(t, 1, 100)
	redemption := ledger.UnsignedTransaction{Kind: ledger.KindRedeem, ExpirySlot: distantSlot, RepeatSlot: 10, Outputs: buildRows(0, 30)}
	f.commitInSlots(20)
	f.requireOutcomes(f.signOnline(redemption), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signOnline(redemption), ledger.OutcomeRepeatsEarlier)
	redemption.RepeatSlot = 0
	f.requireOutcomes(f.signOnline(redemption), ledger.OutcomeConfirmed)
}

func TestRedemptionIsIdentifiedByItsReference(t *testing.T) {
	f := newFixture(t, 2, 100)
	signRedemption := func(reference ledger.Reference, account uint32, amount uint64) ledger.Transaction {
		return f.signOnline(ledger.UnsignedTransaction{
			Kind: ledger.KindRedeem, ExpirySlot: distantSlot, RepeatSlot: 10, Reference: reference, Outputs: []ledger.Output{{Recipient: account, Amount: amount}},
		})
	}
	first, second, third, ofOtherKey := ledger.Reference{1, 1, 1}, ledger.Reference{1, 1, 2}, ledger.Reference{1, 1, 3}, ledger.Reference{1, 2, 1}
	f.commitInSlots(20)
	f.requireOutcomes(signRedemption(first, 0, 101), ledger.OutcomeInsufficientFunds)
	f.requireOutcomes(signRedemption(first, 0, 10), ledger.OutcomeConfirmed)
	f.requireOutcomes(signRedemption(second, 0, 10), ledger.OutcomeConfirmed)
	f.requireOutcomes(signRedemption(first, 1, 10), ledger.OutcomeConfirmed)
	f.requireOutcomes(signRedemption(ofOtherKey, 0, 10), ledger.OutcomeRepeatsEarlier)
	f.requireOutcomes(signRedemption(ledger.Reference{}, 0, 10), ledger.OutcomeRepeatsEarlier)
	f.commitInSlots(21)
	f.requireOutcomes(signRedemption(first, 0, 11), ledger.OutcomeReferenceSettled)
	f.commitBlock(signRedemption(third, 0, 5), signRedemption(third, 0, 5))
	f.requireBalances(75, 90)

	f = newFormatFixture(t, chain.Format5, 1, 100)
	if batch, err := f.state.Check(signRedemption(first, 0, 10)); err != nil || batch.InvalidCount != 1 {
		t.Errorf("format 5 admits a redemption with a reference, or has the error %v", err)
	}
}

func TestExpiryOutlastsAStepBackAndSparesLaterProposals(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.commitInSlots(90)
	proposals := []ledger.Transaction{f.signOnline(buildIssue(1, 100)), f.signOnline(buildIssue(2, 100)), f.signOnline(buildIssue(4, 100))}
	f.commitInSlots(98)
	f.requireOutcomes(proposals[0], ledger.OutcomeConfirmed)
	f.commitInSlots(100)
	f.requireOutcomes(proposals[1], ledger.OutcomeExpired)
	f.commitInSlots(50, 51, 40, 41, 42, 43, 44)
	f.requireOutcomes(proposals[2], ledger.OutcomeExpired)
	f.requireOutcomes(f.signUnsigned(buildIssue(8, 100)), ledger.OutcomeExpired)
	f.requireOutcomes(f.signOnline(buildIssue(16, 100)), ledger.OutcomeConfirmed)
}

// Clocks that are briefly far ahead give the same blocks as this halt, so proposals that are signed later must execute.
func TestStepBackAfterALongHaltRevivesNoProposal(t *testing.T) {
	f := newFixture(t, 1, 0)
	f.commitInSlots(9000)
	first, second, offline := f.signOnline(buildIssue(1, 9020)), f.signOnline(buildIssue(2, 9020)), f.signUnsigned(buildIssue(4, 9020))
	f.commitInSlots(200_001, 200_002)
	f.requireOutcomes(first, ledger.OutcomeExpired)
	f.commitInSlots(9004)
	f.requireOutcomes(second, ledger.OutcomeExpired)
	f.requireOutcomes(offline, ledger.OutcomeExpired)
	f.requireOutcomes(f.signOnline(buildIssue(2, 9020)), ledger.OutcomeConfirmed)
}

func TestOpenIssueOfFormat3KeepsItsResultAcrossTheUpgrade(t *testing.T) {
	f, issue := newFormatFixture(t, chain.Format3, 1, 0), buildIssue(30, distantSlot)
	signInSlot := func(slot uint64) ledger.Transaction {
		issue.RepeatSlot = slot + 1
		return f.signUnsigned(issue)
	}
	f.requireOutcomes(signInSlot(0), ledger.OutcomeConfirmed)
	for _, slot := range []uint64{10, 11} {
		f.setParent(slot, chain.Protocol{Format: chain.Format3})
		f.commitBlock()
	}
	for _, slot := range []uint64{11, 300} {
		f.setParent(slot, chain.Protocol{Format: chain.Format4, FormatHeight: 4})
		f.commitBlock()
		f.reloadSnapshot()
	}
	f.requireOutcomes(signInSlot(9), ledger.OutcomeRepeatsEarlier)
	f.requireOutcomes(signInSlot(10), ledger.OutcomeConfirmed)
	f.requireOutcomes(signInSlot(1000), ledger.OutcomeRepeatsEarlier)
}

func TestOnlyAnApproverSupersedesAnApproversFreeze(t *testing.T) {
	f := newOfficeFixture(t, 1, 0)
	first, second := f.signFreeze(ledger.KindFreeze, 0, approverKeys[0]), f.signFreeze(ledger.KindFreeze, 0, approverKeys[0])
	byRegistrar := f.signFreeze(ledger.KindFreeze, 0, registrarKey)
	f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, registrarKey), ledger.OutcomeConfirmed)
	f.requireOutcomes(first, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, approverKeys[1]), ledger.OutcomeConfirmed)
	f.reloadSnapshot()
	f.requireOutcomes(second, ledger.OutcomeSuperseded)
	f.requireOutcomes(byRegistrar, ledger.OutcomeSuperseded)
}

func TestDelayedFreezeDoesNotUndoAnUnfreeze(t *testing.T) {
	f := newFixture(t, 2, 0)
	f.commitBlock()
	delayed, other := f.signFreeze(ledger.KindFreeze, 0, registrarKey), f.signFreeze(ledger.KindFreeze, 1, registrarKey)
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 0, registrarKey), ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signFreeze(ledger.KindUnfreeze, 0, registrarKey), ledger.OutcomeConfirmed)
	f.reloadSnapshot()
	f.requireOutcomes(delayed, ledger.OutcomeSuperseded)
	f.requireOutcomes(other, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signFreeze(ledger.KindFreeze, 0, registrarKey), ledger.OutcomeConfirmed)
}

func (f *fixture) signOnlineReversal(name string, account uint32, amount uint64) ledger.Transaction {
	return f.signOnline(ledger.UnsignedTransaction{
		Kind: ledger.KindReversePayout, ExpirySlot: distantSlot, Payout: ledger.DerivePayoutID(name), Account: account, Outputs: buildRows(0, amount),
	})
}

func TestDelayedReversalDoesNotTakeALaterPayment(t *testing.T) {
	const confirmed = ledger.OutcomeConfirmed
	f, week := newFixture(t, 3, 100), approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 5, 2, 5)}
	f.requireApproval(week, confirmed)
	f.requireOutcomes(f.signRelease("week", 0, 1, 5, 2, 5), confirmed, confirmed)
	delayed, other := f.signOnlineReversal("week", 1, 5), f.signOnlineReversal("week", 2, 5)
	f.requireOutcomes(f.signOnlineReversal("week", 1, 5), confirmed)
	f.requireApproval(approval{name: "week", payers: week.payers, rows: buildRows(1, 6)}, confirmed)
	f.requireApproval(week, confirmed)
	f.requireOutcomes(f.signRelease("week", 0, 1, 5), confirmed)
	f.requireOutcomes(delayed, ledger.OutcomeSuperseded)
	f.requireOutcomes(other, confirmed)
}

// signReplacing signs an offline correction whose base is earlier as it was signed.
func (f *fixture) signReplacing(earlier approval, rows []ledger.Output) ledger.Transaction {
	return f.signUnsigned(ledger.UnsignedTransaction{
		Kind: ledger.KindFundPayout, ExpirySlot: distantSlot, Payout: ledger.DerivePayoutID(earlier.name), Payers: earlier.payers, Outputs: rows,
		Revision: &ledger.Revision{
			Name: earlier.name, TransactionCount: 1, BaseSalt: f.findLatestSalt(earlier.name),
			Base: system.ComputeApprovalDigest(earlier.payers, earlier.rows), Digest: system.ComputeApprovalDigest(earlier.payers, rows),
		},
	})
}

func TestCorrectionCannotReplaceAnApprovalThatLostARow(t *testing.T) {
	const confirmed, rejected = ledger.OutcomeConfirmed, ledger.OutcomeApprovalChanged
	for name, test := range map[string]struct {
		format   chain.Format // of the replaced correction
		rows     []ledger.Output
		expected ledger.Outcome
	}{
		"paid row changed":                    {chain.Format4, buildRows(1, 57, 2, 20), rejected},
		"paid row changed before the upgrade": {chain.Format3, buildRows(1, 57, 2, 20), rejected},
		"unknown account":                     {chain.Format4, buildRows(1, 75, 2, 20, 9, 1), rejected},
		"paid row omitted":                    {chain.Format4, buildRows(2, 21), confirmed},
		"paid row omitted before the upgrade": {chain.Format3, buildRows(2, 21), rejected},
		"complete before the upgrade":         {chain.Format3, buildRows(1, 75, 2, 21), confirmed},
	} {
		t.Run(name, func(t *testing.T) {
			f, week := newFormatFixture(t, test.format, 3, 1000), approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 75, 2, 20)}
			f.requireApproval(week, confirmed)
			f.requireOutcomes(f.signRelease("week", 0, 1, 75), confirmed)
			week.rows = test.rows
			f.commitBlock(f.signApproval(week)...)
			f.commitInSlots(10)
			f.requireOutcomes(f.signReplacing(week, buildRows(2, 25)), test.expected)
		})
	}
}

// The state of format 3 does not show whether a correction omitted a reversed row, or lost a row that it listed.
func TestOfflineCorrectionAfterAReversalNeedsAllRowsOfAFormat3Approval(t *testing.T) {
	const confirmed = ledger.OutcomeConfirmed
	for expected, rows := range map[ledger.Outcome][]ledger.Output{confirmed: buildRows(1, 57, 2, 20), ledger.OutcomeApprovalChanged: buildRows(2, 20)} {
		f, week := newFormatFixture(t, chain.Format3, 3, 1000), approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 75, 2, 20)}
		f.requireApproval(week, confirmed)
		f.requireOutcomes(f.signRelease("week", 0, 1, 75, 2, 20), confirmed, confirmed)
		f.requireOutcomes(f.signReversal("week", 1, 0, 75), confirmed)
		week.rows = rows
		f.requireApproval(week, confirmed)
		f.commitInSlots(10)
		f.requireOutcomes(f.signOnlineReversal("week", 2, 20), confirmed)
		f.requireOutcomes(f.signReplacing(week, buildRows(2, 25)), expected)
		f.requireApproval(approval{name: "week", payers: week.payers, rows: buildRows(2, 25)}, confirmed)
	}
}

func TestRowIsAlreadyPaidOnlyAtItsOwnAmount(t *testing.T) {
	for format, expected := range map[chain.Format]ledger.Outcome{chain.Format3: ledger.OutcomeAlreadyPaid, chain.Format4: ledger.OutcomePaidOtherAmount} {
		f := newFormatFixture(t, format, 2, 1000)
		f.requireApproval(approval{name: "week", payers: []uint32{0}, rows: buildRows(1, 75)}, ledger.OutcomeConfirmed)
		f.requireOutcomes(f.signRelease("week", 0, 1, 75, 1, 750, 1, 75), ledger.OutcomeConfirmed, expected, ledger.OutcomeAlreadyPaid)
	}
}

func TestRevokedPayerPaysNoRow(t *testing.T) {
	f, payer := newOfficeFixture(t, 4, 100), ledger.RoleChange{Role: ledger.RolePayer, Key: derivePublicKey(0)}
	f.requireOutcomes(f.signRoleChanges(payer), ledger.OutcomeConfirmed)
	f.requireApproval(approval{name: "week", payers: []uint32{0, 1}, rows: buildRows(2, 5, 3, 5)}, ledger.OutcomeConfirmed)
	f.requireOutcomes(f.signRelease("week", 0, 2, 5), ledger.OutcomeConfirmed)
	payer.Revoke = true
	f.requireOutcomes(f.signRoleChanges(payer), ledger.OutcomeConfirmed)
	executed := f.commitBlock(f.signRelease("week", 0, 3, 5), f.signRelease("week", 1, 3, 5))
	actual, expected := slices.Concat(executed[0].Outcomes, executed[1].Outcomes), []ledger.Outcome{ledger.OutcomeNotPayer, ledger.OutcomeConfirmed}
	if !slices.Equal(actual, expected) {
		t.Errorf("the revoked payer and the field worker get %q, expected %q", actual, expected)
	}
}

func TestApproversThatTheStakeHasReplacedIssueNothing(t *testing.T) {
	f := newFixture(t, 1, 0)
	issue := f.signUnsigned(buildIssue(5, distantSlot))
	f.setParent(1, chain.Protocol{Roles: &chain.Roles{Approvers: []chain.Key{derivePublicKey(8), derivePublicKey(9)}}, RolesEpoch: 1})
	if _, err := f.state.Replay(1, issue); err == nil {
		t.Error("a body with the replaced approvers' issue is valid")
	}
	f.commitBlock(issue)
	f.commitBlock(issue)
	f.requireBalances(0)
}

func TestPoolTakesTheCopyThatReplacesARevokedSignature(t *testing.T) {
	f, pool := newOfficeFixture(t, 1, 0), new(Pool)
	issue := f.signUnsigned(buildIssue(5, distantSlot))
	pool.Add(f.checkTransactions(issue))
	f.requireOutcomes(f.signRoleChanges(
		ledger.RoleChange{Role: ledger.RoleApprover, Key: derivePublicKey(9)},
		ledger.RoleChange{Role: ledger.RoleApprover, Key: ledger.GetPublicKey(approverKeys[1]), Revoke: true},
	), ledger.OutcomeConfirmed)
	contents, err := issue.Decode()
	requireNoError(t, err)
	issue, err = contents.Sign(f.genesis.ID(), approverKeys[0], deriveKey(9))
	requireNoError(t, err)
	pool.Add(f.checkTransactions(issue))
	f.commitBlock(pool.Select(testMaxBodyBytes, 0)...)
	f.requireBalances(5)
}
