package wallet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

func signSaleCode(buyer *Session, sale Sale) client.Payment {
	return must(buyer.Pay(must(ParseOrder(testCurrency, sale.Request, ""))))
}

// signUntaggedCode pays 5 for sale as an earlier release does, with a tag that does not name the sale.
func signUntaggedCode(buyer *Session, sale Sale) client.Payment {
	order := client.Order{Key: "old-" + sale.ID, Outputs: []client.Output{{Recipient: client.AccountFromIndex(1), Amount: 5}}}
	return must(buyer.Client.SignCode(order, sale.ID))
}

func collectAndWait(n *inprocess.Network, seller *Session, sale Sale, code string) Sale {
	must(seller.Collect(sale.ID, code))
	n.WaitUntil("the outcome of the sale", func() bool { return !must(seller.GetSale(sale.ID)).IsOpen() })
	return must(seller.GetSale(sale.ID))
}

func waitForIncomingCount(n *inprocess.Network, seller *Session, expectedCount int) {
	n.WaitUntil("the incoming payments", func() bool {
		n.RequireNoError(seller.Client.RequestIncoming())
		return len(seller.Client.ListIncoming()) == expectedCount
	})
}

// openSeller returns account 1 with the network's time, and a later block than any sale that it creates first.
func openSeller(t *testing.T, n *inprocess.Network, historyLimit int) *Session {
	config := n.GetPhoneConfig(1)
	config.HistoryLimit = historyLimit
	seller := openSession(t, config, false)
	n.QueryBalance(seller.Client.(*client.Client))
	return seller
}

// pruneSales makes every finished sale leave the history.
func pruneSales(seller *Session) {
	for range maxFinishedSales + 2 {
		must(seller.CloseSale(must(seller.CreateSale(1)).ID, ""))
	}
}

func requireNoGoodsAreDue(t *testing.T, seller *Session, sale Sale) {
	t.Helper()
	notice := seller.GetOverview().DescribeSale(sale)
	if sale.IsPaid || notice.Label != "Already paid" || strings.Contains(notice.Detail, "Give its goods") {
		t.Errorf("IsPaid is %t and the notice %+v, expected a sale without new money", sale.IsPaid, notice)
	}
}

// The buyer sends the code of one sale with their own signal, and the seller accepts that arrival for another.
func TestAcceptedArrivalDoesNotAlsoPayTheSaleOfItsCode(t *testing.T) {
	for _, isSamePayment := range []bool{false, true} {
		t.Run(fmt.Sprint("same payment ", isSamePayment), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, 0)
				first, second := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				n.QueryBalance(buyer.Client.(*client.Client))
				payment := signUntaggedCode(buyer, second)
				if isSamePayment {
					waitForOutcome(n, buyer, must(buyer.SendDirectly(payment.Key)).Key)
				} else {
					n.ConfirmPayment(buyer.Client.(*client.Client), "direct", 1, 5)
				}
				waitForIncomingCount(n, seller, 1)
				must(seller.CloseSale(first.ID, ledger.FormatAccount(0)))
				if second = collectAndWait(n, seller, second, payment.Code); isSamePayment {
					requireNoGoodsAreDue(t, seller, second)
				} else if !second.IsPaid {
					t.Errorf("the sale is %+v, expected it paid by its own code", second)
				}
			})
		})
	}
}

// A copy of the buyer's wallet signs an order that is paid again, for a new sale.
func TestRepeatedOrderDoesNotPayAnotherSale(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		order := client.Order{Key: "bread", Outputs: []client.Output{{Recipient: client.AccountFromIndex(1), Amount: 5}}}
		n.ConfirmPayment(n.OpenPhone(0), order.Key, 1, 5)
		config := n.GetPhoneConfig(0)
		config.Store = new(client.MemoryStore)
		backup, seller := openSession(t, config, true), openSeller(t, n, 0)
		signSaleCode(backup, must(seller.CreateSale(1))) // This takes the used sequence number.
		sale := must(seller.CreateSale(5))
		code := must(backup.Client.SignCode(order, sale.ID)).Code
		requireNoGoodsAreDue(t, seller, collectAndWait(n, seller, sale, code))
	})
}

