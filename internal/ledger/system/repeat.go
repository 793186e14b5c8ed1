package system

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// An approval that repeats an earlier one may be next week's or a mistake, and only its approvers can tell. So it names
// the repetition that they know of, and the ledger rejects it if there is a later one. See journal/payout-funding.md.

// nameParts matches a name's letters, and its numbers without leading zeros. It uses no Unicode table, because those
// differ between Go versions and every validator must get the same result.
var nameParts = regexp.MustCompile(`0*([0-9]+)|([A-Za-z]|[^\x00-\xbf\x{2000}-\x{206f}])`)

func convertArabicDigit(character rune) rune {
	if character >= '٠' && character <= '٩' || character >= '۰' && character <= '۹' {
		return '0' + character%16
	}
	return character
}

// buildNameKey removes what two spellings of one name differ in: ASCII letter case, separators and leading zeros.
func buildNameKey(name string) string {
	var key strings.Builder
	for _, match := range nameParts.FindAllStringSubmatch(strings.Map(convertArabicDigit, name), -1) {
		switch number, letter := match[1], match[2]; {
		case number != "":
			key.WriteString(number + " ")
		case len(letter) == 1:
			key.WriteString(strings.ToLower(letter))
		default:
			key.WriteString(letter)
		}
	}
	return key.String()
}

// NewCandidate returns a payout with name and outputs, for FindRepeated and CountEqualRows.
func NewCandidate(name string, outputs []ledger.Output) *Payout {
	candidate := &Payout{Funding: Funding{Name: name}}
	candidate.approveRows(outputs, ledger.MaxAccounts)
	return candidate
}

// Encode inverts DecodePayout.
func (p *Payout) Encode() []byte { return p.appendTo(nil, chain.CurrentFormat) }

// DecodePayout parses a payout of the current format.
func DecodePayout(data []byte) (*Payout, error) {
	return wire.Decode(data, func(reader *wire.Reader) *Payout { return readPayout(reader, chain.CurrentFormat) })
}

// DecodeCandidate is DecodePayout for the rows of a file, which have no drafts and therefore a bounded size.
func DecodeCandidate(data []byte) (*Payout, error) {
	return wire.Decode(data, func(reader *wire.Reader) *Payout { return readPayoutWithDrafts(reader, chain.CurrentFormat, 0) })
}

// CountEqualRows returns how many unpaid rows of candidate p has in any state, to how many of candidate's recipients it
// has paid any amount that is not reversed, and how many of the equal rows it can still pay.
func (p *Payout) CountEqualRows(candidate *Payout) (equalCount, paidCount, payableCount uint64) {
	for _, page := range candidate.pages {
		position, found := p.findPage(page.index * payoutPageSize)
		for offset := 0; found && offset < payoutPageSize; offset++ {
			value, own := page.rows[offset], p.pages[position].rows[offset]
			if value == 0 {
				continue
			}
			if own&^(rowPaid|rowReversed) == value {
				equalCount++
			}
			if own&(rowPaid|rowReversed) == rowPaid {
				paidCount++
			} else if own == value && !p.Closed {
				payableCount++
			}
		}
	}
	return equalCount, paidCount, payableCount
}

// IsRepeatedBy reports whether the name of candidate is another spelling of p's, or they share more than half of the
// rows of either. The rows of a closed payout count only if it has paid one of candidate's recipients. Once they are
// deleted, candidate must have more than half of their sample.
func (p *Payout) IsRepeatedBy(candidate *Payout) bool {
	if !p.IsApproved() {
		return false
	}
	equalCount, paidCount, _ := p.CountEqualRows(candidate)
	nameKey := buildNameKey(candidate.Name)
	hasEqualName := nameKey != "" && nameKey == buildNameKey(p.Name)
	hasEqualRows := 2*equalCount > min(candidate.ApprovedCount, p.ApprovedCount)
	sampledCount := 0
	for _, row := range p.sampledRows {
		if candidate.GetRow(row.Recipient) == (PayoutRow{Amount: row.Amount}) {
			sampledCount++
		}
	}
	return hasEqualName || hasEqualRows && (!p.Closed || paidCount > 0) || 2*sampledCount > len(p.sampledRows)
}

