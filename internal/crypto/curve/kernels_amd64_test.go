//go:build !purego

package curve

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func init() {
	if activeBackend != (libraryBackend{}) {
		testBackends["kernels"] = kernelBackend{}
	}
	if activeBackend == (avx2Backend{}) {
		testBackends["selectedBySize"] = activeBackend
	}
}

func requireKernels(t testing.TB) {
	t.Helper()
	if activeBackend == (libraryBackend{}) {
		t.Skip("the CPU lacks AVX2 or FMA")
	}
}

// A process selects its instruction set once, so the AVX2 kernels need their own.
func TestAllWithoutIFMA(t *testing.T) {
	if !hasIFMA {
		t.Skip("this process already runs without IFMA")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v")
	command.Env = append(os.Environ(), "GODEBUG=cpu.avx512bw=off")
	output, err := command.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("--- PASS: TestFieldKernelsAtLimbBounds")) {
		t.Fatalf("tests with GODEBUG=cpu.avx512bw=off: %v\n%s", err, output)
	}
}

// combineWords returns the sum of words[i] * 2^(i*radixBits).
func combineWords(words []uint64, radixBits uint) *big.Int {
	value := new(big.Int)
	for _, word := range slices.Backward(words) {
		value.Add(value.Lsh(value, radixBits), new(big.Int).SetUint64(word))
	}
	return value
}

func getLaneValue(e *element, lane int) *big.Int {
	return combineWords([]uint64{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}, 51)
}

// Random field elements almost never reach the limb values where carries go wrong.
func TestFieldKernelsAtLimbBounds(t *testing.T) {
	requireKernels(t)
	const maxLimb uint64 = 1 << 60
	random := rand.New(rand.NewPCG(1, 2))
	limbs := []uint64{0, 1, 18, 19, 1<<50 - 1, 1 << 50, 1<<50 + 1, maxLimb - 1<<50 - 1, limbMask - 19, limbMask - 18, limbMask, limbMask, limbMask, limbMask + 1, 1<<52 - 1, maxLimb - 1, maxLimb}
	generateElement := func() (e element) {
		for i := range len(e) * laneCount {
			e[i/laneCount][i%laneCount] = limbs[random.IntN(len(limbs))]
		}
		return e
	}
	modulus := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for name, operation := range map[string]struct {
		kernel    func(out, a, b *element)
		reference func(out, a, b *big.Int) *big.Int
	}{
		"add":          {addElements, (*big.Int).Add},
		"subtract":     {subtractElements, (*big.Int).Sub},
		"multiply":     {multiplyElements, (*big.Int).Mul},
		"canonicalize": {func(out, a, _ *element) { *out = *a }, func(_, a, _ *big.Int) *big.Int { return a }},
		"square": {
			func(out, a, _ *element) { squareFiveTimes(out, a) },
			func(out, a, _ *big.Int) *big.Int { return out.Exp(a, big.NewInt(32), modulus) },
		},
	} {
		for range 3000 {
			a, b := generateElement(), generateElement()
			var out element
			operation.kernel(&out, &a, &b)
			if slices.ContainsFunc(out[:], func(v vector) bool { return slices.Max(v[:]) > maxLimb }) {
				t.Fatalf("%s: a limb of %x exceeds %#x", name, out, maxLimb)
			}
			canonicalize(&out, &out)
			for lane := range laneCount {
				expected := operation.reference(new(big.Int), getLaneValue(&a, lane), getLaneValue(&b, lane))
				var actual [32]byte
				if out.encodeLane(&actual, lane); actual != encodeInteger(expected.Mod(expected, modulus)) {
					t.Fatalf("%s(%x, %x), lane %d: result %x", name, a, b, lane, actual)
				}
			}
		}
	}
}

func TestWideScalarArithmetic(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	fillWords := func(words []uint64) {
		for i := range words {
			words[i] = []uint64{0, 1<<64 - 1, 1<<64 - 1, random.Uint64()}[random.IntN(4)]
		}
	}
	for range 20000 {
		var wide wideScalar
		var weight scalar
		var factor scalar
		fillWords(wide[:])
		fillWords(weight[:2])
		fillWords(factor[:])
		wide[len(wide)-1] &^= 2 // Leave room for the carry.
		expected := new(big.Int).Mul(combineWords(weight[:], 64), combineWords(factor[:], 64))
		offset := 4 * random.IntN(2)
		expected.Add(expected.Lsh(expected, uint(64*offset)), combineWords(wide[:], 64))

		wide.addProduct(offset, &weight, &factor)
		reduced := wide.reduce()
		actual := combineWords(reduced[:], 64)
		if actual.BitLen() > 254 || expected.Sub(expected, actual).Mod(expected, getGroupOrder()).Sign() != 0 {
			t.Fatalf("%x reduces to %x", wide, reduced)
		}
	}
}

