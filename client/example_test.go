package client_test

import (
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/bilvana/mixledger/client"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func Example() {
	network := must(client.NewNetwork(must(os.ReadFile("genesis.json"))))
	store := must(client.OpenFileStore("wallet", os.Getenv("PASSPHRASE")))
	defer store.Close()
	outcomes := make(chan client.Payment, 1)
	wallet := must(client.Open(client.Config{
		Network: network, Store: store, Credentials: must(client.LoadCredentials(store)),
		OnUpdate: func(payment client.Payment) {
			if payment.Key == "invoice-17" && payment.Status.IsFinal() {
				outcomes <- payment
			}
		},
	}))
	defer wallet.Close()

	recipient := must(client.ParseAccount("104276"))
	payment := must(wallet.Pay(client.Order{Key: "invoice-17", Outputs: []client.Output{{Recipient: recipient, Amount: 1500}}}))
	if !payment.Status.IsFinal() {
		payment = <-outcomes
	}
	fmt.Println(payment.Status, payment.Rows[0].Reason.Describe())
}

func ExampleParseAccount() {
	account, err := client.ParseAccount("100 008")
	fmt.Println(account, err)
	_, err = client.ParseAccount("100080")
	fmt.Println(errors.Is(err, client.ErrInvalidAccount))
	// Output:
	// 100008 <nil>
	// true
}

func ExampleDerivePayoutID() {
	order := client.Order{
		Key:      "week-2",
		PayoutID: client.DerivePayoutID("2027-W02"),
		Outputs:  []client.Output{{Recipient: must(client.ParseAccount("100008")), Amount: 2500}},
	}
	fmt.Println(string(order.PayoutID) == string(client.DerivePayoutID(" 2027-w02 ")))
	// Output: true
}

func ExampleReason() {
	row := client.Row{Status: client.StatusRejected, Reason: client.ReasonInsufficientFunds}
	fmt.Printf("%s: %s\n", row.Reason, row.Reason.Describe())
	// Output: insufficient_funds: insufficient funds
}

func ExampleCredentials_BeginEnrolment() {
	network := must(client.NewNetwork(must(os.ReadFile("genesis.json"))))
	store := must(client.CreateFileStore("wallet", os.Getenv("PASSPHRASE")))
	defer store.Close()
	credentials := client.NewCredentials()
	fmt.Println("Write down:", credentials.GetRecoveryPhrase())

	request := must(credentials.BeginEnrolment(network, string(must(os.ReadFile("invitation.txt")))))
	if err := client.SaveCredentials(store, credentials); err != nil {
		log.Print(err)
		return
	}
	fmt.Println("Show the registrar:", request)

	var grant string
	must(fmt.Scanln(&grant))
	if err := errors.Join(credentials.FinishEnrolment(network, grant), client.SaveCredentials(store, credentials)); err != nil {
		log.Print(err)
		return
	}
	fmt.Println("Your account is", credentials.GetAccount())
}

// The buyer's phone needs no network. The codes cross between the phones as QR images.
func ExampleClient_SignCode() {
	var buyer, seller *client.Client // from Open
	sale := must(seller.NewSale(1500))

	order := client.Order{Key: sale.ID, Outputs: []client.Output{{Recipient: sale.Recipient, Amount: sale.Amount}}}
	payment := must(buyer.SignCode(order, sale.ID))
	carried := must(seller.CarryForSale(sale, payment.Code))

	// Once Config.OnCarriedUpdate has reported a final status:
	carried = must(seller.GetCarried(carried.ID))
	fmt.Println("The sale is paid:", carried.Status == client.StatusConfirmed)
	fmt.Println("The buyer sees:", must(buyer.AcceptReceiptCode(carried.ReceiptCode)).Status)
}
