package client

import (
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// modelDebt is what the user means by one key, or by several after a list is continued.
type modelDebt struct {
	key    string
	isList bool
	file   []Output
	// maxTotals holds the greatest total that any entered file has had for each recipient.
	maxTotals map[uint32]uint64
	// retryCount is the length of the sent history at the last Retry.
	retryCount int
}

// accountModel plays one user with any number of wallets of account 0.
type accountModel struct {
	network *Network
	ledger  *modelLedger
	seed    [32]byte
	wallets []*modelWallet // those with the account's present key
	opened  []*modelWallet
	current *modelWallet
	debts   []*modelDebt
	byKey   map[string]*modelDebt
	signed  map[chain.Hash]*signedTransaction
	history []*signedTransaction
	// takeovers holds the first sequence number of each restored wallet, in the order of their statements.
	takeovers []uint64
	giftCount uint32
	keyCount  int
	// historyLimit is Config.HistoryLimit.
	historyLimit int
}

var modelPayouts = [][]byte{nil, nil, DerivePayoutID("first"), DerivePayoutID("second")}

// A case signs up to thousands of transactions, so the default run is short. -rapid.seed=0 -rapid.checks=1000 searches.
func init() {
	_, _ = flag.Set("rapid.checks", longtest.Choose("12", "25")), flag.Set("rapid.seed", "1")
}

// TestOneActiveWallet has copies, restores, key replacements, edited lists, payouts, codes, cancellations and crashes.
// journal/wallet-rewrite.md lists the changes of the wallet that make it fail.
func TestOneActiveWallet(t *testing.T) { checkOneActiveWallet(t, accountCount) }

func TestOneActiveWalletOfALargeNetwork(t *testing.T) { checkOneActiveWallet(t, largeAccountCount) }

func checkOneActiveWallet(t *testing.T, accountCount int) {
	t.Parallel()
	network := newModelNetwork(t, accountCount)
	checkModel(t, func(t *rapid.T) {
		m := newAccountModel(t, network)
		defer m.closeWallets()
		m.historyLimit = rapid.SampledFrom([]int{10_000, 10_000, 5}).Draw(t, "history limit")
		for _, id := range modelPayouts[2:] {
			m.ledger.saveOffice(ledger.UnsignedTransaction{
				Kind: ledger.KindFundPayout, Payout: ledger.PayoutID(id), Payers: []uint32{0}, Outputs: convertOutputs(buildList(3, uint64(id[0])+1)),
				Revision: &ledger.Revision{Digest: chain.ComputeHash("payout", id), TransactionCount: 1},
			})
		}
		m.addWallet(Credentials{Enrolled: true}, nil)
		t.Repeat(map[string]func(*rapid.T){
			"enter": m.enterNewDebt, "enter again": m.enterDebtAgain, "enter elsewhere": m.enterDebtOnSuccessor, "cancel": m.cancelDebt,
			"run": m.runSlots, "carry": m.carryTransaction, "gift": m.receiveGift, "crash": m.crashWallet, "switch": m.switchWallet,
			"copy": m.copyWallet, "sign codes": m.signCodes, "finish latest list": m.finishLatestList, "age": m.ageHistory, "overtake copy": m.overtakeCopy,
			"confirm keys": func(*rapid.T) { _ = m.current.ConfirmNewKeys() },
			"":             func(*rapid.T) { m.checkLedger() },
		})
		m.finishAllWallets(t)
	})
}

// checkModel runs each case in a synctest bubble, in which no timer of a wallet fires.
func checkModel(t *testing.T, property func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, func(t *rapid.T) { rapid.SyncTest(t, property) })
}

func newAccountModel(t *rapid.T, network modelNetwork) *accountModel {
	return &accountModel{
		network: network.Network, ledger: newModelLedger(t, network), seed: phonenet.GetAccountSeed(0),
		byKey: map[string]*modelDebt{}, signed: map[chain.Hash]*signedTransaction{},
	}
}

func (m *accountModel) closeWallets() {
	for _, w := range m.opened {
		w.wallet.close()
	}
}

