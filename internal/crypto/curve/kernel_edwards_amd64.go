//go:build !purego

package curve

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// point is one edwards25519 point per lane, in extended coordinates.
type point struct{ x, y, z, t element }

// precomputedPoint is one affine point per lane as y+x, y-x and 2dxy, with
// limbs that fit the multiplier: integers with IFMA, and doubles with AVX2.
type precomputedPoint [3]element

var identityPoint = point{y: elementOne, z: elementOne}

var curveD, squareRootOfMinusOne = func() (d, root element) {
	one := new(field.Element).One()
	ratio := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	ratio.Negate(ratio.Mult32(ratio, 121665))
	i, _ := new(field.Element).SqrtRatio(new(field.Element).Negate(one), one)
	return broadcastElement([32]byte(ratio.Bytes())), broadcastElement([32]byte(i.Bytes()))
}()

func (p *point) copyLane(lane int, source *point, sourceLane int) {
	p.x.copyLane(lane, &source.x, sourceLane)
	p.y.copyLane(lane, &source.y, sourceLane)
	p.z.copyLane(lane, &source.z, sourceLane)
	p.t.copyLane(lane, &source.t, sourceLane)
}

// negateAffine completes a point of which only x and y are set, and negates it.
func (p *point) negateAffine() {
	subtractElements(&p.x, &elementZero, &p.x)
	multiplyElements(&p.t, &p.x, &p.y)
	p.z = elementOne
}

// shiftLeft multiplies p by 2^bitCount for an even bitCount.
func (p *point) shiftLeft(bitCount int) {
	for range bitCount / 2 {
		doublePointTwice(p)
	}
}

// testSmallOrder reports for each lane whether 8p is the identity, and
// overwrites p. The points of order 1 and 2 are exactly those with x = 0, so
// multiplying by four is enough.
func (p *point) testSmallOrder() (isSmall [laneCount]bool) {
	doublePointTwice(p)
	canonicalize(&p.x, &p.x)
	canonicalize(&p.z, &p.z)
	for lane := range isSmall {
		isSmall[lane] = p.x.isLaneZero(lane) && !p.z.isLaneZero(lane)
	}
	return isSmall
}

const (
	windowBits  = 4
	windowCount = 256 / windowBits
)

// windowTable holds the multiples 0 to 15 of a point, one per lane.
type windowTable [2]precomputedPoint

// getBaseTables returns a table of 16^i times the base point for every window i.
var getBaseTables = sync.OnceValue(func() *[windowCount]windowTable {
	tables, power := new([windowCount]windowTable), edwards25519.NewGeneratorPoint()
	var e exponentiator
	for window := range tables {
		var x, y, z [len(windowTable{})]element
		multiple := edwards25519.NewIdentityPoint()
		for i := range 1 << windowBits {
			projectiveX, projectiveY, projectiveZ, _ := multiple.ExtendedCoordinates()
			x[i/laneCount].setLane(i%laneCount, (*[32]byte)(projectiveX.Bytes()))
			y[i/laneCount].setLane(i%laneCount, (*[32]byte)(projectiveY.Bytes()))
			z[i/laneCount].setLane(i%laneCount, (*[32]byte)(projectiveZ.Bytes()))
			multiple.Add(multiple, power)
		}
		e.invert(z[:])
		multiplyAll(x[:], x[:], z[:])
		multiplyAll(y[:], y[:], z[:])
		for half := range x {
			precomputePoint(&tables[window][half], &x[half], &y[half])
		}
		power = multiple
	}
	return tables
})

// addBaseMultiple adds scalars times the base point to p in constant time.
// indexes is working memory.
func addBaseMultiple(p *point, scalars *scalarVector, indexes *vector) {
	tables := getBaseTables()
	for window := range tables {
		for lane := range indexes {
			indexes[lane] = scalars.getDigit(lane, window)
		}
		addTableEntry(p, &tables[window], indexes)
	}
}

// decompressor is working memory for recovering x from y.
type decompressor struct {
	exponentiator
	u, v, x, temporary       [blockWidth]element
	difference, sum, rotated element
}

var decompressors pool[decompressor]

func (kernelBackend) expandKeys(out []VerifyKey, keys [][32]byte) {
	for i := range out {
		out[i].encoded = keys[i]
	}
	decompressPoints(out)
}

// decompressPoints sets the x of each point from its encoding. It accepts y >= p
// and a negative zero x, as ZIP-215 requires.
func decompressPoints(points []VerifyKey) {
	d := decompressors.get()
	defer decompressors.put(d)
	for start := 0; start < len(points); start += blockSize {
		d.decompressBlock(points[start:min(start+blockSize, len(points))])
	}
}

// decompressBlock solves x^2 = u/v for u = y^2-1 and v = dy^2+1. If there is a
// solution, u(uv)^((p-5)/8) is one, up to a factor of sqrt(-1).
func (d *decompressor) decompressBlock(points []VerifyKey) {
	width := countVectors(len(points))
	u, v, x, temporary := d.u[:width], d.v[:width], d.x[:width], d.temporary[:width]
	for i := range points {
		u[i/laneCount].setLane(i%laneCount, &points[i].encoded)
	}
	multiplyAll(u, u, u)
	for i := range width {
		multiplyElements(&v[i], &u[i], &curveD)
	}
	for i := range width {
		subtractElements(&u[i], &u[i], &elementOne)
		addElements(&v[i], &v[i], &elementOne)
	}
	multiplyAll(temporary, u, v)
	d.raiseForSquareRoot(x, temporary)
	multiplyAll(x, x, u)
	multiplyAll(temporary, x, x)
	multiplyAll(temporary, temporary, v)
	for i := range width {
		subtractElements(&d.difference, &temporary[i], &u[i])
		addElements(&d.sum, &temporary[i], &u[i])
		multiplyElements(&d.rotated, &x[i], &squareRootOfMinusOne)
		d.selectRoots(points[i*laneCount:min((i+1)*laneCount, len(points))], &x[i])
	}
}

// selectRoots stores x where vx^2-u is zero and d.rotated where vx^2+u is zero,
// with the sign that the encoding asks for.
func (d *decompressor) selectRoots(points []VerifyKey, x *element) {
	for _, e := range [...]*element{&d.difference, &d.sum, &d.rotated, x} {
		canonicalize(e, e)
	}
	for lane := range points {
		out := &points[lane].x
		switch {
		case d.difference.isLaneZero(lane):
			x.encodeLane(out, lane)
		case d.sum.isLaneZero(lane):
			d.rotated.encodeLane(out, lane)
		default:
			*out = [32]byte{}
			continue
		}
		if out[0]&1 != points[lane].encoded[31]>>7 {
			negateEncoded(out)
		}
		out[31] |= validFlag
	}
}
