package payout

// A file can mean something other than what is read, in more ways than a reader can know. So whoever authorises it
// states its total from another source, and learns only whether that matches (journal/stated-totals.md).

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
)

var (
	// ErrStatementMismatch reports rows that differ from a Statement. No error that wraps it holds a count or a total.
	ErrStatementMismatch = errors.New("the rows do not match what you stated")
	// ErrTotalNeeded reports a list that a wallet pays only with a stated total.
	ErrTotalNeeded = errors.New("the file has text outside its table, or a comma that may be a decimal one, so its amounts may mean something else; " +
		"state the total that you intend to pay, with the currency")
)

// Statement is what an approver takes from the authorised budget.
type Statement struct {
	RowCount int
	Total    uint64
}

// ParseStatement reads a typed row count, and a typed total with the code of currency, such as "225.50 USD".
func ParseStatement(currency amount.Currency, rowCount, total string) (statement Statement, err error) {
	if statement.RowCount, err = strconv.Atoi(identifier.RemoveGrouping(amount.NormalizeDigits(rowCount))); err != nil || statement.RowCount < 1 {
		return Statement{}, fmt.Errorf("the stated row count is %q, expected a positive whole number", rowCount)
	}
	statement.Total, err = parseStatedTotal(currency, total)
	return statement, err
}

// parseStatedTotal needs the code, since several currencies share a symbol.
func parseStatedTotal(currency amount.Currency, total string) (uint64, error) {
	text, code := strings.ToUpper(amount.NormalizeDigits(total)), strings.ToUpper(currency.Code)
	number, hasCode := strings.CutSuffix(text, code)
	if !hasCode {
		number, hasCode = strings.CutPrefix(text, code)
	}
	if !hasCode {
		return 0, fmt.Errorf("the stated total is %q, expected a number and the code of the budget's currency, which must be the network's, %s; nothing is converted", total, currency.Code)
	}
	value, err := amount.Currency{Decimals: currency.Decimals}.ParseTyped(strings.TrimSpace(number))
	if err != nil {
		return 0, fmt.Errorf("the stated total: %w", err)
	}
	return value, nil
}

// Check returns an error that wraps ErrStatementMismatch, unless outputs have the stated count and total.
func (s Statement) Check(outputs []ledger.Output) error {
	const remedy = "have the file compared with the budget, for rows that are missing or not due, and for another currency, unit or decimal separator"
	switch total := ledger.SumOutputs(outputs); {
	case len(outputs) != s.RowCount:
		return fmt.Errorf("%w: the row count differs; %s", ErrStatementMismatch, remedy)
	case total != s.Total || total > ledger.MaxAmount:
		return fmt.Errorf("%w: the total differs; %s", ErrStatementMismatch, remedy)
	}
	return nil
}

// NeedsTotal reports whether a wallet must have the total stated: the file has text outside its table, an unknown
// label on amounts, or a comma that may be a decimal one. An approver always must.
func (l *List) NeedsTotal() bool { return l.needsTotal }

// CheckTotal is Statement.Check for a wallet, whose user states only a total.
func CheckTotal(currency amount.Currency, total string, outputs []ledger.Output) error {
	value, err := parseStatedTotal(currency, total)
	if err != nil {
		return err
	}
	return Statement{RowCount: len(outputs), Total: value}.Check(outputs)
}

// ValidateWithTotal is Validate for a wallet. total is the typed one, and may be empty unless the list NeedsTotal.
func (l *List) ValidateWithTotal(currency amount.Currency, total string) error {
	switch err := l.Validate(); {
	case err != nil:
		return err
	case strings.TrimSpace(total) != "":
		return CheckTotal(currency, total, l.ListOutputs())
	case l.NeedsTotal():
		return ErrTotalNeeded
	}
	return nil
}
