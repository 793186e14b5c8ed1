package system

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const (
	payoutPageSize = 64
	// A row is stored as amount<<1, plus these flags.
	rowPaid     = 1
	rowReversed = 1 << 62
	// The flags in the first byte of a payout's encoding. With flagHistory, removedPayers and closeNumber follow.
	flagClosed, flagHistory = 1, 2
)

// PayoutSummary holds the payers and totals of a payout.
type PayoutSummary struct {
	Closed                       bool
	Payers                       []uint32 // ascending
	ApprovedCount, ApprovedTotal uint64
	PaidCount, PaidTotal         uint64 // without the reversed rows
	ReversedCount, ReversedTotal uint64
}

// PayoutRow is the state of one recipient in a payout.
type PayoutRow struct {
	Amount   uint64 // 0: not approved
	Paid     bool
	Reversed bool // implies Paid
}

// payoutPage holds the rows of payoutPageSize consecutive accounts. It is
// immutable once digest is set, so executions share unchanged pages.
type payoutPage struct {
	index  uint32
	rows   [payoutPageSize]uint64
	digest chain.Hash
}

// Payout holds the approved rows of one payout ID. It is immutable once digest is set.
type Payout struct {
	PayoutSummary
	Funding
	pages []*payoutPage // ascending by index
	// revisionDigest is Revision.Digest of the latest revision, or zero. If one of its rows did not take effect in
	// format 4, it is the digest of the resulting rows.
	revisionDigest chain.Hash
	format4Fields
	drafts []draft
	// removedPayers holds the accounts that a revision took from Payers, in ascending order.
	removedPayers []uint32
	// closeNumber orders the closed payouts that have their rows, and is 0 in any other.
	closeNumber uint64
	digest      chain.Hash
	// approvalDigest caches ComputeApprovalDigest while the payout is editable.
	approvalDigest chain.Hash
}

// format4Fields holds the fields that format 4 adds to a payout. Its slices are replaced and never edited, and those of
// rows ascend by recipient.
type format4Fields struct {
	// The heights of the first KindFundPayout and of the latest revision, or 0 if that was before format 4.
	approvalHeight, revisionHeight uint64
	// revisionSalt is the Salt of the revision at revisionHeight.
	revisionSalt [8]byte
	// repeatedIDs holds the payouts that the first approval covered by name, or the result of storeInferredNames.
	repeatedIDs []ledger.PayoutID
	// rowSources holds the paid rows that an account other than Source has funded.
	rowSources []rowSource
	rowHeights []rowHeight
	// keptRows holds the paid rows, once format 4 has deleted the pages.
	keptRows keptRows
}

// IsApproved reports whether an approval has taken effect. p may be nil.
func (p *Payout) IsApproved() bool { return p != nil && len(p.Payers) > 0 }

func (p *Payout) hasPayer(account uint32) bool {
	_, found := slices.BinarySearch(p.Payers, account)
	return found
}

// clone returns an editable copy of p, which may be nil.
func (p *Payout) clone() *Payout {
	if p == nil {
		return new(Payout)
	}
	return &Payout{
		PayoutSummary: p.PayoutSummary, Funding: p.Funding, pages: slices.Clone(p.pages), drafts: slices.Clone(p.drafts),
		revisionDigest: p.revisionDigest, format4Fields: p.format4Fields, removedPayers: p.removedPayers, closeNumber: p.closeNumber,
	}
}

func (p *Payout) findPage(recipient uint32) (int, bool) {
	index := recipient / payoutPageSize
	// A large payout usually has consecutive pages, and a search has a cache miss per step.
	if len(p.pages) > 0 {
		if position := index - p.pages[0].index; position < uint32(len(p.pages)) && p.pages[position].index == index {
			return int(position), true
		}
	}
	return slices.BinarySearchFunc(p.pages, index, func(page *payoutPage, index uint32) int {
		return cmp.Compare(page.index, index)
	})
}

// GetRow returns the row of recipient. A closed payout may have only zero rows.
func (p *Payout) GetRow(recipient uint32) PayoutRow {
	position, found := p.findPage(recipient)
	if !found {
		return PayoutRow{}
	}
	return decodeRow(p.pages[position].rows[recipient%payoutPageSize])
}

func decodeRow(value uint64) PayoutRow {
	return PayoutRow{Amount: value &^ rowReversed >> 1, Paid: value&rowPaid != 0, Reversed: value&rowReversed != 0}
}

