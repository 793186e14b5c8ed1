// Package audit presents the results of the privacy attacks in its subpackages as text, JSON and HTML.
// docs/privacy.md describes the adversaries.
package audit

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// The names of the files that Write creates.
const (
	JSONFile = "audit.json"
	HTMLFile = "audit.html"
)

// Report is the content of JSONFile.
type Report struct {
	Captures []*capture.Report `json:"captures,omitempty"`
	History  *history.Report   `json:"history,omitempty"`
}

// section is one part of the text and of the page.
type section struct {
	Title, Note string
	Plots       []plot
	// Rows starts with the header.
	Rows [][]string
}

// Write stores the report in directory, which it creates.
func (r *Report) Write(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		record.WriteJSON(filepath.Join(directory, JSONFile), r),
		record.WriteFile(filepath.Join(directory, HTMLFile), func(w io.Writer) error { return page.Execute(w, r.listSections()) }))
}

// String formats the tables for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	for _, s := range r.listSections() {
		fmt.Fprintf(&text, "\n%s\n", s.Title)
		table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
		for _, row := range s.Rows {
			fmt.Fprintln(table, " ", strings.Join(row, "\t"))
		}
		_ = table.Flush() // A strings.Builder does not fail.
	}
	return text.String()
}

func (r *Report) listSections() (sections []section) {
	for _, report := range r.Captures {
		sections = append(sections, describeCapture(report)...)
	}
	if r.History != nil {
		sections = append(sections, describeHistory(r.History)...)
	}
	return sections
}

var pointHeader = []string{"transactions", "anonymity set", "worst account", "by rank", "top-1", "top-1 reaches 50% at"}

// formatPoints returns the cells under pointHeader.
func formatPoints(points []posterior.Point) []string {
	last, identified := points[len(points)-1], "-"
	if index := slices.IndexFunc(points, func(p posterior.Point) bool { return p.TopOne >= 0.5 }); index >= 0 {
		identified = fmt.Sprint(points[index].Transactions)
	}
	return []string{
		fmt.Sprint(last.Transactions), fmt.Sprintf("%.0f", last.SetSize), fmt.Sprintf("%.0f", last.WorstSetSize),
		fmt.Sprintf("%.0f", last.RankSetSize), fmt.Sprintf("%.1f%%", 100*last.TopOne), identified,
	}
}

func describeCapture(report *capture.Report) []section {
	prefix := fmt.Sprintf("Capture, %s, %d phones: ", report.Schedule, report.Phones)
	classifiers := section{
		Title: prefix + "classifiers", Note: "An AUC of 0.5 is chance.",
		Rows: [][]string{{"question", "AUC", "standard error", "samples"}},
	}
	for _, result := range report.Classifiers {
		classifiers.Rows = append(classifiers.Rows, []string{
			result.Name, fmt.Sprintf("%.3f", result.AUC), fmt.Sprintf("%.3f", result.StandardError), fmt.Sprint(result.Positives + result.Negatives),
		})
	}
	sections := []section{classifiers}
	if len(report.Points) > 0 {
		sections = append(sections, section{
			Title: prefix + "link timings and the ledger", Note: "An account's transactions in one block count as one.",
			Plots: drawPlots(report.Phones, []series{{"adversary 2", report.Points}}), Rows: [][]string{pointHeader, formatPoints(report.Points)},
		})
	}
	if len(report.Links) > 0 {
		links := section{
			Title: prefix + "payload frames", Note: fmt.Sprint("Absent phones in each slot: ", report.AbsentPhones),
			Rows: [][]string{{"link", "absent", "median lead", "uplink frames per slot"}},
		}
		for _, link := range report.Links {
			links.Rows = append(links.Rows, []string{
				link.Profile, fmt.Sprintf("%.4f%%", 100*link.AbsentShare), fmt.Sprint(link.MedianLeadMs, " ms"), fmt.Sprintf("%.3f", link.DatagramsPerSlot),
			})
		}
		sections = append(sections, links)
	}
	return sections
}

func describeHistory(report *history.Report) (sections []section) {
	for curves := report.Curves; len(curves) > 0; {
		first := curves[0]
		s := section{
			Title: fmt.Sprintf("Simulation, %s, %d phones: %s", first.Schedule, report.Scale.Phones, first.Condition.Name),
			Rows:  [][]string{append([]string{"adversary"}, pointHeader...)},
		}
		var lines []series
		for ; len(curves) > 0 && curves[0].Schedule == first.Schedule && curves[0].Condition == first.Condition; curves = curves[1:] {
			lines = append(lines, series{curves[0].Adversary.Name, curves[0].Points})
			s.Rows = append(s.Rows, append([]string{curves[0].Adversary.Name}, formatPoints(curves[0].Points)...))
		}
		s.Plots = drawPlots(report.Scale.Phones, lines)
		sections = append(sections, s)
	}
	links := section{Title: "Simulation: payload frames", Rows: [][]string{{"link", "double loss", "late", "mean lead", "datagrams per frame"}}}
	for _, link := range report.Links {
		links.Rows = append(links.Rows, []string{
			link.Profile, fmt.Sprint(link.DoubleLoss), fmt.Sprintf("%.4f%%", 100*link.LateShare),
			fmt.Sprintf("%.0f ms", link.MeanLeadMs), fmt.Sprintf("%.3f", link.DatagramsPerFrame),
		})
	}
	return append(sections, links)
}
