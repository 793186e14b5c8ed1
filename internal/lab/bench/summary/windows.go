package summary

import (
	"fmt"
	"math"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// The window of offered payments that is reported for a fault, around the time it is applied.
const (
	beforeFaultMs = 20_000
	afterFaultMs  = 30_000
	// onsetSlotCount slots may pass before the network has excluded a fault's targets.
	onsetSlotCount = 3
	// detectionSlotCount slots may pass before the routes avoid a mix that discards onions.
	detectionSlotCount = 6
)

// Window summarizes the payments offered from StartMs up to EndMs.
type Window struct {
	StartMs int64 `json:"start_ms"`
	EndMs   int64 `json:"end_ms"`
	Group
}

// PhaseWindow is one phase. Those of a stepped load are its latency curve.
type PhaseWindow struct {
	Window
	PaymentsPerSecond float64 `json:"tx_per_s"`
	Usage
}

// FaultWindow is the window around one fault.
type FaultWindow struct {
	Action scenario.Action `json:"action"`
	Window
	AtMs     int64   `json:"at_ms"`
	Count    int     `json:"count"`
	Layer    int     `json:"layer,omitempty"`
	Proposer bool    `json:"proposer,omitempty"`
	Backlog  Backlog `json:"backlog"`
	scenario.Degradation
	// Onset holds the payments offered in the fault's first three slots and in the slot before, which are still on
	// their way. Sustained holds those from then until the fault is undone.
	Onset     Window `json:"first_three_slots"`
	Sustained Window `json:"from_fourth_slot"`
	// Settled is the part of Sustained from the seventh slot on. It ends a slot before a later fault starts.
	Settled Window `json:"from_seventh_slot"`
}

func (w FaultWindow) formatName() string {
	name := fmt.Sprintf("%s %d", w.Action, w.Count)
	if w.Layer != 0 {
		name += fmt.Sprint(" of layer ", w.Layer)
	}
	if w.Proposer {
		name += " proposer"
	}
	return fmt.Sprintf("%s at %v s", name, float64(w.AtMs)/1000)
}

func (b Backlog) String() string {
	if b.ClearedMs == nil {
		return fmt.Sprintf("backlog %d, never gone", b.Peak)
	}
	return fmt.Sprintf("backlog %d, gone %.0f s after healing", b.Peak, float64(*b.ClearedMs)/1000)
}

func (input *Input) summarizeWindow(startMs, endMs int64) Window {
	return Window{startMs, endMs, summarizeGroup(selectWindow(input.Payments, startMs, endMs), includeAll)}
}

func (input *Input) summarizePhases(resources resourceTable) []PhaseWindow {
	windows := []PhaseWindow{}
	var start time.Duration
	for _, phase := range input.Scenario.Phases {
		window := input.summarizeWindow(start.Milliseconds(), (start + phase.Duration.Duration()).Milliseconds())
		// A payment uses the validators one block interval after it is offered.
		usage := resources.measureWindow(window.StartMs+input.SlotMs, min(window.EndMs+input.SlotMs, resources.endMs))
		windows, start = append(windows, PhaseWindow{window, phase.PaymentsPerSecond, usage}), start+phase.Duration.Duration()
	}
	return windows
}

func (input *Input) summarizeFaults() []FaultWindow {
	windows, curve := []FaultWindow{}, newBacklogCurve(input.Payments)
	for _, fault := range input.Scenario.Faults {
		atMs, healedMs, nextMs := fault.At.Duration().Milliseconds(), fault.ComputeEnd().Milliseconds(), int64(math.MaxInt64)
		for _, other := range input.Scenario.Faults {
			if otherMs := other.At.Duration().Milliseconds(); otherMs > healedMs {
				nextMs = min(nextMs, otherMs)
			}
		}
		slotCount := len(selectWindow(input.Payments, healedMs-input.SlotMs, healedMs))
		endMs := healedMs
		if fault.Duration == 0 && len(input.Payments) > 0 {
			endMs = max(atMs, input.Payments[len(input.Payments)-1].OfferedMs+1)
		}
		onsetEndMs := min(atMs+onsetSlotCount*input.SlotMs, endMs)
		settledEndMs := endMs
		for _, other := range input.Scenario.Faults {
			if otherMs := other.At.Duration().Milliseconds(); otherMs > atMs {
				settledEndMs = min(settledEndMs, otherMs-input.SlotMs)
			}
		}
		windows = append(windows, FaultWindow{
			Settled:     input.summarizeWindow(min(atMs+detectionSlotCount*input.SlotMs, settledEndMs), settledEndMs),
			Degradation: fault.Degradation,
			Onset:       input.summarizeWindow(atMs-input.SlotMs, onsetEndMs), Sustained: input.summarizeWindow(onsetEndMs, endMs),
			Action: fault.Action, Window: input.summarizeWindow(atMs-beforeFaultMs, atMs+afterFaultMs),
			AtMs: atMs, Count: fault.Count, Layer: fault.Layer, Proposer: fault.Proposer,
			Backlog: curve.measureBacklog(atMs, healedMs, nextMs, slotCount),
		})
	}
	return windows
}
