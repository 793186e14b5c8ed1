package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/audit/carrying"
	"github.com/bilvana/mixledger/internal/lab/audit/history"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

const (
	// An adversary identifies phones once its first guess is right for identifiedShare of the accounts, and some
	// phones from partlyIdentifiedShare.
	identifiedShare, partlyIdentifiedShare = 0.5, 0.02
	// A classifier tells two classes apart if its AUC is further from 0.5 than maxChanceAUC and than maxChanceScore standard errors.
	maxChanceAUC, maxChanceScore = 0.02, 3
)

// Verdict is the plain result of one adversary.
type Verdict struct {
	// Setting is the data or the simulation that the verdict rests on.
	Setting   string `json:"setting"`
	Adversary string `json:"adversary"`
	// Succeeds is set if the adversary identifies phones or tells who is paying.
	Succeeds bool   `json:"succeeds"`
	Result   string `json:"result"`
}

// findIdentification returns the first point at which the adversary identifies phones.
func findIdentification(points []posterior.Point) (point posterior.Point, found bool) {
	index := slices.IndexFunc(points, func(p posterior.Point) bool { return p.TopOne >= identifiedShare })
	if index < 0 {
		return point, false
	}
	return points[index], true
}

func evaluatePoints(setting, adversary string, points []posterior.Point) Verdict {
	verdict, last := Verdict{Setting: setting, Adversary: adversary, Succeeds: true}, points[len(points)-1]
	// A capture's last point has few accounts, so an earlier one can be stronger evidence.
	if best := slices.MaxFunc(points, func(a, b posterior.Point) int { return cmp.Compare(a.BoundTopOne(), b.BoundTopOne()) }); best.BoundTopOne() > max(last.BoundTopOne(), partlyIdentifiedShare) {
		last = best
	}
	if point, found := findIdentification(points); found {
		verdict.Result = fmt.Sprintf("Identifies the phone after %d payments.", point.Transactions)
	} else if last.BoundTopOne() > partlyIdentifiedShare || last.SetSize < 1/partlyIdentifiedShare {
		verdict.Result = fmt.Sprintf("Identifies %.0f%% of the phones after %d payments, and narrows the median account to %.0f.", 100*last.TopOne, last.Transactions, last.SetSize)
	} else {
		verdict.Succeeds = false
		verdict.Result = fmt.Sprintf("Does not identify the phone. After %d payments %.0f phones remain, and the first guess is right for %s of the accounts.",
			last.Transactions, last.SetSize, formatShare(last.TopOne))
	}
	return verdict
}

func evaluateCapture(report *capture.Report) (verdicts []Verdict) {
	setting := formatCaptureTitle(report)
	if len(report.Classifiers) > 0 {
		result := report.Classifiers[0]
		verdict := Verdict{Setting: setting, Adversary: "link observer", Result: "Cannot tell the two apart"}
		if verdict.Succeeds = math.Abs(result.AUC-0.5) > max(maxChanceAUC, maxChanceScore*result.StandardError); verdict.Succeeds {
			verdict.Result = "Tells the two apart"
		}
		verdict.Result = fmt.Sprintf("Question: %s? %s (AUC %.3f).", result.Name, verdict.Result, result.AUC)
		verdicts = append(verdicts, verdict)
	}
	if len(report.Points) > 0 {
		verdicts = append(verdicts, evaluatePoints(setting, "link observer with the ledger", report.Points))
	}
	if presence := report.Presence; presence != nil && len(presence.Points) > 0 {
		verdicts = append(verdicts, evaluatePoints(setting, formatPresenceName(presence), presence.Points))
	}
	return verdicts
}

// evaluateHistory covers the first condition of each schedule, which is the healthy network unless it was left out.
func evaluateHistory(report *history.Report) (verdicts []Verdict) {
	for _, curve := range report.Curves {
		first := report.Curves[slices.IndexFunc(report.Curves, func(other history.Curve) bool { return other.Schedule == curve.Schedule })]
		if curve.Condition == first.Condition {
			verdicts = append(verdicts, evaluatePoints(formatHistoryTitle(report, curve), formatAdversary(curve), curve.Points))
		}
	}
	return verdicts
}

// evaluateCarrying covers the share of an aid programme in which most payments are made in person.
func evaluateCarrying(curves []carrying.Curve) (verdicts []Verdict) {
	const share = 0.9
	for _, curve := range curves {
		if curve.CarriedShare == share {
			verdicts = append(verdicts, evaluatePoints(fmt.Sprintf("%s, %.0f%% carried", formatCarryingTitle(curve), 100*share), curve.Adversary, curve.Points))
		}
	}
	return verdicts
}

func (r *Report) listVerdicts() (verdicts []Verdict) {
	for _, report := range r.Captures {
		verdicts = append(verdicts, evaluateCapture(report)...)
	}
	if r.Presence != nil {
		verdicts = append(verdicts, evaluatePresence(r.Presence)...)
	}
	if r.History != nil {
		verdicts = append(verdicts, evaluateHistory(r.History)...)
	}
	verdicts = append(verdicts, evaluateCarrying(r.Carrying)...)
	// In each setting, the adversaries that succeed come first.
	settingIndexes := map[string]int{}
	for index, verdict := range verdicts {
		settingIndexes[verdict.Setting] = index
	}
	getRank := func(verdict Verdict) int {
		if verdict.Succeeds {
			return 2 * settingIndexes[verdict.Setting]
		}
		return 2*settingIndexes[verdict.Setting] + 1
	}
	slices.SortStableFunc(verdicts, func(a, b Verdict) int { return getRank(a) - getRank(b) })
	return verdicts
}
