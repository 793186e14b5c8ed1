package ledger

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/chain"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestPackedContentsSurviveARoundTrip(t *testing.T) {
	drawOutput := rapid.Custom(func(t *rapid.T) Output {
		return Output{rapid.Uint32().Draw(t, "recipient"), rapid.Uint64Range(1, MaxAmount).Draw(t, "amount")}
	})
	rapid.Check(t, func(t *rapid.T) {
		contents := UnsignedTransaction{
			Kind:     rapid.SampledFrom([]Kind{KindPayment, KindPayout}).Draw(t, "kind"),
			Encoding: rapid.SampledFrom([]Encoding{EncodingCurrent, EncodingPacked}).Draw(t, "encoding"),
			Sequence: rapid.Uint64().Draw(t, "sequence"), Outputs: rapid.SliceOfN(drawOutput, 1, 20).Draw(t, "outputs"),
		}
		for rowCount := len(contents.Outputs); contents.Encoding == EncodingCurrent && rowCount > 0; {
			part := OrderPart{ID: OrderID{1}, RowCount: rapid.IntRange(1, rowCount).Draw(t, "rowCount"), IsCancelled: rapid.Bool().Draw(t, "isCancelled")}
			part.IsList, part.After = part.RowCount > 1 || rapid.Bool().Draw(t, "isList"), rapid.Uint64().Draw(t, "after")
			part.IsContinuation = rapid.Bool().Draw(t, "isContinuation")
			if offsets := rapid.SliceOfN(rapid.Uint64Max(MaxAmount), part.RowCount, part.RowCount).Draw(t, "offsets"); part.IsList && slices.Max(offsets) > 0 {
				part.Offsets = offsets
			}
			contents.Orders, rowCount = append(contents.Orders, part), rowCount-part.RowCount
			if rapid.Bool().Draw(t, "hasSince") {
				contents.HasSince, contents.Since = true, rapid.Uint64().Draw(t, "since")
			}
		}
		if decoded, err := DecodeUnsigned(contents.AppendTo(nil)); err != nil || !reflect.DeepEqual(decoded, contents) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, contents)
		}
	})
}

func FuzzAccountKindsHaveOneEncoding(f *testing.F) {
	f.Add([]byte{tagList, 0, 0, 1, 8, 8, 1, 1})             // one row
	f.Add([]byte{tagList, 0, 0, 2, 8, 9, 1, 1, 2, 2, 0})    // amounts wider than necessary
	f.Add([]byte{tagList, 0, 0, 2, 8, 9, 1, 1, 3, 2, 0x80}) // a padding bit
	f.Add([]byte{tagList, 0, 0, 2, 8, 9, 1, 1, 3, 2, 0})
	id := []byte{1, 2, 3, 4, 5, 6, 7}
	f.Add(slices.Concat([]byte{tagSingleOrder, 0, 0, 1, 1}, id))
	f.Add(slices.Concat([]byte{tagPayment, 0, 0, 1, 8, 8, 1, 1, 1, 0}, id))                              // has a shorter form
	f.Add(slices.Concat([]byte{tagPayment, 0, 0, 1, 8, 8, 1, 1, 1, partHasAfter}, id, []byte{0}))        // After is 0
	f.Add(slices.Concat([]byte{tagPayment, 0, 0, 2, 8, 8, 1, 1, 1, 2, 0x81, 9, 5}, id, []byte{2, 2, 1})) // an offset
	f.Add(slices.Concat([]byte{tagPayment, 0, 0, 2, 8, 8, 1, 1, 1, 2, 0x81, 9, 5}, id, []byte{2, 4, 1})) // one of no row
	f.Fuzz(func(t *testing.T, unsigned []byte) {
		if contents, err := DecodeUnsigned(unsigned); err == nil && !bytes.Equal(contents.AppendTo(nil), unsigned) {
			t.Fatalf("%x decodes, but its contents encode as %x", unsigned, contents.AppendTo(nil))
		}
	})
}

func TestHedgedSignatureIsOrdinaryEd25519AndCommitsToItsContext(t *testing.T) {
	contents := UnsignedTransaction{Kind: KindPayment, Outputs: []Output{{1, 5}}}
	ids := map[chain.Hash]bool{}
	for _, input := range [][2]string{{"a", ""}, {"b", ""}, {"a", "sale 1"}, {"a", "sale 2"}, {"a", "sale 2"}} {
		transaction, opening, err := contents.SignHedged(chain.Hash{1}, testKey, []byte(input[0]), []byte(input[1]))
		unsigned, signature := transaction.SplitSignatures()
		message := computeSignedMessage(transactionPrefix, chain.Hash{1}, unsigned)
		if err != nil || !ed25519.Verify(testKey.Public().(ed25519.PublicKey), message[:], signature) {
			t.Fatalf("signature for %q is invalid; error %v", input, err)
		}
		for _, commitment := range []string{"", "sale 1", "sale 2"} {
			if nonce, _ := ComputeCommittedNonce(opening, []byte(commitment)); bytes.HasPrefix(signature, nonce[:]) != (commitment == input[1]) {
				t.Errorf("opening of the signature for %q gives the wrong verdict on %q", input, commitment)
			}
		}
		id := transaction.ComputeID()
		if clear(signature[32:]); transaction.ComputeID() != id {
			t.Error("the ID depends on s")
		}
		ids[id] = true
	}
	if len(ids) != 4 {
		t.Errorf("%d different IDs, expected 4", len(ids))
	}
}

func TestSequenceWindowMatchesASetOfUsedNumbers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window SequenceWindow
		used, end := map[uint64]bool{}, uint64(0)
		for _, sequence := range rapid.SliceOf(rapid.Uint64Range(0, 300)).Draw(t, "sequences") {
			window.MarkUsed(sequence)
			used[sequence], end = true, max(end, sequence+1)
			for probe := range uint64(400) {
				if expected := !used[probe] && probe+WindowSize >= end; window.IsOpen(probe) != expected {
					t.Fatalf("IsOpen(%d) is %t in %+v", probe, !expected, window)
				}
			}
		}
		if !window.IsOpen(end+MaxSequenceJump-1) || window.IsOpen(end+MaxSequenceJump) {
			t.Fatalf("the jump limit of %+v is not %d", window, MaxSequenceJump)
		}
	})
}
