package walletmodel

import "testing"

// The sequence model follows one order ID among any number of other payments. Every wallet may enter that order, cancel it, and
// retry it after a refusal. A signed transaction executes at any time while its number is open, or never, which covers codes.

const (
	windowSize   = 2                               // 64: open numbers below the ledger's end
	signingLimit = 2                               // 64: numbers that a wallet signs from its proven end on
	takeoverJump = windowSize + signingLimit       // 512 or more
	takeoverLag  = 1                               // 385: numbers that earlier wallets may use before a takeover that still closes theirs
	leastMemory  = signingLimit + 2*windowSize - 3 // 189, for which the ledger has 192
)

const (
	rulePaidRecords      rule = "L1 a paid row is not paid again"
	ruleSince            rule = "L2 and W5 Since"
	ruleCancelRecords    rule = "L3 a cancellation is recorded"
	ruleRefusalRecords   rule = "L4 a refused row needs a later attempt"
	ruleRepeatedRefusals rule = "L4 a repeated refusal is recorded"
	ruleMemorySize       rule = "the ledger remembers enough entries"
	ruleKeyReplacement   rule = "a key replacement counts as forgetting"
	ruleSigningLimit     rule = "W2 limit"
	ruleStop             rule = "W3 stop"
	ruleJump             rule = "W4 jump"
	ruleSinceUntilActive rule = "W5 Since until the wallet is active"
	ruleSinceAtUpgrade   rule = "Since until a proof of format 5"
	ruleCancelByLedger   rule = "only the ledger cancels"
	ruleKeysAreKept      rule = "a wallet keeps its used keys"
)

type walletMode int8

const (
	modeAbsent walletMode = iota
	modeTakingOver
	modeActive
	modeReplaced
)

type orderStage int8

const (
	stageNotEntered orderStage = iota
	stageQueued
	stageSigned
	stageRefused // rejected or cancelled
	stageForgotten
	stageFinished
)

// orderTransaction is the signed form of the order. Two wallets that sign equal fields sign equal bytes.
type orderTransaction struct {
	number, after int8
	since         int8 // noIndex if the transaction has no Since
}

type walletOrder struct {
	stage, nextStage orderStage // nextStage is the outcome that the wallet's next proof shows
	after            int8
	since            int8 // above 0 only for a random key or after the user's confirmation; earlier entries are then not protected
	transaction      orderTransaction
	isCancelSigned   bool
}

type sequenceWallet struct {
	mode                    walletMode
	firstNumber, nextNumber int8 // the numbers between them are signed, and valid
	limitStart              int8 // the proven end, or the first number of a takeover
	provenCount, unknownEnd int8
	needsCurrentProof       bool // no proof since the upgrade
	order                   walletOrder

	// What the next proof will show.
	firstOwnIndex   int8
	hasForeignEntry bool
}

type sequenceLedger struct {
	end, sentCount, rememberedFrom int8
	usedNumbers                    uint16
	paidIndex, unpaidIndex         int8 // the order's records
}

func (l *sequenceLedger) isOpen(number int8) bool {
	return number >= l.end-windowSize && l.usedNumbers>>number&1 == 0
}

func (l *sequenceLedger) appendEntry(number, rememberedCount int8) {
	l.end = max(l.end, number+1)
	lowest := max(l.end-windowSize, 0)
	l.usedNumbers = (l.usedNumbers | 1<<number) >> lowest << lowest
	l.sentCount++
	l.forgetBelow(l.sentCount - rememberedCount)
}

func (l *sequenceLedger) forgetBelow(index int8) {
	l.rememberedFrom = max(l.rememberedFrom, index)
	if l.paidIndex < index {
		l.paidIndex = noIndex
	}
	if l.unpaidIndex < index {
		l.unpaidIndex = noIndex
	}
}

const (
	originalWallet = iota
	copiedWallet
	restoredWallet
	walletCount
)

type sequenceState struct {
	ledger                    sequenceLedger
	wallets                   [walletCount]sequenceWallet
	isUpgraded, isKeyReplaced bool

	// The true history, which only the properties read.
	lastPaidIndex, lastRefusalIndex int8
	isTakeoverComplete              bool
}

