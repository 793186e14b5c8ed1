package state

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// officeExecutor runs the office transactions of one block.
type officeExecutor struct {
	*executor
	// Both cover the keys that the block names.
	keyOwners   map[[32]byte]uint32
	retiredKeys map[[32]byte]bool
}

// newOfficeExecutor looks up all keys that items name, in one scan of the accounts.
func newOfficeExecutor(run *executor, items []*candidate) officeExecutor {
	var keys [][32]byte
	for _, item := range items {
		if item.kind == ledger.KindEnrol || item.kind == ledger.KindReplaceKey {
			run.decodeTransaction(item)
			keys = append(keys, run.contents.Keys...)
		}
	}
	return officeExecutor{run, run.state.findAccounts(keys), run.state.system.FindRetiredKeys(keys)}
}

func (e officeExecutor) executeTransaction(item *candidate) {
	e.decodeTransaction(item)
	contents := &e.contents
	var transfer, refund system.Transfer
	isExpired := e.editor.IsExpired(contents)
	if !isExpired {
		e.expirySlot = min(e.expirySlot, e.editor.GetExpirySlot(contents))
	}
	switch {
	case isExpired:
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeExpired)
	case e.summary.Format >= chain.Format4 && contents.KnownHeight >= e.summary.Height:
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeUnknownBlock)
	case contents.Kind != ledger.KindEnrol && e.state.system.IsRestoredAfter(item.transaction.ListSigners(), contents.KnownHeight):
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeRolesChanged)
	case e.summary.Format >= chain.Format4 && contents.Kind == ledger.KindFreeze && e.hasUnknownEvent(ledger.KindUnfreeze, e.isByApprover(item)):
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeSuperseded)
	case contents.Kind == ledger.KindEnrol:
		for _, key := range contents.Keys {
			e.outcomes = append(e.outcomes, e.enrolKey(key))
			e.results.AddEnrolled(e.keyOwners[key])
		}
	case contents.Kind == ledger.KindIssue:
		transfer = e.changeSupply(e.issueAmount)
	case contents.Kind == ledger.KindRedeem:
		transfer = e.changeSupply(e.redeemAmount)
	case contents.Kind == ledger.KindFundPayout:
		transfer, refund = e.fundPayout()
	case contents.Kind == ledger.KindClosePayout:
		transfer = e.closePayout()
	case contents.Kind == ledger.KindApprovePayout:
		e.outcomes = e.editor.ApprovePayout(contents, e.summary.AccountCount)
	case contents.Kind == ledger.KindRevisePayout:
		e.outcomes = e.editor.RevisePayout(contents, e.summary.AccountCount)
	default:
		e.outcomes = append(e.outcomes, e.executeSingleRow(item))
	}
	summary := ledger.SummarizeOutcomes(e.outcomes)
	e.results.AddTransaction(summary)
	record := system.Record{
		ID: item.id, Height: e.summary.Height, Kind: contents.Kind,
		Account: contents.Account, Payout: contents.Payout, Outcomes: summary, Refund: refund,
	}
	if contents.Kind == ledger.KindRedeem {
		record.Payout = ledger.PayoutID(contents.Reference)
	}
	record.IsByApprover = e.summary.Format >= chain.Format4 && contents.Kind == ledger.KindUnfreeze && e.isByApprover(item)
	if transfer.Change != 0 {
		record.Account, record.Change = transfer.Account, transfer.Change
	}
	e.officeLog = append(e.officeLog, e.editor.AddRecord(record))
}

// hasUnknownEvent reports whether an earlier block above the current transaction's KnownHeight has confirmed a
// transaction of kind for the same account and payout.
func (e officeExecutor) hasUnknownEvent(kind ledger.Kind, isByApprover bool) bool {
	return e.state.eventHeights[officeEvent{kind, e.contents.Account, e.contents.Payout, isByApprover}] > e.contents.KnownHeight
}

