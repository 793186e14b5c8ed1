//go:build e2e

package office_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/node"
)

// The commands are those of "After a permanent loss" in the operator guide.
func TestEndToEndLastBalancesAfterAPermanentLoss(t *testing.T) {
	t.Parallel()
	const survivorCount, segmentLength = 3, 16
	h := startHistoryNetwork(t, 5)
	survivors, account := h.members[:survivorCount], ledger.FormatAccount(7)
	h.executeProposal("issue %s 12.34", account)
	h.replaceMember(4, "new")
	h.waitForStatus("a snapshot in the second segment", h.members, func(status node.Status) bool {
		return status.Ready && status.Height > segmentLength+4
	})
	h.executeProposal("issue %s 0.05", account)
	height := h.fetchStatus(survivors[0]).Height
	h.waitForStatus("the issue is on each disk", survivors, func(status node.Status) bool { return status.Height > height+1 })

	t.Log("40% of the stake is lost, and then the survivors restart")
	for _, m := range h.members {
		m.process.Kill()
	}
	for _, m := range survivors {
		h.startMember(m)
	}
	h.waitForStatus("halt", survivors, func(status node.Status) bool {
		return status.IsHalted() && status.ReachableStake == survivorCount && !status.Ready
	})
	h.runCommand("export chain chain.export --key @auditor")
	expectedRows := parseReport(t, h.runCommand("export balances --chain chain.export"))
	_, expectedEnd, _ := strings.Cut(h.runCommand("verify chain.export"), "Last block")
	for _, m := range survivors {
		height = max(height, h.fetchStatus(m).Height)
	}

	t.Log("the old blocks are lost too")
	for _, m := range survivors {
		m.process.Kill()
		requireNoError(t, os.RemoveAll(m.getDataPath(node.HistoryDirectory)))
		requireNoError(t, os.Remove(m.getDataPath(formatSegmentName(0))))
	}
	h.startMember(survivors[0])
	h.waitForStatus("start", survivors[:1], func(status node.Status) bool { return status.Height > 0 })
	var files []string
	var verifications string
	for _, m := range survivors {
		// Only the validators' build reads their short segments.
		output, err := exec.Command(h.executable, "export", "state", m.directory, filepath.Join(h.directory, m.name+".state")).CombinedOutput()
		if err != nil {
			t.Fatalf("export state of %s: %v\n%s", m.name, err, output)
		}
		files, verifications = append(files, m.name+".state"), verifications+h.runCommand("verify %s.state", m.name)
	}
	requireText(t, verifications, fmt.Sprintf("Valid state: 60000 accounts as of block %d, at 2", height), expectedEnd)
	requireText(t, h.runRefusedCommand("export state %s %s", survivors[0].directory, files[0]), "exists")
	report := h.runCommand("export last-balances %s", strings.Join(files, " "))
	requireText(t, report, "account,balance,currency,block,time", account+",1012.39,")
	rows := parseReport(t, report)
	if len(rows) != len(expectedRows) {
		t.Fatalf("the report has %d rows, expected %d", len(rows), len(expectedRows))
	}
	for index, row := range rows {
		if !slices.Equal(row[:3], expectedRows[index]) || row[3] != fmt.Sprint(height) {
			t.Fatalf("row %d is %v, expected %v at height %d", index, row, expectedRows[index], height)
		}
	}
}
