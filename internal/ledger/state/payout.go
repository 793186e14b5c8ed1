package state

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

const payoutPageSize = 64

// PayoutSummary holds the payers and totals of a payout.
type PayoutSummary struct {
	Closed                       bool
	Payers                       []uint32 // ascending
	ApprovedCount, ApprovedTotal uint64
	PaidCount, PaidTotal         uint64
}

// PayoutRow is the state of one recipient in a payout.
type PayoutRow struct {
	Amount uint64 // 0: not approved
	Paid   bool
}

// payoutPage holds the rows of payoutPageSize consecutive accounts. It is
// immutable once digest is set, so executions share unchanged pages.
type payoutPage struct {
	index  uint32
	rows   [payoutPageSize]uint64 // amount<<1 | paid
	digest chain.Hash
}

// payout is immutable once digest is set.
type payout struct {
	PayoutSummary
	pages  []*payoutPage // ascending by index
	digest chain.Hash
}

func (p *payout) findPage(recipient uint32) (int, bool) {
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

func (p *payout) getRow(recipient uint32) PayoutRow {
	position, found := p.findPage(recipient)
	if !found {
		return PayoutRow{}
	}
	row := p.pages[position].rows[recipient%payoutPageSize]
	return PayoutRow{Amount: row >> 1, Paid: row&1 == 1}
}

func (p *payout) setRow(recipient uint32, row PayoutRow) {
	position, found := p.findPage(recipient)
	if !found {
		p.pages = slices.Insert(p.pages, position, &payoutPage{index: recipient / payoutPageSize})
	} else if page := p.pages[position]; page.digest != (chain.Hash{}) {
		p.pages[position] = &payoutPage{index: page.index, rows: page.rows}
	}
	value := row.Amount << 1
	if row.Paid {
		value |= 1
	}
	p.pages[position].rows[recipient%payoutPageSize] = value
}

// addPayers reports false, and adds none, if the result would exceed MaxPayers.
func (p *payout) addPayers(payers []uint32) bool {
	merged := slices.Concat(p.Payers, payers)
	slices.Sort(merged)
	if merged = slices.Compact(merged); len(merged) > ledger.MaxPayers {
		return false
	}
	p.Payers = merged
	return true
}

func (p *payout) approveRow(output ledger.Output) ledger.Outcome {
	switch row := p.getRow(output.Recipient); {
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

// checkRow returns OutcomeConfirmed if payer may pay output now. p may be nil.
func (p *payout) checkRow(payer uint32, output ledger.Output) ledger.Outcome {
	if p == nil {
		return ledger.OutcomeNotApproved
	}
	if p.Closed {
		return ledger.OutcomePayoutClosed
	}
	if _, found := slices.BinarySearch(p.Payers, payer); !found {
		return ledger.OutcomeNotPayer
	}
	switch row := p.getRow(output.Recipient); {
	case row.Paid:
		return ledger.OutcomeAlreadyPaid
	case row.Amount != output.Amount:
		return ledger.OutcomeNotApproved
	}
	return ledger.OutcomeConfirmed
}

func (p *payout) markPaid(output ledger.Output) {
	p.setRow(output.Recipient, PayoutRow{Amount: output.Amount, Paid: true})
	p.PaidCount++
	p.PaidTotal += output.Amount
}

// computeDigest sets the digests of the payout and of its changed pages.
func (p *payout) computeDigest() {
	buffer := p.appendSummary(make([]byte, 0, 64+sha256.Size*len(p.pages)))
	var encoded []byte
	for _, page := range p.pages {
		if page.digest == (chain.Hash{}) {
			encoded = page.appendTo(encoded[:0])
			page.digest = sha256.Sum256(encoded)
		}
		buffer = append(buffer, page.digest[:]...)
	}
	p.digest = sha256.Sum256(buffer)
}

func (p *payoutPage) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(p.index))
	for _, row := range p.rows {
		buffer = binary.AppendUvarint(buffer, row)
	}
	return buffer
}

func (p *payout) appendSummary(buffer []byte) []byte {
	buffer = codec.AppendAccountNumbers(wire.AppendBool(buffer, p.Closed), p.Payers)
	for _, value := range [...]uint64{p.ApprovedCount, p.ApprovedTotal, p.PaidCount, p.PaidTotal, uint64(len(p.pages))} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func (p *payout) appendTo(buffer []byte) []byte {
	buffer = p.appendSummary(buffer)
	for _, page := range p.pages {
		buffer = page.appendTo(buffer)
	}
	return buffer
}

func readPayout(reader *wire.Reader) *payout {
	record := &payout{PayoutSummary: PayoutSummary{
		Closed: reader.Bool(), Payers: codec.ReadAccountNumbers(reader, ledger.MaxPayers),
		ApprovedCount: reader.Uvarint(), ApprovedTotal: reader.Uvarint(),
		PaidCount: reader.Uvarint(), PaidTotal: reader.Uvarint(),
	}}
	record.pages = make([]*payoutPage, codec.ReadCount(reader, ledger.MaxAccounts/payoutPageSize, payoutPageSize))
	for position := range record.pages {
		page := &payoutPage{index: codec.ReadAccountNumber(reader)}
		for index := range page.rows {
			page.rows[index] = reader.Uvarint()
		}
		if position > 0 && page.index <= record.pages[position-1].index {
			reader.Fail("payout pages are not in ascending order")
		}
		record.pages[position] = page
	}
	record.computeDigest()
	return record
}
