package state

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// snapshotMagic is followed by the format of the state, as the file's version.
const snapshotMagic = "MXLSNAP"

// EncodeSnapshot returns the whole state. Equal states give equal bytes.
func (s *State) EncodeSnapshot() []byte {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	buffer := append(make([]byte, 0, 1024+136*len(s.accounts)), snapshotMagic...)
	buffer = append(buffer, byte(s.summary.Format))
	buffer = binary.AppendUvarint(append(buffer, s.chainID[:]...), s.summary.Height)
	buffer = s.summary.Supply.AppendTo(buffer)
	if s.summary.Format != chain.Format1 {
		buffer = binary.AppendUvarint(append(buffer, s.tree.Seed[:]...), uint64(len(s.recent)))
		for index := range s.recent {
			buffer = s.recent[index].AppendTo(buffer)
		}
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.accounts)))
	for index := range s.accounts {
		buffer = s.accounts[index].AppendTo(buffer, s.summary.Format)
	}
	if s.summary.Format >= chain.Format3 {
		buffer = s.orders.appendTo(buffer, len(s.accounts))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.officeLog)))
	for index := range s.officeLog {
		buffer = s.officeLog[index].AppendTo(buffer, s.summary.Format)
	}
	buffer = s.system.AppendTo(buffer, s.summary.Format)
	return codec.AppendChecksum(buffer)
}

// DecodeSnapshot inverts EncodeSnapshot and recomputes both roots. The state is unverified until Summary.Verify
// accepts it.
func DecodeSnapshot(genesis *chain.Genesis, data []byte) (*State, error) {
	format := chain.CurrentFormat
	if len(data) > len(snapshotMagic) && data[len(snapshotMagic)] > 0 {
		format = min(format, chain.Format(data[len(snapshotMagic)]))
	}
	reader, err := codec.OpenFile(data, snapshotMagic+string(rune(format)))
	if err != nil {
		return nil, fmt.Errorf("ledger: decode snapshot: %w", err)
	}
	var chainID chain.Hash
	reader.Fill(chainID[:])
	if chainID != genesis.ID() {
		reader.Fail("chain ID differs from the genesis ID")
	}
	state := &State{system: system.NewState(&genesis.Roles)}
	state.summary.Height, state.summary.Format = reader.Uvarint(), format
	state.summary.Supply = system.Supply{Opening: reader.Uvarint(), Issued: reader.Uvarint(), Redeemed: reader.Uvarint()}
	if format != chain.Format1 {
		reader.Fill(state.tree.Seed[:])
		state.recent = ledger.ReadRecentEntries(reader, ledger.MaxAccounts)
	}
	state.accounts = make([]ledger.Account, codec.ReadCount(reader, ledger.MaxAccounts-len(state.recent), 32+ledger.MinAccountSize))
	for index := range state.accounts {
		state.accounts[index].ReadFrom(reader, format)
	}
	if format >= chain.Format3 {
		state.orders = readOrderTable(reader, len(state.accounts))
	}
	state.officeLog = make([]system.Record, codec.ReadCount(reader, math.MaxInt, 33))
	for index := range state.officeLog {
		state.officeLog[index] = system.ReadRecord(reader, format)
	}
	state.system.ReadFrom(reader, format)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("ledger: decode snapshot: %w", err)
	}
	state.buildIndexes(genesis)
	return state, nil
}
