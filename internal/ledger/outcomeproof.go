package ledger

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// From format 5 on, each block has a tree of items, whose paths do not grow with the accounts. An item is a digest of one of the
// two preimages below, and the accumulator of that hash chain after the block. journal/outcome-tree.md has the reasons.

// The first byte of an item's preimage.
const (
	itemSent = 1 + iota
	itemReceived
)

// SealedBalanceSize is the size of an account's encrypted balance and frozen flag.
const SealedBalanceSize = 8

// MaxBalanceDepth is the depth of the deepest tree whose sent items have a sealed balance. An answer from a deeper one lacks the room.
const MaxBalanceDepth = 15

// AppendSentItem appends the preimage for the entry at index of account's sent chain, which laterCount entries follow in its block.
// sealedBalance is empty in a tree that is deeper than MaxBalanceDepth.
func AppendSentItem(buffer []byte, account uint32, index, laterCount, sequence uint64, digest *chain.Hash, sealedBalance []byte) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(append(buffer, itemSent), account), index)
	return append(append(binary.AppendUvarint(binary.AppendUvarint(buffer, laterCount), sequence), digest[:]...), sealedBalance...)
}

// frozenBit is above MaxAmount.
const frozenBit = 1 << 63

// computeBalanceMask returns the key stream for a balance. salt is that of the tree, which differs whenever the balance does.
func (k ViewKey) computeBalanceMask(salt *merkle.Salt) uint64 {
	var buffer [48]byte
	mask := sha256.Sum256(append(append(append(buffer[:0], "mxl-bal1"...), k[:]...), salt[:]...))
	return binary.BigEndian.Uint64(mask[:])
}

// SealBalance returns the balance and the frozen flag, encrypted for the tree with salt.
func (a *Account) SealBalance(salt *merkle.Salt) (sealed [SealedBalanceSize]byte) {
	plaintext := a.Balance
	if a.Frozen {
		plaintext |= frozenBit
	}
	binary.BigEndian.PutUint64(sealed[:], plaintext^a.ViewKey.computeBalanceMask(salt))
	return sealed
}

// OpenBalance decrypts SealedBalance. Nothing shows whether viewKey is the account's, so the caller must know that.
func (i *SentItem) OpenBalance(accountRoot chain.Hash, viewKey ViewKey) (balance uint64, isFrozen bool) {
	plaintext := binary.BigEndian.Uint64(i.SealedBalance) ^ viewKey.computeBalanceMask(new(merkle.JoinSalt(accountRoot, i.Path.SaltTail)))
	return plaintext &^ frozenBit, plaintext&frozenBit != 0
}

// PayeeState is what a received item proves of its account beside the received chain. The account is not frozen, since a
// block's freezes precede its payments.
type PayeeState struct {
	// SentCount is the length of the sent chain.
	SentCount uint64
	Balance   uint64
}

func (s PayeeState) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, s.SentCount), s.Balance)
}

// ItemBlinding keeps a payer, whose path can have a received item's node as a sibling, from testing guesses of the PayeeState.
type ItemBlinding [16]byte

// DeriveItemBlinding returns the blinding of the item of an account with k and count received entries.
func (k ViewKey) DeriveItemBlinding(count uint64) ItemBlinding {
	var buffer [32]byte
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(append(append(buffer[:0], "mxl-rcv1"...), k[:]...), count))
	return ItemBlinding(digest[:])
}

// AppendReceivedItem appends the preimage for an account that has count received entries and state after the block.
func AppendReceivedItem(buffer []byte, account uint32, blinding ItemBlinding, count uint64, state PayeeState) []byte {
	buffer = append(binary.BigEndian.AppendUint32(append(buffer, itemReceived), account), blinding[:]...)
	return state.appendTo(binary.AppendUvarint(buffer, count))
}

// expandHeight returns the height with lowByte that is nearest to nearHeight.
func expandHeight(lowByte uint8, nearHeight uint64) uint64 {
	nearHeight = max(nearHeight, -math.MinInt8)
	return nearHeight + uint64(int8(lowByte-uint8(nearHeight)))
}

