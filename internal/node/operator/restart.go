package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/node"
)

// ProposeRestart returns a restart from the validator's last block that makes change. attempt 0 selects the next one.
func (a Admin) ProposeRestart(ctx context.Context, change chain.RosterChange, attempt uint32) (plan restart.Plan, err error) {
	err = a.call(ctx, http.MethodPost, "/restart/plan", node.RestartRequest{Plan: restart.Plan{Change: change, Attempt: attempt}}, &plan)
	return plan, err
}

// DescribeRestart has the validator check plan, and returns its whole effect.
func (a Admin) DescribeRestart(ctx context.Context, plan restart.Plan) (string, error) {
	var rosters []chain.Roster
	if err := a.call(ctx, http.MethodPost, "/restart/check", node.RestartRequest{Plan: plan}, &rosters); err != nil {
		return "", err
	}
	if len(rosters) == 0 {
		return "", errors.New("validator returned no roster")
	}
	roster, err := restoreRoster(&rosters[len(rosters)-1])
	if err != nil {
		return "", err
	}
	effect, err := DescribeChange(roster, plan.Change)
	var text strings.Builder
	fmt.Fprintf(&text, "restart %s, attempt %d\nlast saved block: %d\n", plan.RestartBlock, plan.Attempt, plan.BaseHeight)
	if plan.PendingBlock != (chain.Hash{}) {
		fmt.Fprintf(&text, "also saves block %d, which may have been certified\n", plan.BaseHeight+1)
	}
	return text.String() + effect, err
}

// ApproveRestart has the validator sign plan. It then votes no more until a restart, or other validators, pass the
// restart height. The result is partial if it needs more of others; see restart.Approval.
func (a Admin) ApproveRestart(ctx context.Context, plan restart.Plan, others []restart.Approval) (approval restart.Approval, err error) {
	key, err := node.LoadVoteKey(a.directory)
	if err != nil {
		return approval, err
	}
	request := node.RestartRequest{Plan: plan, Approvals: others, Authorization: key.Sign(plan.BuildRequestSignBytes())}
	err = a.call(ctx, http.MethodPost, "/restart/approve", request, &approval)
	return approval, err
}

// SubmitRestart returns once the validator has saved the blocks of plan.
func (a Admin) SubmitRestart(ctx context.Context, plan restart.Plan, approvals []restart.Approval) error {
	return a.call(ctx, http.MethodPost, "/restart/submit", node.RestartRequest{Plan: plan, Approvals: approvals}, new(string))
}
