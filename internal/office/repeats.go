package office

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/ledger/system"
	"github.com/bilvana/mixledger/internal/office/api"
)

// maxDescribedPayouts bounds the repeated payouts that a review downloads.
const maxDescribedPayouts = 5

// idPrefix marks a value of --repeats that is a payout's ID. The ledger has no name of a payout from before format 3.
const idPrefix = "id:"

// parseRepeatedID returns the ID of the payout that name, a value of --repeats, denotes.
func parseRepeatedID(name string) ledger.PayoutID {
	digits, hasPrefix := strings.CutPrefix(strings.ToLower(name), idPrefix)
	if id, err := hex.DecodeString(digits); hasPrefix && err == nil && len(id) == len(ledger.PayoutID{}) {
		return ledger.PayoutID(id)
	}
	return identifier.DerivePayoutID(name)
}

// shellSafeName matches a name that every shell passes unchanged between double quotes, and that is not taken for a flag.
var shellSafeName = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN _.,:/()+#،-]*$`)

// SetRepeats makes the action name the payouts in names, whatever their order.
func (a *Action) SetRepeats(names []string) {
	compareIDs := func(x, y string) int {
		return slices.Compare(parseRepeatedID(x).Append(nil), parseRepeatedID(y).Append(nil))
	}
	names = slices.DeleteFunc(slices.SortedFunc(slices.Values(names), compareIDs), func(name string) bool { return name == "" })
	names = slices.CompactFunc(names, func(x, y string) bool { return compareIDs(x, y) == 0 })
	if a.Repeats, a.OtherRepeats = "", nil; len(names) > 0 {
		a.Repeats, a.OtherRepeats = names[0], names[1:]
	}
}

func (a Action) listRepeats() []string {
	if a.Repeats == "" {
		return a.OtherRepeats
	}
	return slices.Concat([]string{a.Repeats}, a.OtherRepeats)
}

func (a Action) listRepeatedIDs() (ids []ledger.PayoutID) {
	for _, name := range a.listRepeats() {
		ids = append(ids, parseRepeatedID(name))
	}
	return ids
}

// reviewRepeats describes the payouts that action repeats, and fails unless it covers them. If the
// validators disagree, their objections become notes, and the ledger decides.
func (o *Office) reviewRepeats(ctx context.Context, action Action) ([]string, error) {
	notes, objections, isAccepted, err := o.collectRepeatReviews(ctx, action)
	if api.IgnoreIncomplete(err) != nil {
		return nil, err
	}
	if !isAccepted {
		if err != nil {
			objections = append(objections, errors.New(err.Error())) // ErrIncomplete would make the refusal a note.
		}
		return nil, errors.Join(objections...)
	}
	for _, objection := range objections {
		notes = append(notes, fmt.Sprintf("the validators disagree, and one of them reports: %v", objection))
	}
	return notes, err
}

// collectRepeatReviews returns the distinct results of all validators, and whether any has no objection.
func (o *Office) collectRepeatReviews(
	ctx context.Context, action Action,
) (notes []string, objections []error, isAccepted bool, _ error) {
	err := o.Client.AskEachValidator(func() (bool, error) {
		found, err := o.queryRepeats(ctx, action)
		if errors.Is(err, api.ErrUnavailable) {
			return false, err
		}
		found = slices.DeleteFunc(found, func(note string) bool { return slices.Contains(notes, note) })
		notes = append(notes, found...)
		if err == nil {
			isAccepted = true
		} else if !slices.ContainsFunc(objections, func(other error) bool { return other.Error() == err.Error() }) {
			objections = append(objections, err)
		}
		return false, nil
	})
	return notes, objections, isAccepted, err
}

// queryRepeats is reviewRepeats on one validator's word.
func (o *Office) queryRepeats(ctx context.Context, action Action) ([]string, error) {
	for _, name := range action.listRepeats() {
		known, err := o.Client.GetPayout(ctx, parseRepeatedID(name))
		if err != nil || !known.IsApproved() {
			return nil, errors.Join(fmt.Errorf("the payout %q of --repeats was not found", name), err)
		}
	}
	id := identifier.DerivePayoutID(action.PayoutName)
	record, err := o.Client.GetPayout(ctx, id)
	if err != nil {
		return nil, err
	}
	signed := system.Acknowledgement{Repeats: action.listRepeatedIDs(), KnownHeight: action.KnownHeight}
	repeats, err := o.Client.FindRepeats(ctx, id, system.NewCandidate(action.PayoutName, action.Outputs), signed)
	if err != nil {
		return nil, err
	}
	added := system.NewCandidate("", slices.DeleteFunc(slices.Clone(action.Outputs), func(output ledger.Output) bool {
		return record.IsApproved() && record.GetRow(output.Recipient).Amount == output.Amount
	}))
	unacknowledged := slices.DeleteFunc(slices.Clone(repeats), func(repeat system.Repeat) bool { return repeat.IsAcknowledged })
	if len(unacknowledged) == 0 {
		return o.describeRepeats(ctx, repeats, added)
	}
	notes, err := o.describeRepeats(ctx, unacknowledged, added)
	if err != nil {
		return nil, err
	}
	return nil, RepeatsError{unacknowledged, fmt.Sprintf("%q repeats the rows or the name of another payout:\n%s\n"+
		"To correct that payout use its name. Otherwise omit those rows, or to pay them again, make a new proposal, %s, with%s",
		action.PayoutName, strings.Join(notes, "\n"), currentHeightRemedy, formatRepeatFlags(action, unacknowledged))}
}