// SentItem proves the last entry of a Confirmation's page, and the end of the sent chain after that entry's block.
type SentItem struct {
	Path merkle.ItemPath
	// LaterCount is the number of the account's entries that follow in the block.
	LaterCount uint64
	// AccumulatorNode is the node of the item's second leaf, where the accumulator before the page does not fit or LaterCount is
	// not 0. The page then has one entry, and no accumulator is known. Otherwise it is nil.
	AccumulatorNode []byte
	// SealedBalance is that after the block, or nil if the tree is deeper than MaxBalanceDepth.
	SealedBalance []byte
	// IsSuperseded is the exit's word that the account has entries in a later block.
	IsSuperseded bool
}

// Flags of a confirmation that has answerHasItem. It shares answerHasOmitted with the other form.
const (
	itemIsSuperseded = 1 << iota
	itemHasLaterCount
	itemHasAccumulator
)

const arrivalsAreSuperseded, arrivalsHaveStart, arrivalsHaveBlinding = 2, 4, 8

// entryEscape precedes an entry in the form of a Page. Any other first byte is 1 + 2 * the index of a known
// transaction, plus 1 if a summary follows. Zero ends the entries.
const entryEscape = 0xff

// AppendShortForm appends the entry's form in a confirmation with a SentItem.
func (e *SentEntry) AppendShortForm(buffer []byte, known []Transaction) []byte {
	switch index := e.findKnown(known); {
	case index < 0 || 2+2*index >= entryEscape:
		return e.AppendTo(append(buffer, entryEscape), known)
	case len(e.Outcomes) == 0:
		return append(buffer, byte(1+2*index))
	default:
		return appendSummary(append(buffer, byte(2+2*index)), e.Outcomes)
	}
}

// readShortEntries reads entries up to the end of the input or a zero byte. firstIndex is that of the first in its chain.
func readShortEntries(reader *wire.Reader, firstIndex uint64, known []Transaction) (entries []SentEntry) {
	for reader.Len() > 0 && reader.Err() == nil {
		switch form := int(reader.Uint8()); {
		case form == 0:
			return entries
		case form == entryEscape:
			entries = append(entries, readSentEntry(reader, firstIndex+uint64(len(entries)), known))
		case (form-1)/2 >= len(known):
			reader.Fail("entry names transaction %d of %d", (form-1)/2, len(known))
		case form%2 == 1:
			entries = append(entries, openEntry(reader, known[(form-1)/2], nil))
		default:
			entries = append(entries, openEntry(reader, known[(form-1)/2], readSummary(reader)))
		}
	}
	return entries
}

// appendItemForm is AppendTo for a confirmation with a SentItem.
func (c *Confirmation) appendItemForm(buffer []byte, known []Transaction) []byte {
	item := c.Proof.Item
	flags := setFlag(setFlag(answerHasItem, answerHasOmitted, c.Omitted != 0), itemIsSuperseded, item.IsSuperseded)
	flags = setFlag(setFlag(flags, itemHasLaterCount, item.LaterCount > 0), itemHasAccumulator, item.AccumulatorNode == nil)
	if buffer = append(buffer, flags); c.Omitted != 0 {
		buffer = append(buffer, c.Omitted)
	}
	buffer = binary.AppendUvarint(item.Path.AppendTo(append(buffer, byte(c.Proof.Height))), c.Page.Start.Count-uint64(len(c.Hints)))
	if item.LaterCount > 0 {
		buffer = binary.AppendUvarint(buffer, item.LaterCount)
	}
	if buffer = append(append(buffer, item.SealedBalance...), item.AccumulatorNode...); item.AccumulatorNode == nil {
		buffer = append(buffer, c.Page.Start.Accumulator[:]...)
	}
	for _, entries := range [...][]SentEntry{c.Hints, c.Page.Sent} {
		for index := range entries {
			buffer = entries[index].AppendShortForm(buffer, known)
		}
	}
	return buffer
}

