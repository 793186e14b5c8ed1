package office

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Applicant is one request code and the answer to it.
type Applicant struct {
	Line int // in the input, from 1
	enrolment.Request
	enrolment.Grant
	// Refusal, if set, is why the request has no Grant.
	Refusal error
	// isInvalid marks a Refusal that the file itself causes.
	isInvalid bool
}

// RequestFile is a list of request codes, alone or beside the registrar's own columns.
type RequestFile struct {
	Applicants []Applicant
	// labels holds the cells of each input line, with the code's cell empty.
	labels [][]string
	// hasLabels reports that the file is a table, or has text beside a code.
	hasLabels bool
	// codeColumn is the index of the first code's cell, and columnCount the length of the longest labels.
	codeColumn, columnCount int
}

// ParseRequests reads a text, CSV or XLSX file with one request code per line. A bad line becomes an Applicant with a
// Refusal. encodingName is that of a text without a byte-order mark.
func ParseRequests(data []byte, encodingName string, issuer *token.Issuer) (*RequestFile, error) {
	if expiry, err := token.ReadExpiry(issuer.Certificate()); err != nil || time.Now().After(expiry) {
		return nil, errors.Join(fmt.Errorf("the token period ended on %s; start a new one", expiry.Format(time.DateOnly)), err)
	}
	if !sheet.IsWorkbook(data) {
		text, err := sheet.DecodeText(data, encodingName)
		if err != nil {
			return nil, err
		}
		data = []byte(enrolment.UnwrapRequests(string(text)))
	}
	table, err := selectRequestTable(data)
	if err != nil {
		return nil, err
	}
	file := new(RequestFile)
	var codes [][]string // by line
	var encodingError error
	var hasColumns bool
	for row, err := range table.Rows {
		if err = errors.Join(err, row.Err); err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Number, err)
		}
		labels, rowCodes, err := splitRequestRow(row)
		if err != nil {
			return nil, err
		}
		if err := row.CheckCancellation(); err != nil && len(rowCodes) > 0 {
			return nil, fmt.Errorf("line %d: %w", row.Number, err)
		}
		if encodingError == nil && slices.ContainsFunc(row.Cells, func(cell sheet.Cell) bool { return cell.IsWindows1252 }) {
			encodingError = fmt.Errorf("line %d is not UTF-8; save the file as CSV UTF-8 or XLSX, or pass --encoding, such as windows-1252 or windows-1256", row.Number)
		}
		gap := make([][]string, row.Number-1-len(codes))
		file.labels, codes = append(append(file.labels, gap...), labels), append(append(codes, gap...), rowCodes)
		hasColumns = hasColumns || len(labels) > 1 && !isBlank(labels...)
		file.columnCount = max(file.columnCount, len(labels))
		if len(rowCodes) > 0 && !file.hasLabels {
			file.hasLabels, file.codeColumn = hasColumns && len(labels) > 1 || !isBlank(labels...), slices.IndexFunc(row.Cells, hasRequest)
		}
	}
	if file.hasLabels && encodingError != nil {
		return nil, encodingError
	}
	file.decodeCodes(codes, enrolment.ComputePeriodID(issuer.Certificate()))
	file.refuseSharedPhones()
	return file, nil
}

