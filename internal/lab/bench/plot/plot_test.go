package plot

import (
	"encoding/xml"
	"io"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/summary"
)

func buildSlot(startMs int64, offered int, p50, p99 *int64) summary.Slot {
	return summary.Slot{StartMs: startMs, Group: summary.Group{Offered: offered, Latency: summary.Latency{P50: p50, P99: p99}}}
}

func TestDrawScalesValuesAndMarksFaults(t *testing.T) {
	p50, p99 := new(int64(10_000)), new(int64(19_000))
	slots := []summary.Slot{
		buildSlot(0, 100, p50, p99), buildSlot(10_000, 0, nil, nil), buildSlot(20_000, 100, p50, p99),
		buildSlot(30_000, 100, p50, nil), buildSlot(40_000, 0, nil, nil),
	}
	var output strings.Builder
	if err := Draw(&output, "a < b", slots, []Fault{{20_000, "kill"}}); err != nil {
		t.Fatal(err)
	}
	if err := xml.Unmarshal([]byte(output.String()), new(struct{})); err != nil {
		t.Fatalf("the image is not well-formed: %v", err)
	}
	// The axes span 40 s and 20 s.
	for description, expected := range map[string]string{
		"p50 with a gap":              `"M0 -110H160M320 -110H480L480 -110H640"`,
		"infinite p99 above the axis": `"M0 -209H160M320 -209H480L480 -227H640"`,
		"fault":                       `"M320 0v330"`,
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("%s: the image lacks the path %s", description, expected)
		}
	}
}

func TestDrawRejectsTimelineWithoutSlotLength(t *testing.T) {
	for _, slots := range [][]summary.Slot{nil, {{}}, {{}, {}}} {
		if Draw(io.Discard, "", slots, nil) == nil {
			t.Errorf("Draw accepted %d slots without a length", len(slots))
		}
	}
}
