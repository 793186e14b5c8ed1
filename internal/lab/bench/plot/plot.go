// Package plot draws a run's latency and offered load over time as an SVG image.
package plot

import (
	_ "embed" // for the template
	"errors"
	"fmt"
	"html/template"
	"io"
	"math"
	"path/filepath"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/summary"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

//go:embed timeline.svg
var templateText string

var imageTemplate = template.Must(template.New("timeline").Parse(templateText))

// The sizes of the data areas in timeline.svg.
const panelWidth, latencyHeight, loadHeight = 640, 220, 90

type image struct {
	Title  string
	XTicks []mark
	Faults []mark
	Panels []panel
}

type panel struct {
	Label          string
	Bottom, Height int
	YTicks         []mark
	Lines          []line
}

type mark struct {
	Position int
	Label    string
}

type line struct{ Name, Color, Path string }

// Fault marks the time at which a fault was applied.
type Fault struct {
	AtMs  int64
	Label string
}

// axis maps 0 to max onto size pixels, with a tick at each multiple of step.
type axis struct{ max, step, size float64 }

// newAxis returns an axis that covers maxValue in at most maxSteps steps of 1, 2 or 5 times a power of ten.
func newAxis(maxValue, maxSteps, size float64) axis {
	maxValue = max(maxValue, 1)
	step := math.Pow(10, math.Floor(math.Log10(maxValue/maxSteps)))
	for _, factor := range []float64{1, 2, 5, 10} {
		if step*factor*maxSteps >= maxValue {
			step *= factor
			break
		}
	}
	return axis{math.Ceil(maxValue/step) * step, step, size}
}

func (a axis) scaleValue(value float64) int { return int(math.Round(value / a.max * a.size)) }

func (a axis) listTicks() (ticks []mark) {
	for index := range int(math.Round(a.max/a.step)) + 1 {
		value := float64(index) * a.step
		ticks = append(ticks, mark{a.scaleValue(value), fmt.Sprintf("%.7g", value)})
	}
	return ticks
}

// series holds one value per slot. NaN leaves a gap, and +Inf is drawn above the axis.
type series struct {
	name, color string
	values      []float64
}

func buildPanel(label string, top, height int, edges []int, allSeries ...series) panel {
	maxValue := 0.0
	for _, s := range allSeries {
		for _, value := range s.values {
			if value > maxValue && !math.IsInf(value, 1) {
				maxValue = value
			}
		}
	}
	y := newAxis(maxValue*1.05, float64(height/30), float64(height))
	result := panel{Label: label, Bottom: top + height, Height: height, YTicks: y.listTicks()}
	for _, s := range allSeries {
		var path strings.Builder
		for index, value := range s.values {
			if math.IsNaN(value) {
				continue
			}
			command := "L"
			if index == 0 || math.IsNaN(s.values[index-1]) {
				command = "M"
			}
			fmt.Fprintf(&path, "%s%d %dH%d", command, edges[index], -y.scaleValue(min(value, y.max*1.03)), edges[index+1])
		}
		result.Lines = append(result.Lines, line{s.name, s.color, path.String()})
	}
	return result
}

func convertLatency(slot *summary.Slot, milliseconds *int64) float64 {
	switch {
	case slot.Offered == 0:
		return math.NaN()
	case milliseconds == nil:
		return math.Inf(1)
	}
	return float64(*milliseconds) / 1000
}

// Draw writes the image of slots, which must be consecutive and equally long. It omits
// the slots after the last offered payment.
func Draw(output io.Writer, title string, slots []summary.Slot, faults []Fault) error {
	if len(slots) < 2 || slots[1].StartMs <= slots[0].StartMs {
		return errors.New("the timeline needs at least two slots in ascending order")
	}
	slotSeconds := float64(slots[1].StartMs-slots[0].StartMs) / 1000
	for len(slots) > 1 && slots[len(slots)-1].Offered == 0 {
		slots = slots[:len(slots)-1]
	}
	x := newAxis(float64(len(slots))*slotSeconds, 10, panelWidth)
	p50, p99, load := series{name: "p50", color: "#0072b2"}, series{name: "p99", color: "#d55e00"}, series{color: "#333333"}
	edges := []int{0}
	for index := range slots {
		slot := &slots[index]
		edges = append(edges, x.scaleValue(float64(index+1)*slotSeconds))
		p50.values = append(p50.values, convertLatency(slot, slot.Latency.P50))
		p99.values = append(p99.values, convertLatency(slot, slot.Latency.P99))
		load.values = append(load.values, float64(slot.Offered)/slotSeconds)
	}
	content := image{Title: title, XTicks: x.listTicks(), Panels: []panel{
		buildPanel("latency (s)", 0, latencyHeight, edges, p50, p99),
		buildPanel("payments/s", latencyHeight+20, loadHeight, edges, load),
	}}
	for _, fault := range faults {
		content.Faults = append(content.Faults, mark{x.scaleValue(float64(fault.AtMs) / 1000), fault.Label})
	}
	return imageTemplate.Execute(output, content)
}

// DrawDirectory draws the run whose record is in directory to the file at path.
func DrawDirectory(directory, title, path string) error {
	var slots []summary.Slot
	var result summary.Summary
	if err := errors.Join(
		record.ReadLines(filepath.Join(directory, record.TimelineFile), &slots),
		record.ReadJSON(filepath.Join(directory, record.SummaryFile), &result),
	); err != nil {
		return err
	}
	var faults []Fault
	for _, window := range result.Faults {
		faults = append(faults, Fault{window.AtMs, string(window.Action)})
	}
	var content strings.Builder
	if err := Draw(&content, title, slots, faults); err != nil {
		return fmt.Errorf("plot %s: %w", directory, err)
	}
	return vfs.ReplaceSameFormat(path, []byte(content.String()), len("<svg"))
}
