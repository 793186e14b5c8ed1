package devnet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node/operator"
)

// UpgradeFormat moves a running cluster that an earlier release created to the current format, in place of its
// operators. The cluster must hold all validators.
func (c *Cluster) UpgradeFormat(ctx context.Context) (isUpgraded bool, err error) {
	for {
		for _, validator := range c.Validators {
			status, _, statusErr := validator.FetchStatus(ctx)
			if statusErr == nil && status.Format == chain.CurrentFormat {
				return isUpgraded, nil
			}
			if statusErr == nil && status.Replica.CaughtUp {
				isUpgraded, err = true, approveRestart(ctx, validator.Directory, status.Replica.Height+1)
			}
		}
		if crash := c.TakeCrash(); crash != nil {
			return false, crash
		}
		if !process.SleepUntil(ctx, time.Now().Add(readyPollInterval)) {
			return false, fmt.Errorf("upgrade the network: %w", errors.Join(ctx.Err(), err))
		}
	}
}

func approveRestart(ctx context.Context, nodeDirectory string, height uint64) error {
	admin, err := operator.NewAdmin(nodeDirectory)
	if err != nil {
		return err
	}
	admin.AttestsDisk = true // The network's directory may have been copied, but only with all validators.
	return admin.ApproveRestart(ctx, height)
}