func TestPaymentOfASaleThatLeftTheHistoryPaysNoOther(t *testing.T) {
	t.Parallel()
	type shop struct {
		*inprocess.Network
		buyer, seller *Session
	}
	acceptArrival := func(s shop, sale Sale) {
		s.ConfirmPayment(s.buyer.Client.(*client.Client), "direct", 1, 5)
		waitForIncomingCount(s.Network, s.seller, 1)
		must(s.seller.CloseSale(sale.ID, ledger.FormatAccount(0)))
	}
	collectCode := func(s shop, sale Sale) Sale {
		return collectAndWait(s.Network, s.seller, sale, signSaleCode(s.buyer, sale).Code)
	}
	const historyLimit = 2
	for name, payAndForget := range map[string]func(shop, Sale){
		"accepted": acceptArrival,
		"accepted and pruned": func(s shop, sale Sale) {
			acceptArrival(s, sale)
			pruneSales(s.seller)
		},
		"carried": func(s shop, sale Sale) { collectCode(s, sale) },
		"carried and discarded": func(s shop, sale Sale) {
			s.RequireNoError(s.seller.DiscardCarried(collectCode(s, sale).Carried.ID))
		},
		"carried and pruned with its sale": func(s shop, sale Sale) {
			collectCode(s, sale)
			pruneSales(s.seller)
		},
		"carried and pruned": func(s shop, sale Sale) {
			collectCode(s, sale)
			for range historyLimit {
				other := must(s.buyer.Pay(Order{
					Key: fmt.Sprint(len(s.buyer.Client.ListPayments())), IsCarried: true,
					Outputs: []ledger.Output{{Recipient: 2, Amount: 1}},
				}))
				id := must(s.seller.Carry(other.Code)).Carried.ID
				s.WaitUntil("the other code", func() bool { return must(s.seller.Client.GetCarried(id)).Status.IsFinal() })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, historyLimit)
				open, paid := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				n.QueryBalance(buyer.Client.(*client.Client))
				payAndForget(shop{n, buyer, seller}, paid)
				waitForIncomingCount(n, seller, 1)
				_, err := seller.CloseSale(open.ID, ledger.FormatAccount(0))
				requireKind(t, err, KindNoArrival)

				n.ConfirmPayment(buyer.Client.(*client.Client), "later", 1, 5)
				waitForIncomingCount(n, seller, 2)
				if sale, err := seller.CloseSale(open.ID, ledger.FormatAccount(0)); !sale.IsPaid || sale.Accepted.Index != 1 {
					t.Error(errors.Join(fmt.Errorf("the sale is %+v, expected it paid by the later payment", sale), err))
				}
			})
		})
	}
}

// The sale of the code stays open until the accepted payment and the sale that accepted it are both due for pruning.
func TestAcceptedArrivalDoesNotPayTheSaleOfItsCodeMuchLater(t *testing.T) {
	for _, laterSaleCount := range []int{0, maxFinishedSales + 2} {
		t.Run(fmt.Sprint(laterSaleCount), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, 1)
				first, second := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				n.QueryBalance(buyer.Client.(*client.Client))
				payment := signUntaggedCode(buyer, second)
				waitForOutcome(n, buyer, must(buyer.SendDirectly(payment.Key)).Key)
				waitForIncomingCount(n, seller, 1)
				must(seller.CloseSale(first.ID, ledger.FormatAccount(0)))
				n.ConfirmPayment(n.OpenPhone(2), "later", 1, 1)
				n.WaitUntil("the later payment", func() bool {
					n.RequireNoError(seller.Client.RequestIncoming())
					return seller.Client.ListIncoming()[0].Index == 1
				})
				for range laterSaleCount {
					must(seller.CloseSale(must(seller.CreateSale(1)).ID, ""))
				}
				requireNoGoodsAreDue(t, seller, collectAndWait(n, seller, second, payment.Code))
			})
		})
	}
}

