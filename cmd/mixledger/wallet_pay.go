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
		isUnremarkable := func(row client.Row) bool { return row.Status == expected && !row.IsDropped }
		fmt.Fprint(standardOutput, reply.FormatRows(slices.DeleteFunc(slices.Clone(summary.Rows), isUnremarkable)))
	}
	isExpected := summary.IsSettled
	if expected != client.StatusConfirmed {
		isExpected = summary.Status == expected || summary.Status == client.StatusDismissed
	}
	switch {
	case summary.ShowsCode && f.Wait > 0:
		return errors.Join(fmt.Errorf("the payment is a code; mixledger wallet status %[1]s prints it, and wallet send %[1]s sends it", wallet.QuoteText(summary.Key)), err)
	case summary.Status == client.StatusHeld:
		return errors.Join(newHeldError(summary.Key), err)
	case summary.IsAbandoned && reply.Health.IsReplaced:
		return errors.Join(client.ErrReplaced, err)
	case wallet.CheckForgotten(summary.Payment) != nil:
		return errors.Join(wallet.CheckForgotten(summary.Payment), err)
	case command.Order.HasDefaultName && summary.EarlierCount > 0 && !command.Order.ContinuesLatestList:
		return errors.Join(fmt.Errorf("an earlier list named %s paid %d of these rows, which got nothing now. If this file is a new list, pay "+
			"the rows that mixledger wallet status %[1]s calls already paid, under a new --id", wallet.QuoteText(summary.Key), summary.EarlierCount), err)
	case !summary.Status.IsFinal() && f.Wait > 0 && !summary.LeavesAt.IsZero():
		return errors.Join(fmt.Errorf("the payment leaves later; do not pay again or in cash. Send it now with mixledger wallet send %s", wallet.QuoteText(summary.Key)), err)
	case !summary.Status.IsFinal() && (f.Wait > 0 || err != nil):
		return errors.Join(fmt.Errorf("no proof yet, and the payment may still go through; do not pay again or in cash. Follow it with mixledger wallet status %s", wallet.QuoteText(summary.Key)), err)
	case summary.Status.IsFinal() && command.Order.IsRetry && !command.Order.HasDefaultName && wallet.HasRetriableRow(summary.Payment):
		return errors.Join(fmt.Errorf("the payment is %s; repeating the command tries what is unpaid again", strings.ToLower(summary.Label)), err)
	case summary.Status.IsFinal() && !isExpected:
		return errors.Join(fmt.Errorf("the payment is %s", strings.ToLower(summary.Label)), err)
	}
	return err
}

func newHeldError(key string) error {
	return fmt.Errorf("the payment may have been paid; ask the recipients, then run mixledger wallet retry %s --pay-held, or cancel it", wallet.QuoteText(key))
}

// retryFlags confirm what a later attempt would otherwise refuse.
type retryFlags struct {
	PayCancelled bool `help:"Also pay the rows that were cancelled."`
	PayHeld      bool `help:"Also pay the rows that version 0.4.0 or earlier held, although another copy may have paid them."`
	PayAgain     bool `help:"Pay although the wallet has shown that another payment, or a payout, may pay the same."`
}

func (f *retryFlags) allowRetry(order *wallet.Order) {
	order.IsRetry, order.PaysCancelled, order.PaysHeld, order.PaysAgain = true, f.PayCancelled, f.PayHeld, f.PayAgain
}

