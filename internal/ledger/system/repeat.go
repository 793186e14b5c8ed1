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

// CountEqualRows returns how many unpaid rows of candidate p has paid, and how many more it can still pay.
func (p *Payout) CountEqualRows(candidate *Payout) (paidCount, payableCount uint64) {
	for _, page := range candidate.pages {
		position, found := p.findPage(page.index * payoutPageSize)
		for offset := 0; found && offset < payoutPageSize; offset++ {
			switch value, own := page.rows[offset], p.pages[position].rows[offset]; {
			case value == 0:
			case own == value|rowPaid:
				paidCount++
			case own == value && !p.Closed:
				payableCount++
			}
		}
	}
	return paidCount, payableCount
}

// IsCoveredBy reports whether approvers who know the payout known, which may be nil, could also see p.
func (p *Payout) IsCoveredBy(known *Payout) bool {
	return known.IsApproved() && p.ApprovalNumber <= known.ApprovalNumber
}

// FindRepeated returns the payouts that candidate repeats and known does not cover, latest first. It
// repeats a payout whose name is another spelling of its own, or that pays more than half of the rows of either.
func (s *State) FindRepeated(candidate *Payout, known *Payout) (ids []ledger.PayoutID) {
	nameKey := buildNameKey(candidate.Name)
	for _, id := range sortPayoutIDs(s.Payouts) {
		payout := s.Payouts[id]
		if !payout.IsApproved() || payout.IsCoveredBy(known) {
			continue
		}
		paidCount, payableCount := payout.CountEqualRows(candidate)
		hasEqualName := nameKey != "" && nameKey == buildNameKey(payout.Name)
		if hasEqualName || 2*(paidCount+payableCount) > min(candidate.ApprovedCount, payout.ApprovedCount) {
			ids = append(ids, id)
		}
	}
	slices.SortStableFunc(ids, func(a, b ledger.PayoutID) int {
		return cmp.Compare(s.Payouts[b].ApprovalNumber, s.Payouts[a].ApprovalNumber)
	})
	return ids
}

// NewSupplyTransfer returns the effect of a confirmed issue or redemption of output.
func NewSupplyTransfer(kind ledger.Kind, output ledger.Output) Transfer {
	if kind == ledger.KindRedeem {
		return Transfer{output.Recipient, -int64(output.Amount)}
	}
	return Transfer{output.Recipient, int64(output.Amount)}
}

// FindEqualRecord returns the latest record of log, from firstSlot on, that has kind and transfer, or nil.
func FindEqualRecord(log []Record, kind ledger.Kind, transfer Transfer, firstSlot uint64) *Record {
	for index := range slices.Backward(log) {
		record := &log[index]
		if record.Slot >= firstSlot && record.Kind == kind && (Transfer{record.Account, record.Change}) == transfer {
			return record
		}
	}
	return nil
}
