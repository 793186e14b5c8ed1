package client

import (
	"crypto/ed25519"
	"encoding/binary"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// fillBlocks adds payments among the accounts without a key to each further block, so that its item tree is too deep for sealed balances.
func (n *testNetwork) fillBlocks() {
	const accountCount, paymentsPerAccount = largeAccountCount - phonenet.AccountCount, 5
	// The tree has one item for each payment, and one for each recipient.
	if depth, _ := merkle.ComputeItemLayout(accountCount * (paymentsPerAccount + 1)); depth <= ledger.MaxBalanceDepth {
		n.t.Fatalf("the item tree has depth %d, expected more than %d", depth, ledger.MaxBalanceDepth)
	}
	var firstSequence uint64
	buildFiller := func() (filler []byte) {
		for index := range uint32(accountCount) {
			for sequence := firstSequence; sequence < firstSequence+paymentsPerAccount; sequence++ {
				payment := ledger.UnsignedTransaction{
					Kind: ledger.KindPayment, Account: phonenet.AccountCount + index, Sequence: sequence,
					Outputs: []ledger.Output{{Recipient: phonenet.AccountCount + (index+1)%accountCount, Amount: 1}},
					Orders:  []ledger.OrderPart{{ID: ledger.OrderID(binary.LittleEndian.AppendUint64(nil, 1+sequence)), RowCount: 1}},
				}
				filler = append(payment.AppendTo(filler), make([]byte, ed25519.SignatureSize)...)
			}
		}
		firstSequence += paymentsPerAccount
		return filler
	}
	n.Update(func() { n.BuildFiller = buildFiller })
}

// An own payment executes between the two parts of the statement, and the confirmations have no sealed balance.
func TestBalanceQueryOfABusyWalletInLargeBlocksGetsTheNewBalance(t *testing.T) {
	const arrivalAmount, maxSlotCount = 50_000, 20
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		time.Sleep(2 * slotLength)
		seller := n.connectPhone(0, lossless).queryBalance()
		n.connectPhone(1, lossless).payAndConfirm("arrival", newOutput(0, arrivalAmount))
		arrivalHeight := n.State.GetSummary().Height
		n.AdvanceToOffset(slotLength / 2)
		n.fillBlocks()
		n.Require(seller.RequestBalance())
		for slot := 0; seller.GetBalance().QueryPending; slot++ {
			if slot == maxSlotCount {
				n.t.Fatalf("the request is pending after %d slots", slot)
			}
			seller.pay(seller.NewKey(), newOutput(2, 1))
			time.Sleep(slotLength)
		}
		if balance := seller.GetBalance(); balance.Height < arrivalHeight || balance.Amount <= openingBalance {
			n.t.Errorf("the request ends with the balance %d of height %d, expected one with the %d that arrived by height %d",
				balance.Amount, balance.Height, arrivalAmount, arrivalHeight)
		}
	})
}

func TestStatementOfHeightZeroOpensSealedBalances(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		n.Update(func() { n.IsHalted = true })
		seller := n.connectPhone(0, lossless).queryBalance()
		if height := seller.GetBalance().Height; height != 0 {
			n.t.Fatalf("the statement has height %d, expected 0", height)
		}
		n.Update(func() { n.IsHalted = false })
		n.connectPhone(1, lossless).payAndConfirm("arrival", newOutput(0, 100))
		seller.payAndConfirm("own", newOutput(2, 1))
		seller.expectBalance(openingBalance + 99)
	})
}