type walletPayCommand struct {
	Recipient string `arg:"" help:"Account number, or a request as text, a file or a picture."`
	Amount    string `arg:"" optional:"" help:"Amount, such as 12.50."`
	Carry     bool   `xor:"method" help:"Print a code for another wallet to carry, and send nothing. Default for the request of a sale."`
	Direct    bool   `xor:"method" help:"Send the payment of a sale from this wallet."`
	ID        string `name:"id" help:"An ID such as an invoice number. Repeating the command with it tries again, and never pays twice. Default: random, and the command repeats no payment of the last hour."`
	retryFlags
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
	if order.Key = c.ID; c.ID != "" {
		c.allowRetry(&order)
	} else if order.SaleID == "" {
		order.Key, order.IsKeyNew, order.MayBeRerun = strings.ToLower(rand.Text()[:12]), true, true
		order.PaysAgain = c.PayAgain
	}
	order.IsCarried = c.Carry || order.IsCarried && !c.Direct
	if !order.IsCarried {
		flags := paymentFlags{c.controlFlags, c.waitFlag}
		return c.retryWhileReading(ctx, reply, func() error { return flags.payOrder(ctx, order) })
	}
	err = c.retryWhileReading(ctx, reply, func() (err error) {
		reply, err = wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionPay, Order: order})
		return err
	})
	if err != nil {
		return addOrderRemedy(order, err)
	}
	summary := reply.SummarizePayment()
	fmt.Fprint(os.Stderr, wallet.FormatPayment(summary))
	if summary.Status == client.StatusHeld {
		return errors.Join(c.printCode("", reply.Payment), newHeldError(summary.Key))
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

// retryWhileReading repeats pay while the wallet, which had the reply first, reads its account or its recent payments.
func (f *waitFlag) retryWhileReading(ctx context.Context, first *wallet.Reply, pay func() error) error {
	const pollInterval = 200 * time.Millisecond
	for deadline := time.Now().Add(f.Wait); ; {
		err := pay()
		kind := wallet.GetErrorKind(err)
		isReading := kind == wallet.KindNotSynchronized && first.Health.Connected || kind == wallet.KindReadingHistory && !first.IsOffline
		if !isReading || time.Now().After(deadline) {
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

// addOrderRemedy is addRemedy, except where the remedy names the order.
func addOrderRemedy(order wallet.Order, err error) error {
	if wallet.GetErrorKind(err) == wallet.GetErrorKind(client.ErrStorage) {
		return fmt.Errorf("%w. The payment may be stored and may still go through; do not pay again or in cash. Restart the "+
			"wallet, and see mixledger wallet status %s", err, wallet.QuoteText(order.GetKey()))
	}
	if wallet.GetErrorKind(err) == wallet.KindNameInUse {
		return fmt.Errorf("%w; pass --id %s to pay only what that list has left unpaid, or another --id for a new list", err, wallet.QuoteText(order.Key))
	}
	return addRemedy(err)
}

// remedies names the flag or command that answers an error.
var remedies = map[wallet.ErrorKind]string{
	wallet.KindRepeatedPayment: "pass --pay-again, or a new --id, if it is still owed",
	wallet.KindRepeatedList: "pass --repeat if this is a new list that pays them again. If it is one of those lists, pass its name as --id; " +
		"if that has no name, --continue leaves out the rows that may be paid",
	wallet.KindOtherListName: "pass that name in place of this one, without --continue",
	wallet.KindCancelledRows: "pass --pay-cancelled to pay what was cancelled",
	wallet.KindPaidSince:     "pass --pay-again if the money is still owed, and otherwise leave those rows out. To finish one of those lists, pass its name as --id",
	wallet.KindHeldRows:      "ask the recipients, and pass --pay-held if the money has not arrived",
	wallet.KindForgottenKey:  "if this ID is new, run mixledger wallet confirm-new-ids once, and repeat this command",
	wallet.KindSaleClosed:    "pass it to mixledger wallet collect --further-buyer to take it",
	wallet.KindWrongSale:     "mixledger wallet scan sends it if need be, and prints its status and receipt",
}

func addRemedy(err error) error {
	if remedy := remedies[wallet.GetErrorKind(err)]; remedy != "" && strings.Contains(err.Error(), "\n") {
		return fmt.Errorf("%w\n%s", err, remedy)
	} else if remedy != "" {
		return fmt.Errorf("%w; %s", err, remedy)
	}
	return err
}

type walletPayListCommand struct {
	listFlags
	ID       string `name:"id" placeholder:"NAME" help:"The list's name, such as week-7. Repeating the command with it pays only the unpaid rows, also of an edited file. Default: the file's name, for its first use."`
	Payout   string `placeholder:"NAME" help:"Name of an approved payout. The ledger then skips accounts that anyone has paid under it."`
	Total    string `placeholder:"'AMOUNT CODE'" help:"The total that you intend to pay, such as '225.50 USD'. Required if the file has text outside its table."`
	Repeat   bool   `xor:"latest" help:"This is a new list, although it pays accounts of recent lists."`
	Continue bool   `xor:"latest" help:"Leave out the rows that a recent payment may have paid, and pay the rest."`
	retryFlags
	paymentFlags
}

func (c *walletPayListCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{})
	if err != nil {
		return err
	}
	c.allowsRepeatedAccounts = strings.TrimSpace(c.Payout) == ""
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
	order := wallet.Order{Key: c.ID, Outputs: list.ListOutputs(), IsList: true, Payout: c.Payout, IsRepeat: c.Repeat, ContinuesLatestList: c.Continue}
	if c.allowRetry(&order); c.ID == "" {
		order.NameListAfterFile(c.File)
	}
	return c.retryWhileReading(ctx, reply, func() error { return c.payOrder(ctx, order) })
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
	retryFlags
}

func (c *walletRetryCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionPrepareRetry, Key: c.ID})
	if err != nil {
		return err
	}
	c.allowRetry(&reply.Order)
	reply.Order.Payout = cmp.Or(c.Payout, reply.Order.Payout)
	return c.retryWhileReading(ctx, reply, func() error { return c.payOrder(ctx, reply.Order) })
}

type walletBalanceCommand struct {
	Carry bool `help:"Print a code for another wallet to carry, and send nothing. Pass its answer to mixledger wallet scan."`
	codeFlags
	waitFlag
}

func (c *walletBalanceCommand) Run(ctx context.Context) error {
	if c.Carry {
		return c.printSignedCode(ctx, wallet.ActionSignBalanceCode)
	}
	var first *wallet.Reply
	reply, err := wallet.WaitForReply(ctx, c.Directory, wallet.Command{Action: wallet.ActionRefresh}, c.Wait, func(reply *wallet.Reply) bool {
		first = cmp.Or(first, reply)
		return reply.HasAnswered(first) || reply.IsOffline
	})
	if err != nil {
		return err
	}
	printStop(reply)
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
	if err != nil {
		return err
	}
	printStop(reply)
	switch {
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

// printStop warns on the commands that a stopped wallet still answers.
func printStop(reply *wallet.Reply) {
	if text := reply.DescribeStop(); text != "" {
		fmt.Fprintln(os.Stderr, text)
	}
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
	printStop(reply)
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
