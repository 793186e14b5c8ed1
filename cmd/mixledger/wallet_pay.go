package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/storage/vfs"
	"github.com/bilvana/mixledger/internal/wallet"
)

// controlFlags belong to the commands that talk to a running wallet.
type controlFlags struct {
	walletFlag
	JSON bool `help:"Print the result as JSON."`
}

type waitFlag struct {
	Wait time.Duration `default:"90s" help:"How long to wait for the proof; 0 returns at once. The wallet carries on either way."`
}

type paymentFlags struct {
	controlFlags
	waitFlag
}

// followPayment sends command and prints the payment's progress. It returns nil only if the payment has reached the
// expected status in full, or if there was no wait.
func (f *paymentFlags) followPayment(ctx context.Context, command wallet.Command, expected client.Status) error {
	label := ""
	reply, err := wallet.FollowPayment(ctx, f.Directory, command, f.Wait, func(reply *wallet.Reply) {
		if summary := reply.SummarizePayment(); summary.Label != label && !f.JSON {
			if label == "" {
				fmt.Fprintf(standardOutput, "Payment %s: %s to %s\n", wallet.QuoteText(summary.Key), summary.FormatTotal(), summary.Recipients)
			}
			fmt.Fprintln(standardOutput, wallet.FormatNotice(summary.Notice))
			label = summary.Label
		}
	})
	if reply == nil {
		return err
	}
	summary := reply.SummarizePayment()
	if f.JSON {
		err = errors.Join(err, printJSON(summary.Payment))
	} else if len(summary.Rows) > 1 && summary.Status.IsFinal() {
		fmt.Fprint(standardOutput, reply.FormatRows(slices.DeleteFunc(slices.Clone(summary.Rows), func(row client.Row) bool { return row.Status == expected })))
	}
	isExpected := summary.IsSettled
	if expected != client.StatusConfirmed {
		isExpected = summary.Status == expected
	}
	switch {
	case summary.IsHeldList() && command.Action == wallet.ActionPayAll:
		return errors.Join(newStillHeldError(summary), err)
	case summary.IsHeldList():
		return errors.Join(fmt.Errorf("the held rows may have been paid; mixledger wallet status %[1]s lists them. Run mixledger wallet resolve %[1]s "+
			"with pay, which pays only accounts that no other copy has ever paid and holds the rest again; with dismiss; or, "+
			"if no other copy has paid any held row of this list, as in a new week, with pay-all", wallet.QuoteText(summary.Key)), err)
	case summary.IsHeldPayoutList():
		return errors.Join(fmt.Errorf("the held rows may have been paid without the payout; mixledger wallet status %[1]s lists them. Run mixledger "+
			"wallet resolve %[1]s with pay, which holds again each row that another copy may have paid from your own money; with dismiss; "+
			"or, if no held row was paid from your own money, with pay-all", wallet.QuoteText(summary.Key)), err)
	case summary.Status == client.StatusHeld:
		return errors.Join(newHeldError(summary.Key), err)
	case !summary.Status.IsFinal() && f.Wait > 0 && !summary.LeavesAt.IsZero():
		return errors.Join(fmt.Errorf("the payment leaves later; do not pay again or in cash. Send it now with mixledger wallet send %s", wallet.QuoteText(summary.Key)), err)
	case !summary.Status.IsFinal() && (f.Wait > 0 || err != nil):
		return errors.Join(fmt.Errorf("no proof yet, and the payment may still go through; do not pay again or in cash. Follow it with mixledger wallet status %s", wallet.QuoteText(summary.Key)), err)
	case summary.Status.IsFinal() && !isExpected:
		return errors.Join(fmt.Errorf("the payment is %s", strings.ToLower(summary.Label)), err)
	}
	return err
}

func newHeldError(key string) error {
	return fmt.Errorf("the payment may have been paid; ask the recipient, then run mixledger wallet resolve %s with pay or dismiss", wallet.QuoteText(key))
}

// newStillHeldError describes a list that pay-all has left held.
func newStillHeldError(summary wallet.Summary) error {
	cause := "another copy has paid meanwhile, or a transaction of another copy could not be read"
	if summary.List != nil && summary.List.Key != summary.Key {
		cause = fmt.Sprintf("another copy may have paid their accounts since the list %s began. While that list has open rows, "+
			"every earlier payment counts, so finish it first", wallet.QuoteText(summary.List.Key))
	}
	return fmt.Errorf("the held rows are not sent, because %s. mixledger wallet status %[2]s lists them. If they stay held, ask the "+
		"recipients, run mixledger wallet resolve %[2]s dismiss, and pay a file of the due rows with --repeat and a new --id",
		cause, wallet.QuoteText(summary.Key))
}

