package wallet

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// clientNetworks holds a client.Network for each simulated one, so that its phones verify each block once.
var clientNetworks sync.Map

func getClientNetwork(n *phonenet.Network) *client.Network {
	network, _ := clientNetworks.LoadOrStore(n.Chain.CachedScheme, must(client.NewNetwork(n.GenesisFile)))
	return network.(*client.Network)
}

func buildPhoneConfig(n *phonenet.Network, account uint32) client.Config {
	credentials := client.NewCredentials()
	credentials.Account, credentials.Enrolled, credentials.AccountSeed = account, true, phonenet.GetAccountSeed(account)
	credentials.Token = must(phonenet.GetIssuer().IssueUnblinded(credentials.GetDevicePublicKey()))
	return client.Config{
		Network: getClientNetwork(n), Credentials: credentials, Store: new(client.MemoryStore),
		Listen: func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
			return n.OpenSocket(phonenet.Lossless, receive), nil
		},
	}
}

func waitForIncoming(n *phonenet.Network, session *Session, expectedCount int) {
	height := session.Client.GetBalance().Height
	n.Require(session.Client.RequestIncoming())
	n.WaitUntil("the incoming payments are read", 5*time.Minute, func() bool {
		balance := session.Client.GetBalance()
		return balance.Height >= height && !balance.QueryPending && len(session.Client.ListIncoming()) == expectedCount
	})
}

func payDirectly(n *phonenet.Network, buyer *Session, key string, output ledger.Output) {
	must(buyer.Pay(Order{Key: key, Outputs: []ledger.Output{output}}))
	n.WaitUntil("the payment is confirmed", 5*time.Minute, func() bool {
		return must(buyer.Client.GetPayment(key)).Status == client.StatusConfirmed
	})
}

// Validators accept a block that repeats the slot of its parent. The seller's reopening loses that header.
func TestCarriedPaymentIsNoArrivalOfAnotherSale(t *testing.T) {
	for name, slotError := range map[string]uint64{"control": 0, "repeated slot": math.MaxUint64} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config := buildPhoneConfig(n, 1)
				buyer, seller := openSession(t, buildPhoneConfig(n, 0), true), openSession(t, config, false)
				time.Sleep(2 * phonenet.SlotLength)
				waitForIncoming(n, seller, 0)
				paid, unpaid := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				time.Sleep(2 * phonenet.SlotLength)
				n.Update(func() { n.SlotError = slotError })
				must(seller.Collect(paid.ID, must(buyer.Pay(must(ParseOrder(testCurrency, paid.Request, "")))).Code))
				n.WaitUntil("the sale is paid", time.Minute, func() bool {
					return must(seller.GetSale(paid.ID)).IsPaid
				})
				n.Require(seller.Client.Close())
				n.Update(func() { n.SlotError = 0 })
				time.Sleep(3 * phonenet.SlotLength)
				seller = openSession(t, config, false)
				waitForIncoming(n, seller, 1)
				if arrivals := must(seller.GetSale(unpaid.ID)).Arrivals; len(arrivals) > 0 {
					t.Errorf("the second sale has the arrivals %+v, expected none", arrivals)
				}
			})
		})
	}
}

