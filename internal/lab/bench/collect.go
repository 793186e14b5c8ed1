package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/lab/bench/host"
	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/bench/plan"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// collection holds the hosts' results. Lost hosts and workers are absent.
type collection struct {
	hosts   map[string]*host.Result
	workers map[int]*phones.Result
	// ledger is the longest that a host exported, or nil.
	ledger  *host.Ledger
	chainID string
}

// collectResults searches the trees under directories for hosts' output directories.
func collectResults(p *plan.Plan, directories []string) (*collection, error) {
	c := &collection{hosts: map[string]*host.Result{}, workers: map[int]*phones.Result{}}
	for _, root := range directories {
		err := fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != host.ResultFile {
				return err
			}
			return c.addHost(p, filepath.Join(root, filepath.Dir(path)))
		})
		if err != nil {
			return nil, fmt.Errorf("read results in %s: %w", root, err)
		}
	}
	if len(c.hosts) == 0 {
		return nil, fmt.Errorf("found no %s in %q", host.ResultFile, directories)
	}
	return c, nil
}

func (c *collection) addHost(p *plan.Plan, directory string) error {
	result := &host.Result{}
	if err := record.ReadPartial(filepath.Join(directory, host.ResultFile), result); err != nil {
		return err
	}
	planned, err := p.FindHost(result.Name)
	if err != nil {
		return err
	}
	if expected := p.Network.BuildGenesis(result.Start).ID().String(); result.ChainID != expected || c.chainID != "" && c.chainID != expected {
		return fmt.Errorf("%s is from a different plan or start time than the other results", directory)
	}
	c.hosts[result.Name], c.chainID = result, result.ChainID
	if result.Resumed {
		planned.Workers = nil // a result from before the interruption lacks the later outcomes
	}
	for _, index := range planned.Workers {
		worker := &phones.Result{}
		if err := record.ReadPartial(filepath.Join(directory, phones.FormatResultName(index)), worker); err == nil {
			c.workers[index] = worker
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	exported := &host.Ledger{}
	if err := record.ReadPartial(filepath.Join(directory, host.LedgerFile), exported); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if c.ledger == nil || exported.Height > c.ledger.Height {
		c.ledger = exported
	}
	return nil
}
