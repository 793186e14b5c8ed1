package client

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func (n *testNetwork) openOfflinePhone(account uint32) *testPhone {
	phone := n.newPhone(account, lossless)
	phone.config.Offline = true
	return phone.start()
}

func (p *testPhone) signCode(key string, output Output, saleID string) string {
	p.n.t.Helper()
	payment, err := p.SignCode(Order{Key: key, Outputs: []Output{output}}, saleID)
	p.n.Require(err)
	return payment.Code
}

// carry returns the code's record once it is final.
func (p *testPhone) carry(code string, expected Status, timeout time.Duration) Carried {
	p.n.t.Helper()
	carried, err := p.Carry(code)
	p.n.Require(err)
	p.n.WaitUntil("the carried code is final", timeout, func() bool {
		carried, err = p.GetCarried(carried.ID)
		return err != nil || carried.Status.IsFinal()
	})
	if carried.Status != expected {
		p.n.t.Fatalf("carried code is %+v with error %v, expected %s", carried, err, expected)
	}
	return carried
}

func (p *testPhone) acceptReceipt(carried Carried) Payment {
	p.n.t.Helper()
	payment, err := p.AcceptReceiptCode(carried.ReceiptCode)
	if err != nil || !carried.IsQuery && payment.Status != carried.Status {
		p.n.t.Fatalf("the receipt code gave %+v and error %v, expected %s", payment, err, carried.Status)
	}
	return payment
}

func TestSellerCarriesTheSaleOfAnOfflineBuyer(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		sale, err := seller.NewSale(250)
		n.Require(err)
		code := buyer.signCode(sale.ID, Output{sale.Recipient, sale.Amount}, sale.ID)
		if again := buyer.start().signCode(sale.ID, Output{sale.Recipient, sale.Amount}, sale.ID); again != code || len(code) > 180 {
			n.t.Fatalf("codes are %q and %q, expected one of at most 180 characters", code, again)
		}
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(0)
		_, err = seller.CarryForSale(sale, strings.ToLower(code))
		n.Require(err)
		carried := seller.carry(code, StatusConfirmed, slotLength+6*time.Second)
		if carried.SaleID != sale.ID || carried.Sender.GetIndex() != 0 || len(seller.start().ListCarried()) != 1 || seller.GetBalance().Known {
			n.t.Errorf("carried code is %+v and the seller's balance %+v", carried, seller.GetBalance())
		}
		buyer.acceptReceipt(carried)
		payment := buyer.start().acceptReceipt(carried)
		if balance := buyer.GetBalance(); balance.Known != selectByAccountCount(n, true, false) || balance.Known && balance.Amount != openingBalance-250 || buyer.socket != nil {
			n.t.Errorf("the buyer's balance is %+v and its socket %v", balance, buyer.socket)
		}
		files, err := buyer.ExportReceipts(sale.ID)
		n.Require(err)
		if receipt, err := n.network.VerifyReceipt(files[0]); err != nil || !slices.Equal(receipt.Rows, payment.Rows) {
			n.t.Errorf("receipt has rows %v and error %v, expected %v", receipt.Rows, err, payment.Rows)
		}
		n.ExpectSpent(0, 250)
	})
}

func TestExitSeesTheSameRequestsForCarriedAndDirectPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, carrier, direct := n.openOfflinePhone(0), n.connectPhone(1, lossless), n.connectPhone(2, lossless)
		for round := range 2 {
			n.AdvanceToOffset(time.Second)
			direct.pay(fmt.Sprint(round), newOutput(9, 5))
			buyer.acceptReceipt(carrier.carry(buyer.signCode(fmt.Sprint(round), newOutput(9, 5), strings.Repeat("ab", saleIDSize)), StatusConfirmed, settleTimeout))
			time.Sleep(3 * slotLength)
		}
		observed := map[uint32][]string{}
		n.Update(func() {
			for _, request := range n.Requests {
				unsigned, _ := ledger.Transaction(request.Transactions).SplitSignatures()
				observed[request.Account] = append(observed[request.Account], fmt.Sprintf("%x %x %x %d", request.Submission.Encode()[0], unsigned[0], unsigned[2:len(unsigned)-len(ledger.OrderTag{})-len(ledger.OrderID{})], len(request.Transactions)))
			}
		})
		if len(observed) != 2 || len(observed[0]) != 4 || !slices.Equal(observed[0], observed[2]) {
			n.t.Errorf("requests by account are %v, expected 4 equal ones for accounts 0 and 2", observed)
		}
	})
}