func isBlank(cells ...string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func hasRequest(cell sheet.Cell) bool {
	_, code := enrolment.CutRequest(cell.Value)
	return code != ""
}

func splitRequestRow(row sheet.Row) (labels, codes []string, _ error) {
	for index, cell := range row.Cells {
		text, err := cell.FormatText()
		if err != nil {
			return nil, nil, fmt.Errorf("line %d, column %s: %w", row.Number, sheet.FormatColumn(index), err)
		}
		label, code := enrolment.CutRequest(text)
		if labels = append(labels, label); code != "" {
			codes = append(codes, code)
		}
	}
	return labels, codes, nil
}

// selectRequestTable returns the worksheet that has codes, or the first delimiter that leaves a code alone in its cell.
func selectRequestTable(data []byte) (sheet.Table, error) {
	tables, err := sheet.ListTables(data, "")
	if err != nil {
		return sheet.Table{}, err
	}
	var candidates []sheet.Table
	for _, table := range tables {
		hasCode := false
		for row, err := range table.Rows {
			if err != nil {
				return sheet.Table{}, err
			}
			index := slices.IndexFunc(row.Cells, hasRequest)
			if index < 0 {
				continue
			}
			label, code := enrolment.CutRequest(row.Cells[index].Value)
			hasCode = true
			if _, err := enrolment.DecodeRequest(code); err != nil {
				continue // The end of a damaged code is unknown.
			}
			if table.Delimiter != 0 && label == "" {
				return table, nil
			}
			break
		}
		if hasCode {
			candidates = append(candidates, table)
		}
	}
	switch {
	case len(candidates) == 0:
		return sheet.Table{}, errors.New("there is no request code")
	case len(candidates) > 1 && candidates[0].Delimiter == 0:
		return sheet.Table{}, fmt.Errorf("the worksheets %q and %q both have request codes; keep one", candidates[0].Name, candidates[1].Name)
	}
	return candidates[0], nil
}

// decodeCodes adds an Applicant for each line that has a code, or in a file without labels a piece of one.
func (f *RequestFile) decodeCodes(codes [][]string, period enrolment.PeriodID) {
	for index, labels := range f.labels {
		if len(codes[index]) > 0 || !f.hasLabels && codeFragmentPattern.MatchString(strings.Join(labels, "")) {
			f.Applicants = append(f.Applicants, Applicant{Line: index + 1})
		}
	}
	firstCodes := make([]string, len(f.Applicants))
	for index, applicant := range f.Applicants {
		if line := codes[applicant.Line-1]; len(line) > 0 {
			firstCodes[index] = line[0]
		}
	}
	requests, errs := decodeRequests(firstCodes, period)
	for index := range f.Applicants {
		applicant := &f.Applicants[index]
		switch codeCount := len(codes[applicant.Line-1]); {
		case codeCount == 0:
			applicant.Refusal = errors.New("text is not a request code")
		case codeCount > 1:
			applicant.Refusal = fmt.Errorf("the line has %d request codes, expected one", codeCount)
		default:
			applicant.Request, applicant.Refusal = requests[index], errs[index]
		}
		applicant.isInvalid = applicant.Refusal != nil
	}
}

// decodeRequests returns, for each of codes, the request and the reason why it is not a valid one of period.
func decodeRequests(codes []string, period enrolment.PeriodID) ([]enrolment.Request, []error) {
	const batchSize = 1024
	requests, errs := make([]enrolment.Request, len(codes)), make([]error, len(codes))
	parallel.RunRanges(len(codes), batchSize, func(rangeStart, rangeEnd int) {
		for start := rangeStart; start < rangeEnd; start += batchSize {
			batch, batchErrors := enrolment.DecodeRequests(codes[start:min(start+batchSize, rangeEnd)])
			for offset, request := range batch {
				index := start + offset
				if requests[index], errs[index] = request, batchErrors[offset]; errs[index] == nil && request.Period != period {
					errs[index] = errors.New("request answers another period's invitation; give the phone the current one")
				}
			}
		}
	})
	return requests, errs
}

// refuseSharedPhones refuses every line of a key that occurs with different labels, since any of them may be the wrong one.
func (f *RequestFile) refuseSharedPhones() {
	firstLines, otherLines := make(map[chain.Key]int), make(map[chain.Key]int)
	for _, applicant := range f.Applicants {
		if key := applicant.AccountKey; !applicant.isInvalid {
			if firstLines[key] = cmp.Or(firstLines[key], applicant.Line); !slices.Equal(f.labels[firstLines[key]-1], f.labels[applicant.Line-1]) {
				otherLines[key] = applicant.Line
			}
		}
	}
	for index := range f.Applicants {
		if applicant := &f.Applicants[index]; !applicant.isInvalid && otherLines[applicant.AccountKey] != 0 {
			applicant.isInvalid, applicant.Refusal = true, fmt.Errorf("lines %d and %d come from the same phone, so both would get one account",
				firstLines[applicant.AccountKey], otherLines[applicant.AccountKey])
		}
	}
}

// RefuseRepeatedReferences refuses every line of a household that occurs with two phones, since either may be the
// wrong one. A household is a value in a column that payout.IsReferenceHeader accepts, or else all labels of a line.
func (f *RequestFile) RefuseRepeatedReferences() {
	column := -1
	if headerIndex := f.findHeader(); headerIndex >= 0 {
		column = slices.IndexFunc(f.labels[headerIndex], payout.IsReferenceHeader)
	}
	households := make(map[string][]*Applicant)
	for index := range f.Applicants {
		applicant := &f.Applicants[index]
		labels := f.labels[applicant.Line-1]
		if column >= 0 {
			labels = labels[min(column, len(labels)):min(column+1, len(labels))]
		}
		if reference := payout.NormalizeReference(strings.Join(labels, " ")); reference != "" && !applicant.isInvalid {
			households[reference] = append(households[reference], applicant)
		}
	}
	for reference, applicants := range households {
		first := applicants[0]
		otherIndex := slices.IndexFunc(applicants, func(other *Applicant) bool { return other.AccountKey != first.AccountKey })
		for index := 0; otherIndex > 0 && index < len(applicants); index++ {
			applicants[index].isInvalid, applicants[index].Refusal = true, fmt.Errorf(
				"%q is in lines %d and %d with two phones, so one household would get two accounts; delete one line, or pass --ignore %s",
				reference, first.Line, applicants[max(index, otherIndex)].Line, payout.KeyRepeatedReferences)
		}
	}
}

// codeFragmentPattern matches the start or a piece of a request code, and no header, greeting or signature.
var codeFragmentPattern = regexp.MustCompile(`^\s*REQ[A-Z1]*\s*$|[A-Za-z2-7]{32}`)

// CheckRefusals returns an error that names the requests without a grant, if there are any.
func (f *RequestFile) CheckRefusals() error {
	var problems []error
	for _, applicant := range f.Applicants {
		if applicant.Refusal != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", applicant.Line, applicant.Refusal))
		}
	}
	return errors.Join(problems...)
}
