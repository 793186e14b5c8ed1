// Package capture attacks the record of a benchmark run: the datagrams on the phones' links, and the ledger. The
// phones' own records only label and score. Times are milliseconds from the start of the load, which is a slot boundary.
package capture

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/check"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// Datagram is one datagram on a phone's link, as seen at the phone.
type Datagram struct {
	TimeMs       int32
	Bytes        uint16
	IsUplink     bool
	isLaterShard bool
}

// class groups datagrams by direction and by what their size implies.
type class int

const (
	// uplinkFrame is a whole frame or the first shard of a coded one.
	uplinkFrame class = iota
	uplinkLaterShard
	uplinkControl
	downlinkReply
	downlinkBeacon
	downlinkControl
	classCount
)

// Sizes with IPv4 and UDP headers.
const (
	maxControlBytes = 100
	// linkOverhead is what the headers and the phone link add to a frame or a shard.
	linkOverhead = 28 + phonelink.UplinkOverhead
	frameBytes   = linkOverhead + message.UplinkSize
	// shardBytes is a third of a frame and its padding byte, rounded up.
	shardBytes = linkOverhead + (message.UplinkSize+3)/3
	// maxShardSpreadMs bounds the time between two shards of one frame, which are sent together.
	maxShardSpreadMs = 20
)

func (d Datagram) getClass() class {
	switch {
	case d.isLaterShard:
		return uplinkLaterShard
	case d.IsUplink && (d.Bytes == frameBytes || d.Bytes == shardBytes):
		return uplinkFrame
	case d.IsUplink:
		return uplinkControl
	case d.Bytes >= message.ReplySize:
		return downlinkReply
	case d.Bytes > maxControlBytes:
		return downlinkBeacon
	}
	return downlinkControl
}

// Capture is a run's record. Phone i owns account i.
type Capture struct {
	Scenario   *scenario.Scenario
	Parameters chain.Parameters
	// Datagrams holds each phone's datagrams in time order.
	Datagrams [][]Datagram
	Payments  []record.Payment
	Ledger    []record.Transaction
}

// Load reads the output directory of a run whose scenario has capture = true.
func Load(directory string) (*Capture, error) {
	s, err := scenario.Load(filepath.Join(directory, record.ScenarioFile))
	if err != nil {
		return nil, err
	}
	if !s.Capture || len(s.Phases) == 0 {
		return nil, fmt.Errorf("%s: the scenario needs capture = true and [[phases]]", directory)
	}
	parameters, err := plan.BuildParameters(s)
	if err != nil {
		return nil, err
	}
	if err := requireCompleteRecord(directory); err != nil {
		return nil, err
	}
	stored, err := record.Read(directory)
	if err != nil {
		return nil, err
	}
	isUnknown := func(account uint32) bool { return int(account) >= s.Phones.Count }
	if slices.ContainsFunc(stored.Payments, func(p record.Payment) bool { return isUnknown(max(p.Sender, p.GetSendingPhone())) }) ||
		slices.ContainsFunc(stored.Ledger, func(t record.Transaction) bool { return isUnknown(t.Sender) }) {
		return nil, fmt.Errorf("%s: a sender is not below phones.count = %d", directory, s.Phones.Count)
	}
	c := &Capture{s, parameters, make([][]Datagram, s.Phones.Count), stored.Payments, stored.Ledger}
	err = record.VisitPackets(directory, s.Phones.Count, func(packet record.Packet) {
		c.Datagrams[packet.Phone] = append(c.Datagrams[packet.Phone], Datagram{TimeMs: int32(packet.TimeMs), Bytes: packet.Bytes, IsUplink: packet.Uplink})
	})
	c.sortDatagrams()
	return c, err
}

// requireCompleteRecord refuses a run that lost phones or its ledger, on which every attack would fail for lack of data.
func requireCompleteRecord(directory string) error {
	var summary struct {
		Violations check.Report `json:"violations"`
	}
	if err := record.ReadJSON(filepath.Join(directory, record.SummaryFile), &summary); err != nil {
		return err
	}
	if finding, found := summary.Violations[check.KindIncomplete]; found {
		return fmt.Errorf("%s: %w", directory, check.Report{check.KindIncomplete: finding}.Err())
	}
	return nil
}

// sortDatagrams also marks the shards that follow another of their frame.
func (c *Capture) sortDatagrams() {
	for _, datagrams := range c.Datagrams {
		slices.SortStableFunc(datagrams, func(a, b Datagram) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
		lastShardMs := int32(math.MinInt32)
		for index, d := range datagrams {
			if d.IsUplink && d.Bytes == shardBytes {
				datagrams[index].isLaterShard, lastShardMs = d.TimeMs <= lastShardMs+maxShardSpreadMs, d.TimeMs
			}
		}
	}
}

func (c *Capture) getSlotMs() int { return int(c.Parameters.BlockInterval.Milliseconds()) }

// countSlots returns the number of whole slots of the load.
func (c *Capture) countSlots() int {
	var duration scenario.Seconds
	for _, phase := range c.Scenario.Phases {
		duration += phase.Duration
	}
	return int(duration.Duration() / c.Parameters.BlockInterval)
}

// selectDatagrams returns those of phone from startMs up to endMs.
func (c *Capture) selectDatagrams(phone, startMs, endMs int) []Datagram {
	findIndex := func(timeMs int) int {
		index, _ := slices.BinarySearchFunc(c.Datagrams[phone], timeMs, func(d Datagram, target int) int { return int(d.TimeMs) - target })
		return index
	}
	return c.Datagrams[phone][findIndex(startMs):findIndex(endMs)]
}

// Report holds the results of all attacks on one Capture.
type Report struct {
	Schedule    chain.Schedule `json:"schedule"`
	Phones      int            `json:"phones"`
	Classifiers []Result       `json:"classifiers"`
	Intersection
	// Presence replaces the other results if phones go offline under the slotted schedule.
	Presence *Presence `json:"presence,omitempty"`
	// Links is set under the slotted schedule, for comparison with the simulated phone link.
	Links []LinkResult `json:"links,omitempty"`
}

// Audit runs the classifiers and the ledger intersection.
func (c *Capture) Audit() *Report {
	report := &Report{Schedule: c.Parameters.Schedule, Phones: len(c.Datagrams)}
	if c.Scenario.Phones.HasChurn() && c.Parameters.Schedule == chain.ScheduleSlotted {
		report.Presence = c.attackPresence()
		return report
	}
	report.Classifiers, report.Intersection = c.RunClassifiers(), c.intersectLedger()
	if c.Parameters.Schedule == chain.ScheduleSlotted {
		report.Links = c.measureLinks()
	}
	return report
}
