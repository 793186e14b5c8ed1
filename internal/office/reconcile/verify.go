package reconcile

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// ErrNotPaid comes with the description of a valid receipt whose transaction did not pay all of its rows.
var ErrNotPaid = errors.New("the receipt is valid, but its transaction did not pay every row")

// Verify checks a chain file, a state file or a payment receipt against genesis alone, and describes what it proves.
func Verify(ctx context.Context, genesis *chain.Genesis, input *bufio.Reader) (string, error) {
	prefix, _ := input.Peek(len(fileMagic)) // A shorter file is not a chain file; the next read reports any error.
	if IsChainFile(prefix) {
		return verifyChain(ctx, genesis, input)
	}
	if string(prefix) == stateFileMagic {
		return verifyState(genesis, input)
	}
	return verifyReceipt(genesis, input)
}

func verifyChain(ctx context.Context, genesis *chain.Genesis, input io.Reader) (string, error) {
	final, err := (&Replay{Genesis: genesis, CheckSignatures: true}).Run(ctx, input)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("Valid chain: %d blocks and %d transactions, up to %s.\n%s",
		final.Header.Height, final.TransactionCount, final.GetTime().Format(time.RFC3339), final.describeLastBlock(),
	), final.GetSupply().Validate()
}

func verifyState(genesis *chain.Genesis, input io.Reader) (string, error) {
	state, err := ReadStateFile(genesis, input)
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("Valid state: %s.\n%s", state.Describe(), state.describeLastBlock()), nil
}

func (l *Ledger) describeLastBlock() string {
	supply, currency := l.GetSupply(), amount.GetCurrency(l.Genesis)
	return fmt.Sprintf("Last block: %s\nOpening %s + issued %s - redeemed %s = closing %s\n", l.Header.Hash(),
		currency.Format(supply.Opening), currency.Format(supply.Issued), currency.Format(supply.Redeemed), currency.FormatWithCode(supply.Closing))
}

func verifyReceipt(genesis *chain.Genesis, input io.Reader) (string, error) {
	const maxReceiptSize = 16 << 20
	data, err := io.ReadAll(io.LimitReader(input, maxReceiptSize))
	if err != nil {
		return "", err
	}
	genesisData, err := genesis.Encode()
	if err != nil {
		return "", err
	}
	network, err := client.NewNetwork(genesisData)
	if err != nil {
		return "", err
	}
	receipt, err := network.VerifyReceipt(data)
	if err != nil {
		return "", fmt.Errorf("it is neither a chain export nor a valid receipt: %w", err)
	}
	var text strings.Builder
	fmt.Fprintf(&text, "Valid receipt of transaction %s\nFrom account %s, executed no later than block %d (%s)\n",
		receipt.TransactionID, receipt.Sender, receipt.Height, receipt.Time.UTC().Format(time.RFC3339))
	if receipt.IsPayout {
		text.WriteString("These are rows of a payout, which the office approved.\n")
	}
	if receipt.IsKindUnproven {
		text.WriteString("It hides other rows, so it does not prove whether these are the sender's own or a payout's.\n")
	}
	for _, row := range receipt.Rows {
		outcome := "paid"
		if row.Status != client.StatusConfirmed {
			outcome, err = "NOT PAID by this transaction: "+row.Reason.Describe(), ErrNotPaid
		}
		fmt.Fprintf(&text, "To account %s: %s, %s\n", row.Recipient, amount.GetCurrency(genesis).FormatWithCode(row.Amount), outcome)
	}
	return text.String(), err
}
