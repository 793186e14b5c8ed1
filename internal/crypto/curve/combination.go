package curve

import (
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"sync"

	"filippo.io/edwards25519"
)

// This file holds the scalar side of a batch check, which both backends share.

// minCombinedSize is where a combination becomes cheaper than individual checks.
const minCombinedSize = 40

// pool recycles working memory. The kernels accept any alignment but are faster
// at 64 bytes, which the heap gives to large pointer-free structs and the stack
// does not.
type pool[T any] struct{ free sync.Pool }

func (p *pool[T]) get() *T {
	if value, ok := p.free.Get().(*T); ok {
		return value
	}
	return new(T)
}

func (p *pool[T]) put(value *T) { p.free.Put(value) }

var negatedBase = func() (key [1]VerifyKey) {
	encoded := new(edwards25519.Point).Negate(edwards25519.NewGeneratorPoint()).Bytes()
	libraryBackend{}.expandKeys(key[:], [][32]byte{[32]byte(encoded)})
	return key
}()[0]

// challenge is SHA-512(R || A || message) as a little-endian integer.
type challenge [2]scalar

// keyTerm is the coefficient of one key in a combination.
type keyTerm struct {
	key         VerifyKey
	coefficient wideScalar
}

// keyTermSet merges the signatures of one key into a single term.
type keyTermSet struct {
	terms []keyTerm
	// indexes is a direct-mapped cache from a key's first bytes to its index in
	// terms. A collision only costs an additional term.
	indexes [1 << 14]uint16
	// random is cryptographically strong, and faster than crypto/rand.
	random mathrand.ChaCha8
}

var keyTermSets pool[keyTermSet]

// reset leaves the term of the negated base point, at index 0.
func (s *keyTermSet) reset() {
	s.terms = append(s.terms[:0], keyTerm{key: negatedBase})
	clear(s.indexes[:])
	var seed [32]byte
	rand.Read(seed[:])
	s.random.Seed(seed)
}

func (s *keyTermSet) getCoefficient(key *VerifyKey) *wideScalar {
	index := &s.indexes[int(binary.LittleEndian.Uint16(key.encoded[:]))%len(s.indexes)]
	if s.terms[*index].key.encoded != key.encoded {
		*index = uint16(len(s.terms))
		s.terms = append(s.terms, keyTerm{key: *key})
	}
	return &s.terms[*index].coefficient
}

// addSignature draws a random 126-bit weight z and adds z(kA - sB). The caller adds zR.
func (s *keyTermSet) addSignature(key *VerifyKey, k *challenge, response *scalar) (weight scalar) {
	weight = scalar{s.random.Uint64(), s.random.Uint64() >> 2}
	s.addChallenge(key, k, &weight)
	s.terms[0].coefficient.addProduct(0, &weight, response)
	return weight
}

// addChallenge adds weight*k*key.
func (s *keyTermSet) addChallenge(key *VerifyKey, k *challenge, weight *scalar) {
	coefficient := s.getCoefficient(key)
	coefficient.addProduct(0, weight, &k[0])
	coefficient.addProduct(len(scalar{}), weight, &k[1])
}
