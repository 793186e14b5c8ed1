package client

import (
	"errors"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// outdateViewKey leaves the wallet with a verified view key that is no longer the ledger's, as a rotation does.
func (p *testPhone) outdateViewKey() {
	isVerified := readWallet(p, func(w *wallet) bool {
		w.viewKeys.current[0]++
		return w.viewKeys.ViewKey != nil
	})
	if !isVerified {
		p.n.t.Fatal("the wallet has no verified view key")
	}
}

func (p *testPhone) expectBalance(expected uint64) {
	p.n.t.Helper()
	if balance := p.GetBalance(); balance.Amount != expected {
		p.n.t.Fatalf("balance is %+v, expected %d", balance, expected)
	}
}

func TestConnectedWalletFetchesARotatedViewKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		owner, other := n.connectPhone(0, lossless).queryBalance(), n.connectPhone(1, lossless)
		owner.outdateViewKey()
		other.payAndConfirm("first", newOutput(0, 100))
		owner.queryBalance().expectBalance(openingBalance + 100)

		owner.outdateViewKey()
		other.payAndConfirm("second", newOutput(0, 100))
		owner.payAndConfirm("with the old key", newOutput(1, 1))
		owner.start().payAndConfirm("with the new key", newOutput(1, 1))
		owner.expectBalance(openingBalance + 198)
	})
}

func TestOfflineWalletFetchesARotatedViewKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		owner, carrier := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		fetchReply := func() string {
			code, err := owner.SignBalanceCode()
			n.Require(err)
			return carrier.carry(code, StatusConfirmed, settleTimeout).ReceiptCode
		}
		acceptReply := func(code string, expected error) {
			if _, err := owner.AcceptReceiptCode(code); !errors.Is(err, expected) {
				t.Fatalf("the reply gave %v, expected %v", err, expected)
			}
		}
		acceptReply(fetchReply(), nil)
		owner.outdateViewKey()
		carrier.payAndConfirm("gift", newOutput(0, 100))
		acceptReply(fetchReply(), ErrInvalidProof)
		acceptReply(fetchReply(), nil)
		owner.expectBalance(openingBalance + 100)

		// A reply to another wallet does not cost the key.
		own := fetchReply()
		code, err := carrier.SignBalanceCode()
		n.Require(err)
		acceptReply(n.connectPhone(2, lossless).carry(code, StatusConfirmed, settleTimeout).ReceiptCode, ErrInvalidProof)
		acceptReply(own, nil)
	})
}

// runLargeNetwork pays account 21 in every slot, so its queries get arrivals that the old key does not verify.
func TestSellerWhoIsPaidInEveryBlockFetchesARotatedViewKey(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		seller := n.connectPhone(21, lossless)
		for range 2 { // The first reading starts without a listed payment.
			seller.queryBalance().outdateViewKey()
			seller.readIncoming()
			time.Sleep(3 * slotLength)
			n.Update(func() {
				n.isLost = func(request ledger.Request, answer []byte) bool {
					return request.Account == 21 && !ledger.IsArrivals(answer)
				}
			})
			seller.readIncoming()
			seller.expectBalance(openingBalance + seller.ListIncoming()[0].Index + 1)
			n.Update(func() { n.isLost = nil })
		}
	})
}

func TestSellerWithoutAViewKeyNeedsNoStatementForArrivals(t *testing.T) {
	runWithAccounts(t, largeAccountCount, func(n *testNetwork) {
		n.dropStatements()
		seller := n.connectPhone(0, lossless)
		n.connectPhone(1, lossless).payAndConfirm("sale", newOutput(0, 100))
		seller.readIncoming()
		seller.expectBalance(openingBalance + 100)
	})
}
