package reconcile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

func formatKeys(keys []chain.Key) string {
	texts := make([]string, len(keys))
	for index, key := range keys {
		texts[index] = key.String()
	}
	slices.Sort(texts)
	return strings.Join(texts, " ")
}

func concernsPayout(kind ledger.Kind) bool {
	return kind.IsPayoutApproval() || kind == ledger.KindReversePayout
}

// approval is the point at which an approval took effect.
type approval struct {
	height    uint64
	time      time.Time
	approvers string
}

// payoutHistory holds the office transactions of one payout ID, in execution order.
type payoutHistory struct {
	name         string // empty if only format 1 approved it
	transactions []transaction
	approvals    []approval
	// executedCounts counts the accepted transactions of each revision, by salt.
	executedCounts map[[8]byte]uint16
}

// wholeRejections holds the outcomes with which a transaction leaves a payout's rows as they were.
var wholeRejections = []ledger.Outcome{
	ledger.OutcomeExpired, ledger.OutcomePayoutClosed, ledger.OutcomeApprovalChanged,
	ledger.OutcomeInsufficientFunds, ledger.OutcomeRepeatsEarlier, ledger.OutcomeUnknownBlock,
	ledger.OutcomeRevokedPayer, ledger.OutcomeRolesChanged,
}

func (h *payoutHistory) addTransaction(executed transaction) {
	if slices.Contains(wholeRejections, executed.Outcomes[0]) {
		return
	}
	h.transactions = append(h.transactions, executed)
	if executed.Kind == ledger.KindReversePayout {
		return
	}
	if revision := executed.Revision; revision != nil {
		if identifier.DerivePayoutID(revision.Name) == executed.Payout {
			h.name = revision.Name
		}
		if h.executedCounts[executed.Salt]++; h.executedCounts[executed.Salt] < revision.TransactionCount {
			return
		}
	}
	h.approvals = append(h.approvals, approval{executed.height, executed.time, formatKeys(executed.Signers)})
}

// getLabel returns the name, or else the ID. h may be nil.
func (h *payoutHistory) getLabel(id ledger.PayoutID) string {
	if h == nil || h.name == "" {
		return fmt.Sprintf("id %x", id)
	}
	return h.name
}

// findApprovers returns the signers of the latest approval up to height. h may be nil.
func (h *payoutHistory) findApprovers(height uint64) (approvers string) {
	for index := 0; h != nil && index < len(h.approvals) && h.approvals[index].height <= height; index++ {
		approvers = h.approvals[index].approvers
	}
	return approvers
}

func (a *Archive) readPayoutHistories(acceptID func(ledger.PayoutID) bool) (map[ledger.PayoutID]*payoutHistory, error) {
	transactions, err := a.findTransactions(search{
		acceptRecord: func(record *system.Record) bool { return concernsPayout(record.Kind) && acceptID(record.Payout) },
		accept: func(contents *ledger.UnsignedTransaction) bool {
			return concernsPayout(contents.Kind) && acceptID(contents.Payout)
		},
	})
	histories := make(map[ledger.PayoutID]*payoutHistory)
	for _, executed := range transactions {
		if histories[executed.Payout] == nil {
			histories[executed.Payout] = &payoutHistory{executedCounts: map[[8]byte]uint16{}}
		}
		histories[executed.Payout].addTransaction(executed)
	}
	return histories, err
}

// BuildPayoutTable lists the payouts that were first approved in period, with their totals at the end of the file.
func (a *Archive) BuildPayoutTable(period Period) (Table, error) {
	view := a.Last.State.GetSystem()
	recordedIDs := make(map[ledger.PayoutID]bool) // false: all its records lie outside period
	for _, record := range view.Records {
		if record.HasOutcomes() && concernsPayout(record.Kind) {
			recordedIDs[record.Payout] = recordedIDs[record.Payout] || record.Height >= period.FirstHeight && record.Height <= period.LastHeight
		}
	}
	hasFormat1 := len(view.Records) > 0 && !view.Records[0].HasOutcomes()
	histories, err := a.readPayoutHistories(func(id ledger.PayoutID) bool { return hasFormat1 || recordedIDs[id] })
	maps.DeleteFunc(histories, func(_ ledger.PayoutID, h *payoutHistory) bool {
		return len(h.approvals) == 0 || h.approvals[0].height < period.FirstHeight || h.approvals[0].height > period.LastHeight
	})
	var rows [][]string
	for _, id := range slices.SortedFunc(maps.Keys(histories), func(x, y ledger.PayoutID) int {
		return cmp.Or(cmp.Compare(histories[x].approvals[0].height, histories[y].approvals[0].height), slices.Compare(x[:], y[:]))
	}) {
		history, record, status := histories[id], view.Payouts[id], "open"
		if record.Closed {
			status = "closed"
		}
		var source string
		if record.IsFunded() {
			source = ledger.FormatAccount(record.Source)
		}
		var payers []string
		for _, payer := range record.Payers {
			payers = append(payers, ledger.FormatAccount(payer))
		}
		rows = append(rows, []string{
			history.name, fmt.Sprintf("%x", id), status, formatNumber(history.approvals[0].height), history.approvals[0].time.Format(time.RFC3339),
			formatNumber(record.ApprovedCount), a.Currency.Format(record.ApprovedTotal), formatNumber(record.PaidCount), a.Currency.Format(record.PaidTotal),
			formatNumber(record.ReversedCount), a.Currency.Format(record.ReversedTotal), strings.Join(payers, " "), history.findApprovers(a.Last.Header.Height),
			source, a.Currency.Format(record.Balance),
		})
	}
	return Table{[]string{
		"payout", "id", "status", "height", "time", "approved_rows", "approved_total", "paid_rows", "paid_total", "reversed_rows", "reversed_total", "payers", "approvers",
		"funded_by", "balance",
	}, slices.Values(rows)}, err
}
