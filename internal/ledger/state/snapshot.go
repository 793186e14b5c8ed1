package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// snapshotMagic is followed by the format of the state, as the file's version.
const snapshotMagic = "MXLSNAP"

// WriteSnapshot writes the whole state. Equal states give equal bytes. Only the writer calls it.
func (s *State) WriteSnapshot(output io.Writer) error {
	return s.writeSnapshot(new(snapshotJob), output)
}

func (s *State) writeSnapshot(job *snapshotJob, output io.Writer) error {
	job.output = output
	file, format, officeLog, systemState := codec.NewFileWriter(job), s.summary.Format, s.officeLog, s.system
	buffer := append([]byte(snapshotMagic), byte(s.summary.Format))
	buffer = binary.AppendUvarint(append(buffer, s.chainID[:]...), s.summary.Height)
	file.WriteBytes(s.summary.Supply.AppendTo(buffer))
	if s.summary.Format >= chain.Format5 {
		file.WriteBytes(wire.AppendSized(append(file.AvailableBuffer(), s.tree.Seed[:]...), s.tree.Nodes.RootPath))
	} else if s.summary.Format != chain.Format1 {
		file.WriteBytes(binary.AppendUvarint(append(file.AvailableBuffer(), s.tree.Seed[:]...), uint64(len(s.recent))))
		for index := range s.recent {
			file.WriteBytes(s.recent[index].AppendTo(file.AvailableBuffer()))
		}
	}
	file.WriteBytes(binary.AppendUvarint(nil, uint64(len(s.accounts))))
	for index := range s.accounts {
		file.WriteBytes(s.accounts[index].AppendTo(file.AvailableBuffer(), s.summary.Format))
		if err := job.endFullStep(); err != nil {
			return err
		}
	}
	// The state may change from here on.
	if job.hasAccounts, job.accountCount = true, uint32(len(s.accounts)); format >= chain.Format3 {
		if err := s.orders.writeTo(file, job); err != nil {
			return err
		}
	}
	file.WriteBytes(binary.AppendUvarint(nil, uint64(len(officeLog))))
	for index := range officeLog {
		file.WriteBytes(officeLog[index].AppendTo(file.AvailableBuffer(), format))
	}
	file.WriteBytes(systemState.AppendTo(nil, format))
	return file.Finish()
}

// EncodeSnapshot returns what WriteSnapshot writes. It panics if the state's Storage fails.
func (s *State) EncodeSnapshot() []byte {
	var buffer bytes.Buffer
	if err := s.WriteSnapshot(&buffer); err != nil {
		panic(err)
	}
	return buffer.Bytes()
}

// DecodeSnapshot is ReadSnapshot for a state that is entirely in memory.
func DecodeSnapshot(genesis *chain.Genesis, data []byte) (*State, error) {
	return ReadSnapshot(genesis, wire.NewReader(data), nil)
}

// ReadSnapshot inverts WriteSnapshot for the rest of input, and recomputes both roots. The state is unverified until
// Summary.Verify accepts it. storage may be nil.
func ReadSnapshot(genesis *chain.Genesis, input *wire.Reader, storage Storage) (*State, error) {
	return ReadBoundedSnapshot(genesis, input, storage, math.MaxInt64)
}

// Upper bounds of the memory of a decoded state that has a Storage.
const (
	maxLeafMemory  = 600 // of an account or a recent entry, without order records
	maxOrderMemory = 700 // of an account's order records
	// maxSystemExpansion is the memory for each encoded byte of the office log and the system state.
	maxSystemExpansion = 48
)

// ReadBoundedSnapshot is ReadSnapshot for input that may be false. It fails before it allocates over maxMemoryBytes.
func ReadBoundedSnapshot(genesis *chain.Genesis, input *wire.Reader, storage Storage, maxMemoryBytes int64) (*State, error) {
	state := &State{system: system.NewState(&genesis.Roles)}
	state.SetStorage(storage)
	err := codec.ReadFile(input, func(reader *wire.Reader) { state.readFrom(reader, genesis, maxMemoryBytes) })
	if err = errors.Join(state.orders.err, err); err != nil {
		return nil, errors.Join(fmt.Errorf("ledger: decode snapshot: %w", err), state.Close())
	}
	state.buildIndexes(genesis)
	state.snapshotWork = state.countWork()
	return state, nil
}

func (s *State) readFrom(reader *wire.Reader, genesis *chain.Genesis, maxMemoryBytes int64) {
	var memoryBytes int64
	reserveMemory := func(size int64) {
		if memoryBytes += size; memoryBytes > maxMemoryBytes {
			reader.Fail("state may take %d MB of memory or more, and %d MB are available", memoryBytes/1e6, maxMemoryBytes/1e6)
		}
	}
	if string(reader.Bytes(len(snapshotMagic))) != snapshotMagic {
		reader.Fail("file does not start with %q", snapshotMagic)
	}
	format := chain.Format(reader.Uint8())
	if format < chain.Format1 || format > chain.CurrentFormat {
		reader.Fail("format version is %d, expected 1 to %d", format, chain.CurrentFormat)
	}
	var chainID chain.Hash
	reader.Fill(chainID[:])
	if chainID != genesis.ID() {
		reader.Fail("chain ID differs from the genesis ID")
	}
	s.summary.Height, s.summary.Format = reader.Uvarint(), format
	s.summary.Supply = system.Supply{Opening: reader.Uvarint(), Issued: reader.Uvarint(), Redeemed: reader.Uvarint()}
	if format >= chain.Format5 {
		reader.Fill(s.tree.Seed[:])
		s.tree.Nodes.RootPath = merkle.ReadRootPath(reader)
	} else if format != chain.Format1 {
		reader.Fill(s.tree.Seed[:])
		s.recent = ledger.ReadRecentEntries(reader, int(min(ledger.MaxAccounts, maxMemoryBytes/maxLeafMemory)))
	}
	accountCount := codec.ReadCount(reader, ledger.MaxAccounts-len(s.recent), 32+ledger.MinAccountSize)
	if reserveMemory(int64(accountCount+len(s.recent)) * maxLeafMemory); reader.Err() != nil {
		return
	}
	s.accounts = growTable[ledger.Account](nil, accountCount)
	for index := range s.accounts {
		s.accounts[index].ReadFrom(reader, format)
		s.sentCount += s.accounts[index].Sent.Count
	}
	reserveMemory(int64(accountCount) * maxOrderMemory)
	if format >= chain.Format3 {
		s.orders.hasEntries = format >= chain.Format5
		s.orders.readFrom(reader, len(s.accounts))
	}
	reserveMemory(int64(reader.Len()) * maxSystemExpansion) // After a failure every count is 0.
	s.officeLog = make([]system.Record, codec.ReadCount(reader, math.MaxInt, 33))
	for index := range s.officeLog {
		s.officeLog[index] = system.ReadRecord(reader, format)
	}
	s.system.ReadFrom(reader, format)
}