func TestCodePaysOnceAndOnlyForItsSale(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		buyer, seller, other := n.openOfflinePhone(0), n.connectPhone(1, lossless), n.connectPhone(2, lossless)
		oldSale, _ := seller.NewSale(10)
		newSale, _ := seller.NewSale(10)
		oldCode := buyer.signCode("old", newOutput(1, 10), oldSale.ID)
		seller.carry(oldCode, StatusConfirmed, settleTimeout)
		if carried := other.carry(oldCode, StatusConfirmed, settleTimeout); carried.Recipient.GetIndex() != 1 || carried.SaleID != "" {
			n.t.Errorf("the second seller's record is %+v", carried)
		}
		for name, code := range map[string]string{
			"old sale": oldCode, "no sale": buyer.signCode("a", newOutput(1, 10), ""),
			"amount": buyer.signCode("b", newOutput(1, 9), newSale.ID), "recipient": buyer.signCode("c", newOutput(2, 10), newSale.ID),
		} {
			if _, err := seller.CarryForSale(newSale, code); !errors.Is(err, ErrWrongSale) {
				n.t.Errorf("%s: error is %v, expected ErrWrongSale", name, err)
			}
		}
		// The executed code, edited to name the new sale.
		payload, _ := textcode.Decode(PaymentCodePrefix, oldCode, 0)
		var oldID, newID []byte
		_, _ = fmt.Sscanf(oldSale.ID+" "+newSale.ID, "%x %x", &oldID, &newID)
		edited, err := seller.CarryForSale(newSale, textcode.Encode(PaymentCodePrefix, bytes.Replace(payload, oldID, newID, 1)))
		n.Require(err)
		seller.pay("own", newOutput(9, 1))
		seller.waitForStatus("own", StatusConfirmed, settleTimeout)
		time.Sleep(10 * slotLength)
		if edited, _ = seller.GetCarried(edited.ID); edited.Status != StatusUnconfirmed {
			n.t.Errorf("the edited code is %s", edited.Status)
		}
		n.Require(seller.DiscardCarried(edited.ID))
		if _, err := seller.start().GetCarried(edited.ID); !errors.Is(err, ErrUnknownPayment) {
			n.t.Errorf("a discarded code gave %v", err)
		}
		n.ExpectSpent(0, 10)
	})
}

func TestCodesExecuteInAnyOrderAndAnUnsubmittedOneBlocksNothing(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		buyer, seller := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		codes := []string{buyer.signCode("never", newOutput(1, 1), ""), buyer.signCode("second", newOutput(1, 2), ""), buyer.signCode("rejected", newOutput(1, openingBalance+1), "")}
		buyer.pay("direct", newOutput(1, 4))
		buyer.waitForStatus("direct", StatusConfirmed, settleTimeout)
		rejected := seller.carry(codes[2], StatusRejected, settleTimeout)
		buyer.acceptReceipt(seller.carry(codes[1], StatusConfirmed, settleTimeout))
		if payment := buyer.acceptReceipt(rejected); payment.Rows[0].Reason != ReasonInsufficientFunds || rejected.Reason != payment.Rows[0].Reason {
			n.t.Errorf("reasons are %q and %q", payment.Rows[0].Reason, rejected.Reason)
		}
		if payment, err := buyer.Cancel("never"); err != nil || payment.Status.IsFinal() {
			n.t.Fatalf("Cancel gave %s and error %v without a proof", payment.Status, err)
		}
		buyer.waitForStatus("never", StatusCancelled, settleTimeout)
		buyer.acceptReceipt(seller.carry(codes[0], StatusCancelled, settleTimeout))
		if n.ExpectSpent(0, 6); buyer.GetBalance().Amount != openingBalance-6 {
			n.t.Errorf("the buyer's balance is %+v", buyer.GetBalance())
		}
	})
}

