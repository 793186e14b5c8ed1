package inprocess

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// slowBlocksFS makes each read of the block log take as long as decoding a very large block.
type slowBlocksFS struct {
	vfs.FS
	isSlow *atomic.Bool
}

func (s slowBlocksFS) OpenReadOnly(name string) (vfs.File, error) {
	if s.isSlow.Load() && strings.HasPrefix(name, "blocks-") {
		time.Sleep(300 * time.Millisecond)
	}
	return s.FS.OpenReadOnly(name)
}

// The blocks of the seller's page take far longer than an exit waits for a guard, and the only exit is everybody's guard.
func TestSlowBlockReadsDelayOnlyTheirOwnPage(t *testing.T) {
	const onlyExitIndex, paymentCount = 2, 10
	Run(t, 3, func(t *testing.T, n *Network) {
		var isSlow atomic.Bool
		n.relaunchWithEnvironment(onlyExitIndex, func(environment *node.Environment) {
			environment.WrapDataDirectory = func(data vfs.FS) vfs.FS { return slowBlocksFS{data, &isSlow} }
		})
		phones := n.openPhones(3)
		seller, buyer, checker := phones[0], phones[1], phones[2]
		for index := range paymentCount {
			n.ConfirmPayment(buyer, fmt.Sprint("order-", index), 0, 1)
		}
		n.QueryBalance(checker)
		requireWithinSlots := func(description string, maxSlotCount int, condition func() bool) {
			t.Helper()
			startedAt := time.Now()
			n.WaitUntil(description, condition)
			if elapsed := time.Since(startedAt); elapsed > time.Duration(maxSlotCount)*n.Genesis.Parameters.BlockInterval {
				t.Fatalf("%s took %v, expected at most %d slots", description, elapsed, maxSlotCount)
			}
		}
		isSlow.Store(true)
		n.sleepUntilSlot(2)
		time.Sleep(n.Genesis.Parameters.BlockInterval / 2)
		n.RequireNoError(seller.RequestIncoming())
		n.RequireNoError(checker.RequestBalance())
		_, err := buyer.Pay(client.Order{Key: "last", Outputs: []client.Output{{Recipient: client.AccountFromIndex(3), Amount: 1}}})
		n.RequireNoError(err)
		requireWithinSlots("the payment", 1, func() bool {
			payment, err := buyer.GetPayment("last")
			return err == nil && payment.Status == client.StatusConfirmed
		})
		requireWithinSlots("the balance", 1, func() bool { return !checker.GetBalance().QueryPending })
		requireWithinSlots("the first page", 4, func() bool { return len(seller.ListIncoming()) > 0 })
		n.WaitUntil("all pages", func() bool { return len(seller.ListIncoming()) == paymentCount })
	})
}