type sequenceModel struct {
	numberCount                   int8 // bound: every sequence number is below it
	originalNumberCount           int8 // if not 0, a smaller numberCount for the original wallet and its copy
	hasCopy, hasRestore           bool
	hasUpgrade, hasKeyReplacement bool
	copySource                    int
	removed                       rule
}

func (m sequenceModel) isOriginalOrItsCopy(actor int) bool {
	return actor == originalWallet || actor == copiedWallet && m.copySource == originalWallet
}

func (m sequenceModel) getInitialState() sequenceState {
	state := sequenceState{lastPaidIndex: noIndex, lastRefusalIndex: noIndex}
	state.ledger.paidIndex, state.ledger.unpaidIndex = noIndex, noIndex
	state.wallets[originalWallet].mode = modeActive
	return state
}

func (m sequenceModel) visitSuccessors(state sequenceState, visit visitor[sequenceState]) {
	m.visitAccountEvents(state, visit)
	for actor, wallet := range state.wallets {
		if wallet.mode == modeTakingOver || wallet.mode == modeActive {
			m.visitCommands(state, actor, visit)
			m.visitSignatures(state, actor, visit)
			m.visitProof(state, actor, visit)
		}
		for number := wallet.firstNumber; number < wallet.nextNumber; number++ {
			if state.ledger.isOpen(number) {
				m.visitExecutions(state, actor, number, visit)
			}
		}
	}
}

func (m sequenceModel) visitAccountEvents(state sequenceState, visit visitor[sequenceState]) {
	ledger, source := state.ledger, state.wallets[m.copySource]
	isRestored := state.wallets[restoredWallet].mode != modeAbsent
	if next := state; m.hasCopy && state.wallets[copiedWallet].mode == modeAbsent && source.mode != modeAbsent {
		next.wallets[copiedWallet] = source
		visit(next, step{copiedWallet, "is copied at number", source.nextNumber}, noViolation)
	}
	if next := state; m.hasRestore && !isRestored && state.isKeyReplaced == m.hasKeyReplacement && ledger.end+takeoverJump < m.numberCount {
		first := ledger.end + takeoverJump
		if m.removed == ruleJump {
			first = ledger.end
		}
		next.wallets[restoredWallet] = sequenceWallet{mode: modeTakingOver, firstNumber: first, nextNumber: first, limitStart: first,
			provenCount: ledger.sentCount, unknownEnd: ledger.sentCount, firstOwnIndex: noIndex}
		visit(next, step{restoredWallet, "is restored with first number", first}, noViolation)
	}
	if next := state; m.hasUpgrade && !state.isUpgraded {
		next.isUpgraded = true
		next.ledger.forgetBelow(ledger.sentCount)
		for index := range next.wallets {
			wallet := &next.wallets[index]
			wallet.firstNumber, wallet.needsCurrentProof = wallet.nextNumber, wallet.mode == modeActive
		}
		visit(next, step{originalWallet, "upgrade at count", ledger.sentCount}, noViolation)
	}
	if next := state; m.hasKeyReplacement && !state.isKeyReplaced {
		next.isKeyReplaced = true
		next.ledger.forgetBelow(ledger.sentCount) // The new secret gives the order another ID.
		if m.removed == ruleKeyReplacement {
			next.ledger.rememberedFrom = ledger.rememberedFrom
		}
		next.wallets[originalWallet], next.wallets[copiedWallet] = sequenceWallet{mode: modeReplaced}, sequenceWallet{mode: modeReplaced}
		visit(next, step{originalWallet, "key replacement at count", ledger.sentCount}, noViolation)
	}
}

