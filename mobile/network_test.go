package mobile

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

func decodeJSON[T any](text string, err error) (value T) {
	must(0, json.Unmarshal([]byte(must(text, err)), &value))
	return value
}

func getError[T any](_ T, err error) error { return err }

func openFundedWallet(t *testing.T, n *inprocess.Network, account uint32) *Wallet {
	config := n.GetPhoneConfig(account)
	opened := must(wrapWallet(wallet.Create(filepath.Join(t.TempDir(), "wallet"), must(os.ReadFile(n.GenesisPath)), "passphrase", config.Credentials)))
	opened.listen = config.Listen
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

type receiptListener struct{ code atomic.Value }

func (l *receiptListener) OnCarried(carriedJSON string) {
	if code := decodeJSON[client.Carried](carriedJSON, nil).ReceiptCode; code != "" {
		l.code.Store(code)
	}
}

func TestCarriedSaleAndBalanceQuery(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller, listener := openFundedWallet(t, n, 0), openFundedWallet(t, n, 1), new(receiptListener)
		buyer.listen = func(func(netip.AddrPort, []byte)) (client.Socket, error) { panic("the buyer opened a socket") }
		seller.SetCarriedListener(listener)
		must(0, seller.Start(nil))
		requireKind(t, seller.Start(nil), "already_started")
		requireKind(t, getError(seller.CreateSale(-1)), "invalid_amount")
		sale := decodeJSON[wallet.Sale](seller.CreateSale(250))
		if request := decodeJSON[wallet.Request](buyer.ParseRequest("Pay " + sale.Request + ".")); request != (wallet.Request{Recipient: 1, Amount: 250, SaleID: sale.ID}) {
			t.Fatalf("request = %+v", request)
		}
		requireKind(t, getError(seller.Pay(must(seller.NewOrderForRequest("own", sale.Request, "")))), "own_account")
		payment := decodeJSON[client.Payment](buyer.Pay(must(buyer.NewOrderForRequest("bread", sale.Request, ""))))
		requireKind(t, getError(buyer.SendDirectly(payment.Key)), "not_started")
		requireKind(t, getError(seller.Collect(decodeJSON[wallet.Sale](seller.CreateSale(250)).ID, payment.Code)), "wrong_sale")
		requireKind(t, getError(seller.Collect("unknown", payment.Code)), "unknown_sale")
		must(seller.Collect(sale.ID, payment.Code))
		n.WaitUntil("the receipt", func() bool { return listener.code.Load() != nil })
		if !decodeJSON[wallet.Sale](seller.GetSale(sale.ID)).IsPaid || len(decodeJSON[[]wallet.Sale](seller.ListSales())) != 2 {
			t.Fatalf("sales = %s", must(seller.ListSales()))
		}

		assembler, progress := NewCodeAssembler(), wallet.Progress{}
		for _, part := range decodeJSON[[]string](SplitCode(listener.code.Load().(string))) {
			progress = decodeJSON[wallet.Progress](assembler.AddPart(part))
		}
		requireKind(t, getError(buyer.Scan(progress.Code[:len(progress.Code)-8])), "invalid_code")
		if settled := decodeJSON[wallet.ScanResult](buyer.Scan(progress.Code)).Payment; settled.Status != client.StatusConfirmed {
			t.Fatalf("payment = %+v", settled)
		}

		query := decodeJSON[wallet.ScanResult](seller.Scan(must(buyer.SignBalanceCode()))).Carried
		n.WaitUntil("the answer", func() bool { return decodeJSON[client.Carried](seller.GetCarried(query.ID)).ReceiptCode != "" })
		must(buyer.Scan(decodeJSON[client.Carried](seller.GetCarried(query.ID)).ReceiptCode))
		if balance := decodeJSON[client.Balance](buyer.GetBalance()); balance.Amount != inprocess.OpeningBalance-250 {
			t.Errorf("balance = %+v", balance)
		}

		order := NewOrder("favour")
		must(0, order.AddRow(ledger.FormatAccount(2), 1))
		order.SetCarried(true)
		favourCode := decodeJSON[client.Payment](buyer.Pay(order)).Code
		if result := decodeJSON[wallet.ScanResult](seller.Scan(favourCode)); result.Unsent == nil || result.Carried != nil {
			t.Fatalf("Scan returned %+v, expected an unsent code", result)
		}
		favour := decodeJSON[wallet.ScanResult](seller.Carry(favourCode)).Carried
		must(0, seller.DiscardCarried(favour.ID))
		requireKind(t, getError(seller.GetCarried(favour.ID)), "unknown_payment")
	})
}

