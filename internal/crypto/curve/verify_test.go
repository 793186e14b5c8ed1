package curve

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

func expandKey(encoded [32]byte) *VerifyKey {
	var keys [1]VerifyKey
	ExpandKeys(keys[:], [][32]byte{encoded})
	return &keys[0]
}

// generateSignatures signs count messages, each with a random one of keyCount keys.
// If keyCount equals count, all keys are distinct.
func generateSignatures(count, keyCount int, getMessageSize func(index int) int) []SignedMessage {
	privateKeys, keys := make([]ed25519.PrivateKey, keyCount), make([]*VerifyKey, keyCount)
	for i, seed := range generateArrays(4, keyCount) {
		privateKeys[i] = ed25519.NewKeyFromSeed(seed[:])
		keys[i] = expandKey([32]byte(privateKeys[i][32:]))
	}
	random, items := rand.NewChaCha8([32]byte{5}), make([]SignedMessage, count)
	for i, order := range rand.New(random).Perm(count) {
		message := make([]byte, getMessageSize(i))
		_, _ = random.Read(message) // ChaCha8 never fails.
		items[i] = SignedMessage{keys[order%keyCount], message, (*[64]byte)(ed25519.Sign(privateKeys[order%keyCount], message))}
	}
	return items
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	result, err := edwards25519.NewScalar().SetUniformBytes(digest[:])
	if err != nil {
		panic(err)
	}
	return result
}

// verifyReference is ZIP-215 as written, on a library that no backend verifies with.
func verifyReference(item SignedMessage) bool {
	key := item.Key.Bytes()
	a, keyErr := new(edwards25519.Point).SetBytes(key[:])
	r, commitmentErr := new(edwards25519.Point).SetBytes(item.Signature[:32])
	s, responseErr := edwards25519.NewScalar().SetCanonicalBytes(item.Signature[32:])
	if keyErr != nil || commitmentErr != nil || responseErr != nil {
		return false
	}
	k := hashToScalar(item.Signature[:32], key[:], item.Message)
	sum := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(k, a.Negate(a), s)
	return sum.MultByCofactor(sum.Subtract(sum, r)).Equal(edwards25519.NewIdentityPoint()) == 1
}

// checkVerdicts verifies items in batches of each size.
func checkVerdicts(t *testing.T, items []SignedMessage, expected []bool, batchSizes ...int) {
	t.Helper()
	runOnBackends(t, func(t *testing.T, b backend) {
		for _, size := range batchSizes {
			actual := make([]bool, len(items))
			for i := range actual {
				actual[i] = !expected[i]
			}
			for start := 0; start < len(items); start += size {
				end := min(start+size, len(items))
				b.verify(items[start:end], actual[start:end])
			}
			for i := range items {
				if actual[i] != expected[i] {
					t.Fatalf("batch size %d, item %d: verdict %v, expected %v", size, i, actual[i], expected[i])
				}
			}
		}
	})
}

func checkAgainstReference(t *testing.T, items []SignedMessage, batchSizes ...int) (validCount int) {
	t.Helper()
	expected := make([]bool, len(items))
	for i, item := range items {
		if expected[i] = verifyReference(item); expected[i] {
			validCount++
		}
	}
	checkVerdicts(t, items, expected, batchSizes...)
	return validCount
}

func TestValidSignaturesOfEveryMessageSize(t *testing.T) {
	items := generateSignatures(400, 150, func(index int) int { return index + index/399*50000 })
	checkVerdicts(t, items, slices.Repeat([]bool{true}, len(items)), 1, 9, 39, 40, 65, 400)
	if !VerifyBatch(items, nil) || !VerifyBatch(nil, nil) {
		t.Error("VerifyBatch rejected a valid batch")
	}
	items[17].Message = []byte("altered")
	if VerifyBatch(items, nil) {
		t.Error("VerifyBatch accepted an altered message")
	}
}

// The library repeats a failed combination, so the verdicts alone would not show that it always fails.
func TestPortableCombinationAloneDecidesCorrectly(t *testing.T) {
	items := append(generateTorsionSignatures(), generateSignatures(8000, 7000, func(index int) int { return index % 200 })...)
	for size := len(items); size > 0; size /= 2 { // Every window width.
		batch := slices.Clone(items[:size])
		if !checkPortableCombination(batch) {
			t.Fatalf("%d valid signatures were rejected", size)
		}
		batch[size/2] = addToResponse(batch[size/2], big.NewInt(1))
		if checkPortableCombination(batch) {
			t.Fatalf("an invalid signature among %d was accepted", size)
		}
	}
}

func TestInvalidSignaturesAreLocated(t *testing.T) {
	valid := generateSignatures(4500, 1000, func(int) int { return 50 })
	for _, invalidCount := range []int{1, 7, 1500} {
		t.Run(fmt.Sprint(invalidCount), func(t *testing.T) {
			items, expected := slices.Clone(valid), slices.Repeat([]bool{true}, len(valid))
			random := rand.New(rand.NewPCG(uint64(invalidCount), 0))
			for kind, i := range random.Perm(len(items))[:invalidCount] {
				item := &items[i]
				item.Signature, expected[i] = new(*item.Signature), false
				switch kind % 7 {
				case 0:
					item.Message = item.Message[1:]
				case 1:
					item.Signature[random.IntN(64)] ^= 1 << random.IntN(8)
				case 2:
					item.Key = expandKey([32]byte{3})
				case 3:
					item.Key = expandKey([32]byte{2}) // Not on the curve.
				case 4:
					item.Key = &VerifyKey{}
				case 5:
					item.Key = nil
				case 6:
					item.Signature = nil
				}
			}
			checkVerdicts(t, items, expected, len(items))
		})
	}
}