type paymentIDFlag struct {
	ID string `name:"id" help:"Idempotency key, such as an invoice number: repeating the command with it never pays twice. Default: random, and the command repeats no payment of the last hour."`
}

func (f *paymentIDFlag) getKey() string { return cmp.Or(f.ID, strings.ToLower(rand.Text()[:12])) }

type walletPayCommand struct {
	Recipient string `arg:"" help:"Account number, or a request as text, a file or a picture."`
	Amount    string `arg:"" optional:"" help:"Amount, such as 12.50."`
	Carry     bool   `xor:"method" help:"Print a code for another wallet to carry, and send nothing. Default for the request of a sale."`
	Direct    bool   `xor:"method" help:"Send the payment of a sale from this wallet."`
	paymentIDFlag
	codeFlags
	waitFlag
}

func (c *walletPayCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{})
	if err != nil {
		return err
	}
	recipient := c.Recipient
	// An account number is never a file name.
	if _, err := wallet.ParseRequest(reply.Currency, recipient); err != nil {
		if recipient, err = readCode(ctx, recipient); err != nil {
			return err
		}
	}
	order, err := wallet.ParseOrder(reply.Currency, recipient, c.Amount)
	if err != nil {
		return err
	}
	if order.SaleID != "" && c.ID != "" {
		return errors.New("the request names a sale, which is its id and is paid once; omit --id")
	}
	order.Key, order.HasRandomKey = c.getKey(), c.ID == "" && order.SaleID == ""
	order.IsCarried = c.Carry || order.IsCarried && !c.Direct
	if !order.IsCarried {
		flags := paymentFlags{c.controlFlags, c.waitFlag}
		return c.retryWhileReading(ctx, reply.Health.Connected, func() error { return flags.payOrder(ctx, order) })
	}
	err = c.retryWhileReading(ctx, reply.Health.Connected, func() (err error) {
		reply, err = wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionPay, Order: order})
		return err
	})
	if err != nil {
		return addOrderRemedy(order, err)
	}
	summary := reply.SummarizePayment()
	fmt.Fprint(os.Stderr, wallet.FormatPayment(summary))
	if summary.Status == client.StatusHeld {
		return errors.Join(c.printCode("", reply.Payment), fmt.Errorf("%w; after pay, repeat this command for the code", newHeldError(summary.Key)))
	}
	if summary.Status.IsFinal() && !summary.IsSettled {
		return errors.Join(c.printCode("", reply.Payment), fmt.Errorf("the payment is %s", strings.ToLower(summary.Label)))
	}
	if summary.CancelRequested && !summary.Status.IsFinal() {
		return errors.Join(c.printCode("", reply.Payment), fmt.Errorf("the payment is being cancelled, and has no code; it may still go through. "+
			"Follow it with mixledger wallet status %s", wallet.QuoteText(summary.Key)))
	}
	if summary.NeedsCode {
		return errors.Join(c.printCode("", reply.Payment), errors.New("the payment has no code yet; check the balance, and repeat this command"))
	}
	if summary.Code == "" && !summary.Status.IsFinal() {
		return errors.Join(c.printCode("", reply.Payment), fmt.Errorf("the payment has no code, because this wallet sends it; do not pay again or in cash. "+
			"Follow it with mixledger wallet status %s", wallet.QuoteText(summary.Key)))
	}
	return c.printCode(reply.Payment.Code, reply.Payment)
}

// retryWhileReading repeats pay while a connected wallet reads its account.
func (c *walletPayCommand) retryWhileReading(ctx context.Context, isConnected bool, pay func() error) error {
	const pollInterval = 200 * time.Millisecond
	for deadline := time.Now().Add(c.Wait); ; {
		err := pay()
		if !isConnected || wallet.GetErrorKind(err) != wallet.GetErrorKind(client.ErrNotSynchronized) || time.Now().After(deadline) {
			return err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return err
		}
	}
}

func (f *paymentFlags) payOrder(ctx context.Context, order wallet.Order) error {
	command := wallet.Command{Action: wallet.ActionPay, Key: order.GetKey(), Order: order}
	return addOrderRemedy(order, f.followPayment(ctx, command, client.StatusConfirmed))
}

// addOrderRemedy is addRemedy, except for a failed write, and for a retry, whose command has no --id.
func addOrderRemedy(order wallet.Order, err error) error {
	if wallet.GetErrorKind(err) == wallet.GetErrorKind(client.ErrStorage) {
		return fmt.Errorf("%w. The payment may be stored and may still go through; do not pay again or in cash. Restart the "+
			"wallet, and see mixledger wallet status %s", err, wallet.QuoteText(order.GetKey()))
	}
	if order.IsRetry() && wallet.GetErrorKind(err) == wallet.KindRepeatedList {
		return fmt.Errorf("%w; pass the file to pay-list --corrects ID, with the payment that first paid it, to pay "+
			"only the other accounts, or pass --repeat to pay all rows of the retry", err)
	}
	return addRemedy(err)
}

