// Package assembly derives a block's header from its execution and actions. A
// block is valid exactly if Assemble reproduces its header, for validators and
// auditors alike.
package assembly

import (
	"github.com/bilvana/mixledger/internal/chain"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// Parent is the committed state that a block extends.
type Parent struct {
	Genesis   *chain.Genesis
	Header    chain.Header
	Directory *chain.Directory
}

// Block is a valid block and the state after it.
type Block struct {
	Header    chain.Header
	Extension chain.HeaderExtension
	Actions   chain.Actions
	Execution *ledgerstate.Execution
	Directory *chain.Directory
}

// Assemble verifies actions and returns the block that proposer first proposed in round. Header.Slot is left 0.
func (p Parent) Assemble(
	scheme chain.Scheme, execution *ledgerstate.Execution, actions chain.Actions, proposer chain.ValidatorID, round uint32,
) (*Block, error) {
	directory, err := p.Directory.ApplyAfterExecution(scheme, p.Genesis, execution.Height, round, actions, execution.ChangesRoles)
	if err != nil {
		return nil, err
	}
	b := &Block{Actions: actions, Execution: execution, Directory: directory}
	b.Extension = chain.HeaderExtension{
		Parent: p.Header.Hash(), BodyHash: execution.BodyHash, ResultsHash: chain.HashResults(execution.Results),
		SystemRoot: execution.SystemRoot, ActionsHash: actions.Hash(), DirectoryHash: directory.Hash(), Proposer: proposer, Round: round,
	}
	b.Header = chain.Header{Height: execution.Height, AccountRoot: execution.AccountRoot, ExtensionHash: b.Extension.Hash()}
	directory.FillHeader(&b.Header)
	return b, nil
}

// MatchHeader reports whether header is the block's, and then adopts its slot, which only prevoters check.
func (b *Block) MatchHeader(header chain.Header) bool {
	expected := b.Header
	if expected.Slot = header.Slot; expected != header {
		return false
	}
	b.Header = header
	return true
}

// BuildRecord returns the stored form of the block.
func (b *Block) BuildRecord(certificate chain.Certificate) store.Record {
	return store.Record{
		Height: b.Header.Height, Proof: chain.BlockProof{Header: b.Header, Certificate: certificate}.Append(nil),
		Extension: b.Extension.Append(nil), Actions: b.Actions.Append(nil), Body: b.Execution.Body, Results: b.Execution.Results,
	}
}