// ListRows yields each recipient with its row, in ascending order.
func (p *Payout) ListRows() iter.Seq2[uint32, PayoutRow] {
	return func(yield func(uint32, PayoutRow) bool) {
		for _, page := range p.pages {
			for offset, value := range page.rows {
				if value != 0 && !yield(page.index*payoutPageSize+uint32(offset), decodeRow(value)) {
					return
				}
			}
		}
	}
}

func (p *Payout) setRow(recipient uint32, row PayoutRow) {
	position, found := p.findPage(recipient)
	if !found {
		p.pages = slices.Insert(p.pages, position, &payoutPage{index: recipient / payoutPageSize})
	} else if page := p.pages[position]; page.digest != (chain.Hash{}) {
		p.pages[position] = &payoutPage{index: page.index, rows: page.rows}
	}
	value := row.Amount << 1
	if row.Paid {
		value |= rowPaid
	}
	if row.Reversed {
		value |= rowReversed
	}
	p.pages[position].rows[recipient%payoutPageSize] = value
}

func (p *Payout) approveRow(output ledger.Output) ledger.Outcome {
	switch row := p.GetRow(output.Recipient); {
	case row.Amount == output.Amount:
		return ledger.OutcomeConfirmed
	case row.Amount != 0:
		return ledger.OutcomeAmountConflict
	case output.Amount > ledger.MaxAmount-p.ApprovedTotal:
		return ledger.OutcomeLimitExceeded
	}
	p.setRow(output.Recipient, PayoutRow{Amount: output.Amount})
	p.ApprovedCount++
	p.ApprovedTotal += output.Amount
	return ledger.OutcomeConfirmed
}

// computeDigest sets the digests of the payout and of its changed pages.
func (p *Payout) computeDigest() {
	buffer := p.appendSummary(make([]byte, 0, 64+sha256.Size*len(p.pages)))
	var encoded []byte
	for _, page := range p.pages {
		if page.digest == (chain.Hash{}) {
			encoded = page.appendTo(encoded[:0])
			page.digest = sha256.Sum256(encoded)
		}
		buffer = append(buffer, page.digest[:]...)
	}
	// A payout that uses nothing of format 2 keeps its format 1 digest.
	if p.isRevised() || p.ReversedCount > 0 || p.ReversedTotal > 0 || len(p.drafts) > 0 {
		buffer = p.appendExtension(buffer, func(buffer []byte, rows *Payout) []byte {
			if rows.digest == (chain.Hash{}) {
				rows.computeDigest()
			}
			return append(buffer, rows.digest[:]...)
		})
	}
	p.digest = sha256.Sum256(buffer)
	// Likewise, one that uses nothing of format 3 keeps its format 2 digest.
	if p.Funding != (Funding{}) {
		p.digest = chain.ComputeHash("funded payout", p.Funding.appendTo(p.digest[:]))
	}
	if encoded = p.appendFormat4Fields(nil, chain.Format4); slices.Max(encoded) != 0 {
		p.digest = chain.ComputeHash("revised payout", slices.Concat(p.digest[:], encoded))
	}
}

func (f *format4Fields) appendFormat4Fields(buffer []byte, format chain.Format) []byte {
	buffer = append(appendUvarints(buffer, f.approvalHeight, f.revisionHeight), f.revisionSalt[:]...)
	buffer = appendUvarints(wire.AppendList(buffer, f.repeatedIDs), uint64(len(f.rowSources)))
	for _, row := range f.rowSources {
		buffer = appendUvarints(buffer, uint64(row.recipient), uint64(row.source))
	}
	buffer = appendUvarints(buffer, uint64(len(f.rowHeights)))
	for _, row := range f.rowHeights {
		buffer = appendUvarints(buffer, uint64(row.recipient), row.height)
	}
	if format == chain.Format4 {
		return f.keptRows.appendList(buffer)
	}
	return wire.AppendSized(buffer, f.keptRows.packed)
}

func readFormat4Fields(reader *wire.Reader, format chain.Format, maxRowCount int) (f format4Fields) {
	f.approvalHeight, f.revisionHeight = reader.Uvarint(), reader.Uvarint()
	reader.Fill(f.revisionSalt[:])
	f.repeatedIDs = wire.ReadList(reader, ledger.MaxRepeats, ledger.ReadPayoutID)
	f.rowSources = wire.ReadList(reader, maxRowCount, func(reader *wire.Reader) rowSource {
		return rowSource{codec.ReadAccountNumber(reader), codec.ReadAccountNumber(reader)}
	})
	f.rowHeights = wire.ReadList(reader, maxRowCount, func(reader *wire.Reader) rowHeight {
		return rowHeight{codec.ReadAccountNumber(reader), reader.Uvarint()}
	})
	if format == chain.Format4 {
		f.keptRows = readKeptList(reader)
	} else {
		f.keptRows = readPackedRows(reader)
	}
	return f
}

