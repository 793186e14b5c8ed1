package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

func drawPackable(t *rapid.T) UnsignedTransaction {
	contents := UnsignedTransaction{Kind: KindPayment, Account: rapid.Uint32().Draw(t, "account"), Sequence: rapid.Uint64().Draw(t, "sequence")}
	if rapid.Bool().Draw(t, "isPayout") {
		contents.Kind, contents.Payout = KindPayout, DerivePayoutID("week 1")
	}
	if contents.HasSince = rapid.Bool().Draw(t, "hasSince"); contents.HasSince {
		contents.Since = rapid.Uint64().Draw(t, "since")
	}
	unit := rapid.Uint64Range(1, MaxAmount/MaxTaggedRows).Draw(t, "unit")
	drawRow := rapid.Custom(func(t *rapid.T) Output {
		return Output{rapid.Uint32().Draw(t, "recipient"), unit * rapid.Uint64Range(1, MaxAmount/MaxTaggedRows/unit).Draw(t, "units")}
	})
	part := OrderPart{ID: OrderID{0xfe, 0xff, 1}}
	for range rapid.IntRange(1, 4).Draw(t, "partCount") {
		if part.ID, part.Offsets = part.ID.Add(rapid.Uint64Range(0, 2).Draw(t, "idStep")), nil; rapid.Bool().Draw(t, "hasNewFields") {
			part.IsList, part.IsContinuation = rapid.Bool().Draw(t, "isList"), rapid.Bool().Draw(t, "isContinuation")
			part.After = rapid.Uint64().Draw(t, "after")
		}
		if part.IsCancelled, part.RowCount = rapid.Bool().Draw(t, "isCancelled"), 1; part.IsList {
			part.RowCount = rapid.IntRange(1, MaxTaggedRows/4).Draw(t, "rowCount")
		}
		rows := rapid.SliceOfN(drawRow, part.RowCount, part.RowCount).Draw(t, "rows")
		if rapid.Bool().Draw(t, "isSorted") {
			SortOutputs(rows)
		}
		if part.IsList {
			part.Offsets = ComputeOffsets(rows)
			part.Offsets[rapid.IntRange(0, len(rows)-1).Draw(t, "index")] = rapid.Uint64Max(MaxAmount).Draw(t, "offset")
		}
		contents.Orders, contents.Outputs = append(contents.Orders, part), append(contents.Outputs, rows...)
	}
	return contents
}

func TestRequestRestoresTheSignedBytes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		contents := drawPackable(t)
		signed, err := contents.Sign(chain.Hash{}, testKey)
		if err != nil {
			t.Fatal(err)
		}
		packing := rapid.SampledFrom([]Packing{PackingComplete, PackingRecipients}).Draw(t, "packing")
		packedSize := contents.ComputePackedSize(packing)
		data := Submission{Transactions: []Transaction{signed, signed, signed}, Packings: []Packing{packing, packing, packing}}.Encode()
		if expected := 1 + len(binary.AppendUvarint(nil, uint64(contents.Account))) + 3*packedSize; len(data) != expected {
			t.Fatalf("request has %d bytes, expected %d", len(data), expected)
		}
		request, err := DecodeRequestWith(append(data, 0, 0), func(unpacked *UnsignedTransaction, _ []byte) bool {
			unpacked.Payout = contents.Payout
			for index, row := range contents.Outputs {
				unpacked.Outputs[index].Amount = row.Amount
			}
			return true
		})
		if err != nil || !bytes.Equal(request.Transactions, slices.Repeat(signed, 3)) {
			t.Fatalf("request has %x and the error %v, expected three times %x", request.Transactions, err, signed)
		}
		for index := range contents.Orders {
			contents.Orders[index].IsCancelled = true
		}
		if size := contents.ComputePackedSize(packing); len(contents.Outputs) > 1 && size != packedSize {
			t.Fatalf("the cancellation has %d bytes, expected %d", size, packedSize)
		}
	})
}