// The seller's entry has no recent header, and gives the time of its last one.
func TestOldPaymentIsNoArrivalWhateverTimeTheEntryGives(t *testing.T) {
	const offlineDuration = 5 * time.Minute
	for name, skew := range map[string]time.Duration{"control": 0, "past time": -offlineDuration} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, output := buildPhoneConfig(n, 1), ledger.Output{Recipient: 1, Amount: 5}
				seller := openSession(t, config, false)
				waitForIncoming(n, seller, 0)
				n.Require(seller.Client.Close())
				entry := n.Validators[0]
				n.Update(func() { entry.IsPartitioned = true })
				time.Sleep(4 * phonenet.SlotLength)
				contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Account: 2}
				contents.Outputs = []ledger.Output{output}
				seed := phonenet.GetAccountSeed(2)
				signed := must(contents.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:])))
				n.Update(func() { n.Pool.Add(must(n.State.Check(signed))) })
				time.Sleep(offlineDuration - 4*phonenet.SlotLength)

				n.Update(func() { entry.PhoneClockSkew = skew })
				seller = openSession(t, config, false)
				n.WaitUntil("the seller is connected", time.Minute, func() bool {
					return seller.Client.GetHealth().Connected
				})
				sale := must(seller.CreateSale(5))

				n.Require(seller.Client.Close())
				n.Update(func() { entry.PhoneClockSkew, entry.IsPartitioned = 0, false })
				time.Sleep(2 * phonenet.SlotLength)
				seller = openSession(t, config, false)
				waitForIncoming(n, seller, 1)
				payDirectly(n, openSession(t, buildPhoneConfig(n, 0), false), "new", output)
				waitForIncoming(n, seller, 2)
				checkArrivals := func(state string) {
					arrivals := must(seller.GetSale(sale.ID)).Arrivals
					if len(arrivals) != 1 || arrivals[0].Index != 1 {
						t.Errorf("%s, the sale has the arrivals %+v, expected only that with index 1", state, arrivals)
					}
				}
				checkArrivals("online")
				n.Require(seller.Client.Close())
				time.Sleep(2 * offlineDuration)
				seller = openSession(t, config, true)
				checkArrivals("offline")
			})
		})
	}
}

// The seller's entry gives an old header and its time, and a carrier returns a balance code minutes late. The old
// payment is then close to the block that proves it, and the offline wallet has no network time.
func TestOldPaymentIsNoArrivalWithALateProof(t *testing.T) {
	for name, hasPastTime := range map[string]bool{"control": false, "past time": true} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 2, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, faulty, honest := buildPhoneConfig(n, 1), n.Validators[0], n.Validators[1]
				seller := openSession(t, config, false)
				waitForIncoming(n, seller, 0)
				code := must(seller.Client.SignBalanceCode())
				n.Require(seller.Client.Close())
				partitionTime := time.Now()
				n.Update(func() { faulty.IsDead = true })
				time.Sleep(6 * phonenet.SlotLength)
				buyer := openSession(t, buildPhoneConfig(n, 0), false)
				payDirectly(n, buyer, "old", ledger.Output{Recipient: 1, Amount: 5})
				carried := must(buyer.Client.Carry(code))
				n.WaitUntil("the balance code has a reply", 5*time.Minute, func() bool {
					carried = must(buyer.Client.GetCarried(carried.ID))
					return carried.ReceiptCode != ""
				})
				n.Require(buyer.Client.Close())
				time.Sleep(5 * time.Minute)

				n.Update(func() {
					faulty.IsDead, faulty.IsPartitioned, honest.IsDead = false, true, true
					if hasPastTime {
						faulty.PhoneClockSkew = time.Until(partitionTime)
					}
				})
				seller = openSession(t, config, false)
				n.WaitUntil("the seller is connected", time.Minute, func() bool {
					return seller.Client.GetHealth().Connected
				})
				sale := must(seller.CreateSale(5))
				n.Require(seller.Client.Close())
				n.Update(func() { faulty.PhoneClockSkew, faulty.IsPartitioned, honest.IsDead = 0, false, false })
				time.Sleep(10 * phonenet.SlotLength)

				seller = openSession(t, config, false)
				n.Require(seller.Client.RequestIncoming())
				must(seller.Client.AcceptReceiptCode(carried.ReceiptCode))
				n.WaitUntil("the payment is read", 5*time.Minute, func() bool {
					return len(seller.Client.ListIncoming()) == 1
				})
				n.Require(seller.Client.Close())
				if arrivals := must(openSession(t, config, true).GetSale(sale.ID)).Arrivals; len(arrivals) > 0 {
					t.Errorf("the sale has the arrivals %+v, expected none", arrivals)
				}
			})
		})
	}
}

