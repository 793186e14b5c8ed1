// Package console holds the terminal interaction of the office and wallet commands. Prompts and progress go to
// standard error, so that standard output carries only results.
package console

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/bilvana/mixledger/internal/base/textfile"
)

const (
	maxLineSize  = 4096
	maxInputSize = 1 << 30
)

// IsInteractive reports whether standard input is a terminal.
func IsInteractive() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

// awaitInput lets an interrupt end a blocking read of standard input.
func awaitInput(ctx context.Context, read func() ([]byte, error)) (string, error) {
	var data []byte
	done := make(chan error, 1)
	go func() {
		var err error
		data, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return string(data), err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// readLine is unbuffered, so that consecutive prompts can share a pipe.
func readLine() ([]byte, error) {
	var line []byte
	for next := make([]byte, 1); len(line) < maxLineSize; line = append(line, next[0]) {
		_, err := io.ReadFull(os.Stdin, next)
		if next[0] == '\n' || errors.Is(err, io.EOF) && len(line) > 0 {
			return []byte(strings.TrimSuffix(string(line), "\r")), nil
		}
		if err != nil {
			return nil, fmt.Errorf("read standard input: %w", err)
		}
	}
	return nil, fmt.Errorf("input line is longer than %d bytes", maxLineSize)
}

// ReadSecret reads a line without echo.
func ReadSecret(ctx context.Context, prompt string) (string, error) {
	if !IsInteractive() {
		line, err := awaitInput(ctx, readLine)
		if err != nil {
			err = fmt.Errorf("%s: %w", prompt, err)
		}
		return line, err
	}
	descriptor := int(os.Stdin.Fd())
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	defer func() {
		_ = term.Restore(descriptor, state) // ReadPassword does not restore echo if it is abandoned.
		fmt.Fprintln(os.Stderr)
	}()
	fmt.Fprint(os.Stderr, prompt+": ")
	return awaitInput(ctx, func() ([]byte, error) { return term.ReadPassword(descriptor) })
}

// ReadAnswer asks question, and reads a line.
func ReadAnswer(ctx context.Context, question string) (string, error) {
	fmt.Fprint(os.Stderr, question+": ")
	return awaitInput(ctx, readLine)
}

// Confirm returns an error unless the user answers yes, or isPreconfirmed is set.
func Confirm(ctx context.Context, question string, isPreconfirmed bool) error {
	if isPreconfirmed {
		return nil
	}
	answer, err := ReadAnswer(ctx, question+" Type yes")
	if err != nil || !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		return errors.New("not confirmed, so nothing was done; answer yes, or pass --yes")
	}
	return nil
}

// ReadCodes returns argument if it is an enrolment code, and otherwise the contents of the file that it names.
// "-" names standard input.
func ReadCodes(ctx context.Context, argument string) (string, error) {
	data, err := ReadRawCodes(ctx, argument)
	return string(textfile.Decode([]byte(data))), err
}

// ReadRawCodes is ReadCodes that keeps the file's encoding and byte-order mark.
func ReadRawCodes(ctx context.Context, argument string) (string, error) {
	input := os.Stdin
	if argument != "-" {
		file, err := os.Open(argument)
		if err != nil && strings.Contains(argument, "1:") {
			return argument, nil
		}
		if err != nil {
			return "", err
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	return awaitInput(ctx, func() ([]byte, error) { return io.ReadAll(io.LimitReader(input, maxInputSize)) })
}

// Progress shows a bar on a terminal, and otherwise prints a line for each change, at most one a second.
type Progress struct {
	bar       *progressbar.ProgressBar
	stage     string
	doneCount int
	printedAt time.Time
}

// Update shows that doneCount of totalCount items of stage are done.
func (p *Progress) Update(stage string, doneCount, totalCount int) {
	isNewStage := stage != p.stage
	if isNewStage {
		p.Close()
	}
	if term.IsTerminal(int(os.Stderr.Fd())) {
		if p.bar == nil {
			p.bar = progressbar.NewOptions(max(totalCount, 1), progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetDescription(stage),
				progressbar.OptionShowCount(), progressbar.OptionSetPredictTime(false), progressbar.OptionSetRenderBlankState(true),
				progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetWidth(30))
		}
		_ = p.bar.Set(doneCount) // A terminal error must not stop a payout.
	} else if isNewStage || doneCount != p.doneCount && (doneCount == totalCount || time.Since(p.printedAt) >= time.Second) {
		fmt.Fprintf(os.Stderr, "%s: %d of %d\n", stage, doneCount, totalCount)
		p.doneCount, p.printedAt = doneCount, time.Now()
	}
	p.stage = stage
}

// Close ends the bar's line.
func (p *Progress) Close() {
	if p.bar != nil {
		fmt.Fprintln(os.Stderr)
		p.bar = nil
	}
}
