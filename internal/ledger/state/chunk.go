package state

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Chunk is a byte range of the next block's body, which holds whole
// transactions and sections. It is immutable, and valid until the next Commit or Release.
type Chunk struct {
	batch *Batch
	// buffers and keys are set by ParseChunk.
	buffers *chunkBuffers
	keys    signerKeys
}

// GetData returns the bytes of the chunk.
func (c Chunk) GetData() []byte { return c.batch.data }

// Len returns the number of transactions.
func (c Chunk) Len() int { return c.batch.Len() }

// ListSenders yields the account and the row count of each transaction, in order. The office's have account 0.
func (c Chunk) ListSenders() iter.Seq2[uint32, int] {
	return func(yield func(account uint32, rowCount int) bool) {
		for index := range c.batch.candidates {
			item := &c.batch.candidates[index]
			account := item.account
			if item.kind.GetClass() != ledger.ClassAccount {
				account = 0
			}
			if !yield(account, int(item.rowCount)) {
				return
			}
		}
	}
}

// chunkBuffers is the memory of a parsed chunk. The zero value is ready to use.
type chunkBuffers struct {
	parser     ledger.BodyParser
	candidates []candidate
}

var chunkBufferPool = sync.Pool{New: func() any { return new(chunkBuffers) }}

// Release lets a later ParseChunk reuse the chunk's memory.
func (c Chunk) Release() {
	if c.buffers != nil {
		chunkBufferPool.Put(c.buffers)
	}
}

// ParseChunk fails unless every transaction of data is usable. The chunk aliases data, and Verify checks its signatures.
// Those of the office's transactions are checked at once, since a chunk may be executed before Verify, and their cost
// is not linear in their size.
func (s *State) ParseChunk(data []byte) (Chunk, error) {
	buffers := chunkBufferPool.Get().(*chunkBuffers)
	batch, keys, err := s.parseChunk(data, buffers)
	if err != nil {
		return Chunk{}, err
	}
	// Each section has a fixed cost of about a hundred signatures.
	if len(batch.sections) > 1+batch.Len()/(sectionSize/2) {
		return Chunk{}, fmt.Errorf("%d transactions are in %d sections, expected at least %d in each", batch.Len(), len(batch.sections), sectionSize/2)
	}
	if err := s.verifyOfficePrefix(batch, keys); err != nil {
		return Chunk{}, err
	}
	return Chunk{batch, buffers, keys}, nil
}

// verifyOfficePrefix checks the office transactions that precede all others. A BodyExecutor refuses any later one.
func (s *State) verifyOfficePrefix(batch *Batch, keys signerKeys) error {
	count := 0
	for count < batch.Len() && batch.candidates[count].kind.GetClass() == ledger.ClassOffice {
		count++
	}
	return s.verifyChunk(&Batch{candidates: batch.candidates[:count]}, keys)
}

// Verify checks the signatures of a chunk from ParseChunk.
func (c Chunk) Verify() error { return c.batch.state.verifyChunk(c.batch, c.keys) }

func (s *State) verifyChunk(batch *Batch, keys signerKeys) error {
	valid, next := make([]bool, batch.Len()), 0
	for _, section := range batch.sections {
		s.verifyInParallel(batch.candidates[next:section.First], keys, valid[next:section.First])
		next = section.First + section.Count
	}
	s.verifyInParallel(batch.candidates[next:], keys, valid[next:])
	parallel.RunRanges(len(batch.sections), 1, func(start, end int) {
		for _, section := range batch.sections[start:end] {
			verdicts := valid[section.First:][:section.Count]
			list := s.listSignatures(batch.candidates[section.First:][:section.Count], keys, verdicts)
			verdicts[0] = !slices.Contains(verdicts, false) && curve.VerifyAggregate(list.items, &section.Response)
			signatureLists.Put(list)
		}
	})
	if index := slices.Index(valid, false); index >= 0 {
		return fmt.Errorf("transaction %d, or the section that it starts, has an invalid signature", index)
	}
	return nil
}

func (s *State) parseChunk(data []byte, buffers *chunkBuffers) (*Batch, signerKeys, error) {
	buffers.candidates = resetBuffer(buffers.candidates, len(data)/typicalAggregatedSize+1)
	batch, err := s.parseBatch(data, &buffers.parser, buffers.candidates)
	if err != nil {
		return nil, signerKeys{}, err
	}
	keys := s.dropUnusable(batch)
	if batch.InvalidCount+batch.StaleCount > 0 {
		return nil, keys, fmt.Errorf("%d transactions are invalid and %d are stale", batch.InvalidCount, batch.StaleCount)
	}
	if len(batch.sections) > 0 && s.next.protocol.Format == chain.Format1 {
		return nil, keys, errors.New("a format 1 block has no sections")
	}
	return batch, keys, nil
}

// ExecuteChunks executes the body that chunks form with a BodyExecutor.
func (s *State) ExecuteChunks(height uint64, chunks []Chunk) (*Execution, error) {
	body := s.NewBodyExecutor(height)
	for _, chunk := range chunks {
		if err := body.AddChunk(chunk); err != nil {
			return nil, err
		}
	}
	return body.FinishExecution()
}

// Replay executes a certified body, signature checks included. The caller
// compares the roots with the header before it calls Commit.
func (s *State) Replay(height uint64, body []byte) (*Execution, error) {
	batch, keys, err := s.parseChunk(body, new(chunkBuffers))
	if err == nil {
		err = s.verifyChunk(batch, keys)
	}
	return s.replayChunk(height, Chunk{batch: batch}, err)
}

// ReplayStored is Replay without signature checks, for a body that this
// validator checked before it stored it.
func (s *State) ReplayStored(height uint64, body []byte) (*Execution, error) {
	batch, _, err := s.parseChunk(body, new(chunkBuffers))
	return s.replayChunk(height, Chunk{batch: batch}, err)
}

func (s *State) replayChunk(height uint64, chunk Chunk, err error) (*Execution, error) {
	var execution *Execution
	if err == nil {
		execution, err = s.ExecuteChunks(height, []Chunk{chunk})
	}
	if err != nil {
		return nil, fmt.Errorf("ledger: replay height %d: body is not a valid block after height %d: %w", height, s.summary.Height, err)
	}
	return execution, nil
}