// The seller has no proof before the sale, its entry gives an old header, and the old payment comes with a late proof.
// A wallet that reads it offline has no newer header either.
func TestOldPaymentIsNotCalledNewWithoutAnEarlierProof(t *testing.T) {
	for name, c := range map[string]struct {
		hasPastTime, readsOffline bool
		phoneSkew                 time.Duration
		expectedLabel             string
	}{
		"control":                             {false, false, 0, "Open"},
		"past time":                           {true, false, 0, "Open"},
		"past time and a slow phone":          {true, false, -time.Hour, "Open"},
		"offline control":                     {false, true, 0, "Open"},
		"offline, past time":                  {true, true, 0, "May be old"},
		"offline, past time and a slow phone": {true, true, -time.Hour, "Arrived"},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 2, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, faulty, honest := buildPhoneConfig(n, 1), n.Validators[0], n.Validators[1]
				config.WallClock = func() time.Time { return time.Now().Add(c.phoneSkew) }
				seller := openSession(t, config, true)
				if c.readsOffline {
					n.Require(seller.Client.RequestIncoming())
				}
				code := cmp.Or(must(seller.Client.SignHistoryCode()), must(seller.Client.SignBalanceCode()))
				n.Require(seller.Client.Close())
				partitionTime := time.Now()
				n.Update(func() { faulty.IsDead = true })
				time.Sleep(6 * phonenet.SlotLength)
				buyer := openSession(t, buildPhoneConfig(n, 0), false)
				payDirectly(n, buyer, "old", ledger.Output{Recipient: 1, Amount: 5})
				carried := must(buyer.Client.Carry(code))
				n.WaitUntil("the balance code has a reply", 5*time.Minute, func() bool {
					carried = must(buyer.Client.GetCarried(carried.ID))
					return carried.ReceiptCode != ""
				})
				n.Require(buyer.Client.Close())
				time.Sleep(5 * time.Minute)

				n.Update(func() {
					faulty.IsDead, faulty.IsPartitioned, honest.IsDead = false, true, true
					if c.hasPastTime {
						faulty.PhoneClockSkew = time.Until(partitionTime)
					}
				})
				seller = openSession(t, config, false)
				n.WaitUntil("the seller is connected", time.Minute, func() bool {
					return seller.Client.GetHealth().Connected
				})
				sale := must(seller.CreateSale(5))
				n.Require(seller.updateState(func(state *localState) {
					state.Sales[0].PhoneTime = state.Sales[0].PhoneTime.Add(c.phoneSkew)
				}))
				n.Require(seller.Client.Close())
				n.Update(func() { faulty.PhoneClockSkew, faulty.IsPartitioned, honest.IsDead = 0, false, false })
				time.Sleep(10 * phonenet.SlotLength)

				seller = openSession(t, config, c.readsOffline)
				n.Require(seller.Client.RequestIncoming())
				must(seller.Client.AcceptReceiptCode(carried.ReceiptCode))
				n.WaitUntil("the payment is read", 5*time.Minute, func() bool {
					return len(seller.Client.ListIncoming()) == 1
				})
				n.Require(seller.Client.Close())
				seller = openSession(t, config, true)
				sale = must(seller.GetSale(sale.ID))
				if label := seller.GetOverview().DescribeSale(sale).Label; label != c.expectedLabel || sale.IsPaid {
					t.Errorf("the sale has the label %q, expected %q and no payment", label, c.expectedLabel)
				}
				text, paidAt := seller.GetOverview().FormatSale(sale), seller.Client.ListIncoming()[0].EarliestTime
				isQualified := strings.Contains(text, "cannot prove") && strings.Contains(text, ", "+FormatTime(paidAt))
				if c.expectedLabel != "Open" && !isQualified {
					t.Errorf("the sale reads %q, expected that the age is unproven and the time %v", text, paidAt)
				}
			})
		})
	}
}

func TestFastPhoneClockHidesNoArrival(t *testing.T) {
	start := time.Unix(1e9, 0)
	record := saleRecord{CreatedAt: start, HasEntryTime: true, PhoneTime: start.Add(time.Hour), Height: 7}
	paidAt, readAt := start.Add(time.Second), record.PhoneTime.Add(time.Second)
	older := client.IncomingPayment{
		Height: 7, EarliestTime: paidAt, Time: paidAt, NextBlockTime: paidAt, ReadAt: readAt, ReadBlockTime: paidAt,
	}
	newer := older
	newer.Index, newer.Height = 1, 8
	arrivals := record.listArrivals([]untakenPayment{{IncomingPayment: newer}, {IncomingPayment: older}}, 0, maxListedArrivals)
	if len(arrivals) != 1 || arrivals[0].Index != 1 || !arrivals[0].PredatesSale {
		t.Errorf("the arrivals are %+v, expected that with index 1, with PredatesSale", arrivals)
	}
}
