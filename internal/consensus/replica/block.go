package replica

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// block is a valid block of the current height and the state after it.
type block struct {
	*assembly.Block

	isStored     bool
	addedInRound tendermint.Round
}

// buildBlock returns the block of execution and actions, with Header.Slot left for the caller.
func (r *Replica) buildBlock(execution *ledgerstate.Execution, actions chain.Actions, proposer chain.ValidatorID, round uint32) (*block, error) {
	parent := assembly.Parent{Genesis: r.config.Genesis, Header: r.proof.Header, Directory: r.directory}
	assembled, err := parent.Assemble(r.config.Scheme, execution, actions, proposer, round)
	if err != nil {
		return nil, err
	}
	return &block{Block: assembled}, nil
}

// finishBlock builds the new block of round from an executor that has all its chunks.
func (r *Replica) finishBlock(round *roundState, executor *ledgerstate.BodyExecutor, actions chain.Actions) (*block, error) {
	execution, err := executor.FinishExecution()
	if err != nil {
		return nil, err
	}
	r.setTimer(&r.current.executionTimer, 0)
	return r.buildBlock(execution, actions, round.proposer, uint32(round.number))
}

// addBlock makes a valid block available to the machine, the commit and peers.
func (r *Replica) addBlock(b *block) {
	h, hash := r.current, b.Header.Hash()
	if h.blocks[hash] == nil {
		h.blocks[hash], b.addedInRound, r.changed = b, h.round.number, true
		if r.config.OnExecute != nil {
			r.config.OnExecute(Executed{Header: b.Header, Directory: b.Directory, View: r.state.NewView(b.Execution)})
		}
		r.applyOutputs(h.machine.HandleValidValue(hash))
	}
}

// replayRecord executes a block that a quorum has voted for, so an error means that the local state has diverged.
func (r *Replica) replayRecord(record *blocksync.Block, replay func(height uint64, body []byte) (*ledgerstate.Execution, error)) (*block, error) {
	execution, err := replay(record.Record.Height, record.Record.Body)
	var b *block
	if err == nil {
		b, err = r.buildBlock(execution, record.Actions, record.Extension.Proposer, record.Extension.Round)
	}
	if err == nil && !b.MatchHeader(record.Proof.Header) {
		err = errors.New("execution gives another header")
	}
	if err != nil {
		return nil, fmt.Errorf("certified block %d does not follow from the local state: %w", record.Record.Height, err)
	}
	return b, nil
}
