package replica

import (
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// maxActionsSize exceeds the largest valid chain.Actions, which replaces every member.
const maxActionsSize = 2 << 20

// block is a valid block of the current height and the state after it.
type block struct {
	*assembly.Block

	// parts holds transactions whose execution gives the block.
	parts        []*part
	isStored     bool
	addedInRound tendermint.Round
}

// part is a run of transactions.
type part struct {
	transactions []byte
	batch        *ledgerstate.Batch
	key          uint64 // in the candidate log; 0 if it is not there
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

// executeParts builds the block of checked parts.
func (r *Replica) executeParts(parts []*part, actions chain.Actions, proposer chain.ValidatorID, round uint32) (*block, error) {
	batches := make([]*ledgerstate.Batch, len(parts))
	for index, p := range parts {
		batches[index] = p.batch
	}
	b, err := r.buildBlock(r.state.Execute(r.current.height, batches, r.parameters.MaxBlockBytes), actions, proposer, round)
	if err == nil {
		b.parts = parts
	}
	return b, err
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

// encodeBlockContent returns the content of a block object: the record without its proof.
func encodeBlockContent(record *store.Record) []byte {
	content := make([]byte, 0, len(record.Detail)+len(record.Actions)+len(record.Body)+len(record.Results)+32)
	for _, field := range [...][]byte{record.Detail, record.Actions, record.Body, record.Results} {
		content = wire.AppendSized(content, field)
	}
	return content
}

// parsedRecord is a record whose fields match the hashes in its header. Its certificate is not verified.
type parsedRecord struct {
	store.Record
	proof   chain.BlockProof
	detail  chain.Detail
	actions chain.Actions
}

func parseBlockContent(proof chain.BlockProof, content []byte) (*parsedRecord, error) {
	record, err := wire.Decode(content, func(reader *wire.Reader) store.Record {
		limit := len(content)
		return store.Record{Detail: reader.Sized(limit), Actions: reader.Sized(limit), Body: reader.Sized(limit), Results: reader.Sized(limit)}
	})
	if err != nil {
		return nil, err
	}
	record.Height, record.Proof = proof.Header.Height, proof.Append(nil)
	return parseRecord(record)
}

func parseRecord(record store.Record) (*parsedRecord, error) {
	proof, proofErr := wire.Decode(record.Proof, chain.ReadBlockProof)
	detail, detailErr := wire.Decode(record.Detail, chain.ReadDetail)
	actions, actionsErr := wire.Decode(record.Actions, chain.ReadActions)
	if err := errors.Join(proofErr, detailErr, actionsErr); err != nil {
		return nil, fmt.Errorf("block %d: %w", record.Height, err)
	}
	if proof.Header.Height != record.Height || proof.Header.DetailHash != detail.Hash() || detail.ActionsHash != actions.Hash() ||
		detail.BodyHash != chain.HashBody(record.Body) || detail.ResultsHash != chain.HashResults(record.Results) {
		return nil, fmt.Errorf("block %d does not match its header", record.Height)
	}
	return &parsedRecord{record, proof, detail, actions}, nil
}

// replayRecord executes a block that a quorum has voted for, so an error means that the local state has diverged.
func (r *Replica) replayRecord(record *parsedRecord, replay func(height uint64, body []byte) (*ledgerstate.Execution, error)) (*block, error) {
	execution, err := replay(record.Height, record.Body)
	var b *block
	if err == nil {
		b, err = r.buildBlock(execution, record.actions, record.detail.Proposer, record.detail.Round)
	}
	if err == nil && !b.MatchHeader(record.proof.Header) {
		err = errors.New("execution gives another header")
	}
	if err != nil {
		return nil, fmt.Errorf("certified block %d does not follow from the local state: %w", record.Height, err)
	}
	b.parts = []*part{{transactions: record.Body}}
	return b, nil
}
