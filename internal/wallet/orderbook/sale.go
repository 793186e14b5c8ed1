package orderbook

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// An order whose key is a sale's ID takes its tag from that ID alone. The seller then recognises the payment, and the
// ledger recognises the order under any key of the buyer. The ID ends with a checksum, so that no other key, and no
// sale of an earlier release, gets such a tag.

const (
	// SaleKeyPrefix may precede a sale's ID in an order's key.
	SaleKeyPrefix = "sale-"

	saleRandomSize, saleChecksumSize = 12, 4
)

func appendSaleChecksum(random []byte) []byte {
	checksum := chain.ComputeHash("sale id", random)
	return append(random[:saleRandomSize:saleRandomSize], checksum[:saleChecksumSize]...)
}

// GenerateSaleID returns 32 hexadecimal digits.
func GenerateSaleID() string {
	random := make([]byte, saleRandomSize)
	_, _ = rand.Read(random) // Documented never to return an error.
	return hex.EncodeToString(appendSaleChecksum(random))
}

// deriveSaleSeed returns nil unless key is a result of GenerateSaleID, with or without SaleKeyPrefix.
func deriveSaleSeed(key string) []byte {
	id, err := hex.DecodeString(strings.TrimPrefix(key, SaleKeyPrefix))
	if err != nil || len(id) < saleRandomSize || !bytes.Equal(id, appendSaleChecksum(id[:saleRandomSize])) {
		return nil
	}
	return id
}

// DeriveSaleTag returns the tag of the sale's payments, and whether it has one.
func DeriveSaleTag(saleID string) (ledger.OrderTag, bool) {
	order := Order{Seed: deriveSaleSeed(saleID)}
	return order.getTag(Span{}), order.Seed != nil
}
