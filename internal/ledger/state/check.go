package state

import (
	"errors"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	// minParallelSignatures is the number of signatures that justifies one more goroutine.
	minParallelSignatures = 1024
	// Typical sizes in bytes of a transaction with its signature, and in a section. They estimate transaction counts.
	typicalSignedSize, typicalAggregatedSize = 72, 36
)

// candidate is a well-formed transaction with the fields that order it in a block.
type candidate struct {
	transaction ledger.Transaction
	id          chain.Hash
	sequence    uint64
	// amount, recipient and orderID are set if IsSingleOrder. The payment then executes without being decoded again.
	amount    uint64
	recipient uint32
	account   uint32
	rowCount  uint16
	kind      ledger.Kind
	orderID   ledger.OrderID
	isCurrent bool
	hasOrders bool
}

// Batch holds transactions whose signatures are verified. It is immutable and
// stays usable at later heights of the State that checked it.
type Batch struct {
	// InvalidCount counts transactions dropped for a bad signature, an unknown
	// account or a signer without the role.
	InvalidCount int
	// StaleCount counts transactions dropped for a used sequence number or office ID, or for an earlier format.
	StaleCount int

	data       []byte
	candidates []candidate
	sections   []ledger.Section // as parsed; only a Chunk has any
	state      *State
	keyVersion uint64
}

// Len returns the number of accepted transactions.
func (b *Batch) Len() int { return len(b.candidates) }

// Encode returns the accepted transactions, concatenated.
func (b *Batch) Encode() []byte {
	data := make([]byte, 0, len(b.data))
	for index := range b.candidates {
		data = append(data, b.candidates[index].transaction...)
	}
	return data
}

// Check parses concatenated transactions, drops those that can no longer execute
// or have a bad signature, and returns the rest. It fails only if data is
// malformed. The batch retains data, which must not change afterwards.
func (s *State) Check(data []byte) (*Batch, error) {
	batch, err := s.parseBatch(data, new(ledger.BodyParser), make([]candidate, 0, len(data)/typicalSignedSize+1))
	if err != nil {
		return nil, err
	}
	if len(batch.sections) > 0 {
		return nil, errors.New("ledger: only a block body may hold a section")
	}
	keys := s.dropUnusable(batch)
	valid := make([]bool, len(batch.candidates))
	s.verifyInParallel(batch.candidates, keys, valid)
	if !slices.Contains(valid, false) {
		return batch, nil
	}
	accepted := batch.candidates[:0]
	for index := range valid {
		if valid[index] {
			accepted = append(accepted, batch.candidates[index])
		}
	}
	batch.InvalidCount += len(valid) - len(accepted)
	batch.candidates = accepted
	return batch, nil
}

// parseBatch returns a batch in the memory of parser and buffer.
func (s *State) parseBatch(data []byte, parser *ledger.BodyParser, buffer []candidate) (*Batch, error) {
	batch := &Batch{data: data, state: s, candidates: buffer[:0]}
	sections, err := parser.VisitBody(data, func(transaction ledger.Transaction, contents *ledger.UnsignedTransaction) {
		item := candidate{transaction: transaction, sequence: contents.Sequence, account: contents.Account, kind: contents.Kind}
		item.rowCount, item.isCurrent, item.hasOrders = uint16(len(contents.Outputs)), contents.IsCurrent(), len(contents.Orders) > 0
		if transaction.IsSingleOrder() {
			item.orderID, item.recipient, item.amount = contents.Orders[0].ID, contents.Outputs[0].Recipient, contents.Outputs[0].Amount
		}
		batch.candidates = append(batch.candidates, item)
	})
	if err != nil {
		return nil, err
	}
	batch.sections = sections
	var queue sha256batch.Queue
	for index := range batch.candidates {
		queue.Add((*[32]byte)(&batch.candidates[index].id), batch.candidates[index].transaction.GetIDPreimage())
	}
	queue.Flush()
	return batch, nil
}

// dropUnusable removes the transactions that cannot execute after this height.
// It returns the keys of the same height.
func (s *State) dropUnusable(batch *Batch) signerKeys {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	batch.keyVersion = s.keyVersion
	accepted := batch.candidates[:0]
	for index := range batch.candidates {
		if upcoming := batch.candidates[min(index+2*prefetch.Distance, len(batch.candidates)-1)].account; upcoming < s.summary.AccountCount {
			prefetch.RequestValue(&s.accounts[upcoming].Sequences)
		}
		switch item := &batch.candidates[index]; {
		case !item.getClass().isAdmissible(s, item):
			batch.InvalidCount++
		case s.isStale(item):
			batch.StaleCount++
		default:
			accepted = append(accepted, *item)
		}
	}
	batch.candidates = accepted
	return signerKeys{roles: s.roleKeys}
}

func (s *State) isStale(item *candidate) bool {
	return !item.isCurrent && s.next.protocol.Format >= chain.Format5 || item.getClass().isStale(s, item)
}

func (s *State) verifyInParallel(candidates []candidate, keys signerKeys, valid []bool) {
	parallel.RunRanges(len(valid), minParallelSignatures, func(start, end int) {
		s.verifyCandidates(candidates[start:end], keys, valid[start:end])
	})
}

// signatureList holds the signatures of candidates and the index of each one's candidate.
type signatureList struct {
	items    []curve.SignedMessage
	owners   []int32
	messages []ledger.SignedMessage
	keyLoader
}

var signatureLists = sync.Pool{New: func() any { return new(signatureList) }}

// listSignatures sets valid to whether a candidate's signers are authorized. The caller returns the list to signatureLists.
func (s *State) listSignatures(candidates []candidate, keys signerKeys, valid []bool) *signatureList {
	list := signatureLists.Get().(*signatureList)
	messages := resetBuffer(list.messages, len(candidates))[:len(candidates)]
	items, owners := resetBuffer(list.items, len(candidates)), resetBuffer(list.owners, len(candidates))
	var queue sha256batch.Queue
	list.loadKeys(s, candidates)
	for index := range candidates {
		item := &candidates[index]
		keys.account = &list.keys[index]
		unsigned, _ := item.transaction.SplitSignatures()
		messages[index].QueueTransaction(&queue, s.chainID, unsigned)
		items, valid[index] = item.getClass().appendSignatures(items, keys, item, messages[index][:])
		for len(owners) < len(items) {
			owners = append(owners, int32(index))
		}
	}
	queue.Flush()
	list.items, list.owners, list.messages = items, owners, messages
	return list
}

func (s *State) verifyCandidates(candidates []candidate, keys signerKeys, valid []bool) {
	list := s.listSignatures(candidates, keys, valid)
	defer signatureLists.Put(list)
	verdicts := make([]bool, len(list.items))
	if len(list.items) == 0 || curve.VerifyBatch(list.items, verdicts) {
		return
	}
	for index, owner := range list.owners {
		valid[owner] = valid[owner] && verdicts[index]
	}
}

// refreshBatch returns batch, or checks its data again if any key changed since.
// The result of Execute thus does not depend on when a batch was checked.
func (s *State) refreshBatch(batch *Batch) *Batch {
	if batch.state == s && batch.keyVersion == s.keyVersion {
		return batch
	}
	refreshed, err := s.Check(batch.data)
	if err != nil {
		panic("ledger: data of a checked batch was modified: " + err.Error())
	}
	return refreshed
}
