package reconcile

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Table is a report. Iterating Rows reads no file.
type Table struct {
	Header []string
	Rows   iter.Seq[[]string]
}

// Write writes the table with sheet.Writer.
func (t Table) Write(output io.Writer) error {
	writer, err := sheet.NewWriter(output, t.Header...)
	if err != nil {
		return err
	}
	for row := range t.Rows {
		writer.WriteRow(row...)
	}
	return writer.Flush()
}

func formatNumber(number uint64) string { return strconv.FormatUint(number, 10) }

// The sides of a transfer that are not accounts.
const (
	noAccount     = ledger.IssuerAccount // of an issue or a redemption
	payoutAccount = noAccount - 1        // the payout of the transaction
)

func formatAccount(account uint32) string {
	switch account {
	case noAccount:
		return ""
	case payoutAccount:
		return "payout"
	}
	return ledger.FormatAccount(account)
}

// transfer is one movement of money, which happened if outcome is confirmed.
type transfer struct {
	from, to uint32
	amount   uint64
	outcome  ledger.Outcome
}

// movesRows reports whether each confirmed row of kind moves its amount.
func movesRows(kind ledger.Kind) bool { return kind.CreditsOutputs() || kind == ledger.KindRedeem }

// movesFunding reports whether kind can move money between a payout and its source.
func movesFunding(kind ledger.Kind) bool {
	return kind == ledger.KindFundPayout || kind == ledger.KindClosePayout
}

func (a *Archive) isFunded(id ledger.PayoutID) bool {
	record := a.Last.State.GetSystem().Payouts[id]
	return record != nil && record.IsFunded()
}

// findFunding returns the movements between a payout and its sources. Only the office log has their amounts.
func (a *Archive) findFunding(id chain.Hash) (transfers []transfer) {
	index, _ := a.Last.State.FindRecord(id)
	record := a.Last.State.GetSystem().Records[index]
	for _, moved := range []system.Transfer{record.Refund, {Account: record.Account, Change: record.Change}} {
		if moved.Change < 0 {
			transfers = append(transfers, transfer{from: moved.Account, to: payoutAccount, amount: uint64(-moved.Change)})
		} else if moved.Change > 0 {
			transfers = append(transfers, transfer{from: payoutAccount, to: moved.Account, amount: uint64(moved.Change)})
		}
	}
	return transfers
}

// listTransfers returns the movements of money that executed made or attempted.
func (a *Archive) listTransfers(executed *transaction) []transfer {
	if movesFunding(executed.Kind) {
		return a.findFunding(executed.ID)
	}
	if !movesRows(executed.Kind) {
		return nil
	}
	transfers, sender := make([]transfer, len(executed.Outputs)), executed.Account
	if executed.Kind == ledger.KindIssue {
		sender = noAccount
	} else if executed.Kind == ledger.KindPayout && a.isFunded(executed.Payout) {
		sender = payoutAccount
	}
	for index, output := range executed.Outputs {
		transfers[index] = transfer{sender, output.Recipient, output.Amount, executed.Outcomes[index]}
		if executed.Kind == ledger.KindRedeem {
			transfers[index].from, transfers[index].to = output.Recipient, noAccount
		}
	}
	return transfers
}

// ComputeSupply returns the supply over period. It derives Opening from genesis and Closing from the sum of the last
// block's balances, so the equation compares two independent figures.
func (a *Archive) ComputeSupply(period Period) (Supply, error) {
	changesSupply := func(kind ledger.Kind) bool { return kind == ledger.KindIssue || kind == ledger.KindRedeem }
	transactions, err := a.findTransactions(search{
		acceptRecord: func(record *system.Record) bool { return changesSupply(record.Kind) },
		accept:       func(contents *ledger.UnsignedTransaction) bool { return changesSupply(contents.Kind) },
	})
	if err != nil {
		return Supply{}, err
	}
	whole := a.Last.GetSupply()
	supply := Supply{FirstHeight: period.FirstHeight, LastHeight: period.LastHeight, Opening: whole.Opening, Closing: whole.Closing}
	for _, executed := range transactions {
		for _, row := range a.listTransfers(&executed) {
			change, total := row.amount, &supply.Issued
			if executed.Kind == ledger.KindRedeem {
				change, total = -row.amount, &supply.Redeemed
			}
			switch {
			case row.outcome != ledger.OutcomeConfirmed:
			case executed.height < period.FirstHeight:
				supply.Opening += change
			case executed.height > period.LastHeight:
				supply.Closing -= change
			default:
				*total += row.amount
			}
		}
	}
	return supply, supply.Validate()
}

