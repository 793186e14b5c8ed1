package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// A leaf of format 2 has a public half, the end of the sent chain, which a carrier may see, and the
// digest of a private half. The view key blinds that digest and encrypts the private half for the owner.

// ViewKey is a secret that validators share with the holder of an account's current key.
type ViewKey [16]byte

// ViewKeyLifetime is the number of blocks after which an account's view key is replaced: 30 days of 10 s blocks.
const ViewKeyLifetime = 1 << 18

// KeepsViewKey reports whether endHeight is at least startHeight, and no block after startHeight and up to endHeight rotates
// the view key of account.
func KeepsViewKey(account uint32, startHeight, endHeight uint64) bool {
	countRotations := func(height uint64) uint64 {
		return (height - min(height, uint64(account%ViewKeyLifetime))) / ViewKeyLifetime
	}
	return startHeight <= endHeight && countRotations(startHeight) == countRotations(endHeight)
}

// TreeSeed is a hash of every leaf that the account tree has had. Only readers of the ledger know it.
type TreeSeed chain.Hash

// DeriveViewKey returns the view key that account gets together with key, or by rotation while it has key.
func (s TreeSeed) DeriveViewKey(account uint32, key [32]byte) ViewKey {
	digest := chain.ComputeHash("view key", append(binary.BigEndian.AppendUint32(s[:], account), key[:]...))
	return ViewKey(digest[:])
}

// DeriveSalt returns the salt of the tree.
func (s TreeSeed) DeriveSalt() merkle.Salt {
	digest := chain.ComputeHash("tree salt", s[:])
	return merkle.Salt(digest[:])
}

// Advance returns the seed after a block that changed leaves to digests, which are concatenated by account number.
func (s TreeSeed) Advance(digests []byte) TreeSeed {
	hash := sha256.New()
	hash.Write(s[:])
	hash.Write(digests)
	return TreeSeed(hash.Sum(nil))
}

// appendPrivate encodes the private half without the two keys, which the owner has.
func (a *Account) appendPrivate(buffer []byte) []byte {
	buffer = binary.AppendUvarint(wire.AppendBool(binary.AppendUvarint(buffer, a.Balance), a.Frozen), a.Sent.Height)
	return a.Received.AppendTo(a.Sequences.appendTo(buffer, a.Sent.Count))
}

// readPrivate requires Sent.Count.
func (a *Account) readPrivate(reader *wire.Reader) {
	a.Balance, a.Frozen, a.Sent.Height = reader.Uvarint(), reader.Bool(), reader.Uvarint()
	a.Sequences = readSequenceWindow(reader, a.Sent.Count)
	a.Received.ReadFrom(reader)
}

// appendHalves encodes both halves without the two keys.
func (a *Account) appendHalves(buffer []byte) []byte {
	return a.appendPrivate(append(binary.AppendUvarint(buffer, a.Sent.Count), a.Sent.Accumulator[:]...))
}

func (a *Account) readHalves(reader *wire.Reader) {
	a.Sent.Count = reader.Uvarint()
	reader.Fill(a.Sent.Accumulator[:])
	a.readPrivate(reader)
}

func (a *Account) appendPrivatePreimage(buffer []byte) []byte {
	return a.appendPrivate(append(append(buffer, a.Key[:]...), a.ViewKey[:]...))
}

func (a *Account) computePrivateDigest() chain.Hash {
	var buffer [160]byte
	return sha256.Sum256(a.appendPrivatePreimage(buffer[:0]))
}

func appendLeafPreimage(buffer []byte, privateDigest *chain.Hash, sent *Checkpoint) []byte {
	return binary.AppendUvarint(append(append(buffer, privateDigest[:]...), sent.Accumulator[:]...), sent.Count)
}

// ComputeLeafDigests fills digests with the leaf digest of getAccount(0), getAccount(1) and so on.
func ComputeLeafDigests(digests []byte, getAccount func(index int) *Account) {
	const chunkSize = 64 // accounts that stay in the cache between the two passes
	getDigest := func(index int) *chain.Hash { return (*chain.Hash)(digests[index*merkle.DigestSize:]) }
	parallel.RunRanges(len(digests)/merkle.DigestSize, merkle.MinParallelHashes, func(start, end int) {
		var queue sha256batch.Queue
		var buffer [160]byte
		var chunk [chunkSize]*Account
		for ; start < end; start += chunkSize {
			accounts := chunk[:min(end-start, chunkSize)]
			for offset := range accounts {
				accounts[offset] = getAccount(start + offset)
			}
			for offset, account := range accounts {
				queue.Add((*[32]byte)(getDigest(start+offset)), account.appendPrivatePreimage(buffer[:0]))
			}
			queue.Flush()
			for offset, account := range accounts {
				digest := getDigest(start + offset)
				queue.Add((*[32]byte)(digest), appendLeafPreimage(buffer[:0], digest, &account.Sent))
			}
			queue.Flush()
		}
	})
}

// AccountTree is the account tree of format 2 and later.
type AccountTree struct {
	Seed    TreeSeed
	Digests []byte // of all leaves, concatenated
	Nodes   merkle.SaltedTree
}

// BuildAccountTree returns the tree that seed describes. extra holds the digests of the leaves that follow the accounts, and
// rootPath is merkle.SaltedTree.RootPath.
func BuildAccountTree(seed TreeSeed, accounts []Account, extra, rootPath []byte) AccountTree {
	// The margin lets a block add accounts or the orders leaf without a copy.
	size := len(accounts) * merkle.DigestSize
	tree := AccountTree{Seed: seed, Digests: make([]byte, size, size+size/64+len(extra)+merkle.DigestSize)}
	ComputeLeafDigests(tree.Digests, func(index int) *Account { return &accounts[index] })
	tree.Digests = append(tree.Digests, extra...)
	shape := merkle.Shape{AccountCount: uint32(len(accounts)), ExtraCount: uint32(len(extra) / merkle.DigestSize), RootDepth: uint8(len(rootPath) / merkle.NodeSize)}
	tree.Nodes.Build(seed.DeriveSalt(), shape, tree.Digests, merkle.DigestUpdate{})
	tree.Nodes.RootPath = rootPath
	return tree
}