// A combination that wrongly fails is hidden by the individual checks, and would
// show only as a slowdown.
func TestCombinationAloneDecidesCorrectly(t *testing.T) {
	requireKernels(t)
	items := append(generateTorsionSignatures(), generateSignatures(1000, 700, func(int) int { return 50 })...)
	valid := make([]bool, len(items))
	for size := 1; size <= len(items); size += 1 + size/8 {
		if !checkCombination(items[:size], valid) || !checkCombination(items[len(items)-size:], valid) {
			t.Fatalf("a combination of %d valid signatures failed", size)
		}
	}
	items = items[300:370]
	for i := range items {
		items[i].Message[0] ^= 1
		if checkCombination(items, valid) {
			t.Fatalf("a combination with altered message %d passed", i)
		}
		items[i].Message[0] ^= 1
	}
}

func BenchmarkKernel(b *testing.B) {
	requireKernels(b)
	x, d, m, h := new(x25519Workspace), new(decompressor), new(multiscalarSum), new(challengeHasher)
	random, tables := rand.NewPCG(5, 6), getBaseTables()
	for _, kernel := range []struct {
		name string
		run  func()
	}{
		{"stepLadder", func() { stepLadder(&x.ladder, &x.u, &x.indexes, 1, 2) }},
		{"squareFiveTimes", func() { squareFiveTimes(&d.x[0], &d.x[0]) }},
		{"squareBlockFiveTimes", func() { squareAll(d.x[:], d.x[:], 5) }},
		{"addPoints", func() { addPoints(&m.totals[0], &m.totals[0], &m.running[0]) }},
		{"doublePointTwice", func() { doublePointTwice(&m.totals[0]) }},
		{"addTableEntry", func() { addTableEntry(&x.multiple, &tables[0], &x.indexes) }},
		{"addToBuckets", func() {
			for lane := range x.indexes {
				x.indexes[lane] = random.Uint64()
			}
			addToBuckets(&m.groups[x.indexes[0]%4], &m.precomputed[0], &x.indexes)
		}},
		{"compressSHA512", func() { compressSHA512(&h.state, &h.block) }},
		{"emptySum", func() { m.reset(); m.hasSmallOrder() }},
	} {
		b.Run(kernel.name, func(b *testing.B) {
			for b.Loop() {
				kernel.run()
			}
		})
	}
}

// A CPU with AVX-512 would execute an AVX-512 instruction in an AVX2 body, so no other test would notice it there.
func TestAVX2BodiesUseOnlyAVX2(t *testing.T) {
	source, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	mnemonics := strings.Fields(`VMOVDQU VMOVQ VPMOVSXBQ VPBROADCASTQ VINSERTI128 VEXTRACTI128 VPUNPCKLQDQ VPUNPCKHQDQ
		VPERMD VBLENDVPD VPADDQ VPSUBQ VPMULUDQ VPAND VPXOR VPSLLQ VPSRLQ VZEROUPPER
		VMOVDQA VADDPD VSUBPD VFMADD231PD VFMSUB231PD`)
	avx512Operand := regexp.MustCompile(`\b(Z\d+|K\d|[XY](1[6-9]|[23]\d))\b|VPS[LR]LQ.*\(`)
	bodies := regexp.MustCompile(`(?s)\navx2:.*?\tRET`).FindAllString(string(source), -1)
	if len(bodies) == 0 {
		t.Fatal("kernels_amd64.s has no avx2 label")
	}
	for line := range strings.Lines(strings.Join(bodies, "")) {
		if strings.HasPrefix(line, "\tV") && (!slices.Contains(mnemonics, strings.Fields(line)[0]) || avx512Operand.MatchString(line)) {
			t.Fatalf("not an AVX2 instruction: %s", line)
		}
	}
}
