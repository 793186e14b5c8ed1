package audit

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/lab/audit/presence"
)

func formatPresenceTitle(report *presence.Report) string {
	return fmt.Sprintf("Model, %d phones, %d weeks", report.Phones, presence.WeekCount)
}

func describePresence(report *presence.Report) []section {
	carried := fmt.Sprintf("%.0f%% carried", 100*presence.CarriedShare)
	payments := section{
		Title: fmt.Sprintf("%s: %d payments a week", formatPresenceTitle(report), presence.PaymentsPerWeek),
		Note:  "Share of accounts for which the first guess is right. With a hidden sender, which the product lacks, it is the share of direct payments.",
		Rows:  [][]string{{"phones", "identified after", "0% carried", carried, "hidden sender", "hidden sender, no recipient recurs"}},
	}
	for _, r := range report.Payments {
		payments.Rows = append(payments.Rows, []string{
			r.Phones, fmt.Sprint(r.IdentifiedAfter), formatShare(r.Direct), formatShare(r.Carried), formatShare(r.HiddenSender), formatShare(r.HiddenSenderOnce),
		})
	}
	queries := section{
		Title: formatPresenceTitle(report) + ": balance checks, all payments carried",
		Note: fmt.Sprintf("Share of accounts whose phone the malicious exits name, while %.0f%% of the exits are down.",
			100*presence.ExitFailureShare),
		Rows: [][]string{{"phones", "checks a week", "malicious mixes", "phone named", "phone named without a guard"}},
	}
	for _, r := range report.Queries {
		queries.Rows = append(queries.Rows, []string{
			r.Phones, fmt.Sprint(r.QueriesPerWeek), fmt.Sprint(r.MixCount), formatShare(r.Guard), formatShare(r.FreshExits),
		})
	}
	routes := section{
		Title: formatPresenceTitle(report) + ": routes of balance checks, against a tenth of the middles or exits",
		Note:  fmt.Sprintf("In the product, %s. Cells are shares of phones that never pay.", presence.RelayedCover),
		Rows:  [][]string{{"phones", "checks a week", "design", "named by the exits", "checks seen by the entry with middles", "the same with exits"}},
	}
	for _, r := range report.Routes {
		routes.Rows = append(routes.Rows, []string{
			r.Phones, fmt.Sprint(r.QueriesPerWeek), string(r.Design), formatShare(r.Named), formatShare(r.SeenByMiddles), formatShare(r.SeenByExits),
		})
	}
	return []section{payments, queries, routes}
}

// evaluatePresence covers the payments of each kind of phone, and daily balance checks.
func evaluatePresence(report *presence.Report) (verdicts []Verdict) {
	for _, r := range report.Payments {
		verdicts = append(verdicts, Verdict{
			Setting: formatPresenceTitle(report) + ", online times and the ledger", Adversary: "against phones " + r.Phones, Succeeds: true,
			Result: fmt.Sprintf("Identifies the phone after %d direct payments, and %s of the phones if %.0f%% of the payments are carried.",
				r.IdentifiedAfter, formatShare(r.Carried), 100*presence.CarriedShare),
		})
	}
	for _, r := range report.Queries {
		if r.QueriesPerWeek > 1 {
			verdicts = append(verdicts, Verdict{
				Setting:   formatPresenceTitle(report) + ", online times and daily balance checks",
				Adversary: fmt.Sprintf("%d of the exits against phones %s", r.MixCount, r.Phones),
				Succeeds:  r.Guard > partlyIdentifiedShare, Result: fmt.Sprintf("Identifies %s of the phones.", formatShare(r.Guard)),
			})
		}
	}
	return verdicts
}