func (m *accountModel) addWallet(credentials Credentials, original *modelWallet) *modelWallet {
	credentials.AccountSeed = m.seed
	added := &modelWallet{model: m, credentials: credentials, signedIDs: map[chain.Hash]bool{}}
	if original != nil {
		added.records, added.signedIDs = maps.Clone(original.records), maps.Clone(original.signedIDs)
	}
	added.open()
	m.wallets, m.opened, m.current = append(m.wallets, added), append(m.opened, added), added
	return added
}

// addSuccessor restores the wallet from its phrase, or replaces the account's key.
func (m *accountModel) addSuccessor(t *rapid.T) *modelWallet {
	isKeyReplaced := rapid.IntRange(0, 3).Draw(t, "successor") == 3
	if isKeyReplaced {
		oldKey := ledger.GetPublicKey(ed25519.NewKeyFromSeed(m.seed[:]))
		m.seed, m.wallets = chain.ComputeHash("next seed", m.seed[:]), nil
		newKey := ledger.GetPublicKey(ed25519.NewKeyFromSeed(m.seed[:]))
		m.ledger.saveOffice(ledger.UnsignedTransaction{Kind: ledger.KindReplaceKey, Keys: [][32]byte{oldKey, newKey}})
	}
	return m.addWallet(Credentials{Enrolled: true, Restored: true, IsSeedGenerated: isKeyReplaced}, nil)
}

func (m *accountModel) drawKey() string {
	m.keyCount++
	return fmt.Sprint("key ", m.keyCount)
}

// drawRow returns a row that is paid, or approved in a payout, or rejected for good or until the next gift.
func drawRow(t *rapid.T) Output {
	amounts := []uint64{5, 5, 6, uint64(modelPayouts[2][0]) + 1, uint64(modelPayouts[3][0]) + 1, openingBalance + 1}
	return newOutput(rapid.SampledFrom([]uint32{10, 11, 12, 10, unknownAccount}).Draw(t, "recipient"), rapid.SampledFrom(amounts).Draw(t, "amount"))
}

func (m *accountModel) enterNewDebt(t *rapid.T) {
	debt := &modelDebt{key: m.drawKey(), isList: rapid.Bool().Draw(t, "is list"), file: []Output{drawRow(t)}, maxTotals: map[uint32]uint64{}}
	if debt.isList {
		debt.file = append(debt.file, rapid.SliceOfN(rapid.Custom(drawRow), 0, 3).Draw(t, "rows")...)
		debt.file = append(debt.file, buildList(rapid.SampledFrom([]int{0, 0, 0, 250}).Draw(t, "further rows"), 1<<8)...)
	}
	m.debts, m.byKey[debt.key] = append(m.debts, debt), debt
	m.enterDebt(t, debt, Order{IsKeyNew: rapid.Bool().Draw(t, "is key new"), IsRepeat: true})
}

// selectDebt prefers the latest debts.
func (m *accountModel) selectDebt(t *rapid.T) *modelDebt {
	if len(m.debts) == 0 {
		t.Skip("no debt")
	}
	return m.debts[len(m.debts)-1-rapid.IntRange(0, len(m.debts)-1).Draw(t, "debt")]
}

func (m *accountModel) enterDebtAgain(t *rapid.T) { m.repeatDebt(t, m.selectDebt(t)) }

func (m *accountModel) enterDebtOnSuccessor(t *rapid.T) {
	debt := m.selectDebt(t)
	if successor := m.addSuccessor(t); rapid.Bool().Draw(t, "has statement") {
		successor.queryBalance()
	}
	m.repeatDebt(t, debt)
}

// repeatDebt enters the key again, with the same or an edited file. A user who has confirmed that no old key will be
// reused keeps to that.
func (m *accountModel) repeatDebt(t *rapid.T, debt *modelDebt) {
	if known := m.current.wallet.history.byKey[debt.key]; m.current.wallet.book.AreKeysNew && (known == nil || known.HasForgottenRow()) {
		return
	}
	file, index := slices.Clone(debt.file), rapid.IntRange(0, min(len(debt.file), 4)-1).Draw(t, "row")
	switch edit := rapid.SampledFrom([]string{"none", "none", "replace", "reverse", "add", "remove"}).Draw(t, "edit"); {
	case edit == "replace":
		file[index] = drawRow(t)
	case edit == "reverse":
		slices.Reverse(file)
	case edit == "add" && debt.isList:
		file = slices.Insert(file, index, drawRow(t))
	case edit == "remove" && len(file) > 1:
		file = slices.Delete(file, index, index+1)
	}
	debt.file = file
	m.enterDebt(t, debt, Order{IsRepeat: true})
}

