package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// carryInvalidCodes makes p carry codeCount codes of account that are signed by another key, and so get no answer.
func (p *testPhone) carryInvalidCodes(account uint32, codeCount int) {
	forger := p.n.newPhone(account, lossless)
	forger.config.Offline = true
	forger.config.Credentials.AccountSeed[31] ^= 1
	forger.start()
	for number := range codeCount {
		_, err := p.Carry(forger.signCode(fmt.Sprint(number), newOutput(1, 1), ""))
		p.n.Require(err)
	}
}

// signLaterCode returns a code of the offline phone p that follows skippedCount others.
func (p *testPhone) signLaterCode(skippedCount int) string {
	for number := range skippedCount {
		p.signCode(fmt.Sprint("skipped", number), newOutput(1, 2), "")
	}
	return p.signCode("later", newOutput(1, 5), "")
}

func TestInvalidCodesDelayNothingByMoreThanAFewSlots(t *testing.T) {
	for _, shape := range []struct{ buyerCount, codeCount int }{{1, 55}, {15, 1}} {
		t.Run(fmt.Sprint(shape), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				seller := n.connectPhone(1, lossless)
				for buyer := range shape.buyerCount {
					seller.carryInvalidCodes(uint32(10+buyer), shape.codeCount)
				}
				time.Sleep(70 * slotLength)
				seller.start()
				seller.carry(n.openOfflinePhone(0).signLaterCode(0), StatusConfirmed, 4*slotLength)
				seller.carry(n.openOfflinePhone(10).signLaterCode(shape.codeCount), StatusConfirmed, 4*slotLength)
				seller.pay("own", newOutput(2, 1))
				seller.waitForStatus("own", StatusConfirmed, 4*slotLength)
				n.Require(seller.RequestBalance())
				n.WaitUntil("the balance is proven", 6*slotLength, func() bool { return !seller.GetBalance().QueryPending })
			})
		})
	}
}

func TestInvalidCodesDoNotKeepTheirAccountsValidCodeFromSessionsOfOnePacket(t *testing.T) {
	// A packet holds three codes.
	for codeCount, maxSessionCount := range map[int]int{4: 6, 6: 9} {
		t.Run(fmt.Sprint(codeCount, " codes"), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				seller := n.openOfflinePhone(1)
				seller.carryInvalidCodes(0, codeCount)
				carried, err := seller.Carry(n.openOfflinePhone(0).signLaterCode(codeCount))
				n.Require(err)
				time.Sleep(2 * time.Minute)
				seller.reopenUntil("the code is confirmed", maxSessionCount, func() bool { return seller.isCarriedConfirmed(carried.ID) })
			})
		})
	}
}

func TestOwnPaymentWaitsForTwoOfManyCodes(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller := n.connectPhone(1, lossless)
		time.Sleep(2 * slotLength)
		for buyer := range uint32(12) {
			_, err := seller.Carry(n.openOfflinePhone(10 + buyer).signLaterCode(0))
			n.Require(err)
		}
		seller.pay("own", newOutput(2, 1))
		seller.waitForStatus("own", StatusConfirmed, 4*slotLength)
	})
}

func TestExpiredCodeIsProvenVoid(t *testing.T) {
	for _, sequence := range []uint64{0, ledger.WindowSize + 6} {
		t.Run(fmt.Sprint("sequence ", sequence), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				n.executeCancels(0, 0, sequence)
				buyer := n.replaceKey()      // It takes the account's history without a takeover.
				sequence += min(sequence, 1) // The replacement skips a number of an account that has sent anything.
				n.Require(buyer.RequestBalance())
				time.Sleep(20 * slotLength)
				payment, err := buyer.SignCode(Order{Key: "random", Outputs: []Output{newOutput(1, 5)}, IsKeyNew: true}, "")
				n.Require(err)
				code := payment.Code
				cancel := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: sequence + ledger.WindowSize}
				signed, _, err := cancel.SignHedged(buyer.config.Network.genesis.ID(), buyer.wallet.key, nil, nil)
				n.Require(err)
				n.execute(signed)
				carried := n.connectPhone(1, lossless).carry(code, StatusCancelled, 25*slotLength)
				if carried.Reason != ReasonCodeVoid || carried.Sequence != sequence {
					n.t.Errorf("the code is %+v, expected a void one with sequence number %d", carried, sequence)
				}
			})
		})
	}
}

func TestPagesOfAnOldCodeEndItsBackoff(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const laterCount, entriesPerPage = 240, 7
		buyer := n.openOfflinePhone(0)
		code := buyer.signLaterCode(0)
		n.execute(buyer.listSigned()...)
		n.executeCancels(0, 1, laterCount)
		n.connectPhone(1, lossless).carry(code, StatusConfirmed, (2*laterCount/entriesPerPage+6)*slotLength)
	})
}

func TestInvalidCodeDoesNotBlockTheOldOutcomeOfALaterOne(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer := n.openOfflinePhone(0)
		code := buyer.signLaterCode(1)
		n.execute(buyer.listSigned()[1])
		n.executeCancels(2, 0, 35) // Validators keep the sent entries of 30 blocks in memory.
		seller := n.connectPhone(1, lossless)
		seller.carryInvalidCodes(0, 1)
		buyer.acceptReceipt(seller.carry(code, StatusConfirmed, 6*slotLength))
	})
}

func TestListIsPaidHoweverSlowTheStoreIs(t *testing.T) {
	for _, commitTime := range []time.Duration{2200 * time.Millisecond, 6 * time.Second, 13 * time.Second} {
		t.Run(commitTime.String(), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.newPhone(0, lossless)
				phone.config.Store = &slowStore{commitTime: commitTime}
				_, err := phone.start().Pay(Order{Key: "list", Outputs: buildList(2, 1)})
				n.Require(err)
				phone.waitForStatus("list", StatusConfirmed, 6*slotLength+15*commitTime)
				n.Require(phone.Close())
			})
		})
	}
}

func TestPollingForIncomingPaymentsAsksForNoPages(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller := n.connectPhone(1, lossless)
		countPageRequests := func() (count int) {
			n.Update(func() { n.Requests = nil })
			for range 60 {
				n.Require(seller.RequestIncoming())
				time.Sleep(time.Second)
			}
			n.Update(func() {
				count = len(slices.DeleteFunc(n.Requests, func(request ledger.Request) bool {
					return request.Query == nil || request.Query.Kind != ledger.QueryReceived
				}))
			})
			return count
		}
		countPageRequests()
		if count := countPageRequests(); count > 0 {
			n.t.Errorf("the wallet asked for %d pages of an unchanged account", count)
		}
		n.connectPhone(0, lossless).pay("direct", newOutput(1, 5))
		if count := countPageRequests(); count > 0 || len(seller.ListIncoming()) != 1 {
			n.t.Errorf("%d pages gave the payments %+v, expected one payment without a page", count, seller.ListIncoming())
		}
	})
}