// visitCommands visits what the user can do with the order.
func (m sequenceModel) visitCommands(state sequenceState, actor int, visit visitor[sequenceState]) {
	wallet := state.wallets[actor]
	order := wallet.order
	visitOrder := func(action string, changed walletOrder) {
		next := state
		next.wallets[actor].order = changed
		visit(next, step{actor, action + " with After", changed.after}, noViolation)
	}
	switch order.stage {
	case stageNotEntered, stageForgotten:
		visitOrder("enters the order", walletOrder{stage: stageQueued, after: order.after})
		if wallet.unknownEnd > 0 {
			visitOrder("enters the order as a new key", walletOrder{stage: stageQueued, after: order.after, since: wallet.provenCount})
		}
	case stageQueued:
		if next := state; m.removed == ruleCancelByLedger && order.after == 0 {
			next.wallets[actor].order, next.lastRefusalIndex = walletOrder{stage: stageFinished}, max(state.lastRefusalIndex, 0)
			visit(next, step{actor, "cancels the unsigned order at count", wallet.provenCount}, noViolation)
		}
	case stageSigned:
		if order.nextStage == stageSigned && state.ledger.isOpen(order.transaction.number) {
			order.isCancelSigned = true
			visitOrder("signs the cancelled part", order)
		}
	case stageRefused:
		order.stage = stageQueued
		visitOrder("retries the order", order)
	case stageFinished:
		if m.removed == ruleKeysAreKept {
			visitOrder("prunes the order", walletOrder{})
		}
	}
}

func (m sequenceModel) visitSignatures(state sequenceState, actor int, visit visitor[sequenceState]) {
	wallet := &state.wallets[actor]
	number := wallet.nextNumber
	if number >= m.numberCount || number >= wallet.limitStart+signingLimit && m.removed != ruleSigningLimit {
		return
	}
	if m.originalNumberCount > 0 && number >= m.originalNumberCount && m.isOriginalOrItsCopy(actor) {
		return
	}
	wallet.nextNumber++
	visit(state, step{actor, "signs another payment at", number}, noViolation)
	if order := &wallet.order; order.stage == stageQueued {
		order.stage, order.nextStage = stageSigned, stageSigned
		order.transaction = orderTransaction{number: number, after: order.after, since: m.selectSince(wallet)}
		visit(state, step{actor, "signs the order at", number}, noViolation)
	}
}

func (m sequenceModel) selectSince(wallet *sequenceWallet) int8 {
	switch {
	case m.removed == ruleSince:
		return noIndex
	case wallet.order.since < wallet.unknownEnd, wallet.mode == modeTakingOver && m.removed != ruleSinceUntilActive:
		return wallet.order.since
	case wallet.needsCurrentProof && m.removed != ruleSinceAtUpgrade:
		return wallet.provenCount
	}
	return noIndex
}

// visitProof lets a wallet account for the whole sent chain.
func (m sequenceModel) visitProof(state sequenceState, actor int, visit visitor[sequenceState]) {
	wallet, ledger := &state.wallets[actor], &state.ledger
	wallet.provenCount, wallet.needsCurrentProof = ledger.sentCount, false
	if wallet.mode == modeTakingOver {
		wallet.unknownEnd = ledger.sentCount
		if wallet.firstOwnIndex != noIndex {
			wallet.mode, wallet.unknownEnd, wallet.firstOwnIndex = modeActive, wallet.firstOwnIndex, 0
		}
	}
	isOvertaken := wallet.mode == modeTakingOver && !ledger.isOpen(wallet.limitStart+signingLimit-1)
	if isOvertaken || wallet.hasForeignEntry && m.removed != ruleStop {
		wallet.mode, wallet.provenCount, wallet.limitStart, wallet.hasForeignEntry = modeReplaced, 0, 0, false
		visit(state, step{actor, "stops at count", ledger.sentCount}, noViolation)
		return
	}
	if wallet.mode == modeActive {
		// Only without W3 can the end exceed nextNumber. The skipped numbers then count as signed.
		wallet.limitStart, wallet.nextNumber, wallet.hasForeignEntry = ledger.end, max(wallet.nextNumber, ledger.end), false
	}
	if order := &wallet.order; order.stage == stageSigned {
		isVoid := !ledger.isOpen(order.transaction.number) || order.transaction.number < wallet.firstNumber
		if order.nextStage != stageSigned {
			*order = walletOrder{stage: order.nextStage, after: order.after, since: order.since}
		} else if isVoid {
			*order = walletOrder{stage: stageQueued, after: order.after, since: order.since}
		}
	}
	visit(state, step{actor, "gets a proof at count", ledger.sentCount}, noViolation)
}

// executionKind selects among the results of an order's transaction that the model leaves open.
type executionKind int8

