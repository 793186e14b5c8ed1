// Package mobile is the wallet library for Android and iOS, in the types that gomobile binds.
//
// Accounts are their checksummed text form and amounts are minor units. Structured results
// are the JSON encodings of package client's types, which hold accounts in the same form.
// docs/mobile.md is the guide.
package mobile

import (
	"math"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// Listener receives a running wallet's changes, in order, on a background thread. It must not block.
type Listener interface {
	// OnPayment receives a client.Payment as JSON.
	OnPayment(paymentJSON string)
	// OnBalance receives a client.Balance as JSON.
	OnBalance(balanceJSON string)
}

// CarriedListener is a Listener for the codes that a wallet carries.
type CarriedListener interface {
	// OnCarried receives a client.Carried as JSON.
	OnCarried(carriedJSON string)
}

// ParseAccount returns the usual form of an account that a person typed, in any script and with any spacing.
func ParseAccount(text string) (string, error) {
	account, err := client.ParseAccount(text)
	return exportResult(account.String(), wallet.WithKind(wallet.KindInvalidAccount, err))
}

// ListReasons returns a JSON array of every value that a row's reason can have.
func ListReasons() (string, error) { return encodeResult(client.ListReasons(), nil) }

// DescribeReason returns a row's reason in English.
func DescribeReason(reason string) string { return client.Reason(reason).Describe() }

// FormatAccount returns the text form of the recipient of a parsed request, which is an index.
func FormatAccount(number int64) (string, error) {
	if number < 0 || number > math.MaxUint32 {
		return "", newArgumentError(wallet.KindInvalidAccount, "account number %d is out of range", number)
	}
	return ledger.FormatAccount(uint32(number)), nil
}

// VerifyReceipt checks a receipt file against genesis.json offline and returns a client.Receipt as JSON.
func VerifyReceipt(genesis, receipt []byte) (string, error) {
	network, err := client.NewNetwork(genesis)
	if err != nil {
		return "", exportError(wallet.WithKind(wallet.KindInvalidGenesis, err))
	}
	verified, err := network.VerifyReceipt(receipt)
	return encodeResult(verified, wallet.WithKind(wallet.KindInvalidProof, err))
}

// WipeWallet destroys the closed wallet in directory. It needs no passphrase.
func WipeWallet(directory string) error { return exportError(wallet.Wipe(directory)) }
