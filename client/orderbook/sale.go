package orderbook

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// An order whose key is a sale's ID takes its ledger.OrderID from that ID alone. The seller then recognises the payment,
// and the ledger recognises the order under any key of the buyer. A sale's ID is
//
//	random (5 B) ‖ MAC of those (2 B) ‖ height (5 B) ‖ checksum (4 B)
//
// and its first 7 bytes are the order ID. The MAC tells every copy of the seller's wallet, and nobody else, that a
// payment is for a sale. The height is that of a block from before the sale, so no transaction up to it has paid the
// sale. The checksum keeps other keys from passing for a sale's ID.

const (
	// SaleKeyPrefix may precede a sale's ID in an order's key.
	SaleKeyPrefix = "sale-"

	saleMACOffset, saleHeightOffset, saleChecksumOffset, saleIDSize = 5, 7, 12, 16

	maxSaleHeight = 1<<(8*(saleChecksumOffset-saleHeightOffset)) - 1
)

func appendSaleChecksum(prefix []byte) []byte {
	checksum := chain.ComputeHash("sale id", prefix)
	return append(prefix[:saleChecksumOffset:saleChecksumOffset], checksum[:saleIDSize-saleChecksumOffset]...)
}

func computeSaleMAC(sellerKey ed25519.PrivateKey, id []byte) []byte {
	hash := hmac.New(sha256.New, sellerKey.Seed())
	hash.Write(append([]byte("mxl-sale-mac"), id[:saleMACOffset]...))
	return hash.Sum(nil)[:len(ledger.OrderID{})-saleMACOffset]
}

// GenerateSaleID returns 32 hexadecimal digits. height is that of a certified block, or 0.
func GenerateSaleID(sellerKey ed25519.PrivateKey, height uint64) string {
	id := make([]byte, saleChecksumOffset)
	_, _ = rand.Read(id[:saleMACOffset]) // Documented never to return an error.
	new(big.Int).SetUint64(min(height, maxSaleHeight)).FillBytes(id[saleHeightOffset:])
	copy(id[saleMACOffset:], computeSaleMAC(sellerKey, id))
	return hex.EncodeToString(appendSaleChecksum(id))
}

// IsSaleOf reports whether id is that of a result of GenerateSaleID(sellerKey). Another passes once in 65,536 times.
func IsSaleOf(sellerKey ed25519.PrivateKey, id ledger.OrderID) bool {
	return bytes.Equal(id[saleMACOffset:], computeSaleMAC(sellerKey, id[:]))
}

func hasSaleChecksum(saleID string) bool {
	id, err := hex.DecodeString(saleID)
	return err == nil && len(id) == saleIDSize && bytes.Equal(id, appendSaleChecksum(id[:saleChecksumOffset]))
}

// readSaleHeight returns the height that GenerateSaleID got, if key is such a sale's ID, alone or after SaleKeyPrefix.
func readSaleHeight(key string) (height uint64, isSale bool) {
	saleID := strings.TrimPrefix(key, SaleKeyPrefix)
	if !hasSaleChecksum(saleID) {
		return 0, false
	}
	id, _ := hex.DecodeString(saleID) // hasSaleChecksum has decoded it.
	return new(big.Int).SetBytes(id[saleHeightOffset:saleChecksumOffset]).Uint64(), true
}

// IsSaleKey reports whether key is that of a sale's payment.
func IsSaleKey(key string) bool { return deriveSaleOrderID(key) != nil }

// deriveSaleOrderID returns nil unless key is a result of GenerateSaleID, or SaleKeyPrefix and any sale's ID.
func deriveSaleOrderID(key string) []byte {
	saleID, hasPrefix := strings.CutPrefix(key, SaleKeyPrefix)
	id, err := hex.DecodeString(saleID)
	switch {
	case hasSaleChecksum(saleID):
		return id[:len(ledger.OrderID{})]
	case hasPrefix && err == nil && len(id) == saleIDSize:
		digest := chain.ComputeHash("order id", id)
		return digest[:len(ledger.OrderID{})]
	}
	return nil
}

// SelectSaleCommitment returns what the signature of a code with contents commits to: the sale's ID, or nil if the order ID
// already names the sale.
func SelectSaleCommitment(contents *ledger.UnsignedTransaction, saleID string) []byte {
	// Without the MAC of GenerateSaleID, a seller cannot refuse that order ID in the code of another sale.
	if hasSaleChecksum(saleID) && bytes.Equal(FindSingleID(contents), DeriveSaleOrderID(saleID)) {
		return nil
	}
	commitment, _ := hex.DecodeString(saleID) // The caller validates it.
	return commitment
}

// DeriveSaleOrderID returns the ledger.OrderID of the sale's payments, or nil if saleID is malformed.
func DeriveSaleOrderID(saleID string) []byte { return deriveSaleOrderID(SaleKeyPrefix + saleID) }

// FindSingleID returns the order ID of a transaction of any format that holds one single payment, or nil.
func FindSingleID(contents *ledger.UnsignedTransaction) []byte {
	switch {
	case len(contents.Orders) == 1 && !contents.Orders[0].IsList:
		return contents.Orders[0].ID[:]
	case len(contents.Parts) == 1 && contents.Parts[0].HasID():
		return contents.Parts[0].ID[:]
	}
	return nil
}
