package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawSection returns singles as a section holds them, for a block in which one account in spacing pays. With an
// exponent above 1 the recipients have that Zipf distribution, and otherwise they are uniform.
func drawSection(accountCount, spacing uint32, exponent float64, maxSequence uint64) (transactions []Transaction) {
	const count = 2560
	random := rand.New(rand.NewPCG(1, 2))
	drawRank := func() uint64 { return random.Uint64N(uint64(accountCount)) }
	if exponent > 1 {
		drawRank = rand.NewZipf(random, exponent, 1, uint64(accountCount-1)).Uint64
	}
	contents := make([]UnsignedTransaction, count)
	for index := range contents {
		recipient := uint32((drawRank() + 1) * 2654435761 % uint64(accountCount))
		contents[index] = UnsignedTransaction{
			Kind: KindPayment, Account: accountCount/2 + random.Uint32N(count*spacing), Sequence: random.Uint64N(maxSequence),
			Outputs: []Output{{recipient, 1 + random.Uint64N(1000)}},
			Orders:  []OrderPart{{ID: OrderID(binary.LittleEndian.AppendUint64(nil, random.Uint64()|1)), RowCount: 1}},
		}
	}
	slices.SortFunc(contents, func(a, b UnsignedTransaction) int { return cmp.Compare(a.Account, b.Account) })
	for _, single := range contents {
		transactions = append(transactions, append(single.AppendTo(nil), make([]byte, 64)...))
	}
	return transactions
}

func computeDataSize(section []byte, count int) float64 {
	return float64(len(section))/float64(count) - commitmentSize
}

func TestSingleOfAMillionAccountsHasUnder12BytesOfData(t *testing.T) {
	for exponent, maxSize := range map[float64]float64{0: 11.8, 1.1: 11.2} {
		transactions := drawSection(1_000_000, 10, exponent, 4)
		section, decoded := AppendSection(nil, transactions), []byte(nil)
		_, err := VisitBody(section, func(transaction Transaction, _ *UnsignedTransaction) { decoded = append(decoded, transaction...) })
		if err != nil || !bytes.Equal(decoded, slices.Concat(transactions...)) {
			t.Errorf("the section with exponent %v does not survive a round trip; error %v", exponent, err)
		}
		if size := computeDataSize(section, len(transactions)); size > maxSize {
			t.Errorf("a payment with exponent %v has %.2f B, expected at most %v", exponent, size, maxSize)
		}
	}
}

func TestSectionRefusesAReferenceWithoutARecipient(t *testing.T) {
	// The reference and the amount have one bit each, and the other columns none.
	section := slices.Concat([]byte{currentSectionTag, 1, 0x80, 0x80, 0x80, 0x80, 0x81, 0x81, 1, 0b10, 7}, bytes.Repeat([]byte{1}, 7+64))
	for reference, isValid := range []bool{true, false} {
		section[9] = 0b10 | byte(reference)
		if _, err := VisitBody(section, func(Transaction, *UnsignedTransaction) {}); (err == nil) != isValid {
			t.Errorf("reference %d gives the error %v", reference, err)
		}
	}
}

func BenchmarkSection(b *testing.B) {
	for _, shape := range []struct {
		accountCount, spacing uint32
		exponent              float64
		maxSequence           uint64
	}{{60_000, 2, 1.1, 8}, {1_000_000, 10, 1.1, 4}, {1_000_000, 10, 0, 4}, {1_000_000, 10, 1.1, 4000}} {
		transactions := drawSection(shape.accountCount, shape.spacing, shape.exponent, shape.maxSequence)
		section := AppendSection(nil, transactions)
		b.Run(fmt.Sprint("Append/", shape), func(b *testing.B) {
			for b.Loop() {
				AppendSection(section[:0], transactions)
			}
			b.ReportMetric(computeDataSize(section, len(transactions)), "data-B/tx")
		})
		b.Run(fmt.Sprint("Visit/", shape), func(b *testing.B) {
			var parser BodyParser
			for b.Loop() {
				if _, err := parser.VisitBody(section, func(Transaction, *UnsignedTransaction) {}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
