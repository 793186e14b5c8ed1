// Package payout reads payout files. The check, the approval, the run, the reports and the wallet all use ReadList,
// so they cannot disagree about a row.
package payout

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Limits on one payout file.
const (
	MaxRowCount = 2_000_000
	MaxFileSize = 200_000_000
)

var (
	errFileTooLarge = fmt.Errorf("file is larger than the limit of %d MB; split it", MaxFileSize/1_000_000)
	errTooManyRows  = fmt.Errorf("the file has more than %d rows; split it", MaxRowCount)
)

// Options describes a file whose layout cannot be inferred. Only Currency is required.
type Options struct {
	Currency amount.Currency
	// Column names; empty selects "account", "amount" and "reference". NAME@C selects the one in column C.
	AccountColumn, AmountColumn, ReferenceColumn string
	Worksheet                                    string
	Encoding                                     string
	// Separator is the decimal separator of amounts stored as text. Unknown infers it from the whole file.
	Separator amount.Separator
	// CommasSeparateColumns accepts a whole amount that is followed by a short number in the next CSV column, where the
	// other rows do not show that these are two cells. It is off because 12,50 is then read as 12. Turn it on for a
	// file that a program wrote (journal/payout-files.md).
	CommasSeparateColumns bool
	// Ignored holds the Ambiguity.Key of each mark that the user has chosen to ignore.
	Ignored []string
	// AllowsRepeatedAccounts makes an account in several rows an Ambiguity, and not a Problem. It is for a list of own
	// money, since a payout pays each account once.
	AllowsRepeatedAccounts bool
	// IsForm words the remedies for the user of a page or an app, who has no command-line flags.
	IsForm bool
	// IsTextReference refuses a reference that a workbook stores as a number, and so without leading zeros or a 16th digit.
	IsTextReference bool
	// OnFormattedReference, if set, gets the stored number of each reference whose cell shows another text.
	OnFormattedReference func(rowNumber int, storedNumber string)
	// EditRow, if not nil, gets each row below the header with the indexes of its two columns. Its result is read instead.
	// It gets no record in which a stray quote may have joined several rows.
	EditRow func(row sheet.Row, accountColumn, amountColumn int) sheet.Row
}

func (o Options) selectRemedy(forCommand, forForm string) string {
	if o.IsForm {
		return forForm
	}
	return forCommand
}

// Row is one valid row.
type Row struct {
	Number int // as a spreadsheet shows it
	ledger.Output
	Reference string
}

// Problem is one reason to refuse the file.
type Problem struct {
	Row     int    `json:"row"`
	Message string `json:"message"`
}

func (p Problem) String() string { return fmt.Sprintf("row %d: %s", p.Row, p.Message) }

// List is a parsed file. Rows must not be paid unless Validate succeeds.
type List struct {
	Source   Source
	Rows     []Row // in file order
	Total    uint64
	Problems []Problem // in file order
	Notices  []string  // what the reader skipped or the user may not see
	// Ambiguities and Uninterpreted can hold people's names, so they are only shown and never stored.
	Ambiguities []Ambiguity
	// Uninterpreted quotes the text outside the table, the labels of amounts that are no known currency, and the
	// columns with one value.
	Uninterpreted []string
	needsTotal    bool
}

// ReadFile is ReadList on the file at path. It refuses an oversized file without reading it.
func ReadFile(path string, options Options) (*List, error) {
	data, err := textfile.ReadFile(path, MaxFileSize)
	if err != nil {
		return nil, err
	}
	list, err := ReadList(data, options)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// ValidateRows returns an error that names the first problems, if there are any. It suffices for a list whose rows
// are compared with an approval.
func (l *List) ValidateRows() error { return joinProblems("the file is refused", l.Problems) }

// Validate is ValidateRows, and also fails for each ambiguity that is not ignored.
func (l *List) Validate() error {
	errs := []error{l.ValidateRows()}
	for _, ambiguity := range l.Ambiguities {
		if !ambiguity.IsIgnored {
			errs = append(errs, errors.New(ambiguity.Message))
		}
	}
	return errors.Join(errs...)
}

func joinProblems(heading string, problems []Problem) error {
	const maxListedProblems = 20
	if len(problems) == 0 {
		return nil
	}
	lines := []string{heading + ":"}
	for _, problem := range problems[:min(len(problems), maxListedProblems)] {
		lines = append(lines, problem.String())
	}
	if len(problems) > maxListedProblems {
		lines = append(lines, fmt.Sprintf("and %d more", len(problems)-maxListedProblems))
	}
	return errors.New(strings.Join(lines, "\n"))
}

// ListOutputs returns the rows' recipients and amounts in file order.
func (l *List) ListOutputs() []ledger.Output {
	outputs := make([]ledger.Output, len(l.Rows))
	for index, row := range l.Rows {
		outputs[index] = row.Output
	}
	return outputs
}

// ComputeDigest identifies a set of rows, whatever their order and file format. Approvers compare it.
func ComputeDigest(outputs []ledger.Output) string {
	encoded := make([]byte, 0, 12*len(outputs))
	for _, output := range ledger.SortOutputs(slices.Clone(outputs)) {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, output.Recipient), output.Amount)
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:16])
}
