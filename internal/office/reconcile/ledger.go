// Package reconcile is the auditor's side: it exports the chain to a file, verifies that file offline by executing
// it from genesis, and derives reports from the certified blocks and state.
package reconcile

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/assembly"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
)

// Ledger is the state after the blocks that have been verified so far.
type Ledger struct {
	Genesis *chain.Genesis
	Header  chain.Header
	State   *ledgerstate.State
	// TransactionCount covers the blocks that this value has executed.
	TransactionCount int

	scheme     chain.Scheme
	directory  *chain.Directory
	execution  *ledgerstate.Execution // of Header; nil at height 0 and after a checkpoint
	transition *chain.Transition      // of Header, if it changed the roster
}

func newLedger(genesis *chain.Genesis, encodedAllocation []byte) (*Ledger, error) {
	allocation, err := ledger.DecodeAllocation(encodedAllocation)
	if err != nil {
		return nil, err
	}
	state, err := ledgerstate.NewState(genesis, allocation)
	if err != nil {
		return nil, err
	}
	return &Ledger{Genesis: genesis, Header: genesis.Header(), State: state, scheme: new(bls.Scheme), directory: genesis.Directory()}, nil
}

// countCertified returns how many of the next blocks are ancestors of one certificate, which it verifies, or else 0.
// It stops at a roster change, because later blocks have other signers.
func (l *Ledger) countCertified(blocks []api.Block) (count int) {
	last := chain.BlockProof{Header: l.Header}
	for ; count < len(blocks) && last.Header.RosterEpoch == l.Header.RosterEpoch; count++ {
		proof, proofError := wire.Decode(blocks[count].Proof, chain.ReadBlockProof)
		extension, extensionError := wire.Decode(blocks[count].Extension, chain.ReadHeaderExtension)
		if proofError != nil || extensionError != nil || extension.Hash() != proof.Header.ExtensionHash || extension.Parent != last.Header.Hash() {
			break
		}
		last = proof
	}
	if count == 0 || last.Verify(l.scheme, l.Genesis.ID(), l.directory.Roster) != nil {
		return 0
	}
	return count
}

// certifiedScheme accepts every signature. It is for blocks that countCertified has counted.
type certifiedScheme struct{ chain.Scheme }

func (certifiedScheme) Verify([]chain.VoteKey, []byte, chain.Signature) bool { return true }

// applyBlock executes the next block and compares the result with its header. It verifies the block's certificate and
// every signature in it, unless countCertified has counted the block.
func (l *Ledger) applyBlock(block api.Block, isCertified bool) error {
	scheme, replay := l.scheme, l.State.Replay
	if isCertified {
		scheme, replay = certifiedScheme{scheme}, l.State.ReplayStored
	}
	proof, proofError := wire.Decode(block.Proof, chain.ReadBlockProof)
	extension, extensionError := wire.Decode(block.Extension, chain.ReadHeaderExtension)
	actions, actionsError := wire.Decode(block.Actions, chain.ReadActions)
	if err := errors.Join(proofError, extensionError, actionsError); err != nil {
		return err
	}
	header := proof.Header
	switch {
	case header.Height != l.Header.Height+1 || extension.Parent != l.Header.Hash():
		return errors.New("block does not follow the previous one")
	case extension.Hash() != header.ExtensionHash || chain.HashBody(block.Body) != extension.BodyHash || actions.Hash() != extension.ActionsHash:
		return errors.New("contents do not match the header")
	}
	if err := proof.Verify(scheme, l.Genesis.ID(), l.directory.Roster); err != nil {
		return err
	}
	execution, err := replay(header.Height, block.Body)
	if err != nil {
		return err
	}
	parent := assembly.Parent{Genesis: l.Genesis, Header: l.Header, Directory: l.directory}
	assembled, err := parent.Assemble(scheme, execution, actions, extension.Proposer, extension.Round)
	if err != nil {
		return err
	}
	if !assembled.MatchHeader(header) {
		return errors.New("executing the block does not give the certified state")
	}
	l.State.Commit(execution)
	l.Header, l.directory, l.execution = header, assembled.Directory, execution
	l.State.SetParent(l.Header, l.directory.Roster)
	if l.transition = nil; actions.Change != nil {
		l.transition = &chain.Transition{Proof: proof, Change: actions.Change.Change}
	}
	l.TransactionCount += execution.TransactionCount
	return nil
}

// GetTime returns the start of the slot that Header names.
func (l *Ledger) GetTime() time.Time { return l.Genesis.GetSlotStart(l.Header.Slot).UTC() }

// sumBalances adds up every account and payout, independently of the ledger's supply counters.
func (l *Ledger) sumBalances() uint64 {
	total := l.State.GetSystem().SumPayoutBalances()
	for number := range l.State.GetSummary().AccountCount {
		account, _ := l.State.GetAccount(number)
		total += account.Balance
	}
	return total
}

// Supply holds the terms of opening + issued - redeemed = closing. Opening and Closing are sums of the balances
// of all accounts and payouts.
type Supply struct {
	FirstHeight, LastHeight            uint64
	Opening, Issued, Redeemed, Closing uint64
}

// Validate returns an error unless the equation holds.
func (s Supply) Validate() error {
	if s.Opening+s.Issued-s.Redeemed != s.Closing {
		return fmt.Errorf("money is not conserved: opening %d + issued %d - redeemed %d is not closing %d (minor units)", s.Opening, s.Issued, s.Redeemed, s.Closing)
	}
	return nil
}

// GetSupply returns the supply from genesis to Header.
func (l *Ledger) GetSupply() Supply {
	counters := l.State.GetSummary().Supply
	return Supply{1, l.Header.Height, counters.Opening, counters.Issued, counters.Redeemed, l.sumBalances()}
}
