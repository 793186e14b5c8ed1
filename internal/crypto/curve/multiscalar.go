package curve

import (
	"crypto/sha512"
	"math/bits"

	"github.com/cloudflare/circl/math/fp25519"
)

// The batch check for CPUs without the kernels, on circl's field arithmetic. Unlike
// the library's, it uses the cached coordinates of keys, merges the terms of one
// key and adds affine points. See journal/portable-signatures.md.

// portableChunkSize bounds working memory at about 3.5 MB.
const portableChunkSize = 8192

var (
	fieldOne = fp25519.Elt{1}
	// edwardsD is -121665/121666.
	edwardsD = func() (d fp25519.Elt) {
		fp25519.Inv(&d, &fp25519.Elt{0x42, 0xdb, 0x01})
		fp25519.Mul(&d, &d, &fp25519.Elt{0x41, 0xdb, 0x01})
		fp25519.Neg(&d, &d)
		return d
	}()
	extendedIdentity = extendedPoint{y: fieldOne, z: fieldOne}
)

// extendedPoint is (x/z, y/z) with t = xy/z.
type extendedPoint struct{ x, y, z, t fp25519.Elt }

// affineTerm is a point, precomputed for addition, and its factor below 2^254.
type affineTerm struct {
	sum, difference, product fp25519.Elt // y+x, y-x and 2dxy
	factor                   scalar
}

// portableSum is the working memory of one combination.
type portableSum struct {
	terms   []affineTerm
	buckets []extendedPoint
}

var portableSums pool[portableSum]

// checkPortableCombination reports whether all items are valid. It accepts an
// invalid signature with probability 2^-126.
func checkPortableCombination(items []SignedMessage) bool {
	keys := keyTermSets.get()
	defer keyTermSets.put(keys)
	keys.reset()
	for i := range items {
		if !items[i].isWellFormed() {
			return false
		}
	}
	challenges, weights := make([]challenge, len(items)), make([]scalar, len(items))
	libraryBackend{}.computeChallenges(challenges, items)
	for i := range items {
		response := decodeScalar((*[32]byte)(items[i].Signature[32:]))
		if !response.isCanonical() {
			return false
		}
		weights[i] = keys.addSignature(items[i].Key, &challenges[i], &response)
	}
	return libraryBackend{}.checkWeightedSum(items, weights, keys)
}

func (libraryBackend) computeChallenges(challenges []challenge, items []SignedMessage) {
	var input []byte
	for i, item := range items {
		input = append(append(append(input[:0], item.Signature[:32]...), item.Key.encoded[:]...), item.Message...)
		digest := sha512.Sum512(input)
		challenges[i] = challenge{decodeScalar((*[32]byte)(digest[:])), decodeScalar((*[32]byte)(digest[32:]))}
	}
}

func (libraryBackend) checkWeightedSum(items []SignedMessage, weights []scalar, keys *keyTermSet) bool {
	sum := portableSums.get()
	defer portableSums.put(sum)
	sum.terms = sum.terms[:0]
	for i := range items {
		commitment := (*[32]byte)(items[i].Signature[:])
		x, isOnCurve := recoverX(commitment)
		if !isOnCurve {
			return false
		}
		sum.addTerm(x, decodeCoordinate(commitment), weights[i])
	}
	for i := range keys.terms {
		term := &keys.terms[i]
		sum.addTerm(decodeCoordinate(&term.key.x), decodeCoordinate(&term.key.encoded), term.coefficient.reduce())
	}
	return sum.hasSmallOrder(len(items))
}

// decodeCoordinate drops the top bit, which is a sign or validFlag.
func decodeCoordinate(encoded *[32]byte) fp25519.Elt {
	coordinate := fp25519.Elt(*encoded)
	coordinate[31] &= 0x7f
	return coordinate
}

// recoverX solves x^2 = (y^2 - 1) / (dy^2 + 1) for the root with the encoded sign.
func recoverX(encoded *[32]byte) (x fp25519.Elt, isOnCurve bool) {
	var numerator, denominator fp25519.Elt
	y := decodeCoordinate(encoded)
	fp25519.Sqr(&numerator, &y)
	fp25519.Mul(&denominator, &numerator, &edwardsD)
	fp25519.Sub(&numerator, &numerator, &fieldOne)
	fp25519.Add(&denominator, &denominator, &fieldOne)
	isOnCurve = fp25519.InvSqrt(&x, &numerator, &denominator)
	if fp25519.Modp(&x); x[0]&1 != encoded[31]>>7 {
		fp25519.Neg(&x, &x)
	}
	return x, isOnCurve
}