// Release 0.2.0 stored an incoming payment without the sequence number that ties it to its code.
func TestPaymentOfASaleFromBeforeTheUpgradePaysNoOther(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		t.Run(fmt.Sprint("upgraded ", isUpgraded), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(1)
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSession(t, config, false)
				n.QueryBalance(seller.Client.(*client.Client))
				open, paid := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				n.QueryBalance(buyer.Client.(*client.Client))
				collectAndWait(n, seller, paid, signSaleCode(buyer, paid).Code)
				waitForIncomingCount(n, seller, 1)
				incoming := seller.Client.ListIncoming()[0]
				if isUpgraded {
					requireNoError(t, seller.updateState(func(state *localState) {
						state.Sales[0] = saleRecord{ID: open.ID, Amount: open.Amount, CreatedAt: open.CreatedAt}
					}))
				}
				requireNoError(t, seller.Client.Close())
				if isUpgraded {
					record := fmt.Appendf([]byte{1}, `[{"index":0,"sender":0,"amount":5,"height":%d}]`, incoming.Height)
					requireNoError(t, config.Store.Commit(map[string][]byte{"incoming": record}))
				}
				_, err := openSession(t, config, true).CloseSale(open.ID, ledger.FormatAccount(0))
				requireKind(t, err, KindNoArrival)
			})
		})
	}
}

// The seller discards the code of a further buyer, and the first buyer's paid code then leaves the history.
func TestPaidSaleDoesNotReopenAfterAFurtherCodeIsDiscarded(t *testing.T) {
	for _, hasFurtherBuyer := range []bool{false, true} {
		t.Run(fmt.Sprint("further buyer ", hasFurtherBuyer), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, 1)
				sale := must(seller.CreateSale(5))
				code := signSaleCode(buyer, sale).Code
				collectAndWait(n, seller, sale, code)
				if hasFurtherBuyer {
					furtherCode := signSaleCode(openSession(t, n.GetPhoneConfig(2), true), sale).Code
					further := must(seller.CollectFromFurtherBuyer(furtherCode))
					requireNoError(t, seller.DiscardCarried(further.Carried.ID))
				}
				later := must(seller.CreateSale(1))
				collectAndWait(n, seller, later, signSaleCode(buyer, later).Code)
				if result := must(seller.Carry(code)); result.Sale != nil {
					n.WaitUntil("the outcome", func() bool { return !must(seller.GetSale(sale.ID)).IsOpen() })
					t.Errorf("the spent code gave the sale %+v, expected none", must(seller.GetSale(sale.ID)))
				}
			})
		})
	}
}

// Two buyers pay one request. The first code leaves the history before the second, and its buyer shows it again.
func TestPrunedCodeDoesNotPayItsSaleAgain(t *testing.T) {
	for _, historyLimit := range []int{client.DefaultHistoryLimit, 1} {
		t.Run(fmt.Sprint("history limit ", historyLimit), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, historyLimit)
				sale := must(seller.CreateSale(5))
				code := signSaleCode(buyer, sale).Code
				collectAndWait(n, seller, sale, code)
				furtherCode := signSaleCode(openSession(t, n.GetPhoneConfig(2), true), sale).Code
				must(seller.CollectFromFurtherBuyer(furtherCode))
				isFinished := func() bool { return !slices.ContainsFunc(seller.ListSales(), Sale.IsOpen) }
				n.WaitUntil("the further outcome", isFinished)
				if repeated, err := seller.CollectFromFurtherBuyer(code); err == nil && !repeated.IsRescanned {
					n.WaitUntil("the repeated outcome", isFinished)
					t.Errorf("the spent code gave the sales %+v, expected no new one", seller.ListSales())
				}
			})
		})
	}
}

// The seller discards the paid code while a further buyer's code is open, and then that one.
func TestPaidSaleDoesNotReopenAfterItsCodeIsPruned(t *testing.T) {
	for _, isPaid := range []bool{false, true} {
		t.Run(fmt.Sprint("paid ", isPaid), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, 0)
				sale := must(seller.CreateSale(5))
				furtherCode := signSaleCode(openSession(t, n.GetPhoneConfig(2), true), sale).Code
				if isPaid {
					paid := collectAndWait(n, seller, sale, signSaleCode(buyer, sale).Code)
					must(seller.CollectFromFurtherBuyer(furtherCode))
					requireNoError(t, seller.DiscardCarried(paid.Carried.ID))
				}
				further := must(seller.CollectFromFurtherBuyer(furtherCode))
				requireNoError(t, seller.DiscardCarried(further.Carried.ID))
				if isOpen := slices.ContainsFunc(seller.ListSales(), Sale.IsOpen); isOpen == isPaid {
					t.Errorf("the sales are %+v, expected an open one only if none was paid", seller.ListSales())
				}
			})
		})
	}
}

