package reconcile

import (
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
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

// noAccount is the other side of an issue or a redemption.
const noAccount = ledger.IssuerAccount

func formatAccount(account uint32) string {
	if account == noAccount {
		return ""
	}
	return ledger.FormatAccount(account)
}

// transfer is one row that moves money if it is confirmed.
type transfer struct {
	from, to uint32
	amount   uint64
}

func movesMoney(kind ledger.Kind) bool { return kind.CreditsOutputs() || kind == ledger.KindRedeem }

// listTransfers yields each row of contents with its index, if its kind moves money.
func listTransfers(contents *ledger.UnsignedTransaction) iter.Seq2[int, transfer] {
	return func(yield func(int, transfer) bool) {
		for index := 0; movesMoney(contents.Kind) && index < len(contents.Outputs); index++ {
			row := transfer{contents.Account, contents.Outputs[index].Recipient, contents.Outputs[index].Amount}
			switch contents.Kind {
			case ledger.KindIssue:
				row.from = noAccount
			case ledger.KindRedeem:
				row.from, row.to = row.to, noAccount
			default:
			}
			if !yield(index, row) {
				return
			}
		}
	}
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
		for index, row := range listTransfers(&executed.UnsignedTransaction) {
			change, total := row.amount, &supply.Issued
			if executed.Kind == ledger.KindRedeem {
				change, total = -row.amount, &supply.Redeemed
			}
			switch {
			case executed.Outcomes[index] != ledger.OutcomeConfirmed:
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

// computeBalances returns every balance after the block at height, by undoing the later blocks.
func (a *Archive) computeBalances(height uint64) ([]uint64, error) {
	balances := make([]uint64, a.Last.State.GetSummary().AccountCount)
	for number := range balances {
		account, _ := a.Last.State.GetAccount(uint32(number))
		balances[number] = account.Balance
	}
	for undone := a.Last.Header.Height; undone > height; undone-- {
		current, err := a.readBlock(undone)
		if err != nil {
			return nil, err
		}
		transactions, err := current.selectTransactions(func(contents *ledger.UnsignedTransaction) bool {
			return movesMoney(contents.Kind) || contents.Kind == ledger.KindEnrol
		})
		if err != nil {
			return nil, err
		}
		for index := range transactions {
			balances = undoTransaction(balances, &transactions[index])
		}
	}
	return balances, nil
}

func undoTransaction(balances []uint64, executed *transaction) []uint64 {
	for _, outcome := range executed.Outcomes {
		if executed.Kind == ledger.KindEnrol && outcome == ledger.OutcomeConfirmed {
			balances = balances[:len(balances)-1]
		}
	}
	for index, row := range listTransfers(&executed.UnsignedTransaction) {
		if executed.Outcomes[index] != ledger.OutcomeConfirmed {
			continue
		}
		if row.from != noAccount {
			balances[row.from] += row.amount
		}
		if row.to != noAccount {
			balances[row.to] -= row.amount
		}
	}
	return balances
}

// BuildBalanceTable lists every account's balance at the end of period.
func (a *Archive) BuildBalanceTable(period Period) (Table, error) {
	balances, err := a.computeBalances(period.LastHeight)
	return Table{[]string{"account", "balance", "currency"}, func(yield func([]string) bool) {
		for number, balance := range balances {
			if !yield([]string{ledger.FormatAccount(uint32(number)), a.Currency.Format(balance), a.Currency.Code}) {
				return
			}
		}
	}}, err
}

// concernsAccount reports whether a transaction of kind without transfers belongs in the history of its Account.
func concernsAccount(kind ledger.Kind) bool {
	return kind == ledger.KindCancel || kind == ledger.KindFreeze || kind == ledger.KindUnfreeze || kind == ledger.KindReplaceKey
}

func (a *Archive) findAccountTransactions(account uint32, firstHeight uint64) ([]transaction, error) {
	return a.findTransactions(search{
		firstHeight: firstHeight, chains: map[ledger.ChainKey]bool{ledger.GetSentKey(account): true, ledger.GetReceivedKey(account): true},
		acceptRecord: func(record *system.Record) bool {
			return movesMoney(record.Kind) || concernsAccount(record.Kind) && record.Account == account
		},
		accept: func(contents *ledger.UnsignedTransaction) bool {
			for _, row := range listTransfers(contents) {
				if row.from == account || row.to == account {
					return true
				}
			}
			return concernsAccount(contents.Kind) && contents.Account == account
		},
	})
}

// accountRow is one line of an account's history. change is the effect on its balance, modulo 2^64.
type accountRow struct {
	*transaction
	transfer
	outcome ledger.Outcome
	change  uint64
}

func listAccountRows(transactions []transaction, account uint32) (rows []accountRow) {
	for index := range transactions {
		executed := &transactions[index]
		if concernsAccount(executed.Kind) {
			rows = append(rows, accountRow{executed, transfer{noAccount, noAccount, 0}, executed.Outcomes[0], 0})
		}
		for rowIndex, moved := range listTransfers(&executed.UnsignedTransaction) {
			row := accountRow{transaction: executed, transfer: moved, outcome: executed.Outcomes[rowIndex]}
			isConfirmed := row.outcome == ledger.OutcomeConfirmed
			if isConfirmed && moved.from == account {
				row.change -= moved.amount
			}
			if isConfirmed && moved.to == account {
				row.change += moved.amount
			}
			// Another account's rejected payment is in that account's history only.
			if moved.from == account || moved.to == account && (isConfirmed || executed.Kind.GetClass() == ledger.ClassOffice) {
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
	rows, openingBalance, ids := listAccountRows(transactions, account), last.Balance, map[ledger.PayoutID]bool{}
	for _, row := range rows {
		if openingBalance -= row.change; row.hasPayout() && row.height <= period.LastHeight {
			ids[row.Payout] = true
		}
	}
	histories, err := a.readPayoutHistories(func(id ledger.PayoutID) bool { return ids[id] })
	header := []string{"height", "time", "kind", "from", "to", "amount", "status", "reason", "transaction", "balance", "payout", "approvers"}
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
	return t.Kind == ledger.KindPayout || t.Kind == ledger.KindReversePayout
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
	return []string{
		formatNumber(row.height), row.time.Format(time.RFC3339), row.Kind.String(), formatAccount(row.from), formatAccount(row.to),
		value, status, reason, row.ID.String(), a.Currency.Format(balance), name, approvers,
	}
}