func (s *portableSum) addTerm(x, y fp25519.Elt, factor scalar) {
	term := affineTerm{factor: factor}
	fp25519.Add(&term.sum, &y, &x)
	fp25519.Sub(&term.difference, &y, &x)
	computeDoubledProduct(&term.product, &x, &y)
	s.terms = append(s.terms, term)
}

// computeDoubledProduct sets out to 2dab.
func computeDoubledProduct(out, a, b *fp25519.Elt) {
	fp25519.Mul(out, a, b)
	fp25519.Mul(out, out, &edwardsD)
	fp25519.Add(out, out, out)
}

// hasSmallOrder reports whether eight times the sum of the terms is the identity, by
// Pippenger's bucket method. The first shortCount factors are below 2^126.
func (s *portableSum) hasSmallOrder(shortCount int) bool {
	width := max(3, bits.Len(uint(len(s.terms)))-4)
	total := extendedIdentity
	for position := 254 / width * width; position >= 0; position -= width {
		for range width {
			total.addPoint(&total)
		}
		s.buckets = s.buckets[:0]
		for range 1 << (width - 1) {
			s.buckets = append(s.buckets, extendedIdentity)
		}
		terms := s.terms
		if position > 126 {
			terms = terms[shortCount:]
		}
		for i := range terms {
			if term, digit := &terms[i], terms[i].factor.getSignedDigit(position, width); digit > 0 {
				s.buckets[digit-1].addAffine(&term.sum, &term.difference, &term.product, false)
			} else if digit < 0 {
				s.buckets[-digit-1].addAffine(&term.difference, &term.sum, &term.product, true)
			}
		}
		running := extendedIdentity
		for index := len(s.buckets) - 1; index >= 0; index-- {
			running.addPoint(&s.buckets[index])
			total.addPoint(&running)
		}
	}
	for range 3 {
		total.addPoint(&total)
	}
	// Only the identity and the point of order 2 have x = 0, and a multiple of 8 is never the latter.
	return fp25519.IsZero(&total.x)
}

// getSignedDigit returns the Booth digit at a bit position, from -2^(width-1) to
// 2^(width-1). It reads the bit below position in place of a carry.
func (s *scalar) getSignedDigit(position, width int) int {
	value := s[0] << 1
	if position > 0 {
		word, shift := (position-1)/64, uint(position-1)%64
		if value = s[word] >> shift; word+1 < len(s) {
			value |= s[word+1] << (64 - shift)
		}
	}
	value &= 2<<width - 1
	return int((value+1)>>1) - int(value>>width<<width)
}

// addAffine adds the point with the given y+x, y-x and 2dxy, the last negated if negatesProduct.
func (p *extendedPoint) addAffine(sum, difference, product *fp25519.Elt, negatesProduct bool) {
	fp25519.AddSub(&p.y, &p.x)
	fp25519.Mul(&p.y, &p.y, sum)
	fp25519.Mul(&p.x, &p.x, difference)
	fp25519.Mul(&p.t, &p.t, product)
	p.finishAddition(negatesProduct)
}

// addPoint adds q, which may be p: the formula of Hisil, Wong, Carter and Dawson is complete.
func (p *extendedPoint) addPoint(q *extendedPoint) {
	sum, difference := q.y, q.x
	fp25519.AddSub(&sum, &difference)
	fp25519.AddSub(&p.y, &p.x)
	fp25519.Mul(&p.y, &p.y, &sum)
	fp25519.Mul(&p.x, &p.x, &difference)
	computeDoubledProduct(&p.t, &p.t, &q.t)
	fp25519.Mul(&p.z, &p.z, &q.z)
	p.finishAddition(false)
}

// finishAddition takes the formula's A in x, B in y, C (or -C if negatesProduct) in t, and D/2 in z.
func (p *extendedPoint) finishAddition(negatesProduct bool) {
	var e, h, first, second fp25519.Elt
	fp25519.Sub(&e, &p.y, &p.x)
	fp25519.Add(&h, &p.y, &p.x)
	fp25519.Add(&p.z, &p.z, &p.z)
	fp25519.Sub(&first, &p.z, &p.t)
	fp25519.Add(&second, &p.z, &p.t)
	f, g := &first, &second
	if negatesProduct {
		f, g = g, f
	}
	fp25519.Mul(&p.x, &e, f)
	fp25519.Mul(&p.y, g, &h)
	fp25519.Mul(&p.z, f, g)
	fp25519.Mul(&p.t, &e, &h)
}