// IsSampled reports whether only a sample of the payout's rows remains.
func (p *Payout) IsSampled() bool { return len(p.sampledRows) > 0 }

// CountOverlap returns how many rows of candidate p has paid without a reversal, or can still pay, at the same amount.
func (p *Payout) CountOverlap(candidate *Payout) (rowCount uint64) {
	for _, page := range candidate.pages {
		position, found := p.findPage(page.index * payoutPageSize)
		for offset := 0; found && offset < payoutPageSize; offset++ {
			if value, own := page.rows[offset], p.pages[position].rows[offset]; value != 0 && (own == value|rowPaid || own == value && !p.Closed) {
				rowCount++
			}
		}
	}
	return rowCount
}

// becomesRepetition reports whether rows, as the correction of payout, repeat one of repeatedIDs, or another payout
// that the present rows do not repeat. So the rows of two funded payouts repeat each other only if a first approval
// has acknowledged that.
func (s *State) becomesRepetition(payout, rows *Payout, repeatedIDs []ledger.PayoutID) bool {
	present, corrected := NewCandidate("", payout.ListApproved()), NewCandidate("", rows.ListApproved())
	for id, other := range s.Payouts {
		isRepeated := other != payout && other.IsRepeatedBy(corrected)
		if isRepeated && (slices.Contains(repeatedIDs, id) || !other.IsRepeatedBy(present)) {
			return true
		}
	}
	return false
}

// getApprovalNumber orders the approved payouts. Those of format 1 all get 0, since their records name no payout.
func (s *State) getApprovalNumber(id ledger.PayoutID, log []Record) uint64 {
	if payout := s.Payouts[id]; payout.IsFunded() {
		return payout.ApprovalNumber
	}
	isApproval := func(record Record) bool { return record.Payout == id && record.Kind.IsPayoutApproval() }
	return uint64(slices.IndexFunc(log, isApproval) + 1)
}

// IsCoveredBy reports whether approvers who know the payout knownID could also see the payout id.
func (s *State) IsCoveredBy(id, knownID ledger.PayoutID, log []Record) bool {
	areApproved := s.Payouts[id].IsApproved() && s.Payouts[knownID].IsApproved()
	return areApproved && s.getApprovalNumber(id, log) <= s.getApprovalNumber(knownID, log)
}

// FindRepeated returns the payouts that candidate repeats, latest first. log is the office log.
func (s *State) FindRepeated(candidate *Payout, log []Record) (ids []ledger.PayoutID) {
	numbers := make(map[ledger.PayoutID]uint64)
	for _, id := range sortPayoutIDs(s.Payouts) {
		if s.Payouts[id].IsRepeatedBy(candidate) {
			ids, numbers[id] = append(ids, id), s.getApprovalNumber(id, log)
		}
	}
	slices.SortStableFunc(ids, func(a, b ledger.PayoutID) int { return cmp.Compare(numbers[b], numbers[a]) })
	return ids
}

// SplitCorrection returns two candidates: the rows of outputs that p lacks, and the rows of p. A correction repeats
// the payouts that the first repeats and the second does not. The second is empty if the first has more rows: approvers
// who acknowledged the repetition of a few rows have not acknowledged that of a whole file.
func (p *Payout) SplitCorrection(outputs []ledger.Output) (added, current *Payout) {
	isPresent := func(output ledger.Output) bool { return p.GetRow(output.Recipient).Amount == output.Amount }
	added = NewCandidate("", slices.DeleteFunc(slices.Clone(outputs), isPresent))
	if added.ApprovedCount > p.ApprovedCount {
		return added, new(Payout)
	}
	return added, NewCandidate("", p.ListApproved())
}

