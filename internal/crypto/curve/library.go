package curve

import (
	"filippo.io/edwards25519"
	circl "github.com/cloudflare/circl/dh/x25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
)

// libraryChunkSize bounds the number of signatures that one invalid signature
// sends to individual verification.
const libraryChunkSize = 1024

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// libraryBackend is the portable implementation and a reference of the
// differential tests.
type libraryBackend struct{}

func (libraryBackend) multiply(out, scalars, points [][32]byte) {
	for i := range out {
		var shared circl.Key
		// Shared returns false for a low-order point and also leaves shared zero.
		circl.Shared(&shared, (*circl.Key)(&scalars[i]), (*circl.Key)(&points[i]))
		out[i] = shared
	}
}

func (libraryBackend) multiplyBase(out, scalars [][32]byte) {
	for i := range out {
		x25519.ScalarBaseMult(&out[i], &scalars[i])
	}
}

func (libraryBackend) expandKeys(out []VerifyKey, keys [][32]byte) {
	for i := range out {
		out[i] = VerifyKey{encoded: keys[i]}
		point, err := new(edwards25519.Point).SetBytes(keys[i][:])
		if err != nil {
			continue
		}
		x, _, _, _ := point.ExtendedCoordinates() // Z is 1 after SetBytes.
		out[i].x = [32]byte(x.Bytes())
		out[i].x[31] |= validFlag
	}
}

// verify accepts a chunk whose combination holds. Every other verdict is the library's.
func (libraryBackend) verify(items []SignedMessage, valid []bool) {
	for count := (len(items) + portableChunkSize - 1) / portableChunkSize; count > 0; count-- {
		size := len(items) / count
		if size >= minCombinedSize && checkPortableCombination(items[:size]) {
			for i := range size {
				valid[i] = true
			}
		} else {
			verifyWithLibrary(items[:size], valid[:size])
		}
		items, valid = items[size:], valid[size:]
	}
}

func verifyWithLibrary(items []SignedMessage, valid []bool) {
	for start := 0; start < len(items); start += libraryChunkSize {
		end := min(start+libraryChunkSize, len(items))
		verifier := ed25519.NewBatchVerifierWithCapacity(end - start)
		verifier.ForceNoPublicKeyExpansion()
		for i := start; i < end; i++ {
			item := &items[i]
			if valid[i] = item.isWellFormed(); valid[i] {
				verifier.AddWithOptions(item.Key.encoded[:], item.Message, item.Signature[:], zip215Options)
			}
		}
		_, verdicts := verifier.Verify(nil)
		for i := start; i < end; i++ {
			if valid[i] {
				valid[i], verdicts = verdicts[0], verdicts[1:]
			}
		}
	}
}