const (
	executionFunded executionKind = iota
	executionUnfunded
	executionCancelled
)

func (w *sequenceWallet) hasSigned(number int8) bool {
	return w.firstNumber <= number && number < w.nextNumber
}

func (w *sequenceWallet) hasOrderAt(number int8) bool {
	return w.order.stage == stageSigned && w.order.transaction.number == number
}

func (m sequenceModel) visitExecutions(state sequenceState, actor int, number int8, visit visitor[sequenceState]) {
	wallet := &state.wallets[actor]
	if !wallet.hasOrderAt(number) {
		next := state
		broken := m.appendEntry(&next, sentEntry{signer: actor, number: number})
		visit(next, step{actor, "another payment executes at", number}, broken)
		if source := &state.wallets[m.copySource]; actor == copiedWallet && source.hasSigned(number) && !source.hasOrderAt(number) {
			broken = m.appendEntry(&state, sentEntry{signer: actor, number: number, isShared: true})
			visit(state, step{actor, "a payment that both copies signed executes at", number}, broken)
		}
		return
	}
	for kind, action := range []string{"the order executes at", "the order executes without funds at", "the cancelled part executes at"} {
		isCancelled := executionKind(kind) == executionCancelled
		if isCancelled && !wallet.order.isCancelSigned {
			continue
		}
		next := state
		outcome, broken := m.executeOrder(&next, wallet.order, executionKind(kind))
		entry := sentEntry{signer: actor, number: number, outcome: outcome, isCancelled: isCancelled}
		if brokenByEntry := m.appendEntry(&next, entry); broken == noViolation {
			broken = brokenByEntry
		}
		visit(next, step{actor, action, number}, broken)
	}
}

// executeOrder applies L1 to L5, and returns the outcome as the stage that it gives the order.
func (m sequenceModel) executeOrder(state *sequenceState, order walletOrder, kind executionKind) (orderStage, violation) {
	ledger, transaction, index := &state.ledger, order.transaction, state.ledger.sentCount
	isRecorded := true
	switch {
	case ledger.paidIndex != noIndex && m.removed != rulePaidRecords:
		return stageFinished, noViolation
	case transaction.since != noIndex && transaction.since < ledger.rememberedFrom:
		return stageForgotten, noViolation
	case kind == executionCancelled:
		isRecorded = m.removed != ruleCancelRecords
	case ledger.unpaidIndex >= transaction.after && m.removed != ruleRefusalRecords:
		isRecorded = m.removed != ruleRepeatedRefusals
	case kind == executionFunded:
		broken := noViolation
		if state.lastPaidIndex >= order.since {
			broken = paidTwice
		} else if state.lastRefusalIndex >= max(transaction.after, order.since) {
			broken = paidAfterRefusal
		}
		ledger.paidIndex, state.lastPaidIndex = index, index
		return stageFinished, broken
	}
	if isRecorded {
		ledger.unpaidIndex = index
	}
	state.lastRefusalIndex = index
	return stageRefused, noViolation
}

type sentEntry struct {
	signer      int
	number      int8
	isShared    bool       // another payment, for which the copy and its source signed equal bytes
	outcome     orderStage // of the order
	isCancelled bool
}

// appendEntry closes the entry's number, and notes for each wallet what its next proof will show.
func (m sequenceModel) appendEntry(state *sequenceState, entry sentEntry) violation {
	actor, number := entry.signer, entry.number
	signer, index := state.wallets[actor], state.ledger.sentCount
	broken := noViolation
	if state.isTakeoverComplete && m.isOriginalOrItsCopy(actor) {
		broken = executedAfterRestore
	}
	if actor == restoredWallet && signer.firstOwnIndex == noIndex {
		statementEnd := signer.firstNumber
		if m.removed != ruleJump {
			statementEnd -= takeoverJump
		}
		state.isTakeoverComplete = state.ledger.end <= statementEnd+takeoverLag
	}
	for observer := range state.wallets {
		wallet := &state.wallets[observer]
		if wallet.mode == modeAbsent || wallet.mode == modeReplaced {
			continue
		}
		isOwn := observer == actor || entry.isShared && observer == m.copySource
		if signer.hasOrderAt(number) {
			isOwn = wallet.hasOrderAt(number) && wallet.order.transaction == signer.order.transaction &&
				(!entry.isCancelled || wallet.order.isCancelSigned)
		}
		switch {
		case !isOwn:
			wallet.hasForeignEntry = wallet.hasForeignEntry || wallet.firstOwnIndex != noIndex
		case wallet.firstOwnIndex == noIndex:
			wallet.firstOwnIndex = index
		}
		if order := &wallet.order; isOwn && wallet.hasOrderAt(number) {
			order.nextStage, order.isCancelSigned = entry.outcome, false
			if entry.outcome == stageRefused {
				order.after = index + 1
			}
		}
	}
	rememberedCount := int8(leastMemory)
	if m.removed == ruleMemorySize {
		rememberedCount--
	}
	state.ledger.appendEntry(number, rememberedCount)
	return broken
}

