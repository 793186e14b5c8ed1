package wallet

import (
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// openWithPartlyHeldList returns an offline session in which the start of list is signed and lost, and its later rows
// are held because of another copy's payment.
func openWithPartlyHeldList(t *testing.T, n *phonenet.Network, config client.Config, list Order) *Session {
	var socket *phonenet.Socket
	config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
		socket = n.OpenSocket(phonenet.Lossless, receive)
		return socket, nil
	}
	payer, purchase := openSession(t, config, false), ledger.Output{Recipient: 1, Amount: 5}
	// The uncarried code keeps the other copy's payment from taking the start's sequence number.
	must(payer.Pay(Order{Key: "uncarried", Outputs: []ledger.Output{purchase}, IsCarried: true}))
	must(payer.Pay(list))
	n.WaitUntil("the list is checked", time.Hour, func() bool { return payer.Client.GetBalance().Known })
	n.Update(func() { socket.IsOffline = true })
	n.WaitUntil("the start is signed", time.Hour, func() bool {
		return must(payer.Client.GetPayment(list.Key)).Rows[0].TransactionID != ""
	})
	requireNoError(t, payer.Client.Close())

	otherCopy := openSession(t, buildPhoneConfig(n, 0), false)
	payDirectly(n, otherCopy, "purchase", purchase)
	payer = openSession(t, config, true)
	for code := must(payer.Client.SignBalanceCode()); code != ""; {
		id := must(otherCopy.Client.Carry(code)).ID
		getReply := func() string { return must(otherCopy.Client.GetCarried(id)).ReceiptCode }
		n.WaitUntil("the query is answered", time.Hour, func() bool { return getReply() != "" })
		code = must(payer.Scan(getReply())).NextQuery
	}
	requireNoError(t, otherCopy.Client.Close())
	return payer
}

func TestPartlyHeldListWithItsCorrectionAndRetryPaysEachRowOnce(t *testing.T) {
	const firstRecipient, rowCount = 10, 130
	var recipients []uint32
	for index := range uint32(rowCount + 1) {
		recipients = append(recipients, firstRecipient+index)
	}
	for name, isCancelled := range map[string]bool{"refused start": false, "cancelled start": true} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, run := buildPhoneConfig(n, 0), &randomRun{T: t, network: n}
				payer := openWithPartlyHeldList(t, n, config, buildListOrder("list", recipients[:rowCount]...))
				for _, action := range []Action{ActionPayAgain, ActionDismiss} {
					_, err := payer.executeCommand(Command{Action: action, Key: "list"})
					requireKind(t, err, "partly_held")
				}
				_, err := payer.PrepareRetry("list", "")
				requireKind(t, err, KindNothingToRetry)
				correction := must(payer.Pay(must(prepareCorrection(payer, buildListOrder("fix", recipients...)))))
				if isCancelled {
					must(payer.Cancel("list"))
				}
				requireNoError(t, payer.Client.Close())

				payer = openSession(t, config, false)
				payHeldRows := func(key string) {
					run.waitWhileInProgress(payer, key)
					must(payer.executeCommand(Command{Action: ActionPayAgain, Key: key}))
					run.waitWhileInProgress(payer, key)
				}
				payHeldRows("list")
				payHeldRows(correction.Key)
				if isCancelled {
					payHeldRows(must(payer.Pay(must(payer.PrepareRetry("list", "")))).Key)
				}
				expected := run.readBalance(firstRecipient-1) + correction.Rows[0].Amount
				for _, recipient := range recipients {
					if balance := run.readBalance(recipient); balance != expected {
						t.Fatalf("account %d has balance %d, expected %d", recipient, balance, expected)
					}
				}
			})
		})
	}
}
