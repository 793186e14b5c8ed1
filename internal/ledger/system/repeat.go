package system

import (
	"cmp"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// A row that another payout also pays may be next week's or a mistake, and only the approvers can tell. So an approval
// must acknowledge every payout that it repeats. It acknowledges the payouts that it names, and those that their first approvals
// acknowledged. See journal/bugs/shared-rows.md.

// nameParts matches a name's letters, and its numbers without leading zeros. It uses no Unicode table, because those
// differ between Go versions and every validator must get the same result.
var nameParts = regexp.MustCompile(`0*([0-9]+)|([A-Za-z]|[^\x00-\xbf\x{2000}-\x{206f}])`)

func convertArabicDigit(character rune) rune {
	if character >= '٠' && character <= '٩' || character >= '۰' && character <= '۹' {
		return '0' + character%16
	}
	return character
}

// BuildNameKey removes what two spellings of one name differ in: ASCII letter case, separators and leading zeros.
func BuildNameKey(name string) string {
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

// hasSimilarName reports whether name is another spelling of p's.
func (p *Payout) hasSimilarName(name string) bool {
	key := BuildNameKey(name)
	return key != "" && key == BuildNameKey(p.Name)
}

// NewCandidate returns a payout with name and outputs, for FindRepeats and CountEqualRows.
func NewCandidate(name string, outputs []ledger.Output) *Payout {
	candidate := &Payout{Funding: Funding{Name: name}}
	candidate.approveRows(outputs, ledger.MaxAccounts)
	return candidate
}

// Encode inverts DecodePayout.
func (p *Payout) Encode() []byte { return p.appendTo(nil, chain.Format4) }

// DecodePayout parses a payout of format 4 or later. Format 5 changes only its form in a snapshot.
func DecodePayout(data []byte) (*Payout, error) {
	return wire.Decode(data, func(reader *wire.Reader) *Payout { return readPayout(reader, chain.Format4) })
}

// EncodeCandidate inverts DecodeCandidate.
func (p *Payout) EncodeCandidate() []byte {
	return p.appendTo(wire.AppendSized(nil, []byte(p.Name)), chain.Format1)
}

// DecodeCandidate parses a name and rows, which unlike a whole payout have a bounded size.
func DecodeCandidate(data []byte) (*Payout, error) {
	return wire.Decode(data, func(reader *wire.Reader) *Payout {
		name, candidate := string(reader.Sized(ledger.MaxPayoutNameSize)), readPayout(reader, chain.Format1)
		candidate.Name = name
		return candidate
	})
}

// rowPair holds the rows that a payout and a candidate have for one recipient.
type rowPair struct {
	recipient      uint32
	own, candidate PayoutRow
}

// listRowPairs yields each recipient that has a row in both p and candidate.
func (p *Payout) listRowPairs(candidate *Payout) iter.Seq[rowPair] {
	return func(yield func(rowPair) bool) {
		for kept := range p.keptRows.listRows {
			row := candidate.GetRow(kept.Recipient)
			if row.Amount != 0 && !yield(rowPair{kept.Recipient, PayoutRow{Amount: kept.Amount, Paid: true}, row}) {
				return
			}
		}
		for _, page := range p.pages {
			position, found := candidate.findPage(page.index * payoutPageSize)
			for offset := uint32(0); found && offset < payoutPageSize; offset++ {
				own, value := page.rows[offset], candidate.pages[position].rows[offset]
				if own != 0 && value != 0 && !yield(rowPair{page.index*payoutPageSize + offset, decodeRow(own), decodeRow(value)}) {
					return
				}
			}
		}
	}
}

// CountEqualRows returns how many unpaid rows of candidate p has in any state, to how many of candidate's recipients it
// has paid any amount that is not reversed, and how many of the equal rows it can still pay.
func (p *Payout) CountEqualRows(candidate *Payout) (equalCount, paidCount, payableCount uint64) {
	for pair := range p.listRowPairs(candidate) {
		isEqual := pair.own.Amount == pair.candidate.Amount && !pair.candidate.Paid
		if isEqual {
			equalCount++
		}
		if pair.own.Paid && !pair.own.Reversed {
			paidCount++
		} else if isEqual && !pair.own.Paid && !p.Closed {
			payableCount++
		}
	}
	return equalCount, paidCount, payableCount
}

// isPayment reports whether p has paid row without a reversal, or can still pay it.
func (p *Payout) isPayment(row PayoutRow) bool {
	return row.Amount != 0 && !row.Reversed && (row.Paid || !p.Closed)
}

// isAdded reports whether a revision of p that leaves recipient with row makes that row payable.
func (p *Payout) isAdded(recipient uint32, row PayoutRow) bool {
	return !row.Paid && row != p.GetRow(recipient)
}

// HasOnlyDigest reports whether p has paid rows of which only the digest of its latest approval remains.
func (p *Payout) HasOnlyDigest() bool {
	return p.PaidCount > 0 && len(p.pages) == 0 && p.keptRows.count == 0 && p.isRevised()
}

// newDeletedCopyPredicate returns a function that reports whether a payout has only the digest of an approval with exactly
// rows, or signedDigest. It hashes rows once per set of payers. The payout's count and total cannot narrow the search,
// since before format 4 they may differ from those of the signed rows.
func newDeletedCopyPredicate(rows *Payout, signedDigest chain.Hash) func(*Payout) bool {
	digests, listRows := make(map[string]chain.Hash), sync.OnceValue(rows.ListApproved)
	return func(other *Payout) bool {
		if !other.HasOnlyDigest() {
			return false
		}
		payers := string(codec.AppendAccountNumbers(nil, other.Payers))
		if _, found := digests[payers]; !found {
			digests[payers] = ComputeApprovalDigest(other.Payers, listRows())
		}
		return other.revisionDigest == digests[payers] || other.revisionDigest == signedDigest
	}
}

// listAddedRecipients returns the accounts whose rows become payable if p gets rows.
func (p *Payout) listAddedRecipients(rows *Payout) (recipients []uint32) {
	for recipient, row := range rows.ListRows() {
		if p.isAdded(recipient, row) {
			recipients = append(recipients, recipient)
		}
	}
	return recipients
}

// minSharedAccounts is the number of accounts from which two payouts to the same ones count as versions of one file.
// Small payouts to the same people are routine, and their approvers read every row.
const minSharedAccounts = 10

// listRepeatedRecipients returns the accounts that p pays, and that present pays again if it gets rows. An added row
// counts if it equals p's. If p and rows may be versions of one file, each account that present did not pay counts at
// any amount. They may if they have an equal row, or from format 6 if they share over three quarters of the accounts of each.
func (p *Payout) listRepeatedRecipients(present, rows *Payout, format chain.Format) (recipients []uint32) {
	hasEqualRow, sharedCount := false, uint64(0)
	for pair := range p.listRowPairs(rows) {
		isEqual := pair.own.Amount == pair.candidate.Amount
		hasEqualRow, sharedCount = hasEqualRow || isEqual, sharedCount+1
		if p.isPayment(pair.own) && present.isAdded(pair.recipient, pair.candidate) && (isEqual || !present.isPayment(present.GetRow(pair.recipient))) {
			recipients = append(recipients, pair.recipient)
		}
	}
	hasSameAccounts := format >= chain.Format6 && sharedCount >= minSharedAccounts && 4*sharedCount > 3*max(p.ApprovedCount, rows.ApprovedCount)
	if !hasEqualRow && !hasSameAccounts {
		return nil
	}
	return recipients
}

// rowHeight is the height of the correction that added or changed the row of recipient.
type rowHeight struct {
	recipient uint32
	height    uint64
}

// getRowHeight returns 0 for a row from the first approval, or from before format 4.
func (p *Payout) getRowHeight(recipient uint32) uint64 {
	compareRecipient := func(row rowHeight, recipient uint32) int { return cmp.Compare(row.recipient, recipient) }
	if index, found := slices.BinarySearchFunc(p.rowHeights, recipient, compareRecipient); found {
		return p.rowHeights[index].height
	}
	return 0
}

// listRowHeights returns the rowHeights of p after a correction at height has given it rows.
func (p *Payout) listRowHeights(rows *Payout, height uint64) (heights []rowHeight) {
	for recipient, row := range rows.ListRows() {
		if p.isAdded(recipient, row) {
			heights = append(heights, rowHeight{recipient, height})
		} else if earlier := p.getRowHeight(recipient); earlier != 0 {
			heights = append(heights, rowHeight{recipient, earlier})
		}
	}
	return heights
}

// maxListedRecipients bounds Repeat.UnacknowledgedRecipients.
const maxListedRecipients = 20

// Repeat describes a payout that an approval repeats.
type Repeat struct {
	ID   ledger.PayoutID `json:"id"`
	Name string          `json:"name"`
	// LatestRowCount is the number of repeated rows that no later payout pays.
	LatestRowCount int  `json:"latest_rows"`
	IsAcknowledged bool `json:"covered"`
	// NeedsName marks the payouts whose names, added to the approval's, would acknowledge all the others.
	NeedsName bool `json:"needs_name"`
	// UnacknowledgedRecipients holds the first accounts of the UnacknowledgedRowCount repeated rows that are not acknowledged.
	UnacknowledgedRecipients []uint32 `json:"uncovered_accounts,omitempty"`
	UnacknowledgedRowCount   int      `json:"uncovered_rows,omitempty"`
}

// Acknowledgement is what the approvers of a payout sign about other payouts.
type Acknowledgement struct {
	Repeats     []ledger.PayoutID
	KnownHeight uint64
	// digest is Revision.Digest, which unlike the executed rows includes those of unknown accounts. A candidate has them all.
	digest chain.Hash
}

// FindRepeats returns the payouts that an approval of the payout with id repeats, latest first. rows is a result of
// NewCandidate or DecodeCandidate, and is modified. log is the office log.
func (s *State) FindRepeats(id ledger.PayoutID, rows *Payout, signed Acknowledgement, log []Record) []Repeat {
	if present := s.Payouts[id]; present != nil {
		present.copyPaidRows(rows)
	}
	return s.findRepeats(id, rows, signed, log, chain.CurrentFormat, true)
}

// findRepeats takes the rows that the payout with ownID is to have. Without includesAcknowledged, it returns only the
// latest payout that is not acknowledged, and counts no rows.
func (s *State) findRepeats(
	ownID ledger.PayoutID, rows *Payout, signed Acknowledgement, log []Record, format chain.Format, includesAcknowledged bool,
) (repeats []Repeat) {
	present, order := cmp.Or(s.Payouts[ownID], new(Payout)), s.newApprovalOrder(log)
	acknowledged, completed := newAcknowledgement(order), newAcknowledgement(order)
	for _, id := range signed.Repeats {
		if id != ownID {
			acknowledged.addNamed(id, signed.KnownHeight)
		}
	}
	ids := slices.DeleteFunc(slices.Clone(order.latestFirst), func(id ledger.PayoutID) bool { return id == ownID })
	isDeletedCopy := newDeletedCopyPredicate(rows, signed.digest)
	var isCounted []bool
	if includesAcknowledged {
		isCounted = make([]bool, ledger.MaxAccounts)
	}
	for _, id := range ids {
		other := s.Payouts[id]
		if height, isAcknowledged := acknowledged.heights[id]; isAcknowledged && !includesAcknowledged && other.revisionHeight <= height {
			continue
		}
		recipients := other.listRepeatedRecipients(present, rows, format)
		if isDeletedCopy(other) && !acknowledged.namesSuccessor(id, rows) {
			recipients = present.listAddedRecipients(rows)
		}
		if len(recipients) == 0 && (present.IsApproved() || !other.hasSimilarName(rows.Name)) {
			continue
		}
		unacknowledged, isAcknowledged := acknowledged.listUnacknowledged(id, recipients, rows)
		repeat := Repeat{ID: id, Name: other.Name, IsAcknowledged: isAcknowledged, UnacknowledgedRowCount: len(unacknowledged)}
		repeat.UnacknowledgedRecipients = slices.Clone(unacknowledged[:min(len(unacknowledged), maxListedRecipients)])
		if !includesAcknowledged && repeat.IsAcknowledged {
			continue
		} else if !includesAcknowledged {
			return []Repeat{repeat}
		}
		_, isCompleted := completed.listUnacknowledged(id, recipients, rows)
		isCompleted = isCompleted || isDeletedCopy(other) && completed.namesSuccessor(id, rows)
		if repeat.NeedsName = !isAcknowledged && !isCompleted; repeat.NeedsName {
			completed.addNamed(id, max(signed.KnownHeight, other.approvalHeight))
		}
		for _, recipient := range recipients {
			if !isCounted[recipient] {
				isCounted[recipient], repeat.LatestRowCount = true, repeat.LatestRowCount+1
			}
		}
		repeats = append(repeats, repeat)
	}
	return repeats
}

// hasUnacknowledgedRepeat reports whether contents, which gives its payout rows, repeats a payout that it does not acknowledge.
func (e *Editor) hasUnacknowledgedRepeat(contents *ledger.UnsignedTransaction, rows *Payout, log []Record) bool {
	if e.protocol.Format < chain.Format4 {
		return e.next.hasFormat3Repeat(contents, rows, log)
	}
	signed := Acknowledgement{contents.Revision.Repeats, contents.KnownHeight, contents.Revision.Digest}
	return len(e.next.findRepeats(contents.Payout, rows, signed, log, e.protocol.Format, false)) > 0
}
