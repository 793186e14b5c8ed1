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

	CommasSeparateColumns bool     `group:"File layout" help:"Read an unquoted 12,50 as the amount 12 and the next column."`
	Ignore                []string `group:"File layout" placeholder:"MARK" help:"Pay the rows that MARK singles out: column-LETTER, colours, repeated-references, or repeated-accounts in a list of own money. Repeatable."`

	allowsRepeatedAccounts bool
}

func (f *listFlags) readList(currency amount.Currency) (*payout.List, error) {
	return payout.ReadFile(f.File, payout.Options{
		Currency: currency, AccountColumn: f.AccountColumn, AmountColumn: f.AmountColumn, ReferenceColumn: f.ReferenceColumn,
		Worksheet: f.Sheet, Encoding: f.Encoding, Separator: amount.ParseSeparator(f.DecimalSeparator),
		CommasSeparateColumns: f.CommasSeparateColumns, Ignored: f.Ignore, AllowsRepeatedAccounts: f.allowsRepeatedAccounts,
	})
}

// readValidList is for a command that compares the rows with an approval, which has settled their ambiguities.
func (f *listFlags) readValidList(currency amount.Currency) (*payout.List, error) {
	list, err := f.readList(currency)
	if err != nil {
		return nil, err
	}
	fmt.Fprintln(os.Stderr, "Read:", list.Source)
	printNotes(list.Notices)
	return list, list.ValidateRows()
}

func printNotes(notes []string) {
	for _, note := range notes {
		fmt.Fprintln(os.Stderr, "Note:", note)
	}
}

// printUninterpreted shows what a user who decides whether to pay list must read. A footer can hold the total.
func printUninterpreted(list *payout.List) {
	for _, ambiguity := range list.Ambiguities {
		if ambiguity.IsIgnored {
			fmt.Fprintln(os.Stderr, ambiguity.Message)
		}
	}
	fmt.Fprint(os.Stderr, payout.FormatUninterpreted(list.Uninterpreted))
}
