package main

import (
	"fmt"

	"github.com/bilvana/mixledger/internal/lab/invariants"
)

type benchInvariantsCommand struct {
	Directory string `arg:"" type:"existingdir" help:"Output directory of a run."`
}

func (c *benchInvariantsCommand) Run() error {
	report, err := invariants.CheckDirectory(c.Directory)
	if err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, report)
	return report.Err()
}
