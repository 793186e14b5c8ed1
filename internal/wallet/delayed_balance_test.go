package wallet

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// requestAcrossOutage opens account 1, calls RequestIncoming at the start of an hour without a link, and reconnects.
// With isNew the wallet has had no connection before.
func requestAcrossOutage(t *testing.T, n *phonenet.Network, isNew bool) *Session {
	config, sockets, isOffline := buildPhoneConfig(n, 1), []*phonenet.Socket(nil), isNew
	config.Credentials.Restored = isNew // as after FinishEnrolment
	config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
		socket := n.OpenSocket(phonenet.Lossless, receive)
		n.Update(func() { socket.IsOffline, sockets = isOffline, append(sockets, socket) })
		return socket, nil
	}
	setOffline := func(value bool) {
		n.Update(func() {
			isOffline = value
			for _, socket := range sockets {
				socket.IsOffline = value
			}
		})
	}
	session := openSession(t, config, false)
	if !isNew {
		n.WaitUntil("the balance is read", time.Hour, func() bool { return !session.Client.GetBalance().QueryPending })
		setOffline(true)
	}
	n.Require(session.Client.RequestIncoming())
	time.Sleep(time.Hour)
	setOffline(false)
	n.WaitUntil("the wallet is connected", 10*time.Minute, func() bool { return session.Client.GetHealth().Connected })
	time.Sleep(3 * phonenet.SlotLength)
	return session
}

// delayTrialCount makes a test independent of the random delay, which ends within two minutes in one trial of 30.
const delayTrialCount = 5

func TestDelayedRequestDoesNotBlockTheRefreshAfterASale(t *testing.T) {
	phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
		for trial := range delayTrialCount {
			s := &testShop{Network: n, t: t, seller: requestAcrossOutage(t, n, false)}
			sale := must(s.seller.CreateSale(5))
			sale = s.collectCode(sale, s.signCode(0, trial, sale, ""))
			// The page repeats the call. If the delay has just ended, the first one finds an older query in progress.
			for end := time.Now().Add(6 * phonenet.SlotLength); time.Now().Before(end); time.Sleep(2 * time.Second) {
				must(s.seller.RefreshAfterSales([]Sale{sale}))
			}
			if total := must(s.seller.RefreshAfterSales([]Sale{sale})); total != 0 {
				t.Fatalf("the balance lacks %d from a paid sale after 6 slots", total)
			}
			n.Require(s.seller.Close())
		}
	})
}

func TestFirstBalanceRequestIsNotDelayed(t *testing.T) {
	phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
		buyer := openSession(t, buildPhoneConfig(n, 0), false)
		payDirectly(n, buyer, "funding", ledger.Output{Recipient: 1, Amount: 5})
		n.Require(buyer.Close())
		for range delayTrialCount {
			session := requestAcrossOutage(t, n, true)
			time.Sleep(6 * phonenet.SlotLength)
			if balance := session.Client.GetBalance(); balance.Known && balance.QueryDelayed {
				t.Fatal("the request is delayed, although the wallet has queried its account at the reconnection")
			}
			n.Require(session.Close())
		}
	})
}