func TestCodeIsVoidOnlyOnceItHasLeftTheWindow(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		var codes []string
		for number := range ledger.WindowSize + 1 {
			if codes = append(codes, buyer.signCode(fmt.Sprint(number), newOutput(1, 1), "")); number == 2 {
				buyer.acceptReceipt(seller.carry(codes[2], StatusConfirmed, settleTimeout)) // It raises the buyer's limit.
			}
		}
		buyer.acceptReceipt(seller.carry(codes[ledger.WindowSize], StatusConfirmed, settleTimeout))
		if void, _ := buyer.GetPayment("0"); !void.NeedsCode || void.Code != "" || !buyer.hasStatus("1", StatusSent) {
			n.t.Errorf("the oldest code is %+v, expected only that one to be void", void)
		}
		_, err := seller.Carry(codes[0])
		n.Require(err)
		buyer.acceptReceipt(seller.carry(codes[1], StatusConfirmed, settleTimeout))
		n.ExpectSpent(0, 3)
	})
}

func TestSellerCarriesSeveralBuyersBesideItsOwnPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller, codes := n.connectPhone(9, lossless), map[string]*testPhone{}
		seller.pay("list", buildShuffledList(250, 1000)...)
		for account := range uint32(3) {
			buyer := n.openOfflinePhone(account)
			for number := range 2 {
				code := buyer.signCode(fmt.Sprint(number), newOutput(9, 3), "")
				_, err := seller.Carry(code)
				n.Require(err)
				codes[code] = buyer
			}
		}
		seller.start().waitForStatus("list", StatusConfirmed, 12*slotLength)
		for code, buyer := range codes {
			buyer.acceptReceipt(seller.carry(code, StatusConfirmed, 0))
		}
		n.ExpectSpent(2, 6)
	})
}

func TestCodeAndTheSellersOwnPaymentLeaveInTheOrderOfTheirArrival(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(7 * time.Second)
		code := buyer.signCode("earlier", newOutput(1, 5), "")
		_, err := seller.Carry(code)
		n.Require(err)
		seller.pay("later", newOutput(2, 1))
		seller.carry(code, StatusConfirmed, slotLength)

		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(7 * time.Second)
		seller.pay("earlier", newOutput(2, 1))
		_, err = seller.Carry(buyer.signCode("later", newOutput(1, 5), ""))
		n.Require(err)
		seller.waitForStatus("earlier", StatusConfirmed, slotLength)
	})
}

func TestLateCarrierGetsTheOutcomeDespiteManyLaterTransactions(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, first := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		code := buyer.signCode("p", newOutput(1, 5), "")
		first.carry(code, StatusConfirmed, settleTimeout)
		n.executeCancels(0, 1, 40)
		buyer.acceptReceipt(n.connectPhone(2, lossless).carry(code, StatusConfirmed, recoveryTimeout))
	})
}

