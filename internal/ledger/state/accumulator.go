package state

import (
	"crypto/sha256"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/crypto/sha256batch"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// extension is one entry to hash into a chain.
type extension struct {
	chainIndex uint32 // 2 * the account's overlay index, plus 1 for the received chain
	round      uint32 // earlier entries of the same chain in this block
	start, end uint32 // of the encoded entry in chainExtender.entries
}

// chainExtender computes the same accumulators as Checkpoint.AppendSent and
// Checkpoint.AppendReceived, but defers the hashing to the end of a block. Round
// n then hashes the nth new entry of every chain, and these hashes are independent.
type chainExtender struct {
	entries            []byte
	extensions, sorted []extension
	entryCounts        []uint32 // by chainIndex
	roundSizes         []int
}

// reserveEntries makes room for more entries of the usual sizes, in the chains of accountCount accounts.
func (c *chainExtender) reserveEntries(sentCount, receivedCount, accountCount int) {
	const sentSize, receivedSize = 36, 12
	c.entries, c.extensions = growBuffer(c.entries, sentCount*sentSize+receivedCount*receivedSize), growBuffer(c.extensions, sentCount+receivedCount)
	if missingCount := 2*accountCount - len(c.entryCounts); missingCount > 0 {
		c.entryCounts = append(growBuffer(c.entryCounts, missingCount), make([]uint32, missingCount)...)
	}
}

func (c *chainExtender) addSent(overlayIndex uint32, entry *ledger.SentEntry) {
	c.addExtension(2*overlayIndex, entry.AppendChained(c.entries))
}

func (c *chainExtender) addReceived(overlayIndex uint32, entry *ledger.ReceivedEntry) {
	c.addExtension(2*overlayIndex+1, entry.AppendTo(c.entries))
}

// addExtension takes c.entries with one more entry appended.
func (c *chainExtender) addExtension(chainIndex uint32, entries []byte) {
	if missingCount := int(chainIndex) + 1 - len(c.entryCounts); missingCount > 0 {
		c.entryCounts = append(c.entryCounts, make([]uint32, missingCount)...)
	}
	round := c.entryCounts[chainIndex]
	if int(round) == len(c.roundSizes) {
		c.roundSizes = append(c.roundSizes, 0)
	}
	c.entryCounts[chainIndex]++
	c.roundSizes[round]++
	c.extensions = append(c.extensions, extension{chainIndex, round, uint32(len(c.entries)), uint32(len(entries))})
	c.entries = entries
}

// computeAccumulators hashes all entries into the overlay's accounts and empties c.
func (c *chainExtender) computeAccumulators(accounts []ledger.Account) {
	offsets, total := c.roundSizes, 0
	for round, size := range c.roundSizes {
		offsets[round], total = total, total+size
	}
	c.sorted = resetBuffer(c.sorted, total)[:total]
	for _, item := range c.extensions {
		c.sorted[offsets[item.round]] = item
		offsets[item.round]++
	}

	roundStart := 0
	for _, roundEnd := range offsets {
		round := c.sorted[roundStart:roundEnd]
		if len(round) < 2*merkle.MinParallelHashes { // Avoids a closure allocation in each of a busy account's rounds.
			c.hashExtensions(round, accounts)
		} else {
			parallel.RunRanges(len(round), merkle.MinParallelHashes, func(start, end int) { c.hashExtensions(round[start:end], accounts) })
		}
		roundStart = roundEnd
	}
	c.entries, c.extensions, c.entryCounts, c.roundSizes = c.entries[:0], c.extensions[:0], c.entryCounts[:0], c.roundSizes[:0]
}

// hashExtensions hashes items, which must belong to different chains.
func (c *chainExtender) hashExtensions(items []extension, accounts []ledger.Account) {
	if len(items) == 1 {
		var buffer [128]byte
		accumulator := items[0].getAccumulator(accounts)
		*accumulator = sha256.Sum256(append(append(buffer[:0], accumulator[:]...), c.entries[items[0].start:items[0].end]...))
		return
	}
	var queue sha256batch.Queue
	for index, item := range items {
		if index+2*prefetch.Distance < len(items) {
			upcoming := items[index+2*prefetch.Distance]
			prefetch.RequestValue(upcoming.getAccumulator(accounts))
			prefetch.RequestBytes(c.entries[upcoming.start:upcoming.end])
		}
		accumulator := item.getAccumulator(accounts)
		queue.AddPrefixed(accumulator, accumulator, c.entries[item.start:item.end])
	}
	queue.Flush()
}

func (e extension) getAccumulator(accounts []ledger.Account) *[32]byte {
	if e.chainIndex%2 == 1 {
		return (*[32]byte)(&accounts[e.chainIndex/2].Received.Accumulator)
	}
	return (*[32]byte)(&accounts[e.chainIndex/2].Sent.Accumulator)
}
