package wallet

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

func TestKnownIssueEditedRowUnderALaterListsNameIsPaidAgain(t *testing.T) {
	runPayer(t, func(t *testing.T, p *testPayer) {
		p.payOrder(buildListOrder("week-1", 1, 2))
		later := buildListOrder("week-2", 1, 3)
		later.Outputs[0].Amount, later.IsRepeat = 50, true
		reply := must(p.enterOrder(later))
		must(p.Cancel("week-2"))
		p.waitForReply(reply)

		edited := buildListOrder("week-2", 1)
		edited.Outputs[0].Amount, edited.PaysCancelled = 11, true
		var violation error
		if _, err := p.tryOrder(edited); err == nil {
			violation = errors.New("the edited row of week-1 is paid without a question about week-1")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
