package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/qr"
)

// codeFlags belong to the commands that can print a code. The code alone goes to standard output, so that it can be
// redirected, and the words around it to standard error.
type codeFlags struct {
	controlFlags
	QR string `name:"qr" placeholder:"FILE" help:"Also write the code as a PNG image. A long code adds FILE-2.png and so on."`
}

// printCode prints code, or result with --json.
func (f *codeFlags) printCode(code string, result any) error {
	if f.JSON {
		if err := printJSON(result); err != nil {
			return err
		}
	} else if code != "" {
		fmt.Fprintln(standardOutput, code)
	}
	if code == "" {
		return nil
	}
	return writePictures(f.QR, wallet.SplitCode(code), qr.Encode)
}

// printSignedCode prints the code that action signs.
func (f *codeFlags) printSignedCode(ctx context.Context, action wallet.Action) error {
	reply, err := wallet.SendCommand(ctx, f.Directory, wallet.Command{Action: action})
	if err != nil {
		return err
	}
	printStop(reply)
	return f.printCode(reply.Code, map[string]string{"code": reply.Code})
}

// writePictures writes one image for each part: firstPath, then firstPath with -2 before its extension, and so on. It
// does nothing if firstPath is empty.
func writePictures(firstPath string, parts []string, encode func(string) ([]byte, error)) error {
	if firstPath == "" {
		return nil
	}
	for index, part := range parts {
		path, extension := firstPath, filepath.Ext(firstPath)
		if index > 0 {
			path = fmt.Sprintf("%s-%d%s", strings.TrimSuffix(path, extension), index+1, extension)
		}
		if err := qr.WriteFile(path, part, encode); err != nil {
			return err
		}
		fmt.Fprintln(os.Stderr, "Wrote", path)
	}
	return nil
}

// readTextOrPicture is console.ReadCodes that also reads the QR code in a picture.
func readTextOrPicture(ctx context.Context, argument string) (string, error) {
	data, err := readRawTextOrPicture(ctx, argument)
	return string(textfile.Decode([]byte(data))), err
}

// readRawTextOrPicture is readTextOrPicture that keeps a text's encoding and byte-order mark.
func readRawTextOrPicture(ctx context.Context, argument string) (string, error) {
	text, err := console.ReadRawCodes(ctx, argument)
	if err != nil {
		return "", err
	}
	decoded, err := qr.Decode([]byte(text))
	if errors.Is(err, qr.ErrNotImage) {
		return text, nil
	} else if err != nil {
		return "", fmt.Errorf("%s: %w", argument, err)
	}
	return decoded, nil
}

// readCode returns the code that arguments hold together. Each is its text, a text file, a picture, or - for
// standard input.
func readCode(ctx context.Context, arguments ...string) (string, error) {
	var assembler wallet.Assembler
	var progress wallet.Progress
	for _, text := range arguments {
		if info, err := os.Stat(text); text == "-" || err == nil && !info.IsDir() {
			if text, err = readTextOrPicture(ctx, text); err != nil {
				return "", err
			}
		} else if slices.Contains([]string{".txt", ".png", ".jpg", ".jpeg"}, strings.ToLower(filepath.Ext(text))) {
			return "", fmt.Errorf("file %q does not exist", text)
		}
		if progress = assembler.Add(text); progress.Code != "" && len(arguments) > progress.PartCount {
			return "", errors.New("the arguments hold more than one code; pass one")
		}
	}
	if progress.ReadCount < progress.PartCount {
		return "", fmt.Errorf("the arguments hold %d of the code's %d pictures; pass them all", progress.ReadCount, progress.PartCount)
	}
	return progress.Code, nil
}

type walletSellCommand struct {
	Amount string `arg:"" optional:"" help:"Amount, such as 12.50. Without it the buyer chooses."`
	codeFlags
}

func (c *walletSellCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{})
	command := wallet.Command{Action: wallet.ActionCreateSale}
	if err == nil && c.Amount != "" {
		command.Amount, err = wallet.ParseAmount(reply.Currency, c.Amount)
	}
	if err == nil {
		reply, err = wallet.SendCommand(ctx, c.Directory, command)
	}
	if err != nil {
		return err
	}
	fmt.Fprintln(os.Stderr, "Show this request to the buyer, then pass the buyer's code to mixledger wallet collect.")
	return c.printCode(reply.Scan.Sale.Request, reply.Scan.Sale)
}

type scanFlags struct {
	Code []string `arg:"" help:"The code as text, a file that holds it, its pictures, or - for standard input."`
	codeFlags
	waitFlag
}

func getCarried(result wallet.ScanResult) *client.Carried {
	if result.Sale != nil {
		return result.Sale.Carried
	}
	return result.Carried
}