func TestCodesAndDirectPaymentsOfABusyPayerConfirmInOneSlot(t *testing.T) {
	runNetwork(t, 2, useShortDelays, func(n *testNetwork) {
		const roundCount, carrierCount = 3, 15
		payer, carriers, codes := n.connectPhone(0, lossless), []*testPhone{}, map[string]*testPhone{}
		for account := range uint32(roundCount * carrierCount) {
			carriers = append(carriers, n.connectPhone(account+1, lossless))
		}
		for round := range roundCount {
			n.AdvanceToOffset(7 * time.Second)
			for index, carrier := range carriers[round*carrierCount:][:carrierCount] {
				// Every other code is never carried, which defeats the payer's guess of the order.
				if code := payer.signCode(fmt.Sprint(round, index), newOutput(1, 1), ""); index%2 == 0 || round > 0 {
					_, err := carrier.Carry(code)
					n.Require(err)
					codes[code] = carrier
				}
			}
			payer.pay(fmt.Sprint(round), newOutput(1, 1))
			payer.waitForStatus(fmt.Sprint(round), StatusConfirmed, 9*time.Second)
		}
		time.Sleep(2 * time.Second)
		for code, carrier := range codes {
			payer.acceptReceipt(carrier.carry(code, StatusConfirmed, 0))
		}
	})
}

// raiseStake puts a roster change into the next block that adds 1 to the stake of member id.
func (n *testNetwork) raiseStake(id chain.ValidatorID) {
	n.Update(func() {
		member := n.Chain.Directory.Roster.Members[id]
		member.Stake++
		n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Epoch: n.Chain.Directory.Roster.Epoch, Upsert: []chain.Member{member}})
	})
}

func TestBuyerVerifiesAReceiptCodeAfterValidatorChanges(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		for range 2 {
			n.raiseStake(2)
			time.Sleep(3 * slotLength)
		}
		carried := seller.carry(buyer.signCode("p", newOutput(1, 5), ""), StatusConfirmed, settleTimeout)
		payload, _ := textcode.Decode(ReceiptCodePrefix, carried.ReceiptCode, 0)
		// The last bytes are the encrypted balance and its key, without which the outcome is still proven.
		for offset := 0; offset < len(payload)-140; offset += 9 {
			forged := slices.Clone(payload)
			forged[offset] ^= 1
			if payment, err := buyer.AcceptReceiptCode(textcode.Encode(ReceiptCodePrefix, forged)); err == nil && payment.Status != StatusConfirmed {
				n.t.Fatalf("a change at offset %d gave %+v", offset, payment)
			}
		}
		buyer.acceptReceipt(carried)
		next := seller.carry(buyer.start().signCode("next", newOutput(1, 5), ""), StatusConfirmed, settleTimeout)
		buyer.acceptReceipt(next)
		if len(next.ReceiptCode) > len(carried.ReceiptCode)/2 {
			n.t.Errorf("the receipts have %d and %d characters, expected the second without roster changes",
				len(carried.ReceiptCode), len(next.ReceiptCode))
		}
	})
}

func TestCarriedBalanceQueryIsReadableOnlyByItsOwner(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		owner, carrier := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		// The owner never sees this payment's receipt code.
		carrier.carry(owner.signCode("p", newOutput(1, 5), ""), StatusConfirmed, settleTimeout)
		for _, expected := range []uint64{openingBalance - 5, openingBalance + 95, openingBalance + 195} {
			code, err := owner.SignBalanceCode()
			n.Require(err)
			carried := carrier.carry(code, StatusConfirmed, settleTimeout)
			if _, err := carrier.AcceptReceiptCode(carried.ReceiptCode); !errors.Is(err, ErrInvalidProof) {
				n.t.Errorf("the carrier's wallet gave %v, expected ErrInvalidProof", err)
			}
			if owner.acceptReceipt(carried); owner.GetBalance().Amount != expected {
				n.t.Errorf("balance is %+v, expected %d", owner.GetBalance(), expected)
			}
			carrier.pay(fmt.Sprint(expected), newOutput(0, 100))
			carrier.waitForStatus(fmt.Sprint(expected), StatusConfirmed, settleTimeout)
		}
		owner.waitForStatus("p", StatusConfirmed, 0)
	})
}

