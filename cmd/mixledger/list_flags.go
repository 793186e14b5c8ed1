package main

import (
	"fmt"
	"os"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// listFlags belong to every command that reads a payout file.
type listFlags struct {
	File             string `arg:"" help:"CSV or XLSX file with the columns account, amount and optionally reference."`
	AccountColumn    string `group:"File layout" placeholder:"NAME" help:"Header of the account column."`
	AmountColumn     string `group:"File layout" placeholder:"NAME" help:"Header of the amount column. NAME@C selects column C among equal headers."`
	ReferenceColumn  string `group:"File layout" placeholder:"NAME" help:"Header of the reference column."`
	Sheet            string `group:"File layout" placeholder:"NAME" help:"Worksheet, if several have rows."`
	Encoding         string `group:"File layout" placeholder:"NAME" help:"Encoding of a CSV file that is not UTF-8, such as windows-1256."`
	DecimalSeparator string `group:"File layout" enum:"detect,point,comma" default:"detect" help:"One of ${enum}."`

	CommasSeparateColumns bool `group:"File layout" help:"Read an unquoted 12,50 as the amount 12 and the next column."`
}

func (f *listFlags) readList(currency amount.Currency) (*payout.List, error) {
	return payout.ReadFile(f.File, payout.Options{
		Currency: currency, AccountColumn: f.AccountColumn, AmountColumn: f.AmountColumn, ReferenceColumn: f.ReferenceColumn,
		Worksheet: f.Sheet, Encoding: f.Encoding, Separator: amount.ParseSeparator(f.DecimalSeparator),
		CommasSeparateColumns: f.CommasSeparateColumns,
	})
}

func (f *listFlags) readValidList(currency amount.Currency) (*payout.List, error) {
	list, err := f.readList(currency)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(os.Stderr, "Read:", list.Source)
	for _, notice := range list.Notices {
		fmt.Fprintln(os.Stderr, "Note:", notice)
	}
	return list, list.Validate()
}

// reviewList is readValidList for a command whose user decides whether to pay the list.
func (f *listFlags) reviewList(currency amount.Currency) (*payout.List, error) {
	list, err := f.readValidList(currency)
	if err == nil {
		fmt.Fprint(os.Stderr, payout.FormatUninterpreted(list.Uninterpreted))
	}
	return list, err
}
