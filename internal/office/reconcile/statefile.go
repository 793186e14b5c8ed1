package reconcile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A state file proves the ledger after one block without any earlier block. It is the magic line, the list of roster
// transitions, and then the parts of a validator's snapshot: block proof, header extension, directory and ledger.
const stateFileMagic = "mixledger state 1\n"

// CertifiedState is a Ledger with all that links it to genesis.
type CertifiedState struct {
	*Ledger
	transitions []chain.Transition
	proof       chain.BlockProof
	extension   chain.HeaderExtension
}

// ReadStateFile verifies a state file against genesis alone.
func ReadStateFile(genesis *chain.Genesis, input io.Reader) (*CertifiedState, error) {
	data, err := io.ReadAll(input)
	if err != nil {
		return nil, err
	}
	data, hasMagic := bytes.CutPrefix(data, []byte(stateFileMagic))
	if !hasMagic {
		return nil, fmt.Errorf("file does not start with %q", stateFileMagic)
	}
	reader := wire.NewReader(data)
	transitions := wire.ReadList(reader, len(data), chain.ReadTransition)
	state, err := readSnapshot(genesis, transitions, chain.ReadBlockProof(reader), reader)
	if err != nil {
		return nil, err
	}
	return state, state.GetSupply().Validate()
}

// readSnapshot verifies content against proof, and proof against genesis. It ignores the transitions after proof.
func readSnapshot(genesis *chain.Genesis, transitions []chain.Transition, proof chain.BlockProof, content *wire.Reader) (*CertifiedState, error) {
	header, scheme := proof.Header, new(bls.Scheme)
	if err := genesis.VerifyHeader(scheme, proof, transitions); err != nil {
		return nil, err
	}
	extension, directory, err := genesis.ReadCertifiedDirectory(content, header)
	if err != nil {
		return nil, err
	}
	state, err := ledgerstate.ReadSnapshot(genesis, content, nil)
	if err == nil {
		err = state.GetSummary().Verify(header, extension, directory.Roster)
	}
	if err != nil {
		return nil, err
	}
	state.SetParent(header, directory.Roster)
	current := &Ledger{Genesis: genesis, Header: header, State: state, scheme: scheme, directory: directory}
	return &CertifiedState{current, slices.Clone(transitions[:header.RosterEpoch]), proof, extension}, nil
}

// Write writes the state file.
func (s *CertifiedState) Write(output io.Writer) error {
	prefix := s.directory.Append(s.extension.Append(s.proof.Append(wire.AppendList([]byte(stateFileMagic), s.transitions))))
	if _, err := output.Write(prefix); err != nil {
		return err
	}
	return s.State.WriteSnapshot(output)
}

// ReadDataDirectory returns the state after the last block in a validator's data directory, which it does not change.
// The validator may be running.
func ReadDataDirectory(
	ctx context.Context, genesis *chain.Genesis, data vfs.FS, loadAllocation func() (ledger.Allocation, error),
) (*CertifiedState, error) {
	state, err := loadNewestSnapshot(genesis, data, loadAllocation)
	if err != nil {
		return nil, err
	}
	blocks, err := store.OpenBlockLogReadOnly(data)
	if err != nil {
		return nil, err
	}
	defer func() { _ = blocks.Close() }() // Nothing was written.
	for height := state.Header.Height + 1; height <= blocks.GetLastHeight() && ctx.Err() == nil; height++ {
		record, err := blocks.Read(height)
		if err == nil {
			err = state.applyRecord(record)
		}
		if err != nil {
			return nil, fmt.Errorf("block %d: %w; start the validator, which repairs it from its peers, or use another one", height, err)
		}
	}
	if state.Header.Height == 0 {
		return nil, errors.New("the validator has no block")
	}
	return state, ctx.Err()
}

// loadNewestSnapshot returns the newest snapshot that verifies, or else the opening state.
func loadNewestSnapshot(genesis *chain.Genesis, data vfs.FS, loadAllocation func() (ledger.Allocation, error)) (state *CertifiedState, err error) {
	heights, listError := store.ListSnapshots(data)
	transitions, transitionsError := blocksync.ReadTransitions(data)
	if err := errors.Join(listError, transitionsError); err != nil {
		return nil, err
	}
	loadSnapshot := func(proof chain.BlockProof, content *wire.Reader) (err error) {
		state, err = readSnapshot(genesis, transitions, proof, content)
		return err
	}
	for _, height := range slices.Backward(heights) {
		if blocksync.NewSnapshots(data).Load(height, loadSnapshot) == nil {
			return state, nil
		}
	}
	allocation, err := loadAllocation()
	if err != nil {
		return nil, err
	}
	opening, err := newLedger(genesis, allocation.Encode())
	return &CertifiedState{Ledger: opening}, err
}

func (s *CertifiedState) applyRecord(record store.Record) error {
	parsed, err := blocksync.ParseRecord(record)
	if err == nil {
		err = s.applyBlock(api.Block{Proof: record.Proof, Extension: record.Extension, Actions: record.Actions, Body: record.Body}, false)
	}
	if err != nil {
		return err
	}
	if s.proof, s.extension = parsed.Proof, parsed.Extension; s.transition != nil {
		s.transitions = append(s.transitions, *s.transition)
	}
	return nil
}

// Describe says as of which block and time the state holds.
func (s *CertifiedState) Describe() string {
	return fmt.Sprintf("%d accounts as of block %d, at %s", s.State.GetSummary().AccountCount, s.Header.Height, s.GetTime().Format(time.RFC3339))
}

// BuildBalanceTable is Archive.BuildBalanceTable with the block and its time in each row.
func (s *CertifiedState) BuildBalanceTable() Table {
	height, blockTime := strconv.FormatUint(s.Header.Height, 10), s.GetTime().Format(time.RFC3339)
	return s.buildBalanceTable(s.listBalances(), []string{"block", "time"}, []string{height, blockTime})
}

// SelectLatest returns the state with the highest block. It returns api.ErrFork if two differ at one height.
func SelectLatest(first, second *CertifiedState) (*CertifiedState, error) {
	switch {
	case first == nil || second.Header.Height > first.Header.Height:
		return second, nil
	case second.Header.Height == first.Header.Height && second.Header != first.Header:
		return nil, fmt.Errorf("%w: two files hold different blocks at height %d", api.ErrFork, first.Header.Height)
	}
	return first, nil
}
