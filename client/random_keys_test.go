package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// countCredits returns how often the ledger has paid each row for account 0.
func (n *testNetwork) countCredits() map[ledger.Output]int {
	counts := make(map[ledger.Output]int)
	for _, transaction := range n.ListExecuted(0) {
		for index, output := range transaction.Outputs {
			if transaction.Outcomes[index] == ledger.OutcomeConfirmed {
				counts[output]++
			}
		}
	}
	return counts
}

// Copies take turns, and enter again under another key the lists that the ledger has paid. The amount identifies a list.
// No row may be paid twice, and every list must become final or held.
func TestRandomListsWithRandomKeys(t *testing.T) { runListsWithRandomKeys(t, 30, *randomSeedCount) }

func TestRandomListsWithRandomKeysBeyond64Transactions(t *testing.T) {
	runListsWithRandomKeys(t, 250, max(1, *randomSeedCount/8))
}

func runListsWithRandomKeys(t *testing.T, operationCount int, seedCount uint64) {
	for seed := *randomFirstSeed; seed < *randomFirstSeed+seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				random, phone := rand.New(rand.NewPCG(seed, 0)), n.connectPhone(0, lossless)
				backups := []Store{phone.copyStore()}
				for step := range operationCount {
					key, amount := fmt.Sprint(step), uint64(1+random.IntN(step+1))
					hasAmount := func(payment Payment) bool { return payment.Rows[0].Amount == amount }
					switch operation := random.IntN(10); {
					case operation < 5:
						isPaid := n.countCredits()[ledger.Output{Recipient: 10, Amount: amount}] > 0
						if !isPaid || slices.ContainsFunc(phone.ListPayments(), hasAmount) {
							amount = uint64(1 + step)
						}
						_, err := phone.Pay(Order{Key: key, Outputs: buildList(2, amount), HasRandomKey: true})
						n.Require(err)
					case operation < 7: // The unused sequence number lets an older copy's transaction execute.
						_, err := phone.SignCode(Order{Key: key, Outputs: []Output{newOutput(1, uint64(operationCount)+1)}, IsKeyNew: true}, "")
						n.Require(err)
					case operation < 8:
						backups = append(backups, phone.copyStore())
						phone.start()
					case operation < 9:
						n.Require(phone.Close())
						backups, phone.Client = append(backups, phone.copyStore()), nil
						time.Sleep(2 * slotLength)
						phone.restoreOnline(backups[random.IntN(len(backups))])
					}
					time.Sleep(time.Duration(random.IntN(4)) * slotLength / 2)
				}
				n.WaitUntil("every list is final or held", time.Hour, func() bool {
					return !slices.ContainsFunc(phone.ListPayments(), func(payment Payment) bool {
						return len(payment.Rows) > 1 && !payment.Status.IsFinal() && payment.Status != StatusHeld
					})
				})
				for row, count := range n.countCredits() {
					if count > 1 {
						n.t.Errorf("%+v is paid %d times", row, count)
					}
				}
			})
		})
	}
}
