//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// Each 32-bit element of a register belongs to one message.
//   Z0-Z7    the working variables a to h
//   Z8-Z11   temporaries
//   Z12      byteSwapMask
//   Z16-Z31  one message each before TRANSPOSE, the words W0 to W15 after it

#define W0 Z16
#define W1 Z18
#define W2 Z17
#define W3 Z19
#define W4 Z20
#define W5 Z22
#define W6 Z21
#define W7 Z23
#define W8 Z24
#define W9 Z26
#define W10 Z25
#define W11 Z27
#define W12 Z28
#define W13 Z30
#define W14 Z29
#define W15 Z31

#define UNPACK(low, high, a, b) \
	low b, a, Z8; high b, a, b; VMOVDQA32 Z8, a

#define SHUFFLE(a, b) \
	VSHUFI32X4 $0x88, b, a, Z8; VSHUFI32X4 $0xdd, b, a, b; VMOVDQA32 Z8, a

// TRANSPOSE_WORDS transposes 4x4 words within each 128-bit lane. The result is in a, c, b, d.
#define TRANSPOSE_WORDS(a, b, c, d) \
	UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, a, b); UNPACK(VPUNPCKLDQ, VPUNPCKHDQ, c, d); \
	UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, a, c); UNPACK(VPUNPCKLQDQ, VPUNPCKHQDQ, b, d)

// TRANSPOSE_LANES transposes 4x4 128-bit lanes.
#define TRANSPOSE_LANES(a, b, c, d) \
	SHUFFLE(a, b); SHUFFLE(c, d); SHUFFLE(a, c); SHUFFLE(b, d)

// TRANSPOSE moves word i of register Z(16+j) to word j of Wi.
#define TRANSPOSE \
	TRANSPOSE_WORDS(Z16, Z17, Z18, Z19); TRANSPOSE_WORDS(Z20, Z21, Z22, Z23); \
	TRANSPOSE_WORDS(Z24, Z25, Z26, Z27); TRANSPOSE_WORDS(Z28, Z29, Z30, Z31); \
	TRANSPOSE_LANES(Z16, Z20, Z24, Z28); TRANSPOSE_LANES(Z17, Z21, Z25, Z29); \
	TRANSPOSE_LANES(Z18, Z22, Z26, Z30); TRANSPOSE_LANES(Z19, Z23, Z27, Z31)

// SIGMA sets Z8 to the XOR of two rotations of x and a third rotation or shift.
#define SIGMA(x, first, second, operation, third) \
	VPRORD $first, x, Z8; VPRORD $second, x, Z9; operation $third, x, Z10; VPTERNLOGD $0x96, Z10, Z9, Z8

// ROUND is step 3 of FIPS 180-4, section 6.2.2. 0xca is Ch and 0xe8 is Maj.
#define ROUND(index, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*index)(AX), h, h; VPADDD w, h, h; \
	VMOVDQA32 e, Z11; VPTERNLOGD $0xca, g, f, Z11; VPADDD Z11, h, h; \
	SIGMA(e, 6, 11, VPRORD, 25); VPADDD Z8, h, h; VPADDD h, d, d; \
	VMOVDQA32 a, Z11; VPTERNLOGD $0xe8, c, b, Z11; \
	SIGMA(a, 2, 13, VPRORD, 22); VPADDD Z11, Z8, Z8; VPADDD Z8, h, h

// SCHEDULE replaces w, which holds W[t-16], by W[t].
#define SCHEDULE(w, minus15, minus7, minus2) \
	SIGMA(minus15, 7, 18, VPSRLD, 3); VPADDD Z8, w, w; VPADDD minus7, w, w; \
	SIGMA(minus2, 17, 19, VPSRLD, 10); VPADDD Z8, w, w

// COMPRESS runs the 64 rounds on Z0-Z7 and W0 to W15. It overwrites AX and DX.
#define COMPRESS \
	LEAQ ·roundConstants(SB), AX; \
	MOVQ $4, DX; \
