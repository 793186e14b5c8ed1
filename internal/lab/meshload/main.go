//go:build unix

// Command meshload measures the transport alone. It starts one process per node
// on this machine, replays the traffic of a validator's slots through the mesh,
// the egress scheduler and the link emulator, and prints CPU use and latency.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"
)

var (
	nodeCount        = flag.Int("nodes", 240, "number of processes, a multiple of 3")
	slotCount        = flag.Int("slots", 2, "number of 10 s slots to measure")
	scale            = flag.Int("scale", 1, "multiplier of onions, shards and hand-offs")
	profileName      = flag.String("link", "home", "link profile, or none")
	disableScheduler = flag.Bool("no-scheduler", false, "disable the egress scheduler")
	busyWork         = flag.Int("busy", 0, "MB to hash after each stripe, in place of a block's checks")
	workerCount      = flag.Int("workers", 1, "goroutines that share the hashing")
	basePort         = flag.Int("port", 15000, "first UDP port on 127.0.0.1")
	nodeIndex        = flag.Int("node", -1, "internal: run this node")
	startUnixMs      = flag.Int64("start", 0, "internal: start of the first slot")
)

const startupDuration = 6 * time.Second

// nodeReport is what one process prints.
type nodeReport struct {
	StartupCPU, LoadCPU time.Duration
	MaxRSSKB            int64
	ContextSwitchCount  int64
	RetransmissionCount uint64
	SentCounts          map[string]int
	LatenciesMs         map[string][]float32
}

func main() {
	flag.Parse()
	run := runNodes
	if *nodeIndex >= 0 {
		run = runNode
	}
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "meshload:", err)
		os.Exit(1)
	}
}

func runNodes() (err error) {
	if *nodeCount < 3 || *nodeCount%3 != 0 {
		return fmt.Errorf("-nodes is %d, expected a positive multiple of 3", *nodeCount)
	}
	start := strconv.FormatInt(time.Now().Add(startupDuration).UnixMilli(), 10)
	outputs := make([]bytes.Buffer, *nodeCount)
	var commands []*exec.Cmd
	for index := 0; index < *nodeCount && err == nil; index++ {
		command := exec.Command(os.Args[0], append(slices.Clone(os.Args[1:]), "-start", start, "-node", strconv.Itoa(index))...)
		command.Stdout, command.Stderr = &outputs[index], os.Stderr
		if err = command.Start(); err == nil {
			commands = append(commands, command)
		}
	}
	reports := make([]nodeReport, len(commands))
	for index, command := range commands {
		err = errors.Join(err, command.Wait(), json.Unmarshal(outputs[index].Bytes(), &reports[index]))
	}
	if err == nil {
		printSummary(reports)
	}
	return err
}

func printSummary(reports []nodeReport) {
	total := nodeReport{SentCounts: map[string]int{}, LatenciesMs: map[string][]float32{}}
	for _, report := range reports {
		total.StartupCPU += report.StartupCPU
		total.LoadCPU += report.LoadCPU
		total.ContextSwitchCount += report.ContextSwitchCount
		total.RetransmissionCount += report.RetransmissionCount
		total.MaxRSSKB = max(total.MaxRSSKB, report.MaxRSSKB)
		for _, kind := range messageKinds {
			total.SentCounts[kind] += report.SentCounts[kind]
			total.LatenciesMs[kind] = append(total.LatenciesMs[kind], report.LatenciesMs[kind]...)
		}
	}
	seconds := float64(*slotCount) * slotDuration.Seconds()
	fmt.Printf("cores %.2f, startup %.1f core-s, %.0f context switches/s, max RSS %d MB, %d retransmissions\n", total.LoadCPU.Seconds()/seconds,
		total.StartupCPU.Seconds(), float64(total.ContextSwitchCount)/seconds, total.MaxRSSKB>>10, total.RetransmissionCount)
	for _, kind := range messageKinds {
		latencies := total.LatenciesMs[kind]
		if len(latencies) == 0 {
			continue
		}
		slices.Sort(latencies)
		getQuantile := func(quantile float64) float32 { return latencies[int(quantile*float64(len(latencies)-1))] }
		fmt.Printf("  %-9s delivered %d/%d, ms p50 %.0f p99 %.0f p99.9 %.0f max %.0f\n", kind, len(latencies),
			total.SentCounts[kind], getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1))
	}
}
