package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// noValidator is the ID of a replica that is not a member.
const noValidator chain.ValidatorID = chain.MaxValidators

// tip is the last block and what follows from it. Only the next commit modifies state, and nothing modifies the rest.
type tip struct {
	proof     chain.BlockProof
	extension chain.HeaderExtension
	directory *chain.Directory
	state     *ledgerstate.State
	// signingRoster is nil at height 0 and if it is unknown. roster and parameters apply to height, which is the next one.
	signingRoster, roster *chain.Roster
	parameters            *chain.Parameters
	height                uint64
	self                  chain.ValidatorID // noValidator if the signing key is not in roster
}

// getCertificate returns the certificate of the last block, or nil at height 0.
func (t *tip) getCertificate() *protocol.Certificate {
	header, certificate := &t.proof.Header, &t.proof.Certificate
	if header.Height == 0 {
		return nil
	}
	return &protocol.Certificate{
		Vote:    chain.Vote{Type: chain.Precommit, Height: header.Height, Round: certificate.Round, Block: header.Hash()},
		Signers: certificate.Signers, Signature: certificate.Signature,
	}
}

// listRoutedExits returns the exits through which phones route: those in use, or all if none is.
func (t *tip) listRoutedExits() chain.Bitmap {
	exits := t.roster.GetLayerSet(chain.LayerExit)
	return cmp.Or(exits.Intersect(t.roster.SelectMixes(t.directory.Live)), exits)
}

// listLinkedExits returns the routed exits without those whose links are all cut, which get no payment.
func (t *tip) listLinkedExits() chain.Bitmap {
	view := t.directory.GetView()
	return cmp.Or(view.ListLinkedExits(view.ListMixes().Intersect(t.roster.GetLayerSet(chain.LayerMiddle))), t.listRoutedExits())
}

// scope is what every part that works on one height can read.
type scope struct {
	*environment
	*tip
}

func (s scope) getMempoolContext() mempool.Context {
	return mempool.Context{State: s.state, MaxBlockBytes: s.parameters.MaxBlockBytes, Seed: s.random.Uint64()}
}

func (s scope) getActionVerifier() mempool.Verifier {
	return mempool.Verifier{Directory: s.directory, Scheme: s.config.Scheme, ChainID: s.chainID}
}

// block is a valid block of the current height and the state after it.
type block struct {
	*assembly.Block

	isStored, isAnnounced bool
	addedInRound          tendermint.Round
}

// announceExecution calls Config.OnExecute once for b.
func (s scope) announceExecution(b *block) {
	if !b.isAnnounced && s.config.OnExecute != nil {
		s.config.OnExecute(Executed{Header: b.Header, Directory: b.Directory, View: s.state.NewView(b.Execution)})
	}
	b.isAnnounced = true
}

// buildBlock returns the block of execution and actions, with Header.Slot left for the caller.
func (s scope) buildBlock(execution *ledgerstate.Execution, actions chain.Actions, proposer chain.ValidatorID, round uint32) (*block, error) {
	parent := assembly.Parent{Genesis: s.config.Genesis, Header: s.proof.Header, Directory: s.directory}
	assembled, err := parent.Assemble(s.config.Scheme, execution, actions, proposer, round)
	if err != nil {
		return nil, err
	}
	return &block{Block: assembled}, nil
}

// replayRecord executes a block that a quorum has voted for, so an error means that the local state has diverged.
func (s scope) replayRecord(record *blocksync.Block, replay func(height uint64, body []byte) (*ledgerstate.Execution, error)) (*block, error) {
	if record.Extension.Parent != s.proof.Header.Hash() {
		return nil, blocksync.NewConflictError(s.proof, record)
	}
	execution, err := replay(record.Record.Height, record.Record.Body)
	var b *block
	if err == nil {
		b, err = s.buildBlock(execution, record.Actions, record.Extension.Proposer, record.Extension.Round)
	}
	if err == nil && !b.MatchHeader(record.Proof.Header) {
		err = errors.New("execution gives another header")
	}
	if err != nil {
		return nil, fmt.Errorf("certified block %d does not follow from the local state: %w", record.Record.Height, err)
	}
	return b, nil
}
