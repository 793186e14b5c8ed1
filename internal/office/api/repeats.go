package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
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

type repeatsRequest struct {
	Payout    ledger.PayoutID `json:"payout"`
	Candidate []byte          `json:"candidate"`
	// Repeats holds an encoded list of IDs.
	Repeats     []byte `json:"repeats"`
	KnownHeight uint64 `json:"known_height"`
}

func (c call) findRepeats(request repeatsRequest) ([]system.Repeat, error) {
	ids, listError := wire.Decode(request.Repeats, func(reader *wire.Reader) []ledger.PayoutID {
		return wire.ReadList(reader, ledger.MaxRepeats, ledger.ReadPayoutID)
	})
	candidate, err := system.DecodeCandidate(request.Candidate)
	if err = errors.Join(listError, err); err != nil {
		return nil, fmt.Errorf("%w: %w", errInvalid, err)
	}
	view := c.state.GetSystem()
	return view.FindRepeats(request.Payout, candidate, system.Acknowledgement{Repeats: ids, KnownHeight: request.KnownHeight}, view.Records), nil
}

func (c call) findPreviousPayout(id ledger.PayoutID) ([]ledger.PayoutID, error) {
	view := c.state.GetSystem()
	var latest []ledger.PayoutID
	var latestSlot uint64
	for _, record := range slices.Backward(view.Records) {
		// A correction's record is later than the payout's first approval.
		if other := view.Payouts[record.Payout]; record.Kind.IsPayoutApproval() && record.Payout != id && other != nil && other.IsApproved() &&
			(latest == nil || other.ApprovalSlot > latestSlot) {
			latest, latestSlot = []ledger.PayoutID{record.Payout}, other.ApprovalSlot
		}
	}
	return latest, nil
}

// FindPreviousPayout returns the ID of the latest payout other than id, if there is one. GetPayout proves its rows.
func (c *Client) FindPreviousPayout(ctx context.Context, id ledger.PayoutID) ([]ledger.PayoutID, error) {
	return callMethod(ctx, c, previousPayoutMethod, id, nil)
}

func (c call) findEqualRecord(request equalRecordRequest) ([]chain.Hash, error) {
	transfer := system.NewSupplyTransfer(request.Kind, request.Output)
	if record := system.FindEqualRecord(c.state.GetSystem().Records, request.Kind, transfer, ledger.Reference{}); record != nil {
		return []chain.Hash{record.ID}, nil
	}
	return nil, nil
}

// FindRepeats returns the payouts that an approval of the payout with id, which has the name and rows of candidate,
// repeats, latest first. GetPayout proves each.
func (c *Client) FindRepeats(ctx context.Context, id ledger.PayoutID, candidate *system.Payout, signed system.Acknowledgement) ([]system.Repeat, error) {
	return callMethod(ctx, c, repeatsMethod, repeatsRequest{id, candidate.EncodeCandidate(), wire.AppendList(nil, signed.Repeats), signed.KnownHeight}, nil)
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
	return system.FindEqualRecord(log, kind, system.NewSupplyTransfer(kind, output), ledger.Reference{}), err
}
