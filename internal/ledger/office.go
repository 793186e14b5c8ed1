package ledger

import (
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
)

// findKeyOwners looks up all keys that the block names, in one scan of the accounts.
func (e *executor) findKeyOwners(office []*candidate) {
	var keys [][32]byte
	for _, item := range office {
		if item.kind.hasField(fieldKeys) {
			e.decodeTransaction(item)
			keys = append(keys, e.contents.Keys...)
		}
	}
	e.keyOwners = e.state.findAccounts(keys)
}

func (e *executor) executeOffice(id chain.Hash) {
	e.officeLog = append(e.officeLog, officeRecord{id, e.summary.Height})
	switch contents := &e.contents; contents.Kind {
	case KindEnrol:
		for _, key := range contents.Keys {
			e.outcomes = append(e.outcomes, e.enrolKey(key))
			e.results.enrolled = append(e.results.enrolled, e.keyOwners[key])
		}
	case KindIssue:
		e.executeRows(e.issueAmount)
	case KindRedeem:
		e.executeRows(e.redeemAmount)
	case KindFreeze, KindUnfreeze:
		e.outcomes = append(e.outcomes, e.setFrozen(contents.Account, contents.Kind == KindFreeze))
	case KindReplaceKey:
		e.outcomes = append(e.outcomes, e.replaceKey(contents.Account, contents.Keys[0], contents.Keys[1]))
	case KindApprovePayout:
		e.approvePayout(e.editPayout(contents.Payout), contents.Payers)
	case KindClosePayout:
		record := e.editPayout(contents.Payout)
		record.Closed, record.pages = true, nil
		e.outcomes = append(e.outcomes, OutcomeConfirmed)
	default:
		panic("ledger: no execution rule for " + contents.Kind.String())
	}
}

func (e *executor) executeRows(executeRow func(Output) Outcome) {
	for _, output := range e.contents.Outputs {
		e.outcomes = append(e.outcomes, executeRow(output))
	}
}

// checkNewKey rejects a key that has an account, is not a curve point, or has
// low order, for which ZIP-215 would let anybody sign.
func (e *executor) checkNewKey(key [32]byte) Outcome {
	if _, found := e.keyOwners[key]; found {
		return OutcomeDuplicateKey
	}
	if _, valid := curve.ConvertPublicKey(key); !valid {
		return OutcomeInvalidKey
	}
	return OutcomeConfirmed
}

func (e *executor) assignKey(number uint32, key [32]byte) {
	e.editAccount(number).Key = key
	e.keyOwners[key] = number
	e.newKeys, e.newKeyOwners = append(e.newKeys, key), append(e.newKeyOwners, number)
}

func (e *executor) enrolKey(key [32]byte) Outcome {
	if outcome := e.checkNewKey(key); outcome != OutcomeConfirmed {
		return outcome
	}
	if e.summary.AccountCount == MaxAccounts {
		return OutcomeLimitExceeded
	}
	e.summary.AccountCount++
	e.assignKey(e.summary.AccountCount-1, key)
	return OutcomeConfirmed
}

func (e *executor) replaceKey(number uint32, currentKey, newKey [32]byte) Outcome {
	if number >= e.summary.AccountCount {
		return OutcomeUnknownAccount
	}
	if e.peekAccount(number).Key != currentKey {
		return OutcomeKeyMismatch
	}
	outcome := e.checkNewKey(newKey)
	if outcome == OutcomeConfirmed {
		e.assignKey(number, newKey)
	}
	return outcome
}

func (e *executor) setFrozen(number uint32, frozen bool) Outcome {
	if number >= e.summary.AccountCount {
		return OutcomeUnknownAccount
	}
	e.editAccount(number).Frozen = frozen
	return OutcomeConfirmed
}

func (e *executor) issueAmount(output Output) Outcome {
	if outcome := e.checkRecipient(output.Recipient); outcome != OutcomeConfirmed {
		return outcome
	}
	supply := &e.summary.Supply
	if output.Amount > MaxAmount-supply.Opening-supply.Issued {
		return OutcomeLimitExceeded
	}
	supply.Issued += output.Amount
	e.creditAccount(output)
	return OutcomeConfirmed
}

// redeemAmount also applies to a frozen account.
func (e *executor) redeemAmount(output Output) Outcome {
	if output.Recipient >= e.summary.AccountCount {
		return OutcomeUnknownAccount
	}
	if e.peekAccount(output.Recipient).Balance < output.Amount {
		return OutcomeInsufficientFunds
	}
	e.editAccount(output.Recipient).Balance -= output.Amount
	e.summary.Supply.Redeemed += output.Amount
	return OutcomeConfirmed
}

func (e *executor) approvePayout(record *payout, payers []uint32) {
	rejection := OutcomeConfirmed
	if record.Closed {
		rejection = OutcomePayoutClosed
	} else if !record.addPayers(payers) {
		rejection = OutcomeLimitExceeded
	}
	e.executeRows(func(output Output) Outcome {
		switch {
		case rejection != OutcomeConfirmed:
			return rejection
		case output.Recipient >= e.summary.AccountCount:
			return OutcomeUnknownAccount
		}
		return record.approveRow(output)
	})
}