func (m *accountModel) enterDebt(t *rapid.T, debt *modelDebt, order Order) {
	order.Key, order.Outputs, order.IsList, order.PaysAgain = debt.key, debt.file, debt.isList, true // No answer pays a key twice.
	order.PayoutID = rapid.SampledFrom(modelPayouts).Draw(t, "payout")
	totals := map[uint32]uint64{}
	for _, row := range convertOutputs(debt.file) {
		totals[row.Recipient] += row.Amount
		debt.maxTotals[row.Recipient] = max(debt.maxTotals[row.Recipient], totals[row.Recipient])
	}
	// Every error is a refusal, which is always safe.
	switch method := rapid.SampledFrom([]string{"pay", "retry", "code"}).Draw(t, "method"); {
	case method == "retry":
		debt.retryCount = len(m.ledger.entries)
		_, _ = m.current.Retry(order)
	case method == "code" && len(debt.file) == 1:
		_, _ = m.current.SignCode(order, "")
	default:
		_, _ = m.current.Pay(order)
	}
	m.runSlots(t)
}

func (m *accountModel) cancelDebt(t *rapid.T) {
	_, _ = m.current.Cancel(m.selectDebt(t).key)
	m.runSlots(t)
}

func (m *accountModel) runSlots(t *rapid.T) {
	for _, fault := range rapid.SliceOfN(rapid.IntRange(0, 7), 0, 6).Draw(t, "slots") {
		m.current.runSlot(fault != 6, fault != 7)
	}
}

// carryTransaction submits any transaction that a wallet has ever stored, as a seller or a slow exit would.
func (m *accountModel) carryTransaction(t *rapid.T) {
	open := m.listOpenTransactions()
	if len(open) == 0 {
		t.Skip("no transaction")
	}
	m.ledger.saveBlock(rapid.SampledFrom(open).Draw(t, "transaction").signed)
}

func (m *accountModel) listOpenTransactions() []*signedTransaction {
	account, _ := m.ledger.state.GetAccount(0)
	return slices.DeleteFunc(slices.Clone(m.history), func(transaction *signedTransaction) bool {
		contents, _ := transaction.signed.Decode()
		return !account.Sequences.IsOpen(contents.Sequence)
	})
}

func (m *accountModel) receiveGift(*rapid.T) {
	m.giftCount++
	giver := accountCount - m.giftCount
	seed := phonenet.GetAccountSeed(giver)
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: giver, Outputs: []ledger.Output{{Amount: openingBalance}}}
	transaction, err := contents.Sign(m.ledger.genesis.ID(), ed25519.NewKeyFromSeed(seed[:]))
	m.ledger.require(err)
	m.ledger.saveBlock(transaction)
}

func (m *accountModel) crashWallet(t *rapid.T) {
	m.current.open()
	m.current.failCountdown, m.current.appliesOnFailure = rapid.IntRange(0, 4).Draw(t, "commit"), rapid.Bool().Draw(t, "is applied")
}

func (m *accountModel) switchWallet(t *rapid.T) {
	m.current = m.wallets[rapid.IntRange(0, len(m.wallets)-1).Draw(t, "wallet")]
	m.runSlots(t)
}

// copyWallet copies the files. One of the two wallets then signs codes, so that their sequence numbers differ.
func (m *accountModel) copyWallet(t *rapid.T) {
	original := m.current
	if m.addWallet(original.credentials, original); rapid.Bool().Draw(t, "keeps original") {
		m.current = original
	}
	m.signCodes(t)
}

func (m *accountModel) signPurchases(count int) {
	for range count {
		_, _ = m.current.SignCode(Order{Key: m.drawKey(), Outputs: []Output{newOutput(1, 1)}, IsKeyNew: true}, "")
	}
}