// BuildSupplyTable returns ComputeSupply as one row.
func (a *Archive) BuildSupplyTable(period Period) (Table, error) {
	s, err := a.ComputeSupply(period)
	format := a.Currency.Format
	return Table{
		[]string{"first_height", "last_height", "currency", "opening", "issued", "redeemed", "closing"},
		slices.Values([][]string{{formatNumber(s.FirstHeight), formatNumber(s.LastHeight), a.Currency.Code, format(s.Opening), format(s.Issued), format(s.Redeemed), format(s.Closing)}}),
	}, err
}

// balanceSheet holds all money at one height.
type balanceSheet struct {
	accounts []uint64
	payouts  map[ledger.PayoutID]uint64
}

func (l *Ledger) listBalances() *balanceSheet {
	balances := &balanceSheet{make([]uint64, l.State.GetSummary().AccountCount), map[ledger.PayoutID]uint64{}}
	for number := range balances.accounts {
		account, _ := l.State.GetAccount(uint32(number))
		balances.accounts[number] = account.Balance
	}
	for id, record := range l.State.GetSystem().Payouts {
		balances.payouts[id] = record.Balance
	}
	return balances
}

// computeBalances returns every balance after the block at height, by undoing the later blocks.
func (a *Archive) computeBalances(height uint64) (*balanceSheet, error) {
	balances := a.Last.listBalances()
	for undone := a.Last.Header.Height; undone > height; undone-- {
		current, err := a.readBlock(undone)
		if err != nil {
			return nil, err
		}
		transactions, err := current.selectTransactions(func(contents *ledger.UnsignedTransaction) bool {
			return movesRows(contents.Kind) || movesFunding(contents.Kind) || contents.Kind == ledger.KindEnrol
		})
		if err != nil {
			return nil, err
		}
		for index := range transactions {
			balances.undoTransaction(&transactions[index], a.listTransfers(&transactions[index]))
		}
	}
	return balances, nil
}

func (b *balanceSheet) undoTransaction(executed *transaction, transfers []transfer) {
	for _, outcome := range executed.Outcomes {
		if executed.Kind == ledger.KindEnrol && outcome == ledger.OutcomeConfirmed {
			b.accounts = b.accounts[:len(b.accounts)-1]
		}
	}
	addAmount := func(account uint32, change uint64) {
		if account == payoutAccount {
			b.payouts[executed.Payout] += change
		} else if account != noAccount {
			b.accounts[account] += change
		}
	}
	for _, row := range transfers {
		if row.outcome == ledger.OutcomeConfirmed {
			addAmount(row.from, row.amount)
			addAmount(row.to, -row.amount)
		}
	}
}

// BuildBalanceTable lists the balance of every account at the end of period, and then of each payout that holds money.
func (a *Archive) BuildBalanceTable(period Period) (Table, error) {
	balances, err := a.computeBalances(period.LastHeight)
	if err != nil {
		return Table{}, err
	}
	return a.Last.buildBalanceTable(balances, nil, nil), nil
}

// buildBalanceTable appends extraHeader to the header, and extraCells to each row.
func (l *Ledger) buildBalanceTable(balances *balanceSheet, extraHeader, extraCells []string) Table {
	currency := amount.GetCurrency(l.Genesis)
	buildRow := func(holder string, balance uint64) []string {
		return append([]string{holder, currency.Format(balance), currency.Code}, extraCells...)
	}
	var payoutRows [][]string
	for id, record := range l.State.GetSystem().Payouts {
		if balance := balances.payouts[id]; balance != 0 {
			payoutRows = append(payoutRows, buildRow("payout "+record.Name, balance))
		}
	}
	slices.SortFunc(payoutRows, slices.Compare)
	return Table{append([]string{"account", "balance", "currency"}, extraHeader...), func(yield func([]string) bool) {
		for number, balance := range balances.accounts {
			if !yield(buildRow(ledger.FormatAccount(uint32(number)), balance)) {
				return
			}
		}
		slices.Values(payoutRows)(yield)
	}}
}

// concernsAccount reports whether a transaction of kind without transfers belongs in the history of its Account.
func concernsAccount(kind ledger.Kind) bool {
	return kind == ledger.KindCancel || kind == ledger.KindFreeze || kind == ledger.KindUnfreeze || kind == ledger.KindReplaceKey
}