// findNewRepeats returns the payouts that payout starts to repeat if it gets rows, latest first.
func (s *State) findNewRepeats(payout, rows *Payout, log []Record) []ledger.PayoutID {
	current := new(Payout)
	if payout.IsApproved() {
		rows, current = payout.SplitCorrection(rows.ListApproved())
	}
	isOldRepeat := func(id ledger.PayoutID) bool { return s.Payouts[id].IsRepeatedBy(current) }
	return slices.DeleteFunc(s.FindRepeated(rows, log), isOldRepeat)
}

// isAcknowledged reports whether contents names the latest of repeatedIDs, which is a result of findNewRepeats, and its
// approvers could see the present rows of the others. They saw KnownHeight, or else the named payout's first approval.
func (s *State) isAcknowledged(repeatedIDs []ledger.PayoutID, contents *ledger.UnsignedTransaction, log []Record) bool {
	knownID, knownHeight := contents.Revision.Repeats, contents.KnownHeight
	if !slices.Contains(repeatedIDs, knownID) {
		return len(repeatedIDs) == 0
	}
	if number := s.getApprovalNumber(knownID, log); knownHeight == 0 && number > 0 {
		knownHeight = log[number-1].Height
	}
	isUnknown := func(id ledger.PayoutID) bool { return id != knownID && s.Payouts[id].revisionHeight > knownHeight }
	return s.IsCoveredBy(repeatedIDs[0], knownID, log) && !slices.ContainsFunc(repeatedIDs, isUnknown)
}

// NewSupplyTransfer returns the effect of a confirmed issue or redemption of output.
func NewSupplyTransfer(kind ledger.Kind, output ledger.Output) Transfer {
	if kind == ledger.KindRedeem {
		return Transfer{output.Recipient, -int64(output.Amount)}
	}
	return Transfer{output.Recipient, int64(output.Amount)}
}

// FindEqualRecord returns the latest record of log that has kind and transfer, or nil.
func FindEqualRecord(log []Record, kind ledger.Kind, transfer Transfer) *Record {
	for index := range slices.Backward(log) {
		record := &log[index]
		if record.Kind == kind && (Transfer{record.Account, record.Change}) == transfer {
			return record
		}
	}
	return nil
}

// MayFollow reports whether the block of r may have slot or a later one, given the latest saved block. r.Slot is only
// a lower bound, which a halt makes far too low. The upper bound counts one slot for each later block.
func (r *Record) MayFollow(slot, latestHeight, latestSlot uint64) bool {
	if r.Height > latestHeight || r.Slot >= slot {
		return true
	}
	return latestSlot >= slot && latestSlot-slot >= latestHeight-r.Height
}

// IsRepeatedBy reports whether r certainly rejects an equal transaction with knownHeight and repeatSlot, given the
// latest block.
func (r *Record) IsRepeatedBy(knownHeight, repeatSlot, latestHeight, latestSlot uint64) bool {
	if knownHeight == 0 {
		return r.Slot >= repeatSlot
	}
	return r.Height > knownHeight || repeatSlot != 0 && r.MayFollow(repeatSlot, latestHeight, latestSlot)
}

// IsUnacknowledged reports whether the record of an equal issue or redemption rejects contents.
func (e *Editor) IsUnacknowledged(record *Record, contents *ledger.UnsignedTransaction) bool {
	switch {
	case e.protocol.Format == chain.Format3:
		// A proposal of an earlier format has no RepeatSlot, and was signed before every record that has a transfer.
		return record.MayFollow(contents.RepeatSlot, e.height-1, e.GetParentSlot())
	case contents.KnownHeight != 0:
		return record.IsRepeatedBy(contents.KnownHeight, contents.RepeatSlot, e.height-1, e.GetParentSlot())
	}
	// A proposal of format 3 keeps the result that it had before the restart block, which repeats its parent's slot.
	return record.Height >= e.protocol.FormatHeight || record.MayFollow(contents.RepeatSlot, e.protocol.FormatHeight-2, e.next.upgradeSlot)
}

// GetParentSlot returns the slot of the previous block.
func (e *Editor) GetParentSlot() uint64 { return e.next.recentSlots[0] }