// readItemForm reads what follows the flags and Omitted. Proof.Height gets only its low byte.
func (c *Confirmation) readItemForm(reader *wire.Reader, flags uint8, account uint32, known []Transaction) {
	item := &SentItem{IsSuperseded: flags&itemIsSuperseded != 0}
	c.Proof = &AccountProof{Height: uint64(reader.Uint8()), Number: account, Item: item}
	item.Path.ReadFrom(reader)
	if c.Page.Start.Count = reader.Bounded(math.MaxInt64); flags&itemHasLaterCount != 0 {
		item.LaterCount = reader.Bounded(math.MaxUint32)
	}
	if item.Path.GetDepth() <= MaxBalanceDepth {
		item.SealedBalance = reader.Bytes(SealedBalanceSize)
	}
	if flags&itemHasAccumulator != 0 {
		reader.Fill(c.Page.Start.Accumulator[:])
	} else {
		item.AccumulatorNode = reader.Bytes(merkle.NodeSize)
	}
	entries := readShortEntries(reader, c.Page.Start.Count, known)
	switch {
	case len(entries) == 0 || reader.Err() != nil:
		reader.Fail("confirmation has no entry for its item")
	case item.AccumulatorNode == nil:
		c.Page.Sent = entries
		c.Proof.Sent = c.Page.ComputeEnd()
	default:
		c.Hints, c.Page.Sent = entries[:len(entries)-1], entries[len(entries)-1:]
		c.Page.Start.Count += uint64(len(c.Hints))
		c.Proof.Sent.Count = c.Page.Start.Count + 1 + item.LaterCount
	}
}

// ExpandHeight completes the Height of a decoded proof, which is within 127 of nearHeight.
func (p *AccountProof) ExpandHeight(nearHeight uint64) {
	if p.Item != nil {
		p.Height = expandHeight(uint8(p.Height), nearHeight)
	}
}

// verifyItem is Verify for a confirmation with a SentItem.
func (c *Confirmation) verifyItem(accountRoot chain.Hash) bool {
	item, entryCount := c.Proof.Item, uint64(len(c.Page.Sent))
	secondNode := item.AccumulatorNode
	isPageValid := entryCount == 1
	if secondNode == nil {
		secondNode = item.Path.HashSecondLeaf(accountRoot, c.Proof.Sent.Accumulator)
		isPageValid = entryCount > 0 && c.Page.Verify(c.Proof.Sent)
	}
	if !isPageValid || c.Page.Start.Count+entryCount+item.LaterCount != c.Proof.Sent.Count {
		return false
	}
	last := &c.Page.Sent[entryCount-1]
	preimage := AppendSentItem(nil, c.Proof.Number, c.Page.Start.Count+entryCount-1, item.LaterCount, last.Sequence, &last.Digest, item.SealedBalance)
	return !last.IsFormat1 && item.Path.Verify(accountRoot, sha256.Sum256(preimage), secondNode)
}

// GetUnprovenPage returns the Hints and the proven entry, without an accumulator. It reports whether CompletePage may accept
// such a page, which requires a SentItem that ends its block's entries and has an AccumulatorNode.
func (c *Confirmation) GetUnprovenPage() (Page, bool) {
	item := c.Proof.Item
	page := Page{Start: Checkpoint{Count: c.Page.Start.Count - uint64(len(c.Hints))}, Sent: slices.Concat(c.Hints, c.Page.Sent)}
	return page, item != nil && item.AccumulatorNode != nil && item.LaterCount == 0
}

// MatchesEnd reports whether end is the position that the AccumulatorNode of a verified confirmation stands for.
func (c *Confirmation) MatchesEnd(accountRoot chain.Hash, end Checkpoint) bool {
	item := c.Proof.Item
	return end.Count == c.Proof.Sent.Count && bytes.Equal(item.Path.HashSecondLeaf(accountRoot, end.Accumulator), item.AccumulatorNode)
}

// CompletePage replaces the page by one that has its accumulator, and whose end MatchesEnd has accepted.
func (c *Confirmation) CompletePage(page Page) {
	c.Page, c.Hints, c.Proof.Sent, c.Proof.Item.AccumulatorNode = page, nil, page.ComputeEnd(), nil
}