// remedies names the flag or command that answers an error.
var remedies = map[wallet.ErrorKind]string{
	wallet.KindRepeatedPayment: "see mixledger wallet status, and pass a new --id to pay again",
	wallet.KindRepeatedList: "pass pay-list --corrects ID, with the payment that first paid this file, to pay only the other " +
		"accounts, or --repeat to pay everyone again, with a new --id if one was paid in the last hour",
	wallet.KindSaleClosed: "pass it to mixledger wallet collect --further-buyer to take it",
	wallet.KindWrongSale:  "mixledger wallet scan sends it if need be, and prints its status and receipt",
}

func addRemedy(err error) error {
	if remedy := remedies[wallet.GetErrorKind(err)]; remedy != "" {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return err
}

type repeatFlag struct {
	Repeat bool `xor:"repeat" help:"Pay although this wallet has paid the same accounts. If it did in the last hour, pay-list also needs a new --id."`
}

type walletPayListCommand struct {
	listFlags
	Payout   string `placeholder:"NAME" help:"Name of an approved payout. The ledger then skips accounts that anyone has paid under it."`
	Corrects string `xor:"repeat" placeholder:"ID" help:"The payment that first paid this file. Pay only the accounts that have got nothing, by default under that payment's payout."`
	Total    string `placeholder:"'AMOUNT CODE'" help:"The total that you intend to pay, such as '225.50 USD'. Required if the file has text outside its table."`
	repeatFlag
	paymentIDFlag
	paymentFlags
}

func (c *walletPayListCommand) Run(ctx context.Context) error {
	if c.Corrects != "" && c.ID != "" {
		return errors.New("--corrects derives the payment's id and pays no account twice; omit --id")
	}
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{})
	if err != nil {
		return err
	}
	list, err := c.readValidList(reply.Currency)
	if err != nil {
		return err
	}
	printUninterpreted(list)
	if err := list.ValidateWithTotal(reply.Currency, c.Total); errors.Is(err, payout.ErrTotalNeeded) {
		return fmt.Errorf("%w: --total 'AMOUNT CODE'", err)
	} else if err != nil {
		return err
	}
	if err := wallet.CheckListSize(len(list.Rows)); err != nil {
		return err
	}
	order := wallet.Order{Key: c.getKey(), Outputs: list.ListOutputs(), IsList: true, Payout: c.Payout, IsRepeat: c.Repeat}
	order.MayBeRerun, order.Corrects = c.ID == "", c.Corrects
	if c.Corrects == "" {
		return c.payOrder(ctx, order)
	}
	command := wallet.Command{Action: wallet.ActionPrepareCorrection, Order: order}
	reply, err = wallet.SendCommand(ctx, c.Directory, command)
	if err != nil {
		return err
	}
	return errors.Join(c.payOrder(ctx, reply.Order), wallet.NewUndecidedError(reply.Undecided))
}

// paymentArguments belong to the commands that change one payment.
type paymentArguments struct {
	ID string `arg:"" help:"Payment id."`
	paymentFlags
}

type walletCancelCommand struct {
	ID    string `arg:"" help:"Payment id."`
	Carry bool   `help:"Print a code for another wallet to carry. Pass its answer to mixledger wallet scan."`
	codeFlags
	waitFlag
}

func (c *walletCancelCommand) Run(ctx context.Context) error {
	if !c.Carry {
		flags := paymentFlags{c.controlFlags, c.waitFlag}
		return flags.followPayment(ctx, wallet.Command{Action: wallet.ActionCancel, Key: c.ID}, client.StatusCancelled)
	}
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionSignCancelCode, Key: c.ID})
	if wallet.GetErrorKind(err) == wallet.GetErrorKind(client.ErrAlreadyFinal) {
		// The standard output is for the code.
		if reply, err = wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionGetPayment, Key: c.ID}); err == nil {
			err = fmt.Errorf("the payment is final, and has no code: %s", wallet.FormatNotice(reply.SummarizePayment().Notice))
		}
	}
	if err != nil {
		return err
	}
	return c.printCode(reply.Code, map[string]string{"code": reply.Code})
}

type walletSendCommand struct{ paymentArguments }

func (c *walletSendCommand) Run(ctx context.Context) error {
	return c.followPayment(ctx, wallet.Command{Action: wallet.ActionSend, Key: c.ID}, client.StatusConfirmed)
}

type walletRetryCommand struct {
	paymentArguments
	Payout string `placeholder:"NAME" help:"The payout's name, if it was mistyped. Default: the payment's payout."`
	repeatFlag
}

