package wallet

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The lost phone's list paid nobody, so PayAllHeld of the list repeats no row. Its correction paid account 2.
func TestKnownIssueCorrectionAfterPayAllOfAListThatPaidNobodyIsNotHeld(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		lost := openSession(t, n.GetPhoneConfig(0), false)
		payUntilFinalOrHeld(n, lost, buildListOrder("random", unknownAccount))
		correction := buildListOrder("fix", 2)
		correction.Corrects = "random"
		correction, _, err := lost.PrepareCorrection(correction)
		requireNoError(t, err)
		payUntilFinalOrHeld(n, lost, correction)

		restored := openRestoredSession(t, n, lost)
		payUntilFinalOrHeld(n, restored, buildListOrder("list", 1, unknownAccount))
		resolveUntilFinalOrHeld(n, restored, "list", restored.Client.PayAllHeld)
		payUnrelated(n, restored, ledger.WindowSize)
		payUntilFinalOrHeld(n, restored, must(prepareCorrection(restored, buildListOrder("fix", 1, 2))))
		switch spent := inprocess.OpeningBalance - n.QueryBalance(restored.Client.(*client.Client)); spent {
		case 20:
		case 30:
			err = fmt.Errorf("the account has spent %d, expected 20", spent)
		default:
			t.Fatalf("the account has spent %d, expected 20 or 30", spent)
		}
		knownissue.ExpectFailure(t, err)
	})
}
