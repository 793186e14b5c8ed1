package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// The names of the files in a run's output directory.
const (
	PaymentsFile = "payments.jsonl"
	LedgerFile   = "ledger.jsonl"
	CommitsFile  = "commits.jsonl"
	BalancesFile = "balances.json"
	PacketsFile  = "packets.csv.gz"
	BlocksFile   = "blocks.jsonl"
	SummaryFile  = "summary.json"
	TimelineFile = "timeline.jsonl"
	// ScenarioFile is not named scenario.toml, which could be the input of the run.
	ScenarioFile = "effective-scenario.toml"
)

// Write stores r in directory.
func (r *Record) Write(directory string) error {
	var group errgroup.Group
	group.Go(func() error { return WriteLines(filepath.Join(directory, PaymentsFile), r.Payments) })
	err := errors.Join(
		WriteLines(filepath.Join(directory, LedgerFile), r.Ledger),
		WriteLines(filepath.Join(directory, CommitsFile), r.Commits),
		WriteLines(filepath.Join(directory, BalancesFile), [][]uint64{r.Balances}),
	)
	return errors.Join(err, group.Wait())
}

// Read loads the record in directory.
func Read(directory string) (*Record, error) {
	r := &Record{}
	var group errgroup.Group
	group.Go(func() error { return ReadLines(filepath.Join(directory, PaymentsFile), &r.Payments) })
	err := errors.Join(
		ReadLines(filepath.Join(directory, LedgerFile), &r.Ledger),
		ReadLines(filepath.Join(directory, CommitsFile), &r.Commits),
		ReadJSON(filepath.Join(directory, BalancesFile), &r.Balances),
	)
	return r, errors.Join(err, group.Wait())
}

// WriteFile creates path with what write produces. The file appears complete or not at all.
func WriteFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path + ".partial")
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, 1<<16)
	if err := errors.Join(write(buffer), buffer.Flush(), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}

// WriteLines writes each value as one line of JSON.
func WriteLines[T any](path string, values []T) error {
	return WriteFile(path, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		for i := range values {
			if err := encoder.Encode(&values[i]); err != nil {
				return err
			}
		}
		return nil
	})
}

// WriteJSON writes value as indented JSON.
func WriteJSON(path string, value any) error {
	return WriteFile(path, func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
}

// ReadJSON decodes the file at path into value.
func ReadJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

// ReadLines appends the values of a JSON Lines file to values.
func ReadLines[T any](path string, values *[]T) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	decoder := json.NewDecoder(bufio.NewReaderSize(file, 1<<16))
	for {
		var value T
		if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("decode %s, line %d: %w", path, len(*values)+1, err)
		}
		*values = append(*values, value)
	}
}

// RemoveMatches removes the files in directory that match any of the glob patterns.
func RemoveMatches(directory string, patterns ...string) (err error) {
	for _, pattern := range patterns {
		names, globErr := fs.Glob(os.DirFS(directory), pattern)
		err = errors.Join(err, globErr)
		for _, name := range names {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	return err
}
