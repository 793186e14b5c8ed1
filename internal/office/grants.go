package office

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/sheet"
)

const refusalPrefix = "REFUSED"

var codeColumnName = regexp.MustCompile(`(?i)code|c[oó]digo|request|demande|код|رمز`)

// findHeader returns the index of the header, or -1. It is a line above the first request with a text in the codes'
// column. Of several, it is the first that names the most of that request's columns, preferably the codes' as such.
func (f *RequestFile) findHeader() int {
	firstIndex, headerIndex, maxScore := f.Applicants[0].Line-1, -1, -1
	for index, labels := range f.labels[:firstIndex] {
		if f.codeColumn >= len(labels) || isBlank(labels[f.codeColumn]) {
			continue
		}
		score := 0
		if codeColumnName.MatchString(labels[f.codeColumn]) {
			score++
		}
		for column, label := range f.labels[firstIndex] {
			if column < len(labels) && !isBlank(label) && !isBlank(labels[column]) {
				score++
			}
		}
		if score > maxScore {
			headerIndex, maxScore = index, score
		}
	}
	return headerIndex
}

// listAnswers returns the account, the grant and the problem of each input line.
func (f *RequestFile) listAnswers() [][3]string {
	answers, headerIndex := make([][3]string, len(f.labels)), f.findHeader()
	for index, labels := range f.labels {
		if f.hasLabels && index == headerIndex {
			answers[index] = [3]string{"account", "grant", "problem"}
		} else if f.hasLabels && index > headerIndex && !isBlank(labels...) {
			answers[index][2] = "no request code"
		}
	}
	for _, applicant := range f.Applicants {
		if answer := &answers[applicant.Line-1]; applicant.Refusal != nil {
			*answer = [3]string{"", "", strings.Join(strings.Fields(strings.ReplaceAll(applicant.Refusal.Error(), "\n", "; ")), " ")}
		} else {
			*answer = [3]string{ledger.FormatAccount(applicant.Account), applicant.Encode()}
		}
	}
	return answers
}

func (f *RequestFile) buildRow(index int, answer [3]string) []string {
	return slices.Concat(f.labels[index], make([]string, f.columnCount-len(f.labels[index])), answer[:])
}

// WriteGrants writes line n of its output for line n of the input. A file of codes gives "ACCOUNT GRANT" lines.
// Another gives CSV: the input's columns without the codes, then account, grant and problem.
func (f *RequestFile) WriteGrants(output io.Writer) error {
	answers := f.listAnswers()
	if _, isWorkbook := output.(sheet.RowOutput); !f.hasLabels && !isWorkbook {
		return writePlainGrants(output, answers)
	}
	writer, err := sheet.NewWriter(output, f.buildRow(0, answers[0])...)
	if err != nil {
		return err
	}
	for index := 1; index < len(answers); index++ {
		writer.WriteRow(f.buildRow(index, answers[index])...)
	}
	return writer.Flush()
}

func writePlainGrants(output io.Writer, answers [][3]string) error {
	buffered := bufio.NewWriter(output)
	for _, answer := range answers {
		if answer[2] != "" {
			answer[0], answer[1] = refusalPrefix, answer[2]
		}
		fmt.Fprintln(buffered, strings.TrimSpace(answer[0]+" "+answer[1]))
	}
	return buffered.Flush()
}

// WriteGrantsFile is WriteGrants to a CSV or XLSX file. Such a file is the only link between names and accounts, so it
// is replaced only if the new one repeats all its labels and grants, as after an interruption.
func (f *RequestFile) WriteGrantsFile(path string) error {
	table, err := readExistingTable(path)
	if err == nil && table != nil && !f.repeatsTable(*table) || errors.Is(err, errNoTable) {
		return fmt.Errorf("%s exists and holds something other than these grants, so it is never replaced; repeat the command with another file", path)
	} else if err != nil {
		return err
	}
	return replaceTable(path, f.WriteGrants)
}

func (f *RequestFile) repeatsTable(table sheet.Table) bool {
	answers, isPlain := f.listAnswers(), !f.hasLabels && table.Delimiter != 0
	// CSV adds apostrophes before formulas, and a plain line has a space between its values.
	joinValues := func(values []string) string {
		return strings.Join(strings.Fields(strings.ReplaceAll(strings.Join(values, " "), "'", "")), " ")
	}
	for row, err := range table.Rows {
		if err != nil || row.Err != nil || row.Number > len(answers) {
			return false
		}
		existing, answer := listValues(row), answers[row.Number-1]
		if problemColumn := f.columnCount + 2; !isPlain && problemColumn < len(existing) {
			existing[problemColumn] = ""
		}
		labels, text := f.labels[row.Number-1], joinValues(existing)
		if isPlain {
			labels = nil
		}
		isUnanswered := text == joinValues(labels) || isPlain && strings.HasPrefix(text, refusalPrefix+" ")
		if !isUnanswered && text != joinValues(slices.Concat(labels, answer[:2])) {
			return false
		}
	}
	return true
}