// findAccountTransactions returns the transactions that concern account, and some that do not.
func (a *Archive) findAccountTransactions(account uint32, firstHeight uint64) ([]transaction, error) {
	return a.findTransactions(search{
		firstHeight: firstHeight,
		chains:      map[ledger.ChainKey]bool{ledger.GetSentKey(account): true, ledger.GetReceivedKey(account): true},
		acceptRecord: func(record *system.Record) bool {
			namesAccount := concernsAccount(record.Kind) || record.Change != 0
			return movesRows(record.Kind) || namesAccount && record.Account == account || record.Refund.Change != 0 && record.Refund.Account == account
		},
		accept: func(contents *ledger.UnsignedTransaction) bool {
			isRecipient := func(output ledger.Output) bool { return output.Recipient == account }
			return contents.Account == account || movesFunding(contents.Kind) ||
				movesRows(contents.Kind) && slices.ContainsFunc(contents.Outputs, isRecipient)
		},
	})
}

// accountRow is one line of an account's history. change is the effect on its balance, modulo 2^64.
type accountRow struct {
	*transaction
	transfer
	change uint64
}

func (a *Archive) listAccountRows(transactions []transaction, account uint32) (rows []accountRow) {
	for index := range transactions {
		executed := &transactions[index]
		if concernsAccount(executed.Kind) {
			rows = append(rows, accountRow{executed, transfer{noAccount, noAccount, 0, executed.Outcomes[0]}, 0})
		}
		isSigner := executed.Kind.GetClass() == ledger.ClassAccount && executed.Account == account
		for _, moved := range a.listTransfers(executed) {
			row := accountRow{transaction: executed, transfer: moved}
			isConfirmed := moved.outcome == ledger.OutcomeConfirmed
			if isConfirmed && moved.from == account {
				row.change -= moved.amount
			}
			if isConfirmed && moved.to == account {
				row.change += moved.amount
			}
			// Another account's rejected payment is in that account's history only.
			isRecipient := moved.to == account && (isConfirmed || executed.Kind.GetClass() == ledger.ClassOffice)
			if isSigner || isRecipient || moved.from == account {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// BuildAccountTable lists what account sent and received in period and what the office did to it, with the balance after each row.
func (a *Archive) BuildAccountTable(account uint32, period Period) (Table, error) {
	last, exists := a.Last.State.GetAccount(account)
	if !exists {
		return Table{}, fmt.Errorf("account %s does not exist at height %d", ledger.FormatAccount(account), a.Last.Header.Height)
	}
	transactions, err := a.findAccountTransactions(account, period.FirstHeight)
	if err != nil {
		return Table{}, err
	}
	rows, openingBalance, ids := a.listAccountRows(transactions, account), last.Balance, map[ledger.PayoutID]bool{}
	for _, row := range rows {
		openingBalance -= row.change
		if row.hasPayout() && row.height <= period.LastHeight {
			ids[row.Payout] = true
		}
	}
	histories, err := a.readPayoutHistories(func(id ledger.PayoutID) bool { return ids[id] })
	header := []string{
		"height", "time", "kind", "from", "to", "amount", "status", "reason", "transaction", "balance",
		"payout", "approvers", "payer",
	}
	return Table{header, func(yield func([]string) bool) {
		balance := openingBalance
		for _, row := range rows {
			if balance += row.change; row.height > period.LastHeight || !yield(a.formatAccountRow(row, balance, histories[row.Payout])) {
				return
			}
		}
	}}, err
}

func (t *transaction) hasPayout() bool {
	return t.Kind == ledger.KindPayout || t.Kind == ledger.KindReversePayout || movesFunding(t.Kind)
}

func (a *Archive) formatAccountRow(row accountRow, balance uint64, history *payoutHistory) []string {
	status, reason, value, name, approvers := "confirmed", "", "", "", formatKeys(row.Signers)
	if row.outcome != ledger.OutcomeConfirmed {
		status, reason = "rejected", row.outcome.String()
	}
	if row.amount != 0 {
		value = a.Currency.Format(row.amount)
	}
	if row.hasPayout() {
		name = history.getLabel(row.Payout)
	}
	if row.Kind == ledger.KindPayout && row.outcome == ledger.OutcomeConfirmed {
		approvers = history.findApprovers(row.height)
	}
	var payer string
	if row.Kind == ledger.KindPayout {
		payer = ledger.FormatAccount(row.Account)
	}
	return []string{
		formatNumber(row.height), row.time.Format(time.RFC3339), row.Kind.String(), formatAccount(row.from), formatAccount(row.to),
		value, status, reason, row.ID.String(), a.Currency.Format(balance), name, approvers, payer,
	}
}
