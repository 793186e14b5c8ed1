package devnet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
)

// UpgradeFormat moves a running cluster that an earlier release created to the current format, in place of its
// operators. The cluster must hold all validators.
func (c *Cluster) UpgradeFormat(ctx context.Context) (isUpgraded bool, err error) {
	for {
		var statuses []node.Status
		for _, validator := range c.Validators {
			status, _, err := validator.FetchStatus(ctx)
			if err == nil && status.Format == chain.CurrentFormat {
				return false, nil
			}
			if err == nil && status.Replica.CaughtUp && (len(statuses) == 0 || status.Height == statuses[0].Height) {
				statuses = append(statuses, status)
			}
		}
		// A restart is refused until the validators have exchanged a block that may have been certified.
		if len(statuses) == len(c.Validators) {
			if err = c.restartChain(ctx); err == nil {
				return true, nil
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

func (c *Cluster) restartChain(ctx context.Context) (err error) {
	admins := make([]operator.Admin, len(c.Validators))
	for index, validator := range c.Validators {
		if admins[index], err = operator.NewAdmin(validator.Directory); err != nil {
			return err
		}
	}
	plan, err := admins[0].ProposeRestart(ctx, chain.RosterChange{}, 0)
	for _, admin := range admins {
		if err == nil {
			_, err = admin.DescribeRestart(ctx, plan)
		}
	}
	approvals := make([]restart.Approval, len(admins))
	for index, admin := range admins {
		if err == nil {
			approvals[index], err = admin.ApproveRestart(ctx, plan, nil)
		}
	}
	if err != nil {
		return err
	}
	return admins[0].SubmitRestart(ctx, plan, approvals)
}