// listTorsionEncodings returns all 14 encodings of small-order points.
func listTorsionEncodings() (encodings [][32]byte) {
	for _, encoded := range listEdgeEncodings() {
		point, err := new(edwards25519.Point).SetBytes(encoded[:])
		if err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 && !slices.Contains(encodings, encoded) {
			encodings = append(encodings, encoded)
		}
	}
	return encodings
}

// generateTorsionSignatures returns signatures that only a cofactored verifier
// accepts reliably: the 196 cases of ZIP-215, and 64 whose A and R have mixed order.
func generateTorsionSignatures() (items []SignedMessage) {
	message := []byte("Zcash")
	for _, key := range listTorsionEncodings() {
		for _, commitment := range listTorsionEncodings() {
			items = append(items, SignedMessage{expandKey(key), message, (*[64]byte)(append(commitment[:], make([]byte, 32)...))})
		}
	}
	for i := range 64 {
		secret, nonce := hashToScalar([]byte{0, byte(i)}), hashToScalar([]byte{1, byte(i)})
		a, r := new(edwards25519.Point).ScalarBaseMult(secret), new(edwards25519.Point).ScalarBaseMult(nonce)
		key, commitment := a.Add(a, listTorsionPoints()[i/8]).Bytes(), r.Add(r, listTorsionPoints()[i%8]).Bytes()
		response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(commitment, key, message), secret, nonce)
		items = append(items, SignedMessage{expandKey([32]byte(key)), message, (*[64]byte)(append(commitment, response.Bytes()...))})
	}
	return items
}

func TestTorsionComponentsAreAccepted(t *testing.T) {
	if validCount := checkAgainstReference(t, generateTorsionSignatures(), 1, 8, 64, 260); validCount != 196+64 {
		t.Fatalf("%d valid signatures, expected 260", validCount)
	}
}

func decodeInteger(encoded []byte) *big.Int {
	reversed := bytes.Clone(encoded)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

func getGroupOrder() *big.Int {
	order, _ := new(big.Int).SetString("7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	return order
}

func addToResponse(item SignedMessage, offset *big.Int) SignedMessage {
	response := decodeInteger(item.Signature[32:])
	encoded := encodeInteger(response.Add(response, offset))
	item.Signature = (*[64]byte)(slices.Concat(item.Signature[:32], encoded[:]))
	return item
}

// Adding the group order to s preserves the equation, so only the range check rejects it.
func TestNonCanonicalResponseIsRejected(t *testing.T) {
	items := append(generateSignatures(60, 60, func(int) int { return 50 }), generateTorsionSignatures()[0])
	for i := range items {
		items[i] = addToResponse(items[i], new(big.Int).Mul(getGroupOrder(), big.NewInt(int64(1+i%15))))
	}
	checkVerdicts(t, items, make([]bool, len(items)), 1, len(items))
}

// An unweighted sum of the equations would accept this batch.
func TestCancellingErrorsAreRejected(t *testing.T) {
	items := generateSignatures(100, 1, func(int) int { return 50 })
	items[10], items[11] = addToResponse(items[10], big.NewInt(1)), addToResponse(items[11], big.NewInt(-1))
	if validCount := checkAgainstReference(t, items, len(items)); validCount != 98 {
		t.Fatalf("%d valid signatures, expected 98", validCount)
	}
}

func TestEdgeEncodingsMatchReference(t *testing.T) {
	var items []SignedMessage
	for _, encoded := range listEdgeEncodings() {
		items = append(items,
			SignedMessage{expandKey(encoded), nil, &[64]byte{1}},
			SignedMessage{expandKey([32]byte{1}), nil, (*[64]byte)(append(encoded[:], make([]byte, 32)...))})
	}
	if validCount := checkAgainstReference(t, items, 1, len(items)); validCount == 0 || validCount == len(items) {
		t.Fatalf("%d of %d signatures are valid, expected a mixture", validCount, len(items))
	}
}

func FuzzVerifyBatch(f *testing.F) {
	valid := generateSignatures(64, 16, func(int) int { return 50 })
	for _, item := range append(generateTorsionSignatures()[190:200], valid[0]) {
		f.Add(item.Key.encoded[:], item.Signature[:], item.Message, uint8(0))
	}
	f.Fuzz(func(t *testing.T, key, signature, message []byte, position uint8) {
		var encoded [32]byte
		copy(encoded[:], key)
		item := SignedMessage{expandKey(encoded), message, new([64]byte)}
		copy(item.Signature[:], signature)
		items, expected := slices.Clone(valid), slices.Repeat([]bool{true}, len(valid))
		index := int(position) % len(items)
		items[index], expected[index] = item, verifyReference(item)
		checkVerdicts(t, items, expected, len(items))
	})
}
