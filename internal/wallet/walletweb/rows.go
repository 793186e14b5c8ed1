package walletweb

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
	"github.com/bilvana/mixledger/internal/wallet"
)

const (
	maxNameLength    = 60 // in characters
	maxCellLength    = 256
	maxEditableCount = 20 // of the rows with problems on one page
	maxNamedLists    = 16
)

// fileRow is a row of a list's file after the user's correction, if any.
type fileRow struct {
	Number int
	// Name is the text of the row's other cells, which says whose row it is.
	Name, Account, Amount  string
	IsCorrected, IsOmitted bool
	Problems               []string // in English
	// HasWrongAccount selects the message that the catalogues have for the commonest problem.
	HasWrongAccount bool
}

// rowEditor applies the corrections in a form to the rows that payout.ReadList reads.
type rowEditor struct {
	currency amount.Currency
	form     url.Values
	rows     map[int]*fileRow // by number
}

// newRowEditor ignores corrections that were made for other data or another choice of cells, since row numbers then
// name other rows. It sets the form's field "edited" to what identifies the present ones.
func newRowEditor(currency amount.Currency, form url.Values, data []byte) *rowEditor {
	editor := &rowEditor{currency: currency, rows: make(map[int]*fileRow)}
	source := fmt.Sprintf("%x %q %q %q", sha256.Sum256(data), form.Get("sheet"), form.Get("account_column"), form.Get("amount_column"))
	if form.Get("edited") == source {
		editor.form = form
	}
	form.Set("edited", source)
	return editor
}

func describeRow(row sheet.Row, accountColumn, amountColumn int) string {
	var texts []string
	for index, cell := range row.Cells {
		text := strings.TrimSpace(cell.Value)
		if text != "" && index != accountColumn && index != amountColumn && cell.Kind != sheet.Invalid && !row.IsColumnHidden(index) {
			texts = append(texts, fmt.Sprintf("%.*s", maxNameLength, text))
		}
	}
	return fmt.Sprintf("%.*s", maxNameLength, strings.Join(texts, ", "))
}

// editRow is payout.Options.EditRow.
func (e *rowEditor) editRow(row sheet.Row, accountColumn, amountColumn int) sheet.Row {
	edited := &fileRow{Number: row.Number, Name: describeRow(row, accountColumn, amountColumn)}
	editCell := func(field string, column int) string {
		cell := row.GetCell(column)
		original := fmt.Sprintf("%.*s", maxCellLength, strings.Join(strings.Fields(cell.Value), " "))
		typed, isSent := e.form[fmt.Sprint(field, "_", row.Number)]
		if !isSent || typed[0] == original {
			return original
		}
		cell.Value, cell.Kind = typed[0], sheet.Text
		if value, err := wallet.ParseAmount(e.currency, typed[0]); err == nil && column == amountColumn {
			cell.Value, cell.Kind = e.currency.Format(value), sheet.Number // The file's decimal separator does not apply.
		}
		row.Cells = slices.Concat(row.Cells, make([]sheet.Cell, max(0, column+1-len(row.Cells))))
		row.Cells[column], edited.IsCorrected = cell, true
		return typed[0]
	}
	edited.Account, edited.Amount = editCell("account", accountColumn), editCell("amount", amountColumn)
	if edited.IsOmitted = e.form.Has(fmt.Sprint("omit_", row.Number)); edited.IsOmitted {
		row = sheet.Row{Number: row.Number}
	}
	// A longer list is refused, whatever is corrected.
	if wallet.CheckListSize(len(e.rows)/2) == nil {
		e.rows[row.Number] = edited
	}
	return row
}

// listEditable returns the rows that the user has changed, and the first that have problems.
func (e *rowEditor) listEditable(list *payout.List) (rows []fileRow) {
	for _, problem := range list.Problems[:min(len(list.Problems), maxEditableCount)] {
		if row := e.rows[problem.Row]; row != nil {
			row.Problems = append(row.Problems, problem.Message)
			_, err := identifier.ParseAccount(row.Account)
			row.HasWrongAccount = err != nil
		}
	}
	for _, number := range slices.Sorted(maps.Keys(e.rows)) {
		if row := e.rows[number]; row.IsCorrected || row.IsOmitted || len(row.Problems) > 0 {
			rows = append(rows, *row)
		}
	}
	return rows
}

// rowNames holds the names that a file has for its recipients, by account index.
type rowNames map[uint32]string

func (e *rowEditor) collectNames(list *payout.List) rowNames {
	names := make(rowNames)
	for _, row := range list.Rows {
		switch edited, known := e.rows[row.Number], names[row.Recipient]; {
		case edited == nil || edited.Name == "" || edited.Name == known:
		case known == "":
			names[row.Recipient] = edited.Name
		default:
			names[row.Recipient] = fmt.Sprintf("%.*s", 2*maxNameLength, known+" / "+edited.Name)
		}
	}
	return names
}

// nameCache holds the rowNames of the latest lists by their keys. It is only in memory, so that a search of the phone's
// storage links no name to an account.
type nameCache struct {
	mutex sync.Mutex
	keys  []string // oldest first
	lists map[string]rowNames
}

// getNames returns a map that must not be modified.
func (c *nameCache) getNames(key string) rowNames {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lists[key]
}

func (c *nameCache) setNames(key string, names rowNames) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lists == nil {
		c.lists = make(map[string]rowNames)
	}
	if _, isKnown := c.lists[key]; !isKnown {
		c.keys = append(c.keys, key)
	}
	if c.lists[key] = names; len(c.keys) > maxNamedLists {
		delete(c.lists, c.keys[0])
		c.keys = c.keys[1:]
	}
}

func (c *nameCache) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.keys, c.lists = nil, nil
}
