package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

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

// buildSimulator compiles this command with the mutation into outputDirectory and returns the executable's path.
func (m mutation) buildSimulator(ctx context.Context, outputDirectory string) (string, error) {
	replacements := make(map[string]string)
	for index, edit := range m.edits {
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

// A batch has at least minBatchSize seeds, and later ones a quarter of those before, which bounds the work after a detection.
const minBatchSize = 16

var violationCountPattern = regexp.MustCompile(`(?m)^ *\d+  violation: .*$`)

type mutateCommand struct {
	seedRange
	Only     string `help:"Run only the mutations whose name contains this text."`
	AllSeeds bool   `help:"Run every seed and count the violations, instead of stopping at the first detection."`
}

// findDetection returns the first line of report that shows m. A slow or halted run counts only as its consequence.
func (c *mutateCommand) findDetection(m mutation, report []byte) []byte {
	kinds := "fork|quorum|double-sign|lock|stale-vote|ledger|backlog|" + string(m.consequence)
	if c.ForksOnly {
		kinds = string(m.consequence)
	}
	return regexp.MustCompile(`(?m)^seed \d+: (` + kinds + `) .*$`).Find(report)
}

// seedBatch is the range of seeds of one process.
type seedBatch struct{ first, count uint64 }

// listBatches returns m's known seed, if it is in the range, and then the whole range in batches of growing size.
func (c *mutateCommand) listBatches(m mutation) (batches []seedBatch) {
	if c.AllSeeds {
		return []seedBatch{{c.First, c.Count}}
	}
	if seed, isKnown := knownSeeds[m.name]; isKnown && seed >= c.First && seed-c.First < c.Count {
		batches = append(batches, seedBatch{seed, 1})
	}
	for offset := uint64(0); offset < c.Count; {
		count := min(max(minBatchSize, offset/4), c.Count-offset)
		batches = append(batches, seedBatch{c.First + offset, count})
		offset += count
	}
	return batches
}

// runMutant runs batches of seeds until one detects m, and returns that batch's report.
func (c *mutateCommand) runMutant(ctx context.Context, m mutation, executablePath string) (report, detection []byte) {
	for _, batch := range c.listBatches(m) {
		// The exit status is non-zero whenever a seed fails, so the report decides.
		report, _ = exec.CommandContext(ctx, executablePath, "run", "--first", strconv.FormatUint(batch.first, 10),
			"--count", strconv.FormatUint(batch.count, 10), "--forks-only="+strconv.FormatBool(c.ForksOnly),
			"--stalls-only="+strconv.FormatBool(c.StallsOnly),
			"--blackouts="+strconv.FormatBool(c.Blackouts || strings.HasPrefix(m.name, blackoutMutationPrefix)),
			"--departures="+strconv.FormatBool(c.Departures || strings.HasPrefix(m.name, departureMutationPrefix)),
			"--wipes-after-restart="+strconv.FormatBool(c.WipesAfterRestart || m.name == horizonsMutationName)).Output()
		if detection = c.findDetection(m, report); detection != nil || ctx.Err() != nil {
			break
		}
	}
	return report, detection
}

func (c *mutateCommand) Run(ctx context.Context) (err error) {
	directory, err := os.MkdirTemp("", "simulate")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	selected := slices.DeleteFunc(slices.Clone(mutations), func(m mutation) bool { return !strings.Contains(m.name, c.Only) })
	if len(selected) == 0 {
		return fmt.Errorf("no mutation's name contains %q", c.Only)
	}
	var undetected []string
	for _, m := range selected {
		executablePath, err := m.buildSimulator(ctx, directory)
		if err != nil {
			return fmt.Errorf("mutation %q: %w", m.name, err)
		}
		report, detection := c.runMutant(ctx, m, executablePath)
		if detection == nil {
			undetected, detection = append(undetected, m.name), []byte("NOT DETECTED")
		}
		fmt.Printf("%s: %s\n", m.name, detection)
		if c.AllSeeds {
			fmt.Printf("%s\n", bytes.Join(violationCountPattern.FindAll(report, -1), []byte("\n")))
		}
	}
	if len(undetected) > 0 {
		return fmt.Errorf("%d seeds did not detect: %s", c.Count, strings.Join(undetected, "; "))
	}
	return nil
}
