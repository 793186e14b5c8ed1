package state

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// findKeyOwners looks up all keys that the block names, in one scan of the accounts.
func (e *executor) findKeyOwners(office []*candidate) {
	var keys [][32]byte
	for _, item := range office {
		if item.kind == ledger.KindEnrol || item.kind == ledger.KindReplaceKey {
			e.decodeTransaction(item)
			keys = append(keys, e.contents.Keys...)
		}
	}
	e.keyOwners = e.state.findAccounts(keys)
}

func (e *executor) executeOffice(id chain.Hash) {
	e.officeLog = append(e.officeLog, officeRecord{id, e.summary.Height})
	switch contents := &e.contents; contents.Kind {
	case ledger.KindEnrol:
		for _, key := range contents.Keys {
			e.outcomes = append(e.outcomes, e.enrolKey(key))
			e.results.AddEnrolled(e.keyOwners[key])
		}
	case ledger.KindIssue:
		e.executeRows(e.issueAmount)
	case ledger.KindRedeem:
		e.executeRows(e.redeemAmount)
	case ledger.KindFreeze, ledger.KindUnfreeze:
		e.outcomes = append(e.outcomes, e.setFrozen(contents.Account, contents.Kind == ledger.KindFreeze))
	case ledger.KindReplaceKey:
		e.outcomes = append(e.outcomes, e.replaceKey(contents.Account, contents.Keys[0], contents.Keys[1]))
	case ledger.KindApprovePayout:
		e.approvePayout(e.editPayout(contents.Payout), contents.Payers)
	case ledger.KindClosePayout:
		record := e.editPayout(contents.Payout)
		record.Closed, record.pages = true, nil
		e.outcomes = append(e.outcomes, ledger.OutcomeConfirmed)
	default:
		panic("ledger: no execution rule for " + contents.Kind.String())
	}
}

func (e *executor) executeRows(executeRow func(ledger.Output) ledger.Outcome) {
	for _, output := range e.contents.Outputs {
		e.outcomes = append(e.outcomes, executeRow(output))
	}
}

// checkNewKey rejects a key that has an account, is not a curve point, or has
// low order, for which ZIP-215 would let anybody sign.
func (e *executor) checkNewKey(key [32]byte) ledger.Outcome {
	if _, found := e.keyOwners[key]; found {
		return ledger.OutcomeDuplicateKey
	}
	if _, valid := curve.ConvertPublicKey(key); !valid {
		return ledger.OutcomeInvalidKey
	}
	return ledger.OutcomeConfirmed
}

func (e *executor) assignKey(number uint32, key [32]byte) {
	e.editAccount(number).Key = key
	e.keyOwners[key] = number
	e.newKeys, e.newKeyOwners = append(e.newKeys, key), append(e.newKeyOwners, number)
}

func (e *executor) enrolKey(key [32]byte) ledger.Outcome {
	if outcome := e.checkNewKey(key); outcome != ledger.OutcomeConfirmed {
		return outcome
	}
	if e.summary.AccountCount == ledger.MaxAccounts {
		return ledger.OutcomeLimitExceeded
	}
	e.summary.AccountCount++
	e.assignKey(e.summary.AccountCount-1, key)
	return ledger.OutcomeConfirmed
}

func (e *executor) replaceKey(number uint32, currentKey, newKey [32]byte) ledger.Outcome {
	if number >= e.summary.AccountCount {
		return ledger.OutcomeUnknownAccount
	}
	if e.peekAccount(number).Key != currentKey {
		return ledger.OutcomeKeyMismatch
	}
	outcome := e.checkNewKey(newKey)
	if outcome == ledger.OutcomeConfirmed {
		e.assignKey(number, newKey)
	}
	return outcome
}

func (e *executor) setFrozen(number uint32, frozen bool) ledger.Outcome {
	if number >= e.summary.AccountCount {
		return ledger.OutcomeUnknownAccount
	}
	e.editAccount(number).Frozen = frozen
	return ledger.OutcomeConfirmed
}

func (e *executor) issueAmount(output ledger.Output) ledger.Outcome {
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

// redeemAmount also applies to a frozen account.
func (e *executor) redeemAmount(output ledger.Output) ledger.Outcome {
	if output.Recipient >= e.summary.AccountCount {
		return ledger.OutcomeUnknownAccount
	}
	if e.peekAccount(output.Recipient).Balance < output.Amount {
		return ledger.OutcomeInsufficientFunds
	}
	e.editAccount(output.Recipient).Balance -= output.Amount
	e.summary.Supply.Redeemed += output.Amount
	return ledger.OutcomeConfirmed
}

func (e *executor) approvePayout(record *payout, payers []uint32) {
	rejection := ledger.OutcomeConfirmed
	if record.Closed {
		rejection = ledger.OutcomePayoutClosed
	} else if !record.addPayers(payers) {
		rejection = ledger.OutcomeLimitExceeded
	}
	e.executeRows(func(output ledger.Output) ledger.Outcome {
		switch {
		case rejection != ledger.OutcomeConfirmed:
			return rejection
		case output.Recipient >= e.summary.AccountCount:
			return ledger.OutcomeUnknownAccount
		}
		return record.approveRow(output)
	})
}
