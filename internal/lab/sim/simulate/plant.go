package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// plantedBug is a mutation of production source. It is applied through the go
// command's -overlay flag, so neither the work tree nor a release contains it.
type plantedBug struct {
	name  string
	edits []sourceEdit
}

// sourceEdit replaces the single occurrence of original in the file at path, relative to the module root.
type sourceEdit struct{ path, original, replacement string }

var plantedBugs = []plantedBug{
	{"no lock", []sourceEdit{
		{"internal/consensus/tendermint/rules.go", "received.valid && lockPermits", "received.valid && (lockPermits || true)"},
	}},
	{"quorum of exactly two-thirds", []sourceEdit{
		{"internal/chain/roster.go", "3*stake > 2*r.totalStake", "3*stake >= 2*r.totalStake"},
		{"internal/consensus/tendermint/tally.go", "return stake > limit", "return stake > limit || numerator == 2 && 3*stake == low"},
	}},
	{"no fsync before a vote", []sourceEdit{
		// The first save, which initialises the directory, keeps its fsync.
		{"internal/storage/store/statefile.go", "return file.Sync()", "if sequence > 1 {\nreturn nil\n}\nreturn file.Sync()"},
	}},
	{"no sequence check", []sourceEdit{
		{"internal/ledger/state/selection.go", "item.sequence >= next && window.IsOpen(item.sequence)", "true"},
	}},
	{"no stale-disk guard", []sourceEdit{
		{"internal/consensus/signer/signer.go", "s.GetDiskState() == protocol.DiskTrusted && ", ""},
	}},
}

func (e sourceEdit) readMutatedSource(moduleRoot string) (string, error) {
	source, err := os.ReadFile(filepath.Join(moduleRoot, e.path))
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), e.original); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once", e.path, e.original, count)
	}
	return strings.Replace(string(source), e.original, e.replacement, 1), nil
}

// buildSimulator compiles this command with the bug into outputDirectory and returns the executable's path.
func (b plantedBug) buildSimulator(ctx context.Context, outputDirectory string) (string, error) {
	replacements := make(map[string]string)
	for index, edit := range b.edits {
		source, err := edit.readMutatedSource(".")
		if err != nil {
			return "", err
		}
		replacements[edit.path] = filepath.Join(outputDirectory, fmt.Sprintf("source%d.go", index))
		if err := os.WriteFile(replacements[edit.path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlayPath, executablePath := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "simulate")
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err := errors.Join(err, os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}
	output, err := exec.CommandContext(ctx, "go", "build", "-overlay", overlayPath, "-o", executablePath, "./internal/lab/sim/simulate").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go build: %w: %s", err, output)
	}
	return executablePath, nil
}

var (
	violationCountPattern = regexp.MustCompile(`(?m)^ *\d+  violation: .*$`)
	// A slow or halted run does not count as a detection: each bug must break a safety property.
	safetyFailurePattern = regexp.MustCompile(`(?m)^seed \d+: (fork|quorum|double-sign|lock|stale-vote|ledger) .*$`)
)

type plantCommand struct{ seedRange }

func (c *plantCommand) Run(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	var undetected []string
	for _, bug := range plantedBugs {
		executablePath, err := bug.buildSimulator(ctx, directory)
		if err != nil {
			return fmt.Errorf("plant %q: %w", bug.name, err)
		}
		// The exit status is non-zero whenever a seed fails, so the report decides.
		report, _ := exec.CommandContext(ctx, executablePath, "run", "--first", strconv.FormatUint(c.First, 10),
			"--count", strconv.FormatUint(c.Count, 10), "--forks-only="+strconv.FormatBool(c.ForksOnly)).Output()
		firstFailure := safetyFailurePattern.Find(report)
		if firstFailure == nil {
			undetected, firstFailure = append(undetected, bug.name), []byte("NOT DETECTED")
		}
		fmt.Printf("%s: %s\n", bug.name, firstFailure)
		for _, line := range violationCountPattern.FindAll(report, -1) {
			fmt.Printf("%s\n", line)
		}
	}
	if len(undetected) > 0 {
		return fmt.Errorf("%d seeds did not detect: %s", c.Count, strings.Join(undetected, "; "))
	}
	return nil
}