// limitedStore fails each commit of the wallet's own state while isFailing is set.
type limitedStore struct {
	client.Store
	isFailing bool
}

func (s *limitedStore) Commit(changes map[string][]byte) error {
	if changes[stateRecord] != nil && s.isFailing {
		return errors.New("the disk is full")
	}
	return s.Store.Commit(changes)
}

// The client stores a code, and the commit after that one fails. Later codes then exceed the history's limit.
func TestFailedCommitDoesNotLetACodePayItsSaleAgain(t *testing.T) {
	for _, isFailing := range []bool{false, true} {
		t.Run(fmt.Sprint("failing ", isFailing), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config, store := n.GetPhoneConfig(1), &limitedStore{Store: new(client.MemoryStore)}
				config.Store, config.HistoryLimit = store, 1
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSession(t, config, false)
				sale := must(seller.CreateSale(5))
				code := signSaleCode(buyer, sale).Code
				store.isFailing = isFailing
				_, _ = seller.Collect(sale.ID, code) // The code is carried with either result.
				store.isFailing = false
				n.WaitUntil("the payment", func() bool { return must(seller.GetSale(sale.ID)).IsPaid })
				later := must(seller.CreateSale(1))
				collectAndWait(n, seller, later, signSaleCode(buyer, later).Code)
				if result := must(seller.Carry(code)); result.Sale != nil {
					t.Errorf("the spent code gave the sale %+v, expected none", result.Sale)
				}
			})
		})
	}
}

func TestSaleOfVersion1StaysOnlyWithItsCode(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		config := n.GetPhoneConfig(1)
		buyer, seller := openSession(t, n.GetPhoneConfig(0), true), openSession(t, config, true)
		collected := must(seller.CreateSale(5))
		must(seller.Collect(collected.ID, signSaleCode(buyer, collected).Code))
		requireNoError(t, seller.Client.Close())
		const format = `{"sales":[{"id":"pruned","code_digest":"A"},{"id":%q,"code_digest":"B"},{"id":"open"}]}`
		requireNoError(t, config.Store.Commit(map[string][]byte{stateRecord: fmt.Appendf(nil, format, collected.ID)}))
		sales := openSession(t, config, true).ListSales()
		if len(sales) != 2 || sales[0].Carried == nil || sales[1].ID != "open" {
			t.Errorf("the sales are %+v, expected the collected and the open one", sales)
		}
	})
}

// A backup's code is void, and the buyer then sends the same order directly.
func TestSaleWithAVoidCodeAcceptsTheDirectPayment(t *testing.T) {
	for _, isScanned := range []bool{false, true} {
		t.Run(fmt.Sprint("scanned ", isScanned), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				original, config := n.OpenPhone(0), n.GetPhoneConfig(0)
				n.ConfirmPayment(original, "earlier", 2, 1)
				requireNoError(t, original.Close())
				config.Store = new(client.MemoryStore)
				backup, seller := openSession(t, config, true), openSeller(t, n, 0)
				sale := must(seller.CreateSale(5))
				payment := signSaleCode(backup, sale)
				if isScanned && collectAndWait(n, seller, sale, payment.Code).Carried.Reason != client.ReasonCodeVoid {
					t.Fatal("the code is not void")
				}
				paidCode := payAfterRestore(t, n, sale)
				waitForIncomingCount(n, seller, 1)
				sale = must(seller.GetSale(sale.ID))
				notice := seller.GetOverview().DescribeSale(sale)
				if notice.Label != "Arrived" || !must(seller.WatchSale(sale)) {
					t.Fatalf("the notice is %+v, expected a watched sale with an arrival", notice)
				}
				must(seller.CloseSale(sale.ID, ledger.FormatAccount(0)))
				must(seller.Collect(sale.ID, paidCode))
				if sales := seller.ListSales(); len(sales) != 1 || !sales[0].IsPaid {
					t.Errorf("the sales are %+v, expected one paid sale", sales)
				}
			})
		})
	}
}