func TestRestoredWalletTakesOverAndPaysNoKeyAgain(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		lost := n.OpenPhone(0)
		n.ConfirmPayment(lost, "rent", 1, 70)
		must(0, lost.Close())
		restored := openFundedWallet(t, n, 0)
		restored.unlocked.Credentials.Restored = true
		must(0, restored.Start(nil))
		n.WaitUntil("the account", func() bool { return decodeJSON[client.Balance](restored.GetBalance()).Known })
		must(0, restored.TakeOver())
		n.WaitUntil("the takeover", func() bool { return !decodeJSON[client.Health](restored.GetHealth()).IsTakingOver })
		order := NewOrder("rent")
		must(0, order.AddRow(ledger.FormatAccount(1), 70))
		must(restored.Pay(order))
		n.WaitUntil("the earlier outcome", func() bool {
			return decodeJSON[client.Payment](restored.GetPayment("rent")).Rows[0].Reason == client.ReasonAlreadyPaid
		})
	})
}

func TestListReceiptsAndHistoryWhileStopped(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		payer := openFundedWallet(t, n, 0)
		waitForOutcome := func(paymentJSON string) (payment client.Payment) {
			n.WaitUntil("the outcome", func() bool {
				payment = decodeJSON[client.Payment](payer.GetPayment(decodeJSON[client.Payment](paymentJSON, nil).Key))
				return payment.Status.IsFinal()
			})
			return payment
		}
		file, options := fmt.Appendf(nil, "No;Sum\n%s;6\n%s;7\n", ledger.FormatAccount(1), ledger.FormatAccount(2)), NewListOptions()
		if summary := must(payer.ParseList(file, nil).GetSummary()); !strings.Contains(summary, `"columns":["No","Sum"]`) || strings.Contains(summary, "--") {
			t.Errorf("summary = %s", summary)
		}
		requireKind(t, getError(payer.ParseList(file, nil).NewOrder("list")), "invalid_list")
		options.AccountColumn, options.AmountColumn = "No", "Sum"
		twice := fmt.Appendf(nil, "%s%s;1\n", file, ledger.FormatAccount(1))
		requireKind(t, getError(payer.ParseList(twice, options).NewOrder("twice")), "invalid_list")
		options.Ignored = "repeated-accounts"
		must(payer.ParseList(twice, options).NewOrder("twice"))
		list := payer.ParseList(file, options)
		requireKind(t, payer.RequestRefresh(), "not_started")
		must(0, payer.Start(nil))
		waitForOutcome(must(payer.Pay(must(list.NewOrder("list")))))
		repeated := must(list.NewOrder("repeated"))
		requireKind(t, getError(payer.Pay(repeated)), "repeated_list")
		repeated.AllowRepeat()
		waitForOutcome(must(payer.Pay(repeated)))

		n.ConfirmPayment(n.OpenPhone(3), "funds", 0, 400)
		if retried := waitForOutcome(must(payer.Pay(must(payer.NewRetryOrder("list"))))); len(retried.Rows) != 2 || retried.Rows[1].Status != client.StatusConfirmed {
			t.Errorf("retry = %+v", retried)
		}
		signed := decodeJSON[client.Payment](payer.Pay(must(payer.NewOrderForRequest("code", wallet.Request{Recipient: 1}.Format(payer.currency), "0,50"))))
		if sent := waitForOutcome(must(payer.SendDirectly(signed.Key))); signed.Code == "" || sent.Status != client.StatusConfirmed {
			t.Errorf("%+v became %+v", signed, sent)
		}
		must(0, payer.RequestRefresh())
		n.WaitUntil("the incoming payments", func() bool { return !decodeJSON[client.Balance](payer.GetBalance()).QueryPending })

		must(0, payer.Stop())
		incoming, balance := decodeJSON[[]client.IncomingPayment](payer.ListIncoming()), decodeJSON[client.Balance](payer.GetBalance())
		if len(incoming) != 1 || incoming[0].Time.IsZero() || balance.Amount != 50 || len(decodeJSON[[]client.Payment](payer.ListPayments())) != 3 {
			t.Errorf("a stopped wallet has %+v and %+v", incoming, balance)
		}
		if health := decodeJSON[client.Health](payer.GetHealth()); health.Connected || health.Usage.BytesSent != 0 {
			t.Errorf("a stopped wallet has %+v", health)
		}
		genesis, receipt := must(os.ReadFile(n.GenesisPath)), must(payer.ExportReceipt("list", 0))
		if verified := decodeJSON[client.Receipt](VerifyReceipt(genesis, receipt)); must(payer.CountReceipts("list")) != 2 || len(verified.Rows) != 1 {
			t.Errorf("receipt = %+v", verified)
		}
		requireKind(t, getError(payer.ExportReceipt("list", 2)), "no_receipt")
		requireKind(t, getError(VerifyReceipt(genesis, receipt[1:])), "invalid_proof")
		requireKind(t, getError(VerifyReceipt(nil, receipt)), "invalid_genesis")
	})
}
