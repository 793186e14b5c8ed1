package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// appendV1 appends the account's leaf in format 1, which is also its form in a snapshot.
func (a *Account) appendV1(buffer []byte) []byte {
	buffer = wire.AppendBool(binary.AppendUvarint(append(buffer, a.Key[:]...), a.Balance), a.Frozen)
	return a.Received.AppendTo(a.Sent.AppendTo(binary.AppendUvarint(buffer, a.RejectionEnd)))
}

// readFieldsV1 reads what follows the key in appendV1.
func (a *Account) readFieldsV1(reader *wire.Reader) {
	a.Balance, a.Frozen, a.RejectionEnd = reader.Uvarint(), reader.Bool(), reader.Uvarint()
	a.Sent.ReadFrom(reader)
	a.Received.ReadFrom(reader)
	a.Sequences = SequenceWindow{End: a.Sent.Count}
}

// QueueLeaf queues the computation of the account's Merkle leaf in format 1.
func (a *Account) QueueLeaf(queue *sha256batch.Queue, leaf *chain.Hash) {
	var buffer [160]byte
	queue.Add((*[32]byte)(leaf), a.appendV1(buffer[:0]))
}

// BuildTree returns the account tree of format 1.
func BuildTree(accounts []Account) merkle.Tree {
	return merkle.Build(len(accounts), func(queue *sha256batch.Queue, index uint32, leaf *chain.Hash) {
		accounts[index].QueueLeaf(queue, leaf)
	})
}

// ConvertAccounts gives view keys to the accounts of a format 1 ledger or of an allocation, and returns their seed.
func ConvertAccounts(accounts []Account) TreeSeed {
	hash, buffer := sha256.New(), []byte("mxl-seed")
	hash.Write(buffer)
	for index := range accounts {
		buffer = accounts[index].appendV1(buffer[:0])
		hash.Write(buffer)
	}
	seed := TreeSeed(hash.Sum(nil))
	for index := range accounts {
		accounts[index].ViewKey, accounts[index].RejectionEnd = seed.DeriveViewKey(uint32(index), accounts[index].Key), 0
	}
	return seed
}

func readFormat1Entry(reader *wire.Reader, index uint64) SentEntry {
	return SentEntry{Sequence: index, ID: chain.ReadHash(reader), Outcomes: readSummary(reader), IsFormat1: true}
}