func (p *payoutPage) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(p.index))
	for _, row := range p.rows {
		buffer = binary.AppendUvarint(buffer, row)
	}
	return buffer
}

func (p *Payout) appendSummary(buffer []byte) []byte {
	var flags byte
	if p.Closed {
		flags = flagClosed
	}
	if len(p.removedPayers) > 0 || p.closeNumber != 0 {
		buffer = appendUvarints(codec.AppendAccountNumbers(append(buffer, flags|flagHistory), p.removedPayers), p.closeNumber)
	} else {
		buffer = append(buffer, flags)
	}
	buffer = codec.AppendAccountNumbers(buffer, p.Payers)
	return appendUvarints(buffer, p.ApprovedCount, p.ApprovedTotal, p.PaidCount, p.PaidTotal, uint64(len(p.pages)))
}

// appendExtension appends the fields that format 2 adds.
func (p *Payout) appendExtension(buffer []byte, appendRows func([]byte, *Payout) []byte) []byte {
	buffer = appendUvarints(append(buffer, p.revisionDigest[:]...), p.ReversedCount, p.ReversedTotal, uint64(len(p.drafts)))
	for _, pending := range p.drafts {
		buffer = appendRows(appendUvarints(append(buffer, pending.id[:]...), pending.executedCount), pending.rows)
	}
	return buffer
}

func (p *Payout) appendTo(buffer []byte, format chain.Format) []byte {
	buffer = p.appendSummary(buffer)
	for _, page := range p.pages {
		buffer = page.appendTo(buffer)
	}
	if format == chain.Format1 {
		return buffer
	}
	buffer = p.appendExtension(buffer, func(buffer []byte, rows *Payout) []byte {
		return rows.appendTo(buffer, chain.Format1)
	})
	if format == chain.Format2 {
		return buffer
	}
	if buffer = p.Funding.appendTo(buffer); format == chain.Format3 {
		return buffer
	}
	return p.appendFormat4Fields(buffer, format)
}

func readPayout(reader *wire.Reader, format chain.Format) *Payout {
	record, flags := new(Payout), reader.Bounded(flagClosed|flagHistory)
	if flags&flagHistory != 0 {
		record.removedPayers, record.closeNumber = codec.ReadAccountNumbers(reader, ledger.MaxAccounts), reader.Uvarint()
		if len(record.removedPayers) == 0 && record.closeNumber == 0 {
			reader.Fail("payout has flagHistory, but no removed payer and no close number")
		}
	}
	record.PayoutSummary = PayoutSummary{
		Closed: flags&flagClosed != 0, Payers: codec.ReadAccountNumbers(reader, ledger.MaxPayers),
		ApprovedCount: reader.Uvarint(), ApprovedTotal: reader.Uvarint(),
		PaidCount: reader.Uvarint(), PaidTotal: reader.Uvarint(),
	}
	record.pages = make([]*payoutPage, codec.ReadCount(reader, ledger.MaxAccounts/payoutPageSize, payoutPageSize))
	for position := range record.pages {
		page := &payoutPage{index: codec.ReadAccountNumber(reader)}
		for index := range page.rows {
			page.rows[index] = reader.Uvarint()
		}
		isAscending := position == 0 || page.index > record.pages[position-1].index
		if !isAscending || page.index >= ledger.MaxAccounts/payoutPageSize {
			reader.Fail("payout page index %d is too large or not in ascending order", page.index)
		}
		record.pages[position] = page
	}
	if format != chain.Format1 {
		record.revisionDigest, record.ReversedCount, record.ReversedTotal = chain.ReadHash(reader), reader.Uvarint(), reader.Uvarint()
		record.drafts = wire.ReadList(reader, reader.Len(), func(reader *wire.Reader) draft {
			return draft{chain.ReadHash(reader), reader.Uvarint(), readPayout(reader, chain.Format1)}
		})
	}
	if format >= chain.Format3 {
		record.Funding = readFunding(reader)
	}
	if format >= chain.Format4 {
		record.format4Fields = readFormat4Fields(reader, format, len(record.pages)*payoutPageSize)
	}
	record.computeDigest()
	return record
}