// submitCode sends command with the code, and waits for the outcome of a code that the wallet carries.
func (f *scanFlags) submitCode(ctx context.Context, command wallet.Command) (err error) {
	if command.Text, err = readCode(ctx, f.Code...); err != nil {
		return err
	}
	isDone := func(reply *wallet.Reply) bool {
		carried := getCarried(reply.Scan)
		isUndated := reply.Scan.Sale != nil && reply.Scan.Sale.IsUndated && !reply.Scan.Sale.IsRescanned
		return carried == nil || carried.Status.IsFinal() && !isUndated || reply.IsOffline
	}
	reply, err := wallet.WaitForReply(ctx, f.Directory, command, f.Wait, isDone)
	if err == nil && reply.Scan.Unsent != nil {
		code := reply.Scan.Unsent
		question := fmt.Sprintf("This code pays %s from %s to %s. Send it?", reply.FormatAmount(code.Amount), code.Sender, code.Recipient)
		if err := console.Confirm(ctx, question, false); err != nil {
			return err
		}
		command.Action = wallet.ActionCarry
		reply, err = wallet.WaitForReply(ctx, f.Directory, command, f.Wait, isDone)
	}
	if reply == nil {
		return addRemedy(err)
	}
	printStop(reply)
	if sale := reply.Scan.Sale; sale != nil && sale.Carried == nil {
		if !sale.IsPaid {
			err = errors.New("the code was discarded without an outcome, and the sale is not paid")
		}
		return errors.Join(err, printSale(reply, f.JSON))
	}
	if carried := getCarried(reply.Scan); carried != nil {
		return errors.Join(err, f.reportCarried(reply, carried))
	}
	if f.JSON {
		err = printJSON(reply.Scan)
	}
	switch result := reply.Scan; {
	case result.Payment != nil:
		summary := reply.Summarize(*result.Payment)
		if !f.JSON {
			fmt.Fprint(standardOutput, wallet.FormatPayment(summary))
		}
		if summary.ShowsCode && !f.JSON {
			fmt.Fprintf(standardOutput, "The receipt is for another code. Have this one carried:\n%s\n", summary.Code)
		}
		isCancelled := summary.CancelRequested && summary.Status == client.StatusCancelled
		if !summary.IsSettled && !isCancelled {
			err = errors.Join(err, fmt.Errorf("the payment is %s", strings.ToLower(summary.Label)))
		}
	case f.JSON:
	case result.Request != nil:
		fmt.Fprintf(standardOutput, "This is a request, and nothing is paid. Pay it with:\nmixledger wallet pay '%s'\n", result.Request.Format(reply.Currency))
	default:
		fmt.Fprint(standardOutput, reply.FormatBalance())
		if result.HasOldBalance {
			fmt.Fprintln(standardOutput, "That balance is from an earlier answer. For a new one, run mixledger wallet balance --carry.")
		}
		if result.NextQuery != "" {
			fmt.Fprintln(standardOutput, "For the next part of the history, have this code carried and scan its answer:")
			err = f.printCode(result.NextQuery, nil)
		}
	}
	return err
}

func (f *scanFlags) reportCarried(reply *wallet.Reply, carried *client.Carried) error {
	var result any = carried
	if sale := reply.Scan.Sale; sale != nil {
		result = sale
		fmt.Fprint(os.Stderr, reply.FormatSale(*sale))
	} else {
		fmt.Fprint(os.Stderr, reply.FormatCarried(*carried))
	}
	if carried.ReceiptCode != "" {
		fmt.Fprintln(os.Stderr, "Give this code to the other wallet, for mixledger wallet scan.")
	}
	err := f.printCode(carried.ReceiptCode, result)
	switch {
	case !carried.Status.IsFinal() && reply.Scan.Sale != nil:
		return errors.Join(err, errors.New("no proof yet; the wallet keeps sending the code while it is connected. Follow the sale with "+
			"mixledger wallet status. Repeating this command then prints the receipt, and calls the sale already paid"))
	case !carried.Status.IsFinal() && f.Wait > 0:
		return errors.Join(err, errors.New("no proof yet; the wallet keeps sending the code while it is connected, so repeat this command"))
	case carried.Status.IsFinal() && !carried.IsQuery && !carried.IsCancel && carried.Status != client.StatusConfirmed:
		return errors.Join(err, errors.New("the code moved no money"))
	case carried.Status.IsFinal() && reply.Scan.Sale != nil && !reply.Scan.Sale.IsPaid:
		return errors.Join(err, errors.New("the code's payment was accepted for another sale"))
	}
	return err
}

type walletCollectCommand struct {
	scanFlags
	Sale         string `placeholder:"ID" help:"The sale, as in mixledger wallet status. Default: the newest."`
	FurtherBuyer bool   `help:"Take the code as a sale of its own, although another buyer has answered its request."`
}

func (c *walletCollectCommand) Run(ctx context.Context) error {
	if c.FurtherBuyer {
		return c.submitCode(ctx, wallet.Command{Action: wallet.ActionCollectFurther, Key: c.Sale})
	}
	return c.submitCode(ctx, wallet.Command{Action: wallet.ActionCollect, Key: c.Sale})
}

type walletCloseSaleCommand struct {
	Sale   string `arg:"" optional:"" help:"The sale, as in mixledger wallet status. Default: the newest."`
	PaidBy string `placeholder:"ACCOUNT" help:"Accept this account's direct payment, which mixledger wallet balance has found, as the sale's. If it has several, give the one that mixledger wallet status lists, such as arrival-7."`
	controlFlags
}

func (c *walletCloseSaleCommand) Run(ctx context.Context) error {
	reply, err := wallet.SendCommand(ctx, c.Directory, wallet.Command{Action: wallet.ActionCloseSale, Key: c.Sale, Text: c.PaidBy})
	if err != nil {
		return err
	}
	printStop(reply)
	return printSale(reply, c.JSON)
}

func printSale(reply *wallet.Reply, isJSON bool) error {
	if isJSON {
		return printJSON(reply.Scan.Sale)
	}
	fmt.Fprint(os.Stderr, reply.FormatSale(*reply.Scan.Sale))
	return nil
}

type walletScanCommand struct {
	scanFlags
	Yes bool `help:"Carry a payment code without asking."`
}

func (c *walletScanCommand) Run(ctx context.Context) error {
	if c.Yes {
		return c.submitCode(ctx, wallet.Command{Action: wallet.ActionCarry})
	}
	return c.submitCode(ctx, wallet.Command{Action: wallet.ActionScan})
}
