package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Values of ReceivedEntry.Sender that are not accounts. The last two, from format 3 on, mark money that left the account.
const (
	// IssuerAccount marks money that the office issued or took back from a payout row.
	IssuerAccount = ^uint32(0) - iota
	// RedemptionAccount marks money that the office redeemed.
	RedemptionAccount
	// ReversalAccount marks a payout row that the office took back.
	ReversalAccount
)

// ReceivedEntry is one confirmed row that paid an account, or by which the office debited it.
type ReceivedEntry struct {
	Index    uint64 // position in the received chain
	Height   uint64
	Sender   uint32 // IssuerAccount for issued money
	Sequence uint64 // of the sender's transaction
	Amount   uint64
	IsPayout bool // from format 3 on; encoded by adding MaxAccounts to Sender
	// OrderID is that of a single payment. One that is not zero is encoded, and adds 2 * MaxAccounts to Sender.
	OrderID OrderID
}

// BuildReceivedEntry returns the entry of the confirmed row at rowIndex, without its Index.
func BuildReceivedEntry(format chain.Format, height uint64, contents *UnsignedTransaction, rowIndex int) ReceivedEntry {
	entry := ReceivedEntry{Height: height, Sender: contents.Account, Sequence: contents.Sequence, Amount: contents.Outputs[rowIndex].Amount}
	entry.OrderID = contents.findOrderID(rowIndex)
	entry.IsPayout = contents.Kind == KindPayout && format >= chain.Format3
	if contents.Kind.GetClass() == ClassOffice {
		entry.Sender = IssuerAccount
	}
	return entry
}

// BuildDebitEntry returns the entry, without its Index, that a confirmed row gives the account that it debits.
// It reports false unless the transaction is a redemption or a reversal.
func BuildDebitEntry(height uint64, contents *UnsignedTransaction, row Output) (account uint32, _ ReceivedEntry, _ bool) {
	entry := ReceivedEntry{Height: height, Sender: RedemptionAccount, Amount: row.Amount}
	switch contents.Kind {
	case KindRedeem:
		return row.Recipient, entry, true
	case KindReversePayout:
		entry.Sender = ReversalAccount
		return contents.Account, entry, true
	}
	return 0, ReceivedEntry{}, false
}

// AppendTo appends the encoding to buffer.
func (e *ReceivedEntry) AppendTo(buffer []byte) []byte {
	sender, hasOrderID := uint64(e.Sender), e.OrderID != OrderID{}
	if e.IsPayout {
		sender += MaxAccounts
	} else if hasOrderID {
		sender += 2 * MaxAccounts
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, e.Height), sender)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, e.Sequence), e.Amount)
	if hasOrderID {
		return append(buffer, e.OrderID[:]...)
	}
	return buffer
}

// AppendSent does not hash height, so a wallet can extend its own checkpoint
// without knowing which blocks held its transactions.
func (c *Checkpoint) AppendSent(entry *SentEntry, height uint64) {
	var buffer [128]byte
	*c = Checkpoint{c.Count + 1, sha256.Sum256(entry.AppendChained(append(buffer[:0], c.Accumulator[:]...))), height}
}

// AppendReceived advances a received chain by entry.
func (c *Checkpoint) AppendReceived(entry *ReceivedEntry) {
	var buffer [80]byte
	*c = Checkpoint{c.Count + 1, sha256.Sum256(entry.AppendTo(append(buffer[:0], c.Accumulator[:]...))), entry.Height}
}

// Page holds consecutive entries of one hash chain, oldest first. Only one of
// Sent and Received is set.
type Page struct {
	// Start is the position before the first entry, and Query.End of the next
	// older page; Count 0 means that there is none. Verify does not cover its
	// Height: if queries stay unanswered, start again from a statement.
	Start    Checkpoint
	Sent     []SentEntry
	Received []ReceivedEntry
}

// ComputeEnd returns the position after the last entry, without its Height.
func (p *Page) ComputeEnd() Checkpoint {
	position := p.Start
	for index := range p.Sent {
		position.AppendSent(&p.Sent[index], 0)
	}
	for index := range p.Received {
		position.AppendReceived(&p.Received[index])
	}
	return Checkpoint{Count: position.Count, Accumulator: position.Accumulator}
}

// Verify reports whether a decoded page ends at end, which must be Sent or Received of
// a verified statement, or Start of a verified page.
func (p *Page) Verify(end Checkpoint) bool {
	end.Height = 0
	return (len(p.Sent) == 0 || len(p.Received) == 0) && p.Start.Count <= end.Count && p.ComputeEnd() == end
}

// RedactFrom returns the sent entries from Sent[offset] on, all opaque.
func (p *Page) RedactFrom(offset int) Page {
	redacted := Page{Start: (&Page{Start: p.Start, Sent: p.Sent[:offset]}).ComputeEnd()}
	if offset == 0 {
		redacted.Start = p.Start // The proof of a RecentEntry covers its Height.
	}
	for index := range p.Sent[offset:] {
		redacted.Sent = append(redacted.Sent, p.Sent[offset+index].Redact())
	}
	return redacted
}

// AppendTo appends the binary form. known lists transactions that the reader has.
func (p *Page) AppendTo(buffer []byte, known []Transaction) []byte {
	buffer = binary.AppendUvarint(p.Start.AppendTo(buffer), uint64(len(p.Sent)))
	for index := range p.Sent {
		buffer = p.Sent[index].AppendTo(buffer, known)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(p.Received)))
	for index := range p.Received {
		buffer = p.Received[index].AppendTo(buffer)
	}
	return buffer
}

// ReadFrom inverts AppendTo.
func (p *Page) ReadFrom(reader *wire.Reader, known []Transaction) {
	p.Start.ReadFrom(reader)
	for index := range codec.ReadCount(reader, math.MaxInt, 2) {
		p.Sent = append(p.Sent, readSentEntry(reader, p.Start.Count+uint64(index), known))
	}
	for index := range codec.ReadCount(reader, math.MaxInt, 4) {
		p.Received = append(p.Received, ReadReceivedEntry(reader, p.Start.Count+uint64(index)))
	}
}

// ReadReceivedEntry reads the entry at index of its chain.
func ReadReceivedEntry(reader *wire.Reader, index uint64) ReceivedEntry {
	entry := ReceivedEntry{Index: index, Height: reader.Uvarint(), Sender: codec.ReadAccountNumber(reader), Sequence: reader.Uvarint(), Amount: reader.Uvarint()}
	switch entry.Sender / MaxAccounts {
	case 1:
		entry.Sender, entry.IsPayout = entry.Sender%MaxAccounts, true
	case 2:
		entry.Sender %= MaxAccounts
		reader.Fill(entry.OrderID[:])
	}
	return entry
}
