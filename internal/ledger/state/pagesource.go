package state

import (
	"errors"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/storage/blockindex"
)

// maxUnindexedSize is the size of the largest body and results that get no index. Decoding them takes about 0.1 ms.
const maxUnindexedSize = 16 << 10

var errNoBlockSource = errors.New("no block source")

// BlockSource reads committed blocks.
type BlockSource interface {
	ReadBlock(height uint64) (body, results []byte, err error)
}

// PageSource is a BlockSource with faster ways to the entries of a page. It tries its fields in order, and each may be nil.
// With only a Cache, AnswerBatch does no I/O and decodes no large block.
type PageSource struct {
	Cache  *EntryCache
	Index  *blockindex.Store
	Blocks BlockSource
	// WritesIndex adds the large blocks that are decoded to Index. Only one goroutine may use such a source.
	WritesIndex bool
}

// ReadBlock implements BlockSource.
func (s PageSource) ReadBlock(height uint64) (body, results []byte, err error) {
	if s.Blocks == nil {
		return nil, nil, errNoBlockSource
	}
	return s.Blocks.ReadBlock(height)
}

// getTableID returns the table of the block at height for the chains of the same kind as key. Few wallets read their
// sent chain, so it has a table of its own.
func getTableID(height uint64, key ledger.ChainKey) blockindex.TableID {
	if key.IsSent() {
		return blockindex.TableID{Height: height}
	}
	return blockindex.TableID{Height: height, Kind: 1}
}

// IndexLastBlock adds the received chains of the last committed block to index, if it is large, so that no page has to decode it.
func (s *State) IndexLastBlock(index *blockindex.Store) error {
	s.mutex.RLock()
	reader := stateReader{state: s}.newHistoryReader()
	s.mutex.RUnlock()
	id := getTableID(reader.lastHeight, ledger.GetReceivedKey(0))
	if len(reader.lastBody)+len(reader.lastResults) <= maxUnindexedSize || index.HasTable(id) {
		return nil
	}
	var builder blockindex.Builder
	err := visitSegments(reader.protocol.GetFormat(id.Height), id.Height, reader.lastBody, reader.lastResults,
		func(key ledger.ChainKey) bool { return !key.IsSent() },
		func(key ledger.ChainKey, encoded []byte) { builder.AddValue(key.GetAccount(), encoded) })
	if err != nil {
		return err
	}
	return index.AddTable(id, &builder)
}

// setSource sets the source of the walks. history may be nil.
func (r *historyReader) setSource(history BlockSource) {
	var isPageSource bool
	if r.source, isPageSource = history.(PageSource); !isPageSource {
		r.source.Blocks = history
	}
}

// findSegment returns the segment from the cache or the index, or nil.
func (r *historyReader) findSegment(height uint64, key ledger.ChainKey) *segment {
	if cached := r.source.Cache.getSegment(segmentID{height, key}); cached != nil || r.source.Index == nil {
		return cached
	}
	encoded, err := r.source.Index.FindValue(getTableID(height, key), key.GetAccount())
	if err != nil {
		return nil
	}
	return r.keepSegment(height, key, encoded)
}

// keepSegment decodes a segment, and caches it if the reader is that of LoadPages.
func (r *historyReader) keepSegment(height uint64, key ledger.ChainKey, encoded []byte) *segment {
	decoded := decodeSegment(r.protocol.GetFormat(height), height, key, encoded)
	if r.fillsCache {
		r.source.Cache.addSegment(segmentID{height, key}, decoded)
	}
	return decoded
}

func (r *historyReader) readBlock(height uint64) (body, results []byte, err error) {
	// The last block is in memory, but only a source of blocks implies the time to decode a large one.
	if height == r.lastHeight && r.lastResults != nil && (r.source.Blocks != nil || len(r.lastBody)+len(r.lastResults) <= maxUnindexedSize) {
		body, results = r.lastBody, r.lastResults
	} else if body, results, err = r.source.ReadBlock(height); errors.Is(err, errNoBlockSource) {
		return nil, nil, err
	}
	r.readCount, r.readBytes = r.readCount+1, r.readBytes+len(body)+len(results)
	return body, results, err
}

// readSegments decodes the block at height, and returns the segments of keys. It does not retain the block.
func (r *historyReader) readSegments(height uint64, keys []ledger.ChainKey) (map[ledger.ChainKey]*segment, error) {
	body, results, err := r.readBlock(height)
	if err != nil {
		return nil, err
	}
	values := make(map[ledger.ChainKey][]byte, len(keys))
	var builders [2]*blockindex.Builder // by the table's kind
	for _, key := range keys {
		if values[key] = nil; r.source.WritesIndex && len(body)+len(results) > maxUnindexedSize {
			builders[getTableID(height, key).Kind] = new(blockindex.Builder)
		}
	}
	isRequested := func(key ledger.ChainKey) bool { _, found := values[key]; return found }
	isSelected := func(key ledger.ChainKey) bool {
		return builders[getTableID(height, key).Kind] != nil || isRequested(key)
	}
	err = visitSegments(r.protocol.GetFormat(height), height, body, results, isSelected, func(key ledger.ChainKey, encoded []byte) {
		if builder := builders[getTableID(height, key).Kind]; builder != nil {
			builder.AddValue(key.GetAccount(), encoded)
		}
		if isRequested(key) {
			values[key] = append([]byte(nil), encoded...)
		}
	})
	if err != nil {
		return nil, err
	}
	for kind, builder := range builders {
		if builder != nil {
			_ = r.source.Index.AddTable(blockindex.TableID{Height: height, Kind: uint8(kind)}, builder) // Without it, later pages decode the block.
		}
	}
	segments := make(map[ledger.ChainKey]*segment, len(values))
	for key, encoded := range values {
		segments[key] = r.keepSegment(height, key, encoded)
	}
	return segments, nil
}
