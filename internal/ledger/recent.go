package ledger

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// RecentEntrySize is the size of an encoded RecentEntry. No account's leaf preimage is that short.
const RecentEntrySize = 4 + 3*8 + sha256.Size

// RecentEntry is a sent entry of a busy account that has a leaf of its own, after those of the accounts.
// Its proof has one size however many entries follow it in the sent chain.
type RecentEntry struct {
	Account                 uint32
	Height, Index, Sequence uint64
	Digest                  chain.Hash
}

// AppendTo appends the preimage of the leaf, which is also the form in a snapshot.
func (e *RecentEntry) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, e.Account)
	for _, field := range [...]uint64{e.Height, e.Index, e.Sequence} {
		buffer = binary.BigEndian.AppendUint64(buffer, field)
	}
	return append(buffer, e.Digest[:]...)
}

// ReadRecentEntries reads a count and that many entries, at most limit.
func ReadRecentEntries(reader *wire.Reader, limit int) []RecentEntry {
	var entries []RecentEntry
	for range codec.ReadCount(reader, limit, RecentEntrySize) {
		entries = append(entries, RecentEntry{reader.Uint32(), reader.Uint64(), reader.Uint64(), reader.Uint64(), chain.ReadHash(reader)})
	}
	return entries
}

// verifyRecent is Confirmation.Verify for the leaf of a RecentEntry.
func (c *Confirmation) verifyRecent(accountRoot chain.Hash) bool {
	if len(c.Page.Sent) != 1 || c.Page.Sent[0].IsFormat1 {
		return false
	}
	entry := RecentEntry{c.Proof.Number, c.Page.Start.Height, c.Page.Start.Count, c.Page.Sent[0].Sequence, c.Page.Sent[0].Digest}
	return c.Proof.Path.Verify(accountRoot, c.Proof.RecentLeaf, sha256.Sum256(entry.AppendTo(nil)))
}
