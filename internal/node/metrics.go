package node

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/bilvana/mixledger/internal/node/overview"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

func newMetricsHandler(getStatus func() Status) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector(getStatus))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// statusCollector exports a Status. It is an unchecked collector, since drop reasons appear as they occur.
type statusCollector func() Status

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emit := func(name, help string, value float64, labels prometheus.Labels) {
		kind := prometheus.GaugeValue
		if strings.HasSuffix(name, "_total") {
			kind = prometheus.CounterValue
		}
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("mixledger_"+name, help, nil, labels), kind, value)
	}
	status := c()
	emit("build_info", "The running release and the format of the next block.", 1, prometheus.Labels{"version": status.Version, "format": fmt.Sprint(status.Format)})
	emit("ready", "1 if the validator votes, reaches a quorum that votes and has a recent block.", overview.ConvertBool(status.Ready), nil)
	emit("halted", "1 if the last block is older than four and a half slots.", overview.ConvertBool(status.IsHalted()), nil)
	if status.Name != "" {
		emit("quorum_margin_ratio", "Share of stake that votes reliably, minus two-thirds.", status.ComputeQuorumMargin(), nil)
		emit("tolerated_failures", "How many more validators may fail, whichever they are; -1 without a quorum.", float64(status.CountToleratedFailures()), nil)
	}
	for _, member := range status.Members {
		if member.State != MemberVoting {
			emit("member_down", "1 for each member that does not vote reliably.", 1, prometheus.Labels{"member": member.Name, "state": string(member.State)})
		}
	}
	emit("unapproved_proposals", "Open proposals that this validator has not approved.", float64(len(status.UnapprovedProposals)), nil)
	emit("height", "Height of the last saved block.", float64(status.Height), nil)
	emit("block_age_seconds", "Time since the last block was saved.", status.BlockAge.Seconds(), nil)
	emit("round", "Consensus round of the next height.", float64(status.Replica.Round), nil)
	emit("equivocations", "Members that are proven to have signed conflicting votes.", float64(status.Replica.EvidenceCount), nil)
	emit("clock_offset_seconds", "Network time minus the local wall clock.", status.ClockOffset.Seconds(), nil)
	emit("disk_free_bytes", "Space left for the data directory.", float64(status.DiskFreeBytes), nil)
	emit("disk_days_until_full", "Days until the disk is full, at the size of recent blocks.", float64(status.History.DaysUntilFull), nil)
	if status.History.SegmentCount > 0 && status.History.UnsurveyedCount == 0 {
		emit("history_redundancy", "Copies that reachable members hold of the least redundant old blocks.", status.History.Redundancy, nil)
	}
	emit("history_at_risk_segments", "Segments that a tolerated failure could make unreadable.", float64(status.History.AtRiskCount), nil)
	emit("peers", "Validators with an established link.", float64(status.ConnectedPeers), nil)
	emit("phones", "Connected phones.", float64(status.PhoneCount), nil)
	emit("phone_capacity", "Phones that this entry can serve in a slot.", float64(status.Mix.Admission.Capacity), nil)
	emit("phones_waiting", "Online phones that skip each slot because this entry is overloaded.",
		float64(status.Mix.Admission.Demand-status.Mix.Admission.Admitted), nil)
	emit("phone_port_closed", "1 if this entry admits no datagram from a host that it has not sent to.", overview.ConvertBool(status.PhoneAccess.PortClosed), nil)
	emit("host_warnings", "Settings of the host that the validator could not correct.", float64(len(status.listHostRows())), nil)
	emit("mix_queue_depth", "Packets held at the start of the slot.", float64(status.Mix.QueueDepth), nil)
	emit("mix_lateness_p99_seconds", "99th percentile of mix departure lateness over the last 30 to 60 s.", status.RecentLatenessP99.Seconds(), nil)
	emit("loop_failure_ratio", "Share of the last six slots' loops and probes that failed without a suspect on their path.", status.Mix.Loops.FailureRatio, nil)
	emit("degraded_members", "Members that answer and deliver badly.", float64(len(status.listSuspects())), nil)
	emit("bypassed_mixes", "Mixes of the next layer that lose this validator's probes.",
		float64(len(status.Mix.Droppers)), nil)
	for outcome, count := range map[string]uint64{"sent": status.Mix.Loops.Sent, "late": status.Mix.Loops.Late, "lost": status.Mix.Loops.Lost} {
		emit("loops_total", "Own loop packets.", float64(count), prometheus.Labels{"outcome": outcome})
	}
	for index, layer := range status.Layers {
		labels := prometheus.Labels{"layer": strconv.Itoa(index + 1)}
		emit("layer_members", "Members of a mix layer.", float64(layer.Members), labels)
		emit("layer_live", "Members of a mix layer that phones route through.", float64(layer.Live), labels)
	}
	for class := range egress.Class(egress.ClassCount) {
		labels := prometheus.Labels{"class": class.String()}
		emit("ingress_bytes_total", "Bytes received from validators.", float64(status.IngressBytes[class]), labels)
		emit("egress_bytes_total", "Bytes sent to validators and phones.", float64(status.EgressBytes[class]), labels)
	}
	for reason, count := range status.Drops {
		emit("drops_total", "Discarded packets and messages.", float64(count), prometheus.Labels{"reason": reason})
	}
}
