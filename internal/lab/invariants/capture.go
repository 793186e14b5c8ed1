package invariants

import (
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
)

const (
	slotMs     = 10_000
	onionBytes = 1024
	// maxWindowCount bounds the memory of a capture: phones times slots.
	maxWindowCount = 1 << 27
)

// The counters of one phone in one window.
const (
	counterOnions = iota // uplink datagrams large enough for an onion, retransmissions included
	counterUplinkBytes
	counterDownlinkBytes
	counterCount
)

var counterNames = [counterCount]string{"onions sent", "bytes sent", "bytes received"}

// capture is packets.csv.gz, summed per phone and window. Window w is centred on the slot boundary at
// (w + 1) * slotMs, so that it holds that slot's payload packet whatever the phone's lead.
type capture struct {
	windowCount int
	counters    [][counterCount]uint32 // indexed by phone * windowCount + window
	onionSizes  map[uint64]int
}

func computeWindowStartMs(window int) int64 { return int64(window)*slotMs + slotMs/2 }

// findWindow returns -1 for a time before the first window.
func findWindow(timeMs int64) int64 {
	if timeMs < slotMs/2 {
		return -1
	}
	return (timeMs - slotMs/2) / slotMs
}

// readCapture reads the whole windows before the last payment was offered. Every phone runs until then.
func readCapture(r *record) (*capture, error) {
	file, err := os.Open(filepath.Join(r.directory, "packets.csv.gz"))
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	windowCount, phoneCount := int64(0), len(r.balances)
	for _, p := range r.payments {
		windowCount = max(windowCount, findWindow(p.OfferedMs))
	}
	if windowCount > int64(maxWindowCount/phoneCount) {
		return nil, fmt.Errorf("%d phones times %d slots exceed %d", phoneCount, windowCount, maxWindowCount)
	}
	c := &capture{windowCount: int(windowCount), counters: make([][counterCount]uint32, phoneCount*int(windowCount)), onionSizes: map[uint64]int{}}
	rows := csv.NewReader(decompressor)
	rows.FieldsPerRecord, rows.ReuseRecord = 4, true
	if _, err := rows.Read(); err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return c, nil
		} else if err != nil {
			return nil, err
		}
		if !c.addRow(row, phoneCount) {
			return nil, fmt.Errorf("row %q is not time_ms, a phone below %d, up or down, and bytes", row, phoneCount)
		}
	}
}

// addRow returns false if row is malformed.
func (c *capture) addRow(row []string, phoneCount int) bool {
	timeMs, timeErr := strconv.ParseInt(row[0], 10, 64)
	phone, phoneErr := strconv.ParseUint(row[1], 10, 31)
	size, sizeErr := strconv.ParseUint(row[3], 10, 16)
	if timeErr != nil || phoneErr != nil || sizeErr != nil || int(phone) >= phoneCount || row[2] != "up" && row[2] != "down" {
		return false
	}
	isOnion := row[2] == "up" && size >= onionBytes
	if isOnion {
		c.onionSizes[size]++
	}
	window := findWindow(timeMs)
	if window < 0 || window >= int64(c.windowCount) {
		return true
	}
	counters := &c.counters[int(phone)*c.windowCount+int(window)]
	if row[2] == "down" {
		counters[counterDownlinkBytes] += uint32(size)
		return true
	}
	if counters[counterUplinkBytes] += uint32(size); isOnion {
		counters[counterOnions]++
	}
	return true
}
