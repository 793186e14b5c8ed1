package state

import (
	"crypto/sha256"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
)

// extension is one entry to hash into a chain.
type extension struct {
	accumulator *[sha256.Size]byte
	round       uint32 // earlier unhashed entries of the same chain
	start, end  uint32 // of the encoded entry in chainExtender.entries
}

// chainExtender computes the same accumulators as Checkpoint.AppendSent and
// Checkpoint.AppendReceived, but defers the hashing until computeAccumulators. Round
// n then hashes the nth new entry of every chain, and these hashes are independent.
type chainExtender struct {
	entries            []byte
	extensions, sorted []extension
	roundSizes         []int
}

func (c *chainExtender) addSent(account *overlayAccount, entry *ledger.SentEntry) {
	c.addExtension(&account.Sent.Accumulator, &account.unhashedCounts[0], entry.AppendChained(c.entries))
}

func (c *chainExtender) addReceived(account *overlayAccount, entry *ledger.ReceivedEntry) {
	c.addExtension(&account.Received.Accumulator, &account.unhashedCounts[1], entry.AppendTo(c.entries))
}

// addExtension takes c.entries with one more entry appended.
func (c *chainExtender) addExtension(accumulator *chain.Hash, unhashedCount *uint32, entries []byte) {
	round := *unhashedCount
	if int(round) == len(c.roundSizes) {
		c.roundSizes = append(c.roundSizes, 0)
	}
	*unhashedCount++
	c.roundSizes[round]++
	c.extensions = append(c.extensions, extension{(*[sha256.Size]byte)(accumulator), round, uint32(len(c.entries)), uint32(len(entries))})
	c.entries = entries
}

// computeAccumulators hashes all entries into their accumulators and empties c. Each hash's input starts with prefix,
// which may be empty. The caller resets its unhashed counts.
func (c *chainExtender) computeAccumulators(prefix ...byte) {
	offsets, total := c.roundSizes, 0
	for round, size := range c.roundSizes {
		offsets[round], total = total, total+size
	}
	c.sorted = resetBuffer(c.sorted, total)[:total]
	for _, item := range c.extensions {
		c.sorted[offsets[item.round]] = item
		offsets[item.round]++
	}

	var queue sha256batch.Queue
	var buffer [2 * sha256.BlockSize]byte
	roundStart := 0
	for _, roundEnd := range offsets {
		for _, item := range c.sorted[roundStart:roundEnd] {
			if entry := c.entries[item.start:item.end]; len(prefix) == 0 {
				queue.AddPrefixed(item.accumulator, item.accumulator, entry)
			} else {
				queue.Add(item.accumulator, append(append(append(buffer[:0], prefix...), item.accumulator[:]...), entry...))
			}
		}
		queue.Flush()
		roundStart = roundEnd
	}
	c.entries, c.extensions, c.roundSizes = c.entries[:0], c.extensions[:0], c.roundSizes[:0]
}
