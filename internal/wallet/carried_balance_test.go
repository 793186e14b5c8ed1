package wallet

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestCarriedQueryGivesANewBalanceAfterAnUnfinishedOne(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		const paymentCount = 12 // The page beside a statement holds fewer, and the next one the rest.
		owner, output := openSession(s.t, buildPhoneConfig(s.Network, 2), true), ledger.Output{Recipient: 2, Amount: 1}
		carryQuery := func(code string) ScanResult {
			id := must(s.seller.Carry(code)).Carried.ID
			s.WaitUntil("the query has an answer", time.Minute, func() bool { return must(s.seller.Client.GetCarried(id)).Status.IsFinal() })
			return must(owner.Scan(must(s.seller.Client.GetCarried(id)).ReceiptCode))
		}
		for index := range paymentCount - 1 {
			payDirectly(s.Network, s.buyer, fmt.Sprint(index), output)
		}
		if carryQuery(must(owner.SignQueryCode())).NextQuery == "" {
			s.t.Fatal("the first answer has the whole history")
		}
		payDirectly(s.Network, s.buyer, "last", output)
		result := carryQuery(must(owner.SignQueryCode()))
		if amount := owner.Client.GetBalance().Amount; amount != phonenet.OpeningBalance+paymentCount || result.HasOldBalance {
			s.t.Fatalf("the second check gives the balance %d", amount)
		}
		if result = carryQuery(result.NextQuery); !result.HasOldBalance || len(owner.Client.ListIncoming()) != paymentCount {
			s.t.Errorf("the next page gives %+v and %d payments", result, len(owner.Client.ListIncoming()))
		}
		// An answer under another view key is what a rotation causes.
		_, err := s.buyer.Scan(s.seller.Client.ListCarried()[0].ReceiptCode)
		if err == nil || !strings.Contains(FormatError(err), "with a new code") {
			s.t.Errorf("an unreadable answer has the error %v, expected the advice to repeat the check", err)
		}
	})
}

func TestCarriedQueryWithoutSignalListsIncomingPaymentsAndLeavesNoQuery(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		config := buildPhoneConfig(s.Network, 2)
		var socket *phonenet.Socket
		config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
			socket = s.OpenSocket(phonenet.Lossless, receive)
			s.Update(func() { socket.IsOffline = true })
			return socket, nil
		}
		owner := openSession(s.t, config, false)
		payDirectly(s.Network, s.buyer, "gift", ledger.Output{Recipient: 2, Amount: 7})
		for code := must(owner.SignQueryCode()); code != ""; {
			id := must(s.seller.Scan(code)).Carried.ID
			s.WaitUntil("the query has an answer", time.Minute, func() bool { return must(s.seller.Client.GetCarried(id)).Status.IsFinal() })
			code = must(owner.Scan(must(s.seller.Client.GetCarried(id)).ReceiptCode)).NextQuery
		}
		if incoming := owner.Client.ListIncoming(); len(incoming) != 1 || incoming[0].Amount != 7 {
			s.t.Fatalf("the incoming payments are %+v, expected one of 7", incoming)
		}

		// A check that nobody carries must not name the account when the signal returns.
		must(owner.SignQueryCode())
		before := owner.Client.GetBalance()
		s.Update(func() { socket.IsOffline = false })
		s.WaitUntil("the connection", time.Hour, func() bool { return owner.Client.GetHealth().Ready })
		if time.Sleep(10 * time.Minute); before.QueryPending || owner.Client.GetBalance() != before {
			s.t.Errorf("the balance changed from %+v to %+v, expected no query", before, owner.Client.GetBalance())
		}
	})
}
