package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

// approvePayout has the office approve the scenario's payout, if it has one and this host has the first validator.
func (r *run) approvePayout(ctx context.Context) error {
	hasPayout := slices.ContainsFunc(r.plan.Scenario.Lists, func(group scenario.ListGroup) bool { return group.IsPayout })
	if !hasPayout || r.result.Resumed || !slices.Contains(r.host.Validators, 0) {
		return nil
	}
	load, err := workload.Build(r.plan.Scenario, nil)
	if err != nil {
		return err
	}
	action := office.Action{Kind: ledger.KindFundPayout, PayoutName: workload.PayoutName, Account: record.PayoutSource}
	for _, payment := range load.Payments {
		if payment.IsPayout {
			action.Payers = append(action.Payers, payment.Sender)
			action.Outputs = append(action.Outputs, ledger.Output{Recipient: payment.Recipient, Amount: payment.Amount})
		}
	}
	action.Payers, action.Outputs = slices.Compact(slices.Sorted(slices.Values(action.Payers))), ledger.SortOutputs(action.Outputs)
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	if err := r.submitAction(ctx, action); err != nil {
		return fmt.Errorf("approve the payout of %d rows: %w", len(action.Outputs), err)
	}
	r.printf("approved a payout of %d rows for %d payers", len(action.Outputs), len(action.Payers))
	return nil
}

func (r *run) submitAction(ctx context.Context, action office.Action) error {
	genesis, approver := r.cluster.Genesis, office.Office{Timeout: setupTimeout}
	proposal := office.NewProposal(genesis, action, time.Now().Add(time.Hour))
	for _, role := range []string{"approver-1", "approver-2"} {
		file, err := keyfile.Open(r.plan.Network.GetRoleKeyPath(role))
		if err != nil {
			return err
		}
		if approver.Key, err = file.Decrypt(""); err != nil {
			return err
		}
		if err := proposal.Approve(genesis, approver.Key); err != nil {
			return err
		}
	}
	err := r.cluster.WaitUntilReady(ctx)
	if err != nil {
		return err
	}
	if approver.Client, err = api.Connect(ctx, genesis, approver.Key, []string{r.cluster.Validators[0].APIAddress}, nil); err != nil {
		return err
	}
	defer approver.Client.Close()
	result, err := approver.SubmitProposal(ctx, proposal)
	return errors.Join(err, errors.Join(result.Rejections...))
}