// The oldest sale gets its code after a direct payment for an open one, and then leaves the history.
func TestPrunedSaleHidesNoEarlierArrival(t *testing.T) {
	for _, isPruned := range []bool{false, true} {
		t.Run(fmt.Sprint("pruned ", isPruned), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, 0)
				oldest, open := must(seller.CreateSale(5)), must(seller.CreateSale(5))
				n.QueryBalance(buyer.Client.(*client.Client))
				n.ConfirmPayment(n.OpenPhone(2), "direct", 1, 5)
				collectAndWait(n, seller, oldest, signSaleCode(buyer, oldest).Code)
				if isPruned {
					pruneSales(seller)
				}
				waitForIncomingCount(n, seller, 2)
				if arrivals := must(seller.GetSale(open.ID)).Arrivals; len(arrivals) != 1 || arrivals[0].Index != 0 {
					t.Errorf("the arrivals are %+v, expected the direct payment", arrivals)
				}
			})
		})
	}
}

// The list of incoming payments is out of date, and still has the payment of a code that the wallet has discarded.
func TestPaymentOfADiscardedCodeIsNoArrival(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openSession(t, n.GetPhoneConfig(0), false), openSeller(t, n, 1)
		open, first, second := must(seller.CreateSale(5)), must(seller.CreateSale(5)), must(seller.CreateSale(1))
		n.QueryBalance(buyer.Client.(*client.Client))
		collectAndWait(n, seller, first, signSaleCode(buyer, first).Code)
		waitForIncomingCount(n, seller, 1)
		n.WaitUntil("the end of the query", func() bool { return !seller.Client.GetBalance().QueryPending })
		collectAndWait(n, seller, second, signSaleCode(buyer, second).Code)
		pruneSales(seller)
		codes, incoming := seller.Client.ListCarried(), seller.Client.ListIncoming()
		if len(codes) != 1 || codes[0].SaleID != second.ID || incoming[0].Index != 0 {
			t.Fatalf("the wallet has %+v and %+v, expected the second code and the first payment", codes, incoming)
		}
		_, err := seller.CloseSale(open.ID, ledger.FormatAccount(0))
		requireKind(t, err, KindNoArrival)
	})
}

func TestFurtherBuyerWithAVoidCodeCanPayDirectly(t *testing.T) {
	for _, isFurther := range []bool{false, true} {
		t.Run(fmt.Sprint("further ", isFurther), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				original, config := n.OpenPhone(0), n.GetPhoneConfig(0)
				n.ConfirmPayment(original, "earlier", 2, 1)
				requireNoError(t, original.Close())
				config.Store = new(client.MemoryStore)
				backup, seller := openSession(t, config, true), openSeller(t, n, 0)
				sale, expectedCount := must(seller.CreateSale(5)), 1
				if isFurther {
					collectAndWait(n, seller, sale, signSaleCode(openSession(t, n.GetPhoneConfig(2), true), sale).Code)
					expectedCount++
				}
				payment := signSaleCode(backup, sale)
				id := must(seller.CollectFromFurtherBuyer(payment.Code)).ID
				n.WaitUntil("the outcome of the code", func() bool { return !must(seller.GetSale(id)).IsOpen() })
				paidCode := payAfterRestore(t, n, sale)
				waitForIncomingCount(n, seller, expectedCount)
				_, err := seller.CloseSale(id, ledger.FormatAccount(0))
				requireNoError(t, err)
				isRescanned := must(seller.CollectFromFurtherBuyer(paidCode)).IsRescanned
				sales := seller.ListSales()
				if !isRescanned || len(sales) != expectedCount || !sales[0].IsPaid || !sales[len(sales)-1].IsPaid {
					t.Errorf("the sales are %+v, expected %d paid ones and a rescanned code", sales, expectedCount)
				}
			})
		})
	}
}

// payAfterRestore restores account 0, as the user of a replaced wallet must, pays sale directly, and returns the code.
func payAfterRestore(t *testing.T, n *inprocess.Network, sale Sale) string {
	config := n.GetPhoneConfig(0)
	config.Credentials.Restored = true
	restored := openSession(t, config, false)
	n.QueryBalance(restored.Client.(*client.Client))
	payment := signSaleCode(restored, sale)
	waitForOutcome(n, restored, must(restored.SendDirectly(payment.Key)).Key)
	return payment.Code
}