func (e officeExecutor) executeSingleRow(item *candidate) ledger.Outcome {
	switch contents := &e.contents; contents.Kind {
	case ledger.KindFreeze, ledger.KindUnfreeze:
		return e.setFrozen(contents.Account, contents.Kind == ledger.KindFreeze, e.findSignerRoles(item))
	case ledger.KindReplaceKey:
		return e.replaceKey(contents.Account, contents.Keys[0], contents.Keys[1])
	case ledger.KindReversePayout:
		return e.reversePayoutRow(contents.Payout, contents.Account, contents.Outputs[0])
	case ledger.KindChangeRoles:
		if e.summary.Format >= chain.Format4 && e.state.system.MayUndoFormat2Revocation(contents, e.state.officeLog) {
			return ledger.OutcomeRolesChanged
		}
		return e.editor.ChangeRoles(contents.RoleChanges)
	}
	panic("ledger: no execution rule for " + e.contents.Kind.String())
}

// changeSupply executes an issue or a redemption, and returns the transfer that its record holds.
func (e officeExecutor) changeSupply(executeRow func(ledger.Output) ledger.Outcome) system.Transfer {
	contents := &e.contents
	transfer := system.NewSupplyTransfer(contents.Kind, contents.Outputs[0])
	isComparable := e.summary.Format >= chain.Format3 && len(contents.Outputs) == 1
	if e.isReferenceSettled() {
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeReferenceSettled)
		return system.Transfer{}
	}
	if isComparable && e.isRepeatedTransfer(transfer) {
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeRepeatsEarlier)
		return system.Transfer{}
	}
	if e.summary.Format >= chain.Format4 && system.MayRepeatFormat2(contents, e.state.officeLog) {
		e.outcomes = contents.RepeatOutcome(ledger.OutcomeMayRepeat)
		return system.Transfer{}
	}
	for _, output := range contents.Outputs {
		e.outcomes = append(e.outcomes, executeRow(output))
	}
	if !isComparable || e.outcomes[0] != ledger.OutcomeConfirmed {
		return system.Transfer{}
	}
	return transfer
}

// isReferenceSettled reports whether a confirmed redemption had the account and the Reference of the current one.
func (e officeExecutor) isReferenceSettled() bool {
	reference, account := ledger.PayoutID(e.contents.Reference), e.contents.Outputs[0].Recipient
	if reference == (ledger.PayoutID{}) {
		return false
	}
	for index := range e.officeLog {
		if record := &e.officeLog[index]; record.Payout == reference && record.Kind == ledger.KindRedeem && record.Account == account && record.Change != 0 {
			return true
		}
	}
	return e.state.eventHeights[officeEvent{ledger.KindRedeem, account, reference, false}] > 0
}

// isRepeatedTransfer reports whether the current issue or redemption repeats one that its approvers did not acknowledge.
func (e officeExecutor) isRepeatedTransfer(transfer system.Transfer) bool {
	for _, log := range [][]system.Record{e.state.officeLog, e.officeLog} {
		record := system.FindEqualRecord(log, e.contents.Kind, transfer, e.contents.Reference)
		if record != nil && e.editor.IsUnacknowledged(record, &e.contents) {
			return true
		}
	}
	return false
}

// checkNewKey rejects a key that has or had an account, is not a curve point, or
// has low order, for which ZIP-215 would let anybody sign.
func (e officeExecutor) checkNewKey(key [32]byte) ledger.Outcome {
	if _, found := e.keyOwners[key]; found {
		return ledger.OutcomeDuplicateKey
	}
	if e.retiredKeys[key] {
		return ledger.OutcomeRetiredKey
	}
	if _, valid := curve.ConvertPublicKey(key); !valid {
		return ledger.OutcomeInvalidKey
	}
	return ledger.OutcomeConfirmed
}