func (c *walletRetryCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionPrepareRetry, Key: c.ID, Text: c.Payout})
	if err != nil {
		return err
	}
	reply.Order.IsRepeat = c.Repeat
	return c.payOrder(ctx, reply.Order)
}

type walletResolveCommand struct {
	paymentArguments
	Decision string `arg:"" enum:"pay,pay-all,dismiss" help:"pay if the recipient does not have the money, and otherwise dismiss. In a list, pay skips every account that another copy has ever paid, and pay-all pays those again."`
}

func (c *walletResolveCommand) Run(ctx context.Context) error {
	switch c.Decision {
	case "pay":
		return c.followPayment(ctx, wallet.Command{Action: wallet.ActionPayAgain, Key: c.ID}, client.StatusConfirmed)
	case "pay-all":
		return c.followPayment(ctx, wallet.Command{Action: wallet.ActionPayAll, Key: c.ID}, client.StatusConfirmed)
	}
	return c.followPayment(ctx, wallet.Command{Action: wallet.ActionDismiss, Key: c.ID}, client.StatusDismissed)
}

type walletBalanceCommand struct {
	Carry bool `help:"Print a code for another wallet to carry, and send nothing. Pass its answer to mixledger wallet scan."`
	codeFlags
	waitFlag
}

func (c *walletBalanceCommand) Run(ctx context.Context) error {
	if c.Carry {
		reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionSignBalanceCode})
		if err != nil {
			return err
		}
		return c.printCode(reply.Code, map[string]string{"code": reply.Code})
	}
	var first *wallet.Reply
	reply, err := wallet.WaitForReply(ctx, c.Directory, wallet.Command{Action: wallet.ActionRefresh}, c.Wait, func(reply *wallet.Reply) bool {
		first = cmp.Or(first, reply)
		return reply.HasAnswered(first) || reply.IsOffline
	})
	if err != nil {
		return err
	}
	switch {
	case c.Wait <= 0 || reply.HasAnswered(first):
	case reply.IsOffline:
		err = errors.New("the wallet is offline, so the balance shown is the last verified one; pass --carry to ask through another wallet")
	case reply.Balance.QueryDelayed:
		err = errors.New("the check is delayed after an outage, and the balance shown is the last verified one; repeat the command to send it at once")
	default:
		err = errors.New("no answer yet; the wallet keeps asking, and the balance shown is the last verified one")
	}
	if c.JSON {
		return errors.Join(err, printJSON(map[string]any{"account": reply.Account, "currency": reply.Currency, "balance": reply.Balance, "incoming": reply.Incoming}))
	}
	fmt.Fprint(standardOutput, reply.FormatBalance(), reply.FormatIncoming())
	return err
}

type walletStatusCommand struct {
	ID string `arg:"" optional:"" help:"Payment id, to show its rows."`
	controlFlags
}

func (c *walletStatusCommand) Run(ctx context.Context) error {
	command := wallet.Command{Action: wallet.ActionGetPayment, Key: c.ID}
	if c.ID == "" && c.JSON {
		command.Action = wallet.ActionGetSnapshot
	} else if c.ID == "" {
		command.Action = wallet.ActionFormatStatus
	}
	reply, err := wallet.SendCommand(ctx, c.Directory, command)
	switch {
	case err != nil:
		return err
	case c.JSON && c.ID == "":
		return printJSON(reply.Snapshot)
	case c.JSON:
		return printJSON(reply.Payment)
	case c.ID == "":
		fmt.Fprint(standardOutput, reply.Text)
	default:
		summary := reply.SummarizePayment()
		fmt.Fprintf(standardOutput, "%s\n%s", wallet.FormatNotice(summary.Notice), reply.FormatRows(summary.Rows))
		if summary.ShowsCode {
			fmt.Fprintln(standardOutput, summary.Code)
		}
	}
	return nil
}

type walletReceiptCommand struct {
	ID   string `arg:"" help:"Payment id."`
	File string `arg:"" help:"Receipt file to create. A list of several transactions adds FILE.2, FILE.3 and so on."`
	walletFlag
}

func (c *walletReceiptCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionExportReceipts, Key: c.ID})
	if err != nil {
		return err
	}
	stalePath := fmt.Sprintf("%s.%d", c.File, len(reply.Receipts)+1)
	if _, err := os.Lstat(stalePath); err == nil {
		return fmt.Errorf("%s exists, and would pass for a part of this receipt; choose another file", stalePath)
	}
	for index, receipt := range reply.Receipts {
		path := c.File
		if index > 0 {
			path = fmt.Sprintf("%s.%d", c.File, index+1)
		}
		if err := vfs.ReplaceSameFormat(path, receipt, len("MXLRCPT")); err != nil {
			return err
		}
		fmt.Fprintln(standardOutput, "Wrote", path)
	}
	return nil
}