// RepeatsError refuses an approval that repeats payouts which it does not cover. Its text is for the commands.
type RepeatsError struct {
	Unacknowledged []system.Repeat
	text           string
}

func (e RepeatsError) Error() string { return e.text }

// formatRepeatFlags returns the flags with which a new proposal of action covers the payouts in uncovered too.
func formatRepeatFlags(action Action, unacknowledged []system.Repeat) string {
	var flags strings.Builder
	for _, name := range action.listRepeats() {
		flags.WriteString(formatRepeatFlag(name, parseRepeatedID(name)))
	}
	isKnownLater := false
	for _, repeat := range unacknowledged {
		switch {
		case !repeat.NeedsName:
		case slices.Contains(action.listRepeatedIDs(), repeat.ID):
			isKnownLater = true
		default:
			flags.WriteString(formatRepeatFlag(repeat.Name, repeat.ID))
		}
	}
	if isKnownLater {
		fmt.Fprintf(&flags, ". Those rows were approved after block %d, on which this proposal is based", action.KnownHeight)
	}
	return flags.String()
}

// formatRepeatFlag returns a --repeats for the payout with name and id that can be pasted into a shell.
func formatRepeatFlag(name string, id ledger.PayoutID) string {
	if shellSafeName.MatchString(name) && parseRepeatedID(name) == id {
		return ` --repeats "` + name + `"`
	}
	return fmt.Sprintf(" --repeats %s%x", idPrefix, id)
}

// describeRepeats returns a note on each of repeats that is the latest to pay one of the rows in added, or needs naming.
// Those with the most rows come first.
func (o *Office) describeRepeats(ctx context.Context, repeats []system.Repeat, added *system.Payout) (notes []string, _ error) {
	repeats = slices.DeleteFunc(slices.Clone(repeats), func(repeat system.Repeat) bool { return repeat.LatestRowCount == 0 && !repeat.NeedsName })
	slices.SortStableFunc(repeats, func(a, b system.Repeat) int { return cmp.Compare(b.LatestRowCount, a.LatestRowCount) })
	for _, repeat := range repeats[:min(len(repeats), maxDescribedPayouts)] {
		record, err := o.Client.GetPayout(ctx, repeat.ID)
		if err != nil || !record.IsApproved() {
			return nil, errors.Join(fmt.Errorf("the repeated payout with id %x was not found", repeat.ID), err)
		}
		label := fmt.Sprintf("with id %x, approved before format 3", repeat.ID)
		if record.IsFunded() {
			label = fmt.Sprintf("%q, approved on %s", record.Name, formatSlot(o.Client.Genesis, record.ApprovalSlot))
		}
		notes = append(notes, fmt.Sprintf("the payout %s, %s%s",
			label, formatPaidRows(record.Payout, repeat, added, o.formatLastPayment(record)), formatUnacknowledgedRows(repeat)))
	}
	if omittedCount := len(repeats) - len(notes); omittedCount > 0 {
		notes = append(notes, fmt.Sprintf("%d further payouts share at most %d rows each with this one", omittedCount, repeats[len(notes)].LatestRowCount))
	}
	return notes, nil
}

// formatPaidRows describes what record, the payout of repeat, has paid of the rows in added. Deleted rows cannot be compared.
func formatPaidRows(record *system.Payout, repeat system.Repeat, added *system.Payout, lastPayment string) string {
	if !record.HasOnlyDigest() {
		var paidCount, changedCount, payableCount int
		for recipient, row := range added.ListRows() {
			switch earlier := record.GetRow(recipient); {
			case earlier.Paid && !earlier.Reversed && earlier.Amount == row.Amount:
				paidCount++
			case earlier.Paid && !earlier.Reversed:
				changedCount++
			case !earlier.Paid && !record.Closed && earlier.Amount == row.Amount:
				payableCount++
			}
		}
		text := fmt.Sprintf("has paid %d of these %d rows%s, and can pay %d more", paidCount, added.ApprovedCount, lastPayment, payableCount)
		if changedCount > 0 {
			text += fmt.Sprintf("; it has paid another amount to %d of the accounts", changedCount)
		}
		return text
	}
	text := fmt.Sprintf("has paid %d rows%s, which the ledger no longer lists", record.PaidCount, lastPayment)
	if repeat.LatestRowCount == 0 && repeat.UnacknowledgedRowCount == 0 { // Only the name is similar.
		return text
	}
	return "was approved with this whole file and " + text
}

// formatUnacknowledgedRows names the accounts for which repeat rejects an approval, if there are any.
func formatUnacknowledgedRows(repeat system.Repeat) string {
	if len(repeat.UnacknowledgedRecipients) == 0 {
		return ""
	}
	return fmt.Sprintf("; --repeats does not acknowledge %d rows, starting with the accounts %s", repeat.UnacknowledgedRowCount, formatFirstAccounts(repeat.UnacknowledgedRecipients))
}
