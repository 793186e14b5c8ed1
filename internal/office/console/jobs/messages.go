package jobs

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/bilvana/mixledger/internal/office"
)

// remedyReplacer rewords the remedies that package office gives the users of commands.
var remedyReplacer = strings.NewReplacer(
	"repeat this command", "try again", "run mixledger office reverse-payout", "take its payment back", " of --repeats", ", which this repeats,",
)

// describeError returns the text that the console's users read for err, which may be nil.
func describeError(err error) string {
	if err == nil {
		return ""
	}
	refusal, isRepeat := errors.AsType[office.RepeatsError](err)
	if !isRepeat {
		return remedyReplacer.Replace(err.Error())
	}
	lines := []string{"This repeats the rows or the name of an earlier payout. If its households are due again, choose it as repeated. Otherwise remove those rows."}
	for _, repeat := range refusal.Unacknowledged {
		if repeat.NeedsName {
			lines = append(lines, fmt.Sprintf("Rows that %q also pays: %d", cmp.Or(repeat.Name, fmt.Sprintf("id:%x", repeat.ID)), repeat.UnacknowledgedRowCount))
		}
	}
	return strings.Join(lines, "\n")
}
