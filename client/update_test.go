package client

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestWalletThatNeverConnectsLearnsOfALaterFormatFromAReplyCode(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		for range 2 {
			n.raiseStake(0)
			time.Sleep(2 * slotLength)
		}
		var header certifiedHeader
		n.Update(func() {
			header = certifiedHeader{proof: n.Chain.Proof, transitions: slices.Clone(n.Chain.Transitions)}
		})
		header.transitions[1].Change = chain.RosterChange{RestartHeight: 2, Format: chain.CurrentFormat + 1}
		phone := n.openOfflinePhone(0)
		_, err := phone.AcceptReceiptCode(n.network.encodeReplyCode(BalanceReplyPrefix, header, 0))
		n.expectError(err, ErrUpdateNeeded)

		header.transitions[1].Proof.Header.Height++
		_, err = phone.AcceptReceiptCode(n.network.encodeReplyCode(BalanceReplyPrefix, header, 0))
		n.expectError(err, ErrInvalidCode)
	})
}
