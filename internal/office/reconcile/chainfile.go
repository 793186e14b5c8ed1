package reconcile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office/api"
)

// A chain file is the magic line, the chain id, a frame with the opening allocation, and one frame per block. A frame
// is a 32-bit length, a CRC-32 of that length, and the payload. Hashes and certificates protect the payload; the CRC
// keeps a corrupt length from passing for an interrupted export.
const (
	fileMagic       = "mixledger chain 1\n"
	frameHeaderSize = 8
	maxFrameSize    = 1 << 30

	// A batch ends when it reaches either limit.
	maxBatchBlocks = 256
	maxBatchBytes  = 16 << 20
)

var errTruncated = errors.New("file ends inside a block; run mixledger export chain again to complete it")

// IsChainFile reports whether a file that starts with prefix is a chain file.
func IsChainFile(prefix []byte) bool { return bytes.HasPrefix(prefix, []byte(fileMagic)) }

func encodeFrame(payload []byte) []byte {
	length := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
	return append(binary.BigEndian.AppendUint32(length, crc32.ChecksumIEEE(length)), payload...)
}

// readFrame returns io.EOF at a frame boundary. It allocates no more than the input holds.
func readFrame(input io.Reader) ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(input, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errTruncated
	} else if err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if crc32.ChecksumIEEE(header[:4]) != binary.BigEndian.Uint32(header[4:]) || size > maxFrameSize {
		return nil, errors.New("frame length is corrupt")
	}
	payload, err := io.ReadAll(io.LimitReader(input, size))
	if err == nil && int64(len(payload)) < size {
		err = errTruncated
	}
	return payload, err
}

func encodeBlock(block api.Block) []byte {
	var payload []byte
	for _, field := range [][]byte{block.Proof, block.Extension, block.Actions, block.Body} {
		payload = wire.AppendSized(payload, field)
	}
	return payload
}

func readBlock(reader *wire.Reader) api.Block {
	return api.Block{Proof: reader.Sized(maxFrameSize), Extension: reader.Sized(maxFrameSize), Actions: reader.Sized(maxFrameSize), Body: reader.Sized(maxFrameSize)}
}

func encodeFileHeader(genesis *chain.Genesis) []byte {
	id := genesis.ID()
	return slices.Concat([]byte(fileMagic), id[:])
}

// Replay executes a chain file.
type Replay struct {
	Genesis *chain.Genesis
	// CheckSignatures verifies every certificate and signature. Otherwise one certificate covers a batch of
	// blocks through their parent hashes, which is several times faster (journal/interface-timing.md).
	CheckSignatures bool
	// CheckCertificates, without CheckSignatures, verifies every certificate. No hash covers those, so it finds any damage.
	CheckCertificates bool
	// OnBlock, if set, is called at height 0 and after each block.
	OnBlock func(*Ledger) error

	verifiedSize int64
}

// Run verifies input to its end. With an error, the Ledger holds the blocks before it, or is nil.
func (r *Replay) Run(ctx context.Context, input io.Reader) (*Ledger, error) {
	input = bufio.NewReader(input)
	header := encodeFileHeader(r.Genesis)
	actual, err := io.ReadAll(io.LimitReader(input, int64(len(header))))
	switch {
	case err != nil:
		return nil, err
	case !IsChainFile(actual):
		return nil, fmt.Errorf("file does not start with %q", fileMagic)
	case !bytes.Equal(actual, header):
		return nil, errors.New("chain belongs to another genesis file")
	}
	payload, err := readFrame(input)
	var current *Ledger
	if err == nil {
		current, err = newLedger(r.Genesis, payload)
	}
	if err != nil {
		return nil, fmt.Errorf("opening allocation: %w", err)
	}
	r.verifiedSize = int64(len(header))
	if err := r.acceptFrame(current, len(payload)); err != nil {
		return current, err
	}
	return current, r.resume(ctx, current, input)
}

// resume applies the frames of input to current.
func (r *Replay) resume(ctx context.Context, current *Ledger, input io.Reader) error {
	for {
		blocks, sizes, readError := readBatch(input)
		if err := r.applyBatch(ctx, current, blocks, sizes); err != nil || errors.Is(readError, io.EOF) {
			return err
		} else if readError != nil {
			return fmt.Errorf("block %d: %w", current.Header.Height+1, readError)
		}
	}
}

// readBatch returns the next blocks and their payload sizes. With an error, it returns the blocks before it.
func readBatch(input io.Reader) (blocks []api.Block, sizes []int, err error) {
	for totalSize := 0; len(blocks) < maxBatchBlocks && totalSize < maxBatchBytes; {
		payload, err := readFrame(input)
		if err != nil {
			return blocks, sizes, err
		}
		block, err := wire.Decode(payload, readBlock)
		if err != nil {
			return blocks, sizes, err
		}
		blocks, sizes, totalSize = append(blocks, block), append(sizes, len(payload)), totalSize+len(payload)
	}
	return blocks, sizes, nil
}

func (r *Replay) applyBatch(ctx context.Context, current *Ledger, blocks []api.Block, sizes []int) error {
	certifiedEnd := 0
	for index, block := range blocks {
		switch {
		case index < certifiedEnd || r.CheckSignatures:
		case r.CheckCertificates:
			certifiedEnd = index + current.countCertified(blocks[index:index+1])
		default:
			certifiedEnd = index + current.countCertified(blocks[index:])
		}
		if err := current.applyBlock(block, index < certifiedEnd); err != nil {
			return fmt.Errorf("block %d: %w", current.Header.Height+1, err)
		}
		if err := cmp.Or(r.acceptFrame(current, sizes[index]), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// acceptFrame records that the frame which produced current is verified.
func (r *Replay) acceptFrame(current *Ledger, payloadSize int) error {
	if r.verifiedSize += frameHeaderSize + int64(payloadSize); r.OnBlock == nil {
		return nil
	}
	return r.OnBlock(current)
}