// Arrivals is an answer to a QueryArrivals. It proves the end of the received chain after the block at Height.
type Arrivals struct {
	Height uint64
	Path   merkle.ItemPath
	PayeeState
	// Blinding is nil unless the wallet lacks its view key.
	Blinding *ItemBlinding
	// Page starts at Query.End, which is not sent, unless HasStart is set.
	Page Page
	// HasStart is set if Page holds only the newest of the entries after Query.End.
	HasStart bool
	// IsSuperseded is the exit's word that later blocks have further entries, for which there is no room.
	IsSuperseded bool
}

// AppendTo appends the binary form, which is not self-delimiting. An entry has 1 + its age in blocks in place of its height.
func (a *Arrivals) AppendTo(buffer []byte) []byte {
	kind := setFlag(setFlag(answerArrivals, arrivalsAreSuperseded, a.IsSuperseded), arrivalsHaveStart, a.HasStart)
	buffer = a.appendTo(a.Path.AppendTo(append(buffer, setFlag(kind, arrivalsHaveBlinding, a.Blinding != nil), byte(a.Height))))
	if a.Blinding != nil {
		buffer = append(buffer, a.Blinding[:]...)
	}
	if start := &a.Page.Start; a.HasStart {
		buffer = append(binary.AppendUvarint(binary.AppendUvarint(buffer, start.Count), a.Height-start.Height), start.Accumulator[:]...)
	}
	for _, entry := range a.Page.Received {
		entry.Height = 1 + a.Height - entry.Height
		buffer = entry.AppendTo(buffer)
	}
	return buffer
}

// IsArrivals reports whether answer claims to be an Arrivals.
func IsArrivals(answer []byte) bool {
	return len(answer) > 0 && answer[0]&^(arrivalsAreSuperseded|arrivalsHaveStart|arrivalsHaveBlinding) == answerArrivals
}

// DecodeArrivals inverts AppendTo, for a query that named start and a height within 127 of nearHeight. The result aliases data.
func DecodeArrivals(data []byte, start Checkpoint, nearHeight uint64) (*Arrivals, error) {
	reader := wire.NewReader(data)
	kind := reader.Uint8()
	if !IsArrivals(data) {
		reader.Fail("first byte is %#x", kind)
	}
	arrivals := &Arrivals{Height: expandHeight(reader.Uint8(), nearHeight), IsSuperseded: kind&arrivalsAreSuperseded != 0}
	arrivals.Path.ReadFrom(reader)
	arrivals.PayeeState = PayeeState{SentCount: reader.Uvarint(), Balance: reader.Uvarint()}
	if kind&arrivalsHaveBlinding != 0 {
		arrivals.Blinding = new(ItemBlinding)
		reader.Fill(arrivals.Blinding[:])
	}
	if arrivals.HasStart = kind&arrivalsHaveStart != 0; arrivals.HasStart {
		start.Count = reader.Uvarint()
		start.Height = arrivals.Height - reader.Uvarint()
		reader.Fill(start.Accumulator[:])
	}
	arrivals.Page.Start = start
	for reader.Err() == nil && reader.Len() > 0 && data[len(data)-reader.Len()] != 0 {
		entry := ReadReceivedEntry(reader, start.Count+uint64(len(arrivals.Page.Received)))
		entry.Height = 1 + arrivals.Height - entry.Height
		arrivals.Page.Received = append(arrivals.Page.Received, entry)
	}
	if len(arrivals.Page.Received) == 0 {
		reader.Fail("answer has no entry")
	}
	if err := finishPadded(reader); err != nil {
		return nil, fmt.Errorf("ledger: decode arrivals: %w", err)
	}
	return arrivals, nil
}

// Verify reports whether the received chain of account ends with Page, in the state with accountRoot. Without
// Blinding, it fails unless viewKey is the account's in that state.
func (a *Arrivals) Verify(accountRoot chain.Hash, account uint32, viewKey ViewKey) bool {
	end := a.Page.ComputeEnd()
	blinding := viewKey.DeriveItemBlinding(end.Count)
	if a.Blinding != nil {
		blinding = *a.Blinding
	}
	digest := sha256.Sum256(AppendReceivedItem(nil, account, blinding, end.Count, a.PayeeState))
	return len(a.Page.Received) > 0 && a.Path.Verify(accountRoot, digest, a.Path.HashSecondLeaf(accountRoot, end.Accumulator))
}
