package localnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

const (
	demoValidatorCount = 6
	demoPhoneCount     = 30
	demoAmount         = 1250
	demoTimeout        = 3 * time.Minute
	demoPollInterval   = 100 * time.Millisecond

	// The payer and the recipient are accounts 0 and 1. From firstBackgroundPayer on, phones pay too;
	// those in between send only cover.
	payerAccount, recipientAccount = 0, 1
	firstIdleAccount               = 2
	firstBackgroundPayer           = 20
)

type demo struct {
	output   io.Writer
	start    time.Time
	cluster  *devnet.Cluster
	currency amount.Currency
	phones   []*client.Client
}

// RunDemo starts a network in a temporary directory, makes one payment, verifies it on the payer's
// and the recipient's phone, and removes everything. An empty executable selects the running program.
func RunDemo(ctx context.Context, executable string, output io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, demoTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "mixledger-demo-")
	if err != nil {
		return err
	}
	d := &demo{output: output, start: time.Now()}
	defer func() {
		if err = errors.Join(err, os.RemoveAll(directory)); errors.Is(err, context.Canceled) {
			err = errors.New("interrupted; the network is stopped and its files are removed")
		} else if err == nil {
			d.printStep("Stopped the network and removed its files. Try `mixledger localnet` next.")
		}
	}()
	d.printStep("Starting %d validator processes: three mix layers that also run consensus.", demoValidatorCount)
	d.cluster, err = devnet.Launch(ctx, devnet.LaunchOptions{
		Executable: executable, Directory: directory,
		ValidatorCount: demoValidatorCount, AccountCount: demoPhoneCount, InitialBalance: initialBalance,
	})
	if err != nil {
		return err
	}
	defer d.cluster.Stop()
	defer d.closePhones()
	d.currency = amount.GetCurrency(d.cluster.Genesis)
	for _, step := range []func(context.Context) error{d.cluster.WaitUntilReady, d.connectPhones, d.makePayment, d.verifyReceipt} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	d.printTraffic()
	return nil
}

func (d *demo) printStep(format string, arguments ...any) {
	printLine(d.output, "%5.1f s  %s", time.Since(d.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demo) waitUntil(ctx context.Context, description string, isDone func() bool) error {
	for !isDone() {
		if err := d.cluster.TakeCrash(); err != nil {
			return err
		}
		if !process.SleepUntil(ctx, time.Now().Add(demoPollInterval)) {
			return fmt.Errorf("wait for %s: %w", description, ctx.Err())
		}
	}
	return nil
}

func (d *demo) connectPhones(ctx context.Context) error {
	genesisData, err := os.ReadFile(d.cluster.GenesisPath)
	if err != nil {
		return err
	}
	network, err := client.NewNetwork(genesisData)
	if err != nil {
		return err
	}
	for account := range uint32(demoPhoneCount) {
		credentials, err := d.cluster.Network.IssueCredentials(account)
		if err != nil {
			return err
		}
		phone, err := client.Open(client.Config{Network: network, Credentials: credentials, Store: &client.MemoryStore{}})
		if err != nil {
			return err
		}
		d.phones = append(d.phones, phone)
	}
	for _, phone := range d.phones {
		if err := d.waitUntil(ctx, "the phones to connect", func() bool { return phone.GetHealth().Ready && phone.GetHealth().Height > 0 }); err != nil {
			return err
		}
	}
	d.printStep("%d phones are connected. Each sends one onion every %v, whether or not it pays.", demoPhoneCount, d.cluster.Genesis.Parameters.BlockInterval)
	return nil
}

func (d *demo) closePhones() {
	for _, phone := range d.phones {
		_ = phone.Close() // the stores are in memory, so nothing can be lost
	}
}

func (d *demo) makePayment(ctx context.Context) error {
	const key = "demo"
	for account := firstBackgroundPayer; account < demoPhoneCount; account++ {
		order := client.Order{Key: key, Outputs: []client.Output{{Recipient: client.AccountFromIndex(uint32(account - 1)), Amount: uint64(account)}}}
		if _, err := d.phones[account].Pay(order); err != nil {
			return err
		}
	}
	payer, offered := d.phones[payerAccount], time.Now()
	payment, err := payer.Pay(client.Order{Key: key, Outputs: []client.Output{{Recipient: client.AccountFromIndex(recipientAccount), Amount: demoAmount}}})
	if err != nil {
		return err
	}
	d.printStep("Account %s pays %s to account %s. The payment waits for the phone's next onion.",
		ledger.FormatAccount(payerAccount), d.currency.Format(demoAmount), ledger.FormatAccount(recipientAccount))
	err = d.waitUntil(ctx, "the payment's outcome", func() bool {
		previous := payment.Status
		payment, _ = payer.GetPayment(key) // the key is in the history, since Pay succeeded
		if payment.Status != previous && payment.Status == client.StatusSent {
			d.printStep("Sent: transaction %.16s crosses the three mix layers.", payment.Rows[0].TransactionID)
		}
		return payment.Status.IsFinal()
	})
	if err != nil {
		return err
	}
	if payment.Status != client.StatusConfirmed {
		return fmt.Errorf("the payment is %s (%s), expected %s", payment.Status, payment.Rows[0].Reason, client.StatusConfirmed)
	}
	balance := payer.GetBalance()
	d.printStep("Confirmed after %.1f s. The phone verified the certificate of block %d and the proof of its balance, %s.",
		time.Since(offered).Seconds(), balance.Height, d.currency.Format(balance.Amount))
	return nil
}

func (d *demo) verifyReceipt(ctx context.Context) error {
	recipient := d.phones[recipientAccount]
	if err := recipient.RequestIncoming(); err != nil {
		return err
	}
	d.printStep("The recipient asks for its incoming payments, also inside its next onion.")
	if err := d.waitUntil(ctx, "the recipient's proof", func() bool { return len(recipient.ListIncoming()) > 0 }); err != nil {
		return err
	}
	incoming := recipient.ListIncoming()[0]
	if incoming.Sender.GetIndex() != payerAccount || incoming.Amount != demoAmount {
		return fmt.Errorf("the recipient verified %+v, expected %d from account %d", incoming, demoAmount, payerAccount)
	}
	d.printStep("The recipient verified %s from account %s in block %d. Its balance is %s.", d.currency.Format(incoming.Amount),
		incoming.Sender, incoming.Height, d.currency.Format(recipient.GetBalance().Amount))
	return nil
}

func (d *demo) printTraffic() {
	countPackets := func(account int) uint64 { return d.phones[account].GetHealth().Usage.PacketsSent }
	idleCounts := []uint64{}
	for account := firstIdleAccount; account < firstIdleAccount+8; account++ {
		idleCounts = append(idleCounts, countPackets(account))
	}
	d.printStep("Onions sent, random loops included: payer %d, recipient %d, idle phones %v.", countPackets(payerAccount), countPackets(recipientAccount), idleCounts)
}
