package history

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

// The blocks of a segment, without their proofs, are concatenated and cut into rows. A row is dataColumnCount data
// pieces, which a Reed-Solomon code extends to columnCount. A column has one piece of each row.
const (
	dataColumnCount = 32
	columnCount     = 256
	// defaultPieceSize fits the mesh's initial window, so a piece takes one round trip.
	defaultPieceSize = 88 << 10
	// dataGroupCount groups of dataColumnCount validator IDs take turns in holding a row's data pieces. An eighth
	// group would be incomplete with 240 validators.
	dataGroupCount = 7

	treeDepth = 8
	// pathSize is the size of the Merkle path that precedes a piece on the disk and in a message.
	pathSize = treeDepth * sha256.Size
	// encodingStepSize is the part of each piece that is encoded between two pauses.
	encodingStepSize = 4 << 10
)

var getCodec = sync.OnceValue(func() reedsolomon.Encoder {
	codec, err := reedsolomon.New(dataColumnCount, columnCount-dataColumnCount,
		reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
	if err != nil {
		panic(err) // The arguments are constants.
	}
	return codec
})

// manifest describes the coded form of a segment. It is the same on every validator, unlike the certificates.
type manifest struct {
	start     uint64
	pieceSize int64 // of every row but the last
	// offsets[i] is where the block of height getFirstHeight(start)+i begins. The last element is the total size.
	offsets  []int64
	rowRoots []chain.Hash
	// signingEpoch is that of the roster that certified the first block.
	signingEpoch uint32
	// headerHashes has the result of hashHeaders for each proofsPerMessage blocks.
	headerHashes []chain.Hash
}

// getFirstHeight returns the first height with a block in the segment start.
func getFirstHeight(start uint64) uint64 { return max(start, 1) }

func getLastHeight(start uint64) uint64 { return start + store.HeightsPerSegment - 1 }

func countBlocks(start uint64) int { return int(getLastHeight(start) - getFirstHeight(start) + 1) }

func divideRoundingUp(dividend, divisor int64) int64 { return (dividend + divisor - 1) / divisor }

func (m *manifest) getSize() int64    { return m.offsets[len(m.offsets)-1] }
func (m *manifest) getRowSize() int64 { return m.pieceSize * dataColumnCount }

func (m *manifest) getPieceSize(row int) int64 {
	return min(m.pieceSize, divideRoundingUp(m.getSize()-int64(row)*m.getRowSize(), dataColumnCount))
}

func (m *manifest) encode() []byte {
	data := binary.AppendUvarint(binary.AppendUvarint(nil, m.start), uint64(m.pieceSize))
	for index, end := range m.offsets[1:] {
		data = binary.AppendUvarint(data, uint64(end-m.offsets[index]))
	}
	data = binary.BigEndian.AppendUint32(data, m.signingEpoch)
	for _, digest := range slices.Concat(m.headerHashes, m.rowRoots) {
		data = append(data, digest[:]...)
	}
	return data
}

func computeManifestID(encoded []byte) chain.Hash {
	return chain.ComputeHash("history manifest", encoded)
}

// hashHeaders returns the hash of the headers in encoded block proofs.
func hashHeaders(proofs [][]byte) chain.Hash {
	var headers []byte
	for _, proof := range proofs {
		headers = chain.ReadHeader(wire.NewReader(proof)).Append(headers)
	}
	return chain.ComputeHash("history headers", headers)
}

// decodeManifest accepts only a manifest of the segment start with pieces of pieceSize bytes.
func decodeManifest(data []byte, start uint64, pieceSize int64) (*manifest, error) {
	return wire.Decode(data, func(reader *wire.Reader) *manifest {
		m := &manifest{start: start, pieceSize: pieceSize, offsets: []int64{0}}
		if reader.Uvarint() != start || reader.Uvarint() != uint64(pieceSize) {
			reader.Fail("manifest does not have start %d and piece size %d", start, pieceSize)
		}
		for range countBlocks(start) {
			m.offsets = append(m.offsets, m.getSize()+int64(reader.Bounded(protocol.MaxObjectSize)))
		}
		m.signingEpoch = reader.Uint32()
		for range divideRoundingUp(int64(countBlocks(start)), proofsPerMessage) {
			m.headerHashes = append(m.headerHashes, chain.ReadHash(reader))
		}
		for reader.Err() == nil && int64(len(m.rowRoots))*m.getRowSize() < m.getSize() {
			m.rowRoots = append(m.rowRoots, chain.ReadHash(reader))
		}
		return m
	})
}

// rowID names a row of a segment.
type rowID struct {
	start uint64
	row   int
}

func (r rowID) getRotation() int {
	return int((r.start/store.HeightsPerSegment+uint64(r.row))%dataGroupCount) * dataColumnCount
}

// getColumn returns the column of the row's piece index. The data pieces, which are the lowest indexes, move to
// other validators with each row, so that each serves and sees a small part of the reads.
func (r rowID) getColumn(index int) int { return reverseBits(index + r.getRotation()) }

// reverseBits maps a validator ID to its first column and back. It uses the lowest 8 bits.
func reverseBits(value int) int { return int(bits.Reverse8(uint8(value))) }

// getIndex is the inverse of getColumn.
func (r rowID) getIndex(column int) int {
	return (reverseBits(column) + columnCount - r.getRotation()) % columnCount
}

func newLeafHash() hash.Hash {
	leaf := sha256.New()
	leaf.Write([]byte{0})
	return leaf
}

func hashChildren(left, right []byte) chain.Hash {
	return sha256.Sum256(slices.Concat([]byte{1}, left, right))
}

// verifyPiece reports whether provenPiece is a Merkle path followed by the piece of row and column.
func (m *manifest) verifyPiece(row, column int, provenPiece []byte) bool {
	if int64(len(provenPiece)) != pathSize+m.getPieceSize(row) {
		return false
	}
	leaf := newLeafHash()
	leaf.Write(provenPiece[pathSize:])
	node := chain.Hash(leaf.Sum(nil))
	for sibling := range slices.Chunk(provenPiece[:pathSize], sha256.Size) {
		if column%2 == 0 {
			node = hashChildren(node[:], sibling)
		} else {
			node = hashChildren(sibling, node[:])
		}
		column /= 2
	}
	return node == m.rowRoots[row]
}

// encodeRow returns the root of the row that holds data, and the proven pieces of columns. It calls pause between
// steps of a few milliseconds, and stops at its first error.
func encodeRow(id rowID, data []byte, columns columnSet, pause func() error) (chain.Hash, map[int][]byte, error) {
	pieceSize := int(divideRoundingUp(int64(len(data)), dataColumnCount))
	provenPieces := make(map[int][]byte)
	for column := range columns.all() {
		provenPieces[column] = make([]byte, pathSize, pathSize+pieceSize)
	}
	var leaves [columnCount]hash.Hash
	for column := range leaves {
		leaves[column] = newLeafHash()
	}
	shards := reedsolomon.AllocAligned(columnCount, min(pieceSize, encodingStepSize))
	for offset := 0; offset < pieceSize; offset += encodingStepSize {
		if err := pause(); err != nil {
			return chain.Hash{}, nil, err
		}
		for index := range shards {
			shards[index] = shards[index][:min(encodingStepSize, pieceSize-offset)]
		}
		for index, shard := range shards[:dataColumnCount] {
			copiedSize := copy(shard, data[min(index*pieceSize+offset, len(data)):])
			clear(shard[copiedSize:])
		}
		if err := getCodec().Encode(shards); err != nil {
			return chain.Hash{}, nil, err
		}
		for index, shard := range shards {
			column := id.getColumn(index)
			leaves[column].Write(shard)
			if columns.has(column) {
				provenPieces[column] = append(provenPieces[column], shard...)
			}
		}
	}
	var tree [2 * columnCount]chain.Hash // a binary heap
	for column, leaf := range &leaves {
		leaf.Sum(tree[columnCount+column][:0])
	}
	for node := columnCount - 1; node > 0; node-- {
		tree[node] = hashChildren(tree[2*node][:], tree[2*node+1][:])
	}
	for column, provenPiece := range provenPieces {
		for level := range treeDepth {
			copy(provenPiece[level*sha256.Size:], tree[(columnCount+column)>>level^1][:])
		}
	}
	return tree[1], provenPieces, nil
}

// decodeRow returns the data pieces, from at least dataColumnCount verified pieces by column.
func decodeRow(id rowID, provenPieces map[int][]byte) ([][]byte, error) {
	shards := make([][]byte, columnCount)
	for column, provenPiece := range provenPieces {
		shards[id.getIndex(column)] = provenPiece[pathSize:]
	}
	err := getCodec().ReconstructData(shards)
	return shards[:dataColumnCount], err
}
