package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// These methods tell approvers what a proposal repeats. Their results are one validator's word, so callers ask each
// validator. The ledger rejects a proposal that repeats something which its approvers did not acknowledge.

type equalRecordRequest struct {
	Kind   ledger.Kind   `json:"kind"`
	Output ledger.Output `json:"output"`
}

type coverageRequest struct {
	Repeated ledger.PayoutID `json:"repeated"`
	Known    ledger.PayoutID `json:"known"`
}

func (c call) isPayoutCovered(request coverageRequest) (bool, error) {
	view := c.state.GetSystem()
	return view.IsCoveredBy(request.Repeated, request.Known, view.Records), nil
}

func (c call) findRepeatedPayouts(encoded []byte) ([]ledger.PayoutID, error) {
	candidate, err := system.DecodeCandidate(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	view := c.state.GetSystem()
	return view.FindRepeated(candidate, view.Records), nil
}

func (c call) findOverlappingPayout(encoded []byte) (latestID *ledger.PayoutID, _ error) {
	candidate, err := system.DecodeCandidate(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	var latestNumber uint64
	for id, payout := range c.state.GetSystem().Payouts {
		if payout.ApprovalNumber > latestNumber && payout.CountOverlap(candidate) > 0 {
			latestID, latestNumber = &id, payout.ApprovalNumber
		}
	}
	return latestID, nil
}

func (c call) findEqualRecord(request equalRecordRequest) ([]chain.Hash, error) {
	transfer := system.NewSupplyTransfer(request.Kind, request.Output)
	if record := system.FindEqualRecord(c.state.GetSystem().Records, request.Kind, transfer); record != nil {
		return []chain.Hash{record.ID}, nil
	}
	return nil, nil
}

// FindRepeatedPayouts returns the IDs of the payouts that candidate repeats, latest first. GetPayout proves each.
func (c *Client) FindRepeatedPayouts(ctx context.Context, candidate *system.Payout) ([]ledger.PayoutID, error) {
	return callMethod(ctx, c, repeatedPayoutsMethod, candidate.Encode(), nil)
}

// FindOverlappingPayouts returns each validator's latest funded payout that also pays a row of candidate. It may
// return them with ErrIncomplete.
func (c *Client) FindOverlappingPayouts(ctx context.Context, candidate *system.Payout) (ids []ledger.PayoutID, _ error) {
	encoded := candidate.Encode()
	err := c.AskEachValidator(func() (bool, error) {
		if _, err := c.GetHeader(ctx, 0); err != nil { // As in FindEqualRecord.
			return false, err
		}
		id, err := callMethod(ctx, c, overlappingPayoutMethod, encoded, nil)
		if err == nil && id != nil && !slices.Contains(ids, *id) {
			ids = append(ids, *id)
		}
		return false, err
	})
	return ids, err
}

// IsPayoutCovered reports whether an approval that names the payout knownID may repeat the payout id.
func (c *Client) IsPayoutCovered(ctx context.Context, id, knownID ledger.PayoutID) (bool, error) {
	return callMethod(ctx, c, payoutCoveredMethod, coverageRequest{id, knownID}, nil)
}

// FindEqualRecord returns the proven record of the latest issue or redemption of output, or nil. It may return
// either with ErrIncomplete.
func (c *Client) FindEqualRecord(ctx context.Context, kind ledger.Kind, output ledger.Output) (*system.Record, error) {
	records := make(map[chain.Hash]system.Record)
	err := c.AskEachValidator(func() (bool, error) {
		// The hint has no height, so the header shows whether the validator is behind.
		if _, err := c.GetHeader(ctx, 0); err != nil {
			return false, err
		}
		claimed, hintError := callMethod(ctx, c, equalRecordMethod, equalRecordRequest{kind, output}, nil)
		found, recordError := c.PollRecords(ctx, claimed[:min(len(claimed), 1)])
		maps.Copy(records, found)
		return false, errors.Join(hintError, recordError)
	})
	compareHeights := func(a, b system.Record) int { return cmp.Compare(a.Height, b.Height) }
	log := slices.SortedFunc(maps.Values(records), compareHeights)
	return system.FindEqualRecord(log, kind, system.NewSupplyTransfer(kind, output)), err
}