func TestCodeThatIsAlsoSentDirectlyPaysOnce(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		buyer, seller := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		code := buyer.signCode("p", newOutput(1, 5), "")
		time.Sleep(3 * slotLength)
		n.ExpectSpent(0, 0)
		_, err := buyer.SendDirectly("p")
		n.Require(err)
		buyer.start().waitForStatus("p", StatusConfirmed, settleTimeout)
		buyer.acceptReceipt(seller.carry(code, StatusConfirmed, settleTimeout))
		n.ExpectSpent(0, 5)
	})
}

func TestCodeErrorsHaveDistinctKinds(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		buyer, restored := n.openOfflinePhone(0), n.newPhone(1, lossless)
		restored.config.Offline, restored.config.Credentials.Restored = true, true
		code, order := buyer.signCode("p", newOutput(1, 5), ""), Order{Key: "p", Outputs: []Output{newOutput(1, 5)}}
		getError := func(_ any, err error) error { return err }
		for index, pair := range [][2]error{
			{getError(buyer.Carry(code[:len(code)-1])), ErrInvalidCode},
			{getError(buyer.Carry(n.network.encodeCode(PaymentCodePrefix, []byte{0, 0, 0, 4}))), ErrInvalidCode},
			{getError(buyer.AcceptReceiptCode(code)), ErrInvalidCode},
			{getError(buyer.Carry(textcode.Encode(PaymentCodePrefix, []byte("other network")))), ErrWrongNetwork},
			{getError(buyer.SignCode(order, "not hexadecimal")), ErrInvalidPayment},
			{getError(buyer.SignCode(Order{Key: "list", Outputs: buildList(2, 1)}, "")), ErrInvalidPayment},
			{getError(buyer.SignCode(order, strings.Repeat("ab", saleIDSize))), ErrKeyReused},
			{getError(restored.start().SignCode(order, "")), ErrNotSynchronized},
			{buyer.DiscardCarried("unknown"), ErrUnknownPayment},
		} {
			if !errors.Is(pair[0], pair[1]) {
				n.t.Errorf("case %d: error is %v, expected %v", index, pair[0], pair[1])
			}
		}
	})
}

func FuzzCodes(f *testing.F) {
	wallet := openOfflineClient(f, newOfflineNetwork(f), new(MemoryStore))
	payment, err := wallet.SignCode(Order{Key: "p", Outputs: []Output{newOutput(1, 5)}}, "")
	requireNoError(f, err)
	payload, _ := textcode.Decode(PaymentCodePrefix, payment.Code, 0)
	f.Add(payload[networkTagSize:])
	f.Fuzz(func(t *testing.T, fields []byte) {
		network := wallet.wallet.config.Network
		for _, prefix := range []string{PaymentCodePrefix, BalanceCodePrefix} {
			if decoded, err := network.decodeRequestCode(network.encodeCode(prefix, fields)); err == nil && len(decoded.Data) > orderbook.PacketCapacity {
				t.Fatalf("a code of %d bytes was accepted", len(decoded.Data))
			}
		}
		for _, prefix := range []string{ReceiptCodePrefix, BalanceReplyPrefix} {
			if _, err := wallet.AcceptReceiptCode(network.encodeCode(prefix, fields)); err == nil {
				t.Fatal("a forged receipt code was accepted")
			}
		}
	})
}

// The buyer scans no receipt of the codes that follow. With a second uncarried one, it cannot infer their entries.
func TestReceiptOfAnExpiredCodeGivesANewCodeOrARemedy(t *testing.T) {
	for uncarriedCount, expected := range map[int]error{1: nil, 2: ErrNotSynchronized} {
		t.Run(fmt.Sprint(uncarriedCount), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
				code := buyer.signCode("late", newOutput(1, 5), "")
				buyer.executeLaterCodes(seller, uncarriedCount)
				payment, err := buyer.AcceptReceiptCode(seller.carry(code, StatusCancelled, time.Hour).ReceiptCode)
				if !errors.Is(err, expected) || err == nil && (payment.Code == "" || payment.Code == code) {
					n.t.Errorf("the receipt gives %+v and %v, expected a new code or %v", payment, err, expected)
				}
			})
		})
	}
}