rounds: \
	ROUND(0, W0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	ROUND(1, W1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	ROUND(2, W2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	ROUND(3, W3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	ROUND(4, W4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	ROUND(5, W5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	ROUND(6, W6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	ROUND(7, W7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	ROUND(8, W8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); \
	ROUND(9, W9, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); \
	ROUND(10, W10, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); \
	ROUND(11, W11, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); \
	ROUND(12, W12, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); \
	ROUND(13, W13, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); \
	ROUND(14, W14, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); \
	ROUND(15, W15, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); \
	DECQ DX; \
	JZ accumulate; \
	SCHEDULE(W0, W1, W9, W14); \
	SCHEDULE(W1, W2, W10, W15); \
	SCHEDULE(W2, W3, W11, W0); \
	SCHEDULE(W3, W4, W12, W1); \
	SCHEDULE(W4, W5, W13, W2); \
	SCHEDULE(W5, W6, W14, W3); \
	SCHEDULE(W6, W7, W15, W4); \
	SCHEDULE(W7, W8, W0, W5); \
	SCHEDULE(W8, W9, W1, W6); \
	SCHEDULE(W9, W10, W2, W7); \
	SCHEDULE(W10, W11, W3, W8); \
	SCHEDULE(W11, W12, W4, W9); \
	SCHEDULE(W12, W13, W5, W10); \
	SCHEDULE(W13, W14, W6, W11); \
	SCHEDULE(W14, W15, W7, W12); \
	SCHEDULE(W15, W0, W8, W13); \
	ADDQ $64, AX; \
	JMP rounds; \
accumulate:

#define INITIALIZE \
	VPBROADCASTD ·initialState+0(SB), Z0; \
	VPBROADCASTD ·initialState+4(SB), Z1; \
	VPBROADCASTD ·initialState+8(SB), Z2; \
	VPBROADCASTD ·initialState+12(SB), Z3; \
	VPBROADCASTD ·initialState+16(SB), Z4; \
	VPBROADCASTD ·initialState+20(SB), Z5; \
	VPBROADCASTD ·initialState+24(SB), Z6; \
	VPBROADCASTD ·initialState+28(SB), Z7

#define LOAD(index, register) \
	VMOVDQU32 (128*index)(SI), register; VPSHUFB Z12, register, register

// func hashLanesAVX512(results *[16][64]byte, messages *[16][128]byte, blockCount int)
// The first half of results holds the state between blocks.
TEXT ·hashLanesAVX512(SB), NOSPLIT, $0-24
	MOVQ results+0(FP), DI
	MOVQ messages+8(FP), SI
	MOVQ blockCount+16(FP), CX
	VBROADCASTI32X4 ·byteSwapMask(SB), Z12
	INITIALIZE

block:
	VMOVDQU32 Z0, 0(DI)
	VMOVDQU32 Z1, 64(DI)
	VMOVDQU32 Z2, 128(DI)
	VMOVDQU32 Z3, 192(DI)
	VMOVDQU32 Z4, 256(DI)
	VMOVDQU32 Z5, 320(DI)
	VMOVDQU32 Z6, 384(DI)
	VMOVDQU32 Z7, 448(DI)
	LOAD(0, Z16); LOAD(1, Z17); LOAD(2, Z18); LOAD(3, Z19)
	LOAD(4, Z20); LOAD(5, Z21); LOAD(6, Z22); LOAD(7, Z23)
	LOAD(8, Z24); LOAD(9, Z25); LOAD(10, Z26); LOAD(11, Z27)
	LOAD(12, Z28); LOAD(13, Z29); LOAD(14, Z30); LOAD(15, Z31)
	TRANSPOSE
	COMPRESS
	VPADDD 0(DI), Z0, Z0
	VPADDD 64(DI), Z1, Z1
	VPADDD 128(DI), Z2, Z2
	VPADDD 192(DI), Z3, Z3
	VPADDD 256(DI), Z4, Z4
	VPADDD 320(DI), Z5, Z5
	VPADDD 384(DI), Z6, Z6
	VPADDD 448(DI), Z7, Z7
	ADDQ $64, SI
	DECQ CX
	JNZ block

	VPSHUFB Z12, Z0, Z16
	VPSHUFB Z12, Z1, Z17
	VPSHUFB Z12, Z2, Z18
	VPSHUFB Z12, Z3, Z19
	VPSHUFB Z12, Z4, Z20
	VPSHUFB Z12, Z5, Z21
	VPSHUFB Z12, Z6, Z22
	VPSHUFB Z12, Z7, Z23
	TRANSPOSE
	VMOVDQU32 W0, 0(DI)
	VMOVDQU32 W1, 64(DI)
	VMOVDQU32 W2, 128(DI)
	VMOVDQU32 W3, 192(DI)
	VMOVDQU32 W4, 256(DI)
	VMOVDQU32 W5, 320(DI)
	VMOVDQU32 W6, 384(DI)
	VMOVDQU32 W7, 448(DI)
	VMOVDQU32 W8, 512(DI)
	VMOVDQU32 W9, 576(DI)
	VMOVDQU32 W10, 640(DI)
	VMOVDQU32 W11, 704(DI)
	VMOVDQU32 W12, 768(DI)
	VMOVDQU32 W13, 832(DI)
	VMOVDQU32 W14, 896(DI)
	VMOVDQU32 W15, 960(DI)
	VZEROUPPER
	RET

// LOAD_PAIR loads two consecutive 32-byte inputs.
#define LOAD_PAIR(offset, register) \
	VMOVDQU32 offset(SI), register; VPSHUFB Z12, register, register

// JOIN sets w to the last 3 bytes of first and the first byte of second.
#define JOIN(first, second, w) \
	VPSLLD $8, first, w; VPSRLD $24, second, Z8; VPORD Z8, w, w

// func hashTweakedLanes(outputs, inputs *byte, groupCount int, salt *[20]byte, firstPosition uint32)
// Element 4*i+j of a register belongs to input 4*j+i of a group, which saves a permutation of the outputs.
// Z13 holds the positions.
TEXT ·hashTweakedLanes(SB), NOSPLIT, $0-36
	MOVQ outputs+0(FP), DI
	MOVQ inputs+8(FP), SI
	MOVQ groupCount+16(FP), CX
	MOVQ salt+24(FP), BX
	MOVL firstPosition+32(FP), AX
	VBROADCASTI32X4 ·byteSwapMask(SB), Z12
	VPBROADCASTD AX, Z13
	VPADDD ·inputIndexes(SB), Z13, Z13

group:
	PREFETCHT0 1024(SI)
	PREFETCHT0 1152(SI)
	PREFETCHT0 1280(SI)
	PREFETCHT0 1408(SI)
	LOAD_PAIR(0, Z0); LOAD_PAIR(128, Z1); LOAD_PAIR(256, Z2); LOAD_PAIR(384, Z3)
	LOAD_PAIR(64, Z4); LOAD_PAIR(192, Z5); LOAD_PAIR(320, Z6); LOAD_PAIR(448, Z7)
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3); TRANSPOSE_WORDS(Z4, Z5, Z6, Z7)
	SHUFFLE(Z0, Z4); SHUFFLE(Z1, Z5); SHUFFLE(Z2, Z6); SHUFFLE(Z3, Z7)

	// The words of the inputs are now in Z0, Z2, Z1, Z3, Z4, Z6, Z5, Z7.
	VPBROADCASTD 0(BX), W0; VPSHUFB Z12, W0, W0
	VPBROADCASTD 4(BX), W1; VPSHUFB Z12, W1, W1
	VPBROADCASTD 8(BX), W2; VPSHUFB Z12, W2, W2
	VPBROADCASTD 12(BX), W3; VPSHUFB Z12, W3, W3
	VPBROADCASTD 16(BX), W4; VPSHUFB Z12, W4, W4
	MOVL $0x80000000, AX; VPBROADCASTD AX, Z9 // the first byte of the padding
	JOIN(Z13, Z0, W5)
	JOIN(Z0, Z2, W6)
	JOIN(Z2, Z1, W7)
	JOIN(Z1, Z3, W8)
	JOIN(Z3, Z4, W9)
	JOIN(Z4, Z6, W10)
	JOIN(Z6, Z5, W11)
	JOIN(Z5, Z7, W12)
	JOIN(Z7, Z9, W13)
	VPXORD W14, W14, W14
	MOVL $(8*const_tweakedSize), AX; VPBROADCASTD AX, W15
	INITIALIZE
	COMPRESS
	VPADDD.BCST ·initialState+0(SB), Z0, Z0; VPSHUFB Z12, Z0, Z0
	VPADDD.BCST ·initialState+4(SB), Z1, Z1; VPSHUFB Z12, Z1, Z1
	VPADDD.BCST ·initialState+8(SB), Z2, Z2; VPSHUFB Z12, Z2, Z2
	VPADDD.BCST ·initialState+12(SB), Z3, Z3; VPSHUFB Z12, Z3, Z3
	TRANSPOSE_WORDS(Z0, Z1, Z2, Z3)
	VMOVDQU32 Z0, 0(DI)
	VMOVDQU32 Z2, 64(DI)
	VMOVDQU32 Z1, 128(DI)
	VMOVDQU32 Z3, 192(DI)
	MOVL $const_laneCount, AX; VPBROADCASTD AX, Z8; VPADDD Z8, Z13, Z13
	ADDQ $512, SI
	ADDQ $256, DI
	DECQ CX
	JNZ group
	VZEROUPPER
	RET
