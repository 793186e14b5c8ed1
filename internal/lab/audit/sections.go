package audit

import (
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

// section is one table of the text and of the page.
type section struct {
	Title, Note string
	Plots       []plot
	// Rows starts with the header.
	Rows [][]string
}

func (r *Report) listSections() (sections []section) {
	for _, report := range r.Captures {
		sections = append(sections, describeCapture(report)...)
	}
	if r.Presence != nil {
		sections = append(sections, describePresence(r.Presence)...)
	}
	sections = append(sections, describeCarrying(r.Carrying)...)
	if r.History != nil {
		sections = append(sections, describeHistory(r.History)...)
	}
	return sections
}

func formatShare(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

var pointHeader = []string{"adversary", "payments", "first guess right", "identified after", "phones left", "worst account", "guesses needed"}

// formatPoints returns the cells under pointHeader for the last point.
func formatPoints(adversary string, points []posterior.Point) []string {
	last, identified := points[len(points)-1], "-"
	if point, found := findIdentification(points); found {
		identified = fmt.Sprint(point.Transactions)
	}
	return []string{
		adversary, fmt.Sprint(last.Transactions), formatShare(last.TopOne), identified,
		fmt.Sprintf("%.0f", last.SetSize), fmt.Sprintf("%.0f", last.WorstSetSize), fmt.Sprintf("%.0f", (last.RankSetSize+1)/2),
	}
}

func formatCaptureTitle(report *capture.Report) string {
	return fmt.Sprintf("Real sockets, %s, %d phones", report.Schedule, report.Phones)
}

func formatPresenceName(presence *capture.Presence) string {
	return fmt.Sprintf("observer of online times with the ledger, %.0f%% carried, offline for %.0f s at a time", 100*presence.CarriedShare, presence.MeanOfflineSeconds)
}

func describeCapture(report *capture.Report) (sections []section) {
	prefix := formatCaptureTitle(report) + ": "
	classifiers := section{
		Title: prefix + "classifiers", Note: "An AUC of 0.5 is chance.",
		Rows: [][]string{{"question", "AUC", "standard error", "samples"}},
	}
	for _, result := range report.Classifiers {
		classifiers.Rows = append(classifiers.Rows, []string{
			result.Name, fmt.Sprintf("%.3f", result.AUC), fmt.Sprintf("%.3f", result.StandardError), fmt.Sprint(result.Positives + result.Negatives),
		})
	}
	if len(report.Classifiers) > 0 {
		sections = append(sections, classifiers)
	}
	if name := "link observer with the ledger"; len(report.Points) > 0 {
		sections = append(sections, section{
			Title: prefix + "link timings and the ledger", Note: "An account's payments in one block count as one.",
			Plots: drawPlots(report.Phones, []series{{name, report.Points}}), Rows: [][]string{pointHeader, formatPoints(name, report.Points)},
		})
	}
	if presence := report.Presence; presence != nil && len(presence.Points) > 0 {
		s := section{
			Title: prefix + formatPresenceName(presence), Plots: drawPlots(report.Phones, []series{{"observer of online times", presence.Points}}),
			Rows: [][]string{{"payments", "accounts", "first guess right", "phones left", "first guess right if carried payments were marked"}},
		}
		for index, point := range presence.Points {
			s.Rows = append(s.Rows, []string{
				fmt.Sprint(point.Transactions), fmt.Sprint(point.Accounts), formatShare(point.TopOne), fmt.Sprintf("%.0f", point.SetSize), formatShare(presence.UpperBound[index].TopOne),
			})
		}
		sections = append(sections, s)
	}
	if len(report.Links) > 0 {
		links := section{
			Title: prefix + "frames", Note: fmt.Sprint("Phones without a payload frame in each slot: ", report.AbsentPhones),
			Rows: [][]string{{"link", "slots without a frame", "median lead", "uplink frames per slot", "slots without a reply"}},
		}
		for _, link := range report.Links {
			links.Rows = append(links.Rows, []string{
				link.Profile, fmt.Sprintf("%.4f%%", 100*link.AbsentShare), fmt.Sprint(link.MedianLeadMs, " ms"), fmt.Sprintf("%.3f", link.DatagramsPerSlot),
				fmt.Sprintf("%.4f%%", 100*link.UnansweredShare),
			})
		}
		sections = append(sections, links)
	}
	return sections
}

func formatCarryingTitle(curve carrying.Curve) string {
	if curve.IsSeller {
		return "Simulation, the seller's phone"
	}
	return "Simulation, the payer's phone"
}

// describeCarrying returns one table for payers and one for sellers, with a column for each carried share.
func describeCarrying(curves []carrying.Curve) (sections []section) {
	for row := range slices.Chunk(curves, len(carrying.CarriedShares)) {
		lastCount := row[0].Points[len(row[0].Points)-1].Transactions
		referenceCount := min(carrying.ReferencePayments, lastCount)
		if title := formatCarryingTitle(row[0]) + ": carried payments"; len(sections) == 0 || sections[len(sections)-1].Title != title {
			header := []string{"adversary"}
			for _, curve := range row {
				header = append(header, fmt.Sprintf("%.0f%% carried", 100*curve.CarriedShare))
			}
			sections = append(sections, section{
				Title: title, Rows: [][]string{header},
				Note: fmt.Sprintf("Share of accounts for which the first guess is right, after %d / %d payments.", referenceCount, lastCount),
			})
		}
		cells := []string{row[0].Adversary}
		for _, curve := range row {
			reference := curve.Points[slices.IndexFunc(curve.Points, func(p posterior.Point) bool { return p.Transactions >= referenceCount })]
			cells = append(cells, formatShare(reference.TopOne)+" / "+formatShare(curve.Points[len(curve.Points)-1].TopOne))
		}
		last := &sections[len(sections)-1]
		last.Rows = append(last.Rows, cells)
	}
	return sections
}

func formatHistoryTitle(report *history.Report, curve history.Curve) string {
	return fmt.Sprintf("Simulation, %s, %d phones, nothing carried: %s", curve.Schedule, curve.Condition.CountPhones(report.Scale), curve.Condition.Name)
}

func formatAdversary(curve history.Curve) string {
	if strategy := curve.Threat.DescribeStrategy(); strategy != "" {
		return fmt.Sprintf("%s (%s)", curve.Adversary.Name, strategy)
	}
	return curve.Adversary.Name
}

func describeHistory(report *history.Report) (sections []section) {
	for curves := report.Curves; len(curves) > 0; {
		first := curves[0]
		s := section{Title: formatHistoryTitle(report, first), Rows: [][]string{slices.Concat(pointHeader, []string{"slots lost per payment"})}}
		var lines []series
		for ; len(curves) > 0 && curves[0].Schedule == first.Schedule && curves[0].Condition == first.Condition; curves = curves[1:] {
			lines = append(lines, series{curves[0].Adversary.Name, curves[0].Points})
			row := formatPoints(formatAdversary(curves[0]), curves[0].Points)
			s.Rows = append(s.Rows, append(row, fmt.Sprintf("%.3f", curves[0].LostSlots)))
		}
		s.Plots = drawPlots(first.Condition.CountPhones(report.Scale), lines)
		sections = append(sections, s)
	}
	links := section{Title: "Simulation: payload frames", Rows: [][]string{{"link", "loss", "late", "mean lead", "datagrams per frame"}}}
	for _, link := range report.Links {
		links.Rows = append(links.Rows, []string{
			link.Profile, link.Loss.String(), fmt.Sprintf("%.4f%%", 100*link.LateShare),
			fmt.Sprintf("%.0f ms", link.MeanLeadMs), fmt.Sprintf("%.3f", link.DatagramsPerFrame),
		})
	}
	return append(sections, links)
}
