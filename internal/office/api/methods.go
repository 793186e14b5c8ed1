package api

import (
	"cmp"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func checkLength(length, limit int) error {
	if length > limit {
		return fmt.Errorf("%w: list has %d elements; the limit is %d", errInvalid, length, limit)
	}
	return nil
}

func (c call) readProof(request proofRequest) (response proofResponse, err error) {
	height := cmp.Or(request.Height, c.state.GetSummary().Height)
	if height == 0 {
		return response, nil
	}
	record, err := c.backend.ReadRecord(height)
	if err != nil {
		return response, err
	}
	proof, err := wire.Decode(record.Proof, chain.ReadBlockProof)
	if err != nil {
		return response, err
	}
	response.Proof = record.Proof
	for epoch := request.RosterEpoch; epoch < proof.Header.RosterEpoch && len(response.Transitions) < maxTransitions; epoch++ {
		transition, err := c.backend.ReadTransition(epoch)
		if err != nil {
			return response, err
		}
		response.Transitions = append(response.Transitions, transition)
	}
	return response, nil
}

func (c call) submitTransactions(data []byte) (struct{}, error) {
	transactions, err := ledger.SplitTransactions(data)
	if err != nil {
		return struct{}{}, fmt.Errorf("%w: %w", errInvalid, err)
	}
	encoded := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		if contents, err := transaction.Decode(); err != nil || !contents.IsCurrent() {
			return struct{}{}, fmt.Errorf("%w: transaction %d has the first byte %d, or fields, that format %d does not admit; sign it again with the current version",
				errInvalid, index, transaction[0], chain.CurrentFormat)
		}
		encoded[index] = transaction
	}
	return struct{}{}, c.backend.Submit(c.ctx, encoded)
}

// ReadBlock implements ledgerstate.BlockSource.
func (c call) ReadBlock(height uint64) (body, results []byte, err error) {
	record, err := c.backend.ReadRecord(height)
	return record.Body, record.Results, err
}

// answerQuery answers a query as an exit does, so only the account's key can ask or read it.
func (c call) answerQuery(data []byte) ([]byte, error) {
	request, err := ledger.DecodeRequest(data)
	if err != nil || request.Query == nil {
		return nil, fmt.Errorf("%w: body is not a signed query", errInvalid)
	}
	return c.state.AnswerBatch([]ledger.Request{request}, c, answerSize)[0], nil
}

func (c call) readBlocks(firstHeight uint64) ([]Block, error) {
	var blocks []Block
	lastHeight, size := c.state.GetSummary().Height, 0
	// Old blocks come from other validators, which may be slow.
	deadline := time.Now().Add(responseHeaderTimeout / 10)
	for height := max(firstHeight, 1); height <= lastHeight && size < blockBatchSize && len(blocks) < maxBlockCount; height++ {
		record, err := c.backend.ReadRecord(height)
		if err != nil && len(blocks) == 0 {
			return nil, err
		}
		if err != nil {
			return blocks, nil //nolint:nilerr // The caller's next request starts at height, and gets the error.
		}
		blocks = append(blocks, Block{Proof: record.Proof, Extension: record.Extension, Actions: record.Actions, Body: record.Body})
		size += len(record.Actions) + len(record.Body)
		if time.Now().After(deadline) {
			break
		}
	}
	return blocks, nil
}

func (c call) readAllocation(struct{}) ([]byte, error) {
	allocation, err := c.backend.LoadAllocation()
	if err != nil {
		return nil, err
	}
	return allocation.Encode(), nil
}