func FuzzPackedTransactionIsValidAndBounded(f *testing.F) {
	for seed := range 8 {
		contents := rapid.Custom(drawPackable).Example(seed)
		f.Add(contents.AppendPacked(nil, PackingComplete))
	}
	f.Add(append([]byte{tagPackedPayment}, bytes.Repeat([]byte{0xff}, 200)...))
	f.Add(append([]byte{tagPackedRecipients}, make([]byte, 200)...))
	f.Fuzz(func(t *testing.T, packed []byte) {
		contents, err := DecodePacked(packed)
		if err != nil || contents.Kind.GetClass() != ClassAccount {
			return
		}
		unsigned := contents.AppendTo(nil)
		if _, err := DecodeUnsigned(unsigned); err != nil {
			t.Fatalf("%x unpacks to %x, which has the error %v", packed, unsigned, err)
		}
		if repacked, err := DecodePacked(contents.AppendPacked(nil, PackingComplete)); err != nil || !bytes.Equal(repacked.AppendTo(nil), unsigned) {
			t.Fatalf("%x does not survive a round trip; error %v", unsigned, err)
		}
	})
}

// countPackets returns the number of requests of requestSize that a list takes.
func countPackets(rows []Output, kind Kind, packing Packing, requestSize int) (packetCount int) {
	for ; len(rows) > 0; packetCount++ {
		contents := UnsignedTransaction{Kind: kind, Account: 59_999, Sequence: 100}
		rowCount := min(len(rows), MaxTaggedRows)
		for ; ; rowCount-- {
			contents.Outputs, contents.Orders = rows[:rowCount], []OrderPart{{ID: OrderID{1}, RowCount: rowCount, IsList: true}}
			if RequestOverhead+contents.ComputePackedSize(packing) <= requestSize {
				break
			}
		}
		rows = rows[rowCount:]
	}
	return packetCount
}

// drawList returns rows of different accounts, with amounts of 14 bits.
func drawList(random *rand.Rand, rowCount int, accountCount uint32) (rows []Output) {
	for len(rows) < rowCount {
		row := Output{random.Uint32N(accountCount), 1 + random.Uint64N(1<<14-1)}
		if !slices.ContainsFunc(rows, func(other Output) bool { return other.Recipient == row.Recipient }) {
			rows = append(rows, row)
		}
	}
	return rows
}

// BenchmarkListPackets reports the mean number of packets of a list, for several sizes of a request.
func BenchmarkListPackets(b *testing.B) {
	for _, requestSize := range []int{176, 216, 224, 232, 240} {
		for _, accountCount := range []uint32{60_000, 2_000_000} {
			b.Run(fmt.Sprintf("%dB/%d", requestSize, accountCount), func(b *testing.B) {
				random, totals := rand.New(rand.NewPCG(1, 2)), map[string]int{}
				for b.Loop() {
					rows := drawList(random, 250, accountCount)
					totals["100"] += countPackets(rows[:100], KindPayment, PackingComplete, requestSize)
					totals["250"] += countPackets(rows, KindPayment, PackingComplete, requestSize)
					totals["sorted250"] += countPackets(SortOutputs(rows), KindPayment, PackingComplete, requestSize)
					totals["payout250"] += countPackets(rows, KindPayout, PackingRecipients, requestSize)
				}
				for name, total := range totals {
					b.ReportMetric(float64(total)/float64(b.N), "packets/"+name)
				}
			})
		}
	}
}

func TestListsTakeTheirNumberOfPackets(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		rows := drawList(random, 250, 60_000)
		counts := []int{
			countPackets(rows[:100], KindPayment, PackingComplete, message.MaxRequestSize),
			countPackets(rows, KindPayment, PackingComplete, message.MaxRequestSize),
			countPackets(SortOutputs(rows), KindPayment, PackingComplete, message.MaxRequestSize),
			countPackets(rows, KindPayout, PackingRecipients, message.MaxRequestSize),
		}
		if expected := []int{3, 6, 5, 2}; !slices.Equal(counts, expected) {
			t.Fatalf("100 rows, 250 rows, 250 sorted rows and a payout take %v packets, expected %v", counts, expected)
		}
	}
}
