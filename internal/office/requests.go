package office

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/enrolment"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

// Applicant is one request code and the answer to it.
type Applicant struct {
	Line int // in the input, from 1
	enrolment.Request
	enrolment.Grant
	// Refusal, if set, is why the request has no Grant.
	Refusal error
}

// RequestFile is a list of request codes, alone or beside the registrar's own columns.
type RequestFile struct {
	Applicants []Applicant
	// labels holds the cells of each input line, with the code's cell empty.
	labels [][]string
	// hasLabels reports that some line holds more than a code.
	hasLabels bool
}

// ParseRequests reads a text, CSV or XLSX file with at most one request code per line, and names every bad line.
func ParseRequests(data []byte, issuer *token.Issuer) (*RequestFile, error) {
	if expiry, err := token.ReadExpiry(issuer.Certificate()); err != nil || time.Now().After(expiry) {
		return nil, errors.Join(fmt.Errorf("the token period ended on %s; start a new one", expiry.Format(time.DateOnly)), err)
	}
	if text := textfile.Decode(data); utf8.Valid(text) {
		data = []byte(enrolment.UnwrapRequests(string(text)))
	}
	table, err := selectRequestTable(data)
	if err != nil {
		return nil, err
	}
	file, codes := new(RequestFile), []string(nil)
	for row, err := range table.Rows {
		if err = errors.Join(err, row.Err); err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Number, err)
		}
		labels, rowCodes := splitRequestRow(row)
		if len(rowCodes) > 1 {
			return nil, fmt.Errorf("line %d has %d request codes, expected one", row.Number, len(rowCodes))
		}
		file.labels = append(append(file.labels, make([][]string, row.Number-1-len(file.labels))...), labels)
		if len(rowCodes) == 1 {
			file.Applicants, codes = append(file.Applicants, Applicant{Line: row.Number}), append(codes, rowCodes[0])
			file.hasLabels = file.hasLabels || !isBlank(labels)
		}
	}
	return file, file.decodeCodes(codes, enrolment.ComputePeriodID(issuer.Certificate()))
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func splitRequestRow(row sheet.Row) (labels, codes []string) {
	for _, cell := range row.Cells {
		label, code := enrolment.CutRequest(cell.Value)
		if labels = append(labels, label); code != "" {
			codes = append(codes, code)
		}
	}
	return labels, codes
}

// selectRequestTable returns the worksheet that has codes, or the first delimiter that leaves a code alone in its cell.
func selectRequestTable(data []byte) (sheet.Table, error) {
	tables, err := sheet.ListTables(data, "")
	if err != nil {
		return sheet.Table{}, err
	}
	var candidates []sheet.Table
	for _, table := range tables {
		for row, err := range table.Rows {
			if err != nil {
				return sheet.Table{}, err
			}
			index := slices.IndexFunc(row.Cells, func(cell sheet.Cell) bool { _, code := enrolment.CutRequest(cell.Value); return code != "" })
			if index < 0 {
				continue
			}
			label, code := enrolment.CutRequest(row.Cells[index].Value)
			if _, err := enrolment.DecodeRequest(code); table.Delimiter != 0 && label == "" && err == nil {
				return table, nil
			}
			candidates = append(candidates, table)
			break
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

func (f *RequestFile) decodeCodes(codes []string, period enrolment.PeriodID) error {
	problems := make([]error, len(f.labels)) // by line
	parallel.RunRanges(len(codes), 256, func(start, end int) {
		for index := start; index < end; index++ {
			applicant := &f.Applicants[index]
			request, err := enrolment.DecodeRequest(codes[index])
			if err == nil && request.Period != period {
				err = errors.New("request answers another period's invitation; give the phone the current one")
			}
			applicant.Request, problems[applicant.Line-1] = request, err
		}
	})
	hasCode, firstLines := make([]bool, len(f.labels)), make(map[chain.Key]int)
	for _, applicant := range f.Applicants {
		index := applicant.Line - 1
		hasCode[index] = true
		if first, isRepeated := firstLines[applicant.AccountKey]; !isRepeated {
			firstLines[applicant.AccountKey] = applicant.Line
		} else if problems[index] == nil && !slices.Equal(f.labels[first-1], f.labels[index]) {
			problems[index] = fmt.Errorf("request comes from the same phone as line %d, so both would get one account", first)
		}
	}
	for index, labels := range f.labels {
		if !f.hasLabels && !hasCode[index] && codeFragmentPattern.MatchString(strings.Join(labels, "")) {
			problems[index] = errors.New("text is not a request code")
		}
		if problems[index] != nil {
			problems[index] = fmt.Errorf("line %d: %w", index+1, problems[index])
		}
	}
	return errors.Join(problems...)
}

// codeFragmentPattern matches the start or a piece of a request code, and no header, greeting or signature.
var codeFragmentPattern = regexp.MustCompile(`^\s*REQ[A-Z1]*\s*$|[A-Za-z2-7]{32}`)

// findHeader returns the index of the line above the first request that has the most texts, or -1. A title has fewer
// than the header, and a household without a code has no more.
func (f *RequestFile) findHeader() int {
	headerIndex, maxTextCount := -1, 0
	for index, labels := range f.labels[:f.Applicants[0].Line-1] {
		if texts := slices.DeleteFunc(slices.Clone(labels), func(label string) bool { return strings.TrimSpace(label) == "" }); len(texts) > maxTextCount {
			headerIndex, maxTextCount = index, len(texts)
		}
	}
	return headerIndex
}

// WriteGrants writes line n of its output for line n of the input. A file of codes gives "ACCOUNT GRANT" lines.
// Another gives CSV: the input's columns without the codes, then account, grant and problem.
func (f *RequestFile) WriteGrants(output io.Writer) error {
	answers, width, headerIndex := make([][3]string, len(f.labels)), 0, f.findHeader()
	for index, labels := range f.labels {
		if width = max(width, len(labels)); f.hasLabels && !isBlank(labels) && index > headerIndex {
			answers[index][2] = "no request code"
		}
	}
	for _, applicant := range f.Applicants {
		if answer := &answers[applicant.Line-1]; applicant.Refusal != nil {
			*answer = [3]string{"", "", applicant.Refusal.Error()}
		} else {
			*answer = [3]string{ledger.FormatAccount(applicant.Account), applicant.Encode()}
		}
	}
	if _, isWorkbook := output.(sheet.RowOutput); !f.hasLabels && !isWorkbook {
		return writePlainGrants(output, answers)
	}
	if headerIndex >= 0 {
		answers[headerIndex] = [3]string{"account", "grant", "problem"}
	}
	buildRow := func(index int) []string {
		return slices.Concat(f.labels[index], make([]string, width-len(f.labels[index])), answers[index][:])
	}
	writer, err := sheet.NewWriter(output, buildRow(0)...)
	if err != nil {
		return err
	}
	for index := 1; index < len(answers); index++ {
		writer.WriteRow(buildRow(index)...)
	}
	return writer.Flush()
}

func writePlainGrants(output io.Writer, answers [][3]string) error {
	buffered := bufio.NewWriter(output)
	for _, answer := range answers {
		if answer[2] != "" {
			answer[0], answer[1] = "REFUSED", answer[2]
		}
		fmt.Fprintln(buffered, strings.TrimSpace(answer[0]+" "+answer[1]))
	}
	return buffered.Flush()
}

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