func TestSequenceRulesHold(t *testing.T) {
	for name, searched := range map[string]sequenceModel{
		"copy":            {numberCount: 5, hasCopy: true},
		"upgrade":         {numberCount: 3, hasCopy: true, hasUpgrade: true},
		"restore":         {numberCount: 5, hasRestore: true},
		"key replacement": {numberCount: 9, hasRestore: true, hasKeyReplacement: true},
	} {
		t.Run(name, func(t *testing.T) { checkModel(t, searched, noViolation) })
	}
}

func TestSequenceRulesHoldInLargerBounds(t *testing.T) {
	skipUnlessLarge(t)
	for name, searched := range map[string]sequenceModel{
		"copy":                      {numberCount: 7, hasCopy: true},
		"upgrade":                   {numberCount: 5, hasCopy: true, hasUpgrade: true},
		"restore":                   {numberCount: 7, hasRestore: true},
		"copy and restore":          {numberCount: 6, originalNumberCount: 2, hasCopy: true, hasRestore: true},
		"copy of a restored wallet": {numberCount: 6, originalNumberCount: 1, hasCopy: true, hasRestore: true, copySource: restoredWallet},
	} {
		t.Run(name, func(t *testing.T) { checkModel(t, searched, noViolation) })
	}
}

func TestEachSequenceRuleIsNeeded(t *testing.T) {
	for _, test := range []struct {
		searched sequenceModel
		expected violation
	}{
		{sequenceModel{numberCount: 2, hasCopy: true, removed: rulePaidRecords}, paidTwice},
		{sequenceModel{numberCount: 2, hasCopy: true, removed: ruleCancelRecords}, paidAfterRefusal},
		{sequenceModel{numberCount: 2, hasCopy: true, removed: ruleRefusalRecords}, paidAfterRefusal},
		{sequenceModel{numberCount: 3, hasCopy: true, removed: ruleRepeatedRefusals}, paidAfterRefusal},
		{sequenceModel{numberCount: 2, hasCopy: true, removed: ruleCancelByLedger}, paidAfterRefusal},
		{sequenceModel{numberCount: 5, hasCopy: true, removed: ruleMemorySize}, paidTwice},
		{sequenceModel{numberCount: 5, hasCopy: true, removed: ruleSigningLimit}, paidTwice},
		{sequenceModel{numberCount: 5, hasCopy: true, removed: ruleStop}, paidTwice},
		{sequenceModel{numberCount: 2, hasCopy: true, hasUpgrade: true, removed: ruleSinceAtUpgrade}, paidTwice},
		{sequenceModel{numberCount: 5, removed: ruleKeysAreKept}, paidTwice},
		{sequenceModel{numberCount: 5, hasRestore: true, removed: ruleJump}, executedAfterRestore},
		{sequenceModel{numberCount: 5, hasRestore: true, removed: ruleSinceUntilActive}, paidTwice},
		{sequenceModel{numberCount: 6, hasRestore: true, hasKeyReplacement: true, removed: ruleSince}, paidTwice},
		{sequenceModel{numberCount: 6, hasRestore: true, hasKeyReplacement: true, removed: ruleKeyReplacement}, paidTwice},
	} {
		t.Run(string(test.searched.removed), func(t *testing.T) { checkModel(t, test.searched, test.expected) })
	}
}
