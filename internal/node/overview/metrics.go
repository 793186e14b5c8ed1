package overview

import (
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func writeMetrics(response http.ResponseWriter, request *http.Request, view *View) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(viewCollector{view})
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(response, request)
}

// ConvertBool returns the value of a gauge that is true or false.
func ConvertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

// viewCollector exports a View. It is an unchecked collector, since members and proposals change.
type viewCollector struct{ view *View }

func (viewCollector) Describe(chan<- *prometheus.Desc) {}

func (c viewCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("mixledger_network_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	view, totalStake := c.view, float64(c.view.TotalStake)
	emit("height", "Height of the observer's last block.", float64(view.Height), nil)
	emit("halted", "1 if the observer's last block is older than four and a half slots.", ConvertBool(view.IsHalted), nil)
	emit("tolerated_failures", "How many more validators may fail, as the observer sees it; -1 without a quorum.", float64(view.ToleratedFailures), nil)
	emit("ready_stake_ratio", "Share of stake whose current summaries say that it is ready.", float64(view.ReadyStake)/totalStake, nil)
	for _, proposal := range view.Proposals {
		emit("proposal_approved_ratio", "Share of stake that has approved an open proposal.",
			float64(proposal.ApprovedStake)/totalStake, prometheus.Labels{"proposal": fmt.Sprint(proposal.Number)})
	}
	for _, member := range view.MemberViews {
		labels, summary := prometheus.Labels{"member": member.Name}, member.Summary
		emit("member_voting", "1 if the observer sees the member vote reliably.", ConvertBool(member.State == StateVoting), labels)
		emit("member_reporting", "1 if the member has a current summary. The other metrics of a member come from it.", ConvertBool(member.IsCurrent), labels)
		if !member.IsCurrent {
			continue
		}
		emit("member_info", "The member's release and layer.", 1,
			prometheus.Labels{"member": member.Name, "version": summary.Version, "layer": fmt.Sprint(member.Layer)})
		emit("member_ready", "1 if the member answers /readyz with 200.", ConvertBool(summary.IsReady), labels)
		emit("member_height", "Height of the member's last block.", float64(summary.Height), labels)
		emit("member_uptime_seconds", "Time since the member's process started.", float64(summary.UptimeSeconds), labels)
		emit("member_disk_free_bytes", "Space left for the data directory, in whole gigabytes.", 1e9*float64(summary.DiskFreeGB), labels)
		emit("member_disk_days_until_full", "Days until the disk is full.", float64(summary.DaysUntilFull), labels)
		emit("member_mix_lateness_p99_seconds", "99th percentile of mix departure lateness.", summary.GetLateness().Seconds(), labels)
		if summary.HasPhoneEstimate {
			emit("member_phones", "An entry's mean phone count in a past window, with noise; 0 below 200.", float64(summary.PhoneEstimate), labels)
		}
	}
}
