package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// These methods let a copy of the ledger's state find what it lacks. Their results are proven to be complete.

// maxLogRecords bounds one response of logMethod.
const maxLogRecords = 4096

func listLogIndexes(firstIndex, logLength int) (indexes []int) {
	for index := firstIndex; index < logLength && len(indexes) < maxLogRecords; index++ {
		indexes = append(indexes, index)
	}
	return indexes
}

func (call) openLog(view ledgerstate.SystemView, firstIndex uint32) (recordsOpening, error) {
	return buildRecordsOpening(view, listLogIndexes(max(0, int(firstIndex)), len(view.Records))), nil
}

// ReadLog returns some consecutive records of the office log from firstIndex on, at least one if there is any, and the log's length.
func (c *Client) ReadLog(ctx context.Context, firstIndex int) (records []system.Record, logLength int, err error) {
	_, err = callProven(ctx, c, logMethod, uint32(firstIndex), func(block CertifiedBlock, opening recordsOpening) error {
		records, logLength = nil, opening.Log.Count
		for _, index := range listLogIndexes(firstIndex, logLength) {
			record, isOpened := opening.Records[index]
			if !isOpened {
				return fmt.Errorf("response lacks the record at index %d", index)
			}
			records = append(records, record)
		}
		return opening.verify(block)
	})
	return records, logLength, err
}

// Overview tells a copy which payouts and freezes have changed.
type Overview struct {
	// Digests holds that of every payout, which changes whenever one of its rows does.
	Digests map[ledger.PayoutID]chain.Hash
	Registry
	Block CertifiedBlock
}

// GetOverview returns the Overview of the latest block.
func (c *Client) GetOverview(ctx context.Context) (overview Overview, err error) {
	_, err = callProven(ctx, c, payoutMethod, payoutRequest{}, func(block CertifiedBlock, opening payoutOpening) error {
		_, payoutError := opening.Payout.Verify(block.commitment, ledger.PayoutID{}, nil)
		registry, registryError := opening.Registry.verify(block)
		if err := errors.Join(payoutError, registryError); err != nil {
			return err
		}
		overview = Overview{opening.Payout.ListDigests(), registry, block}
		return nil
	})
	return overview, err
}
