package process

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is USER_HZ, the unit of times in /proc, which is 100 on every Linux port of Go.
const clockTick = 10 * time.Millisecond

// readUsage leaves a field zero if /proc does not have it.
func readUsage(processID int) Usage {
	// The command name in /proc/PID/stat may contain spaces; utime and stime are the 12th and 13th fields after it.
	const userTimeIndex, systemTimeIndex = 11, 12
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	statFields := string(stat[strings.LastIndexByte(string(stat), ')')+1:])
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, resident, _ := strings.Cut(string(status), "VmRSS:")
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	return Usage{
		CPUTime:           time.Duration(parseField(statFields, userTimeIndex)+parseField(statFields, systemTimeIndex)) * clockTick,
		ResidentBytes:     parseField(resident, 0) << 10,
		PeakResidentBytes: parseField(peak, 0) << 10,
	}
}

// parseField returns the whitespace-separated field of text at index, or 0 if it is not a number.
func parseField(text string, index int) uint64 {
	for field := range strings.FieldsSeq(text) {
		if index == 0 {
			value, _ := strconv.ParseUint(field, 10, 64)
			return value
		}
		index--
	}
	return 0
}