func (e officeExecutor) assignKey(number uint32, key [32]byte) {
	e.editAccount(number).Key = key
	e.editor.SetAccountKey(number, key)
	e.keyOwners[key] = number
	e.newKeys, e.newKeyOwners = append(e.newKeys, key), append(e.newKeyOwners, number)
}

func (e officeExecutor) enrolKey(key [32]byte) ledger.Outcome {
	if outcome := e.checkNewKey(key); outcome != ledger.OutcomeConfirmed {
		return outcome
	}
	if e.summary.AccountCount >= ledger.MaxAccounts-1 { // The order records need one leaf.
		return ledger.OutcomeLimitExceeded
	}
	e.summary.AccountCount++
	e.assignKey(e.summary.AccountCount-1, key)
	return ledger.OutcomeConfirmed
}

func (e officeExecutor) replaceKey(number uint32, currentKey, newKey [32]byte) ledger.Outcome {
	if number >= e.summary.AccountCount {
		return ledger.OutcomeUnknownAccount
	}
	if e.peekAccount(number).Key != currentKey {
		return ledger.OutcomeKeyMismatch
	}
	outcome := e.checkNewKey(newKey)
	if outcome == ledger.OutcomeConfirmed {
		e.assignKey(number, newKey)
		e.editor.RetireKey(currentKey)
		if e.summary.Format >= chain.Format6 {
			e.editAccount(number).Sequences.MarkKeyReplaced()
		}
	}
	return outcome
}

// findSignerRoles returns the authority of the current freeze or unfreeze.
func (e officeExecutor) findSignerRoles(item *candidate) ledger.RoleSet {
	if e.summary.Format >= chain.Format3 && !e.contents.BindsSigner {
		return ledger.RoleRegistrar // Any registrar could have executed this ID.
	}
	return e.state.system.Roles.FindRoles(item.transaction.ListSigners()[0])
}

func (e officeExecutor) isByApprover(item *candidate) bool {
	return e.findSignerRoles(item)&ledger.RoleApprover != 0
}

func (e officeExecutor) setFrozen(number uint32, frozen bool, roles ledger.RoleSet) ledger.Outcome {
	if number >= e.summary.AccountCount {
		return ledger.OutcomeUnknownAccount
	}
	// The freezes of this block execute after its unfreezes.
	isFrozenLater := e.summary.Format >= chain.Format3 && e.hasUnknownEvent(ledger.KindFreeze, false)
	outcome := e.editor.ChangeFreeze(number, e.peekAccount(number).Key, frozen, isFrozenLater, roles)
	if outcome == ledger.OutcomeConfirmed {
		e.editAccount(number).Frozen = frozen
	}
	return outcome
}

func (e officeExecutor) issueAmount(output ledger.Output) ledger.Outcome {
	if outcome := e.checkRecipient(output.Recipient); outcome != ledger.OutcomeConfirmed {
		return outcome
	}
	supply := &e.summary.Supply
	if output.Amount > ledger.MaxAmount-supply.Opening-supply.Issued {
		return ledger.OutcomeLimitExceeded
	}
	supply.Issued += output.Amount
	e.creditAccount(output)
	return ledger.OutcomeConfirmed
}

// debitAccount also applies to a frozen account.
func (e officeExecutor) debitAccount(number uint32, amount uint64) ledger.Outcome {
	if number >= e.summary.AccountCount {
		return ledger.OutcomeUnknownAccount
	}
	if e.peekAccount(number).Balance < amount {
		return ledger.OutcomeInsufficientFunds
	}
	e.editAccount(number).Balance -= amount
	e.recordDebit(number, amount)
	return ledger.OutcomeConfirmed
}

func (e officeExecutor) redeemAmount(output ledger.Output) ledger.Outcome {
	outcome := e.debitAccount(output.Recipient, output.Amount)
	if outcome == ledger.OutcomeConfirmed {
		e.summary.Supply.Redeemed += output.Amount
	}
	return outcome
}
