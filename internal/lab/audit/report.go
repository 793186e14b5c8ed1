// Package audit presents the results of the privacy attacks in its subpackages as text, JSON and HTML.
// docs/privacy.md describes the adversaries.
package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/presence"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// The names of the files that Write creates.
const (
	JSONFile = "audit.json"
	HTMLFile = "audit.html"
)

// Report is the content of JSONFile, after the verdicts.
type Report struct {
	Captures []*capture.Report `json:"captures,omitempty"`
	History  *history.Report   `json:"history,omitempty"`
	Carrying []carrying.Curve  `json:"carrying,omitempty"`
	Presence *presence.Report  `json:"presence,omitempty"`
}

// PrepareDirectory creates directory, and returns an error if Write could not store a report there.
func PrepareDirectory(directory string) error {
	err := os.MkdirAll(directory, 0o750)
	for _, name := range []string{JSONFile, HTMLFile} {
		if info, statErr := os.Stat(filepath.Join(directory, name)); statErr == nil && info.IsDir() {
			err = fmt.Errorf("%s is a directory", name)
		}
	}
	if err == nil {
		var probe *os.File
		if probe, err = os.CreateTemp(directory, "probe-"); err == nil {
			err = errors.Join(probe.Close(), os.Remove(probe.Name()))
		}
	}
	if err != nil {
		return fmt.Errorf("output directory %s is unusable: %w", directory, err)
	}
	return nil
}

// Write stores the report in a directory from PrepareDirectory.
func (r *Report) Write(directory string) error {
	content := struct {
		Verdicts []Verdict `json:"verdicts"`
		*Report
		Sections     []section `json:"-"`
		Introduction string    `json:"-"`
		Glossary     []term    `json:"-"`
	}{r.listVerdicts(), r, r.listSections(), introduction, glossary}
	return errors.Join(
		record.WriteJSON(filepath.Join(directory, JSONFile), content),
		record.WriteFile(filepath.Join(directory, HTMLFile), func(w io.Writer) error { return page.Execute(w, content) }))
}

// String formats the verdicts and the tables for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	text.WriteString("Who can tell which phone owns an account?\n\n" + introduction + "\n")
	setting := ""
	for _, verdict := range r.listVerdicts() {
		if verdict.Setting != setting {
			setting = verdict.Setting
			fmt.Fprintf(&text, "\n%s\n", setting)
		}
		fmt.Fprintf(&text, "  %s: %s\n", verdict.Adversary, verdict.Result)
	}
	for _, s := range r.listSections() {
		fmt.Fprintf(&text, "\n%s\n", strings.TrimSpace(s.Title+"\n"+s.Note))
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		for _, row := range s.Rows {
			fmt.Fprintln(table, " ", strings.Join(row, "\t"))
		}
		_ = table.Flush() // A strings.Builder does not fail.
	}
	return text.String()
}
