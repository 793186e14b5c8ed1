package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestUnsafeHostSettingsAreWarnings(t *testing.T) {
	for expected, status := range map[string]Status{
		"rmem_max":       {SocketBufferBytes: 212992},
		"RLIMIT_MEMLOCK": {SocketBufferBytes: udp.SocketBufferSize, SwapProblem: "RLIMIT_MEMLOCK"},
	} {
		isExpected := func(row ReportRow) bool { return row.Warning && strings.Contains(row.Value, expected) }
		if rows := status.ListReportRows(); len(status.listHostRows()) != 1 || !slices.ContainsFunc(rows, isExpected) {
			t.Errorf("rows are %v, expected one warning about the host, with %q", rows, expected)
		}
	}
}