func (m *accountModel) signCodes(t *rapid.T) {
	m.signPurchases(rapid.SampledFrom([]int{0, 1, 2, 3, 70, 450}).Draw(t, "codes"))
}

// ageHistory makes the wallet's own purchases exceed the ledger's memory, unless another wallet stops it, and
// then repeats a debt.
func (m *accountModel) ageHistory(t *rapid.T) {
	if rapid.IntRange(0, 2).Draw(t, "is skipped") == 0 {
		m.addPurchases()
	}
	if len(m.debts) > 0 {
		m.enterDebtAgain(t)
	}
}

// overtakeCopy has a copy that stays offline sign a debt, which the original then pays and may outlast.
func (m *accountModel) overtakeCopy(t *rapid.T) {
	original, debt := m.current, &modelDebt{key: m.drawKey(), file: []Output{newOutput(10, 5)}, maxTotals: map[uint32]uint64{10: 5}}
	m.debts, m.byKey[debt.key] = append(m.debts, debt), debt
	copied := m.addWallet(original.credentials, original)
	m.signCodes(t)
	_, _ = copied.SignCode(Order{Key: debt.key, Outputs: debt.file}, "")
	m.current = original
	m.repeatDebt(t, debt)
	m.ageHistory(t)
}

func (m *accountModel) addPurchases() {
	const batchSize = 50
	for range 2*ledger.RememberedCount/batchSize + 1 {
		m.current.queryBalance()
		first := len(m.history)
		m.signPurchases(batchSize)
		var codes []ledger.Transaction
		for _, transaction := range m.history[first:] {
			codes = append(codes, transaction.signed)
		}
		m.ledger.saveBlock(codes...)
	}
}

// finishLatestList has a successor enter the account's latest list under a new key. The user answers truthfully.
func (m *accountModel) finishLatestList(t *rapid.T) {
	if m.findLatestList() == nil {
		t.Skip("no list")
	}
	w := m.addSuccessor(t)
	_ = w.TakeOver()
	w.runUntil("the takeover", func() bool { return w.wallet.book.Synchronized && !w.wallet.book.IsTakingOver() })
	debt, key := m.findLatestList(), m.drawKey()
	order := Order{Key: key, Outputs: debt.file, IsList: true, IsKeyNew: true}
	_, err := w.Pay(order)
	if errors.Is(err, ErrReadingHistory) {
		w.runUntil("the list is read", func() bool { return !w.wallet.paidLog.isReading() })
		_, err = w.Pay(order)
	}
	if m.byKey[key] = debt; err == nil { // The edited file has no account of the latest list, so the user is not asked.
		m.byKey[key] = &modelDebt{key: key, isList: true, maxTotals: debt.maxTotals}
		m.checkUnsharedAccounts(debt)
	} else if refusal, _ := errors.AsType[*LatestListError](err); refusal != nil && !refusal.IsIncomplete && refusal.Key == m.formatListKey(debt) {
		order.Key, order.IsKeyNew, debt.retryCount = refusal.Key, false, len(m.ledger.entries)
		m.byKey[order.Key], order.PaysAgain = debt, true
		_, err = w.Retry(order)
		m.ledger.require(err)
	}
	m.runSlots(t)
}

// finishAllWallets gives every payment an outcome, unless its wallet is replaced, and then submits what is left.
func (m *accountModel) finishAllWallets(t *rapid.T) {
	for _, w := range rapid.Permutation(m.wallets).Draw(t, "last turns") {
		w.open()
		w.runUntil("every payment is final", func() bool {
			isFinished := true
			for _, order := range slices.Clone(w.wallet.book.Orders) {
				if m.byKey[order.Key] != nil {
					_, _ = w.SendDirectly(order.Key)
					isFinished = false
				}
			}
			return isFinished || w.wallet.book.IsReplaced
		})
	}
	for _, transaction := range slices.Backward(m.listOpenTransactions()) {
		if slices.ContainsFunc(transaction.keys, func(key string) bool { return m.byKey[key] != nil }) {
			m.ledger.saveBlock(transaction.signed)
		}
	}
	m.checkLedger()
}
