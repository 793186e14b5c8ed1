//go:build !purego

#include "textflag.h"

// Two messages are hashed at once, so that one's rounds hide the latency of the other's.
//   X1, X2    the first state as ABEF and CDGH     X3-X6     its last 16 schedule words
//   X7, X8    the second state                     X9-X12    its last 16 schedule words
//   X0, X13   temporaries                          X14       byteSwapMask

// LOAD_INITIAL_STATE sets the first state.
#define LOAD_INITIAL_STATE \
	MOVOU ·initialState+0(SB), X0; PSHUFD $0x1b, X0, X0; MOVOU ·initialState+16(SB), X1; PSHUFD $0x1b, X1, X1; \
	MOVO X1, X2; PUNPCKHQDQ X0, X1; PUNPCKLQDQ X0, X2

// LOAD_BLOCK reads the 16 big-endian words at offset(DX).
#define LOAD_BLOCK(offset, w0, w1, w2, w3) \
	MOVOU (offset+0)(DX), w0; PSHUFB X14, w0; MOVOU (offset+16)(DX), w1; PSHUFB X14, w1; \
	MOVOU (offset+32)(DX), w2; PSHUFB X14, w2; MOVOU (offset+48)(DX), w3; PSHUFB X14, w3

// FOUR_ROUNDS uses the words in w and the constants from 4*index on.
#define FOUR_ROUNDS(index, w, abef, cdgh) \
	MOVOU (16*index)(AX), X0; PADDL w, X0; SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef

// SCHEDULE replaces w0, the oldest four words, by the next four.
#define SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0; MOVO w3, X13; PALIGNR $4, w2, X13; PADDL X13, w0; SHA256MSG2 w3, w0

#define ROUNDS(index, first, second) \
	FOUR_ROUNDS(index, first, X1, X2); FOUR_ROUNDS(index, second, X7, X8)

// TWELVE_ROUNDS and SIXTEEN_ROUNDS also replace the words that they have used by later ones.
#define TWELVE_ROUNDS(index) \
	ROUNDS((index+0), X4, X10); SCHEDULE(X4, X5, X6, X3); SCHEDULE(X10, X11, X12, X9); \
	ROUNDS((index+1), X5, X11); SCHEDULE(X5, X6, X3, X4); SCHEDULE(X11, X12, X9, X10); \
	ROUNDS((index+2), X6, X12); SCHEDULE(X6, X3, X4, X5); SCHEDULE(X12, X9, X10, X11)

#define SIXTEEN_ROUNDS(index) \
	ROUNDS(index, X3, X9); SCHEDULE(X3, X4, X5, X6); SCHEDULE(X9, X10, X11, X12); TWELVE_ROUNDS((index+1))

#define LAST_ROUNDS \
	ROUNDS(12, X3, X9); ROUNDS(13, X4, X10); ROUNDS(14, X5, X11); ROUNDS(15, X6, X12)

#define ADD_SAVED(offset, state) \
	MOVOU offset(SP), X0; PADDL X0, state

// STORE_WORDS writes the words of X0, highest first and big-endian, at offset(DI).
#define STORE_WORDS(offset) \
	PSHUFD $0x1b, X0, X0; PSHUFB X14, X0; MOVOU X0, (offset)(DI)

#define STORE_DIGEST(offset, abef, cdgh) \
	MOVO cdgh, X0; PUNPCKHQDQ abef, X0; STORE_WORDS(offset); \
	MOVO cdgh, X0; PUNPCKLQDQ abef, X0; STORE_WORDS(offset+16)

// func hashLanePairs(results *[laneCount][64]byte, messages *[laneCount][128]byte, blockCount, pairCount int)
TEXT ·hashLanePairs(SB), NOSPLIT, $64-32
	MOVQ  results+0(FP), DI
	MOVQ  messages+8(FP), SI
	MOVQ  pairCount+24(FP), CX
	LEAQ  ·roundConstants(SB), AX
	MOVOU ·byteSwapMask(SB), X14

next_pair:
	LOAD_INITIAL_STATE
	MOVO       X1, X7
	MOVO       X2, X8
	MOVQ       SI, DX
	MOVQ       blockCount+16(FP), BX

next_block:
	MOVOU X1, 0(SP)
	MOVOU X2, 16(SP)
	MOVOU X7, 32(SP)
	MOVOU X8, 48(SP)
	LOAD_BLOCK(0, X3, X4, X5, X6)
	LOAD_BLOCK(128, X9, X10, X11, X12)
	SIXTEEN_ROUNDS(0)
	SIXTEEN_ROUNDS(4)
	SIXTEEN_ROUNDS(8)
	LAST_ROUNDS
	ADD_SAVED(0, X1)
	ADD_SAVED(16, X2)
	ADD_SAVED(32, X7)
	ADD_SAVED(48, X8)
	ADDQ  $64, DX
	DECQ  BX
	JNZ   next_block

	STORE_DIGEST(0, X1, X2)
	STORE_DIGEST(64, X7, X8)
	ADDQ $256, SI
	ADDQ $128, DI
	DECQ CX
	JNZ  next_pair
	RET

// LOAD_TWEAKED completes the message whose input is at offset(SI), and advances the position in X15. The stack holds the
// salt's words at 0, the padding at 16, and the position's increment at 32.
#define LOAD_TWEAKED(offset, w0, w1, w2, w3) \
	MOVOU 0(SP), w0; \
	MOVOU (offset)(SI), w1; PSLLO $7, w1; PSHUFB X14, w1; POR X15, w1; \
	MOVOU (offset+9)(SI), w2; PSHUFB X14, w2; \
	MOVOU (offset+16)(SI), w3; PSRLO $9, w3; MOVOU 16(SP), X0; POR X0, w3; PSHUFB X14, w3; \
	MOVOU 32(SP), X0; PADDL X0, X15

// STORE_NODE writes the first half of a digest. The stack holds the first half of the initial state at 48.
#define STORE_NODE(offset, abef, cdgh) \
	PUNPCKHQDQ abef, cdgh; PSHUFD $0x1b, cdgh, cdgh; MOVOU 48(SP), X0; PADDL X0, cdgh; \
	PSHUFB X14, cdgh; MOVOU cdgh, (offset)(DI)

// func hashTweakedPairs(outputs, inputs *byte, pairCount int, salt *[SaltSize]byte, firstPosition uint32)
TEXT ·hashTweakedPairs(SB), NOSPLIT, $96-36
	MOVQ  outputs+0(FP), DI
	MOVQ  inputs+8(FP), SI
	MOVQ  pairCount+16(FP), CX
	MOVQ  salt+24(FP), DX
	LEAQ  ·roundConstants(SB), AX
	MOVOU ·byteSwapMask(SB), X14

	// X15 holds the salt's last word and the position, which is the high three bytes of the next word.
	MOVL   16(DX), BX
	BSWAPL BX
	MOVL   firstPosition+32(FP), R8
	SHLQ   $40, R8
	ORQ    R8, BX
	MOVQ   BX, X15
	MOVQ   $(1<<40), BX
	MOVQ   BX, 32(SP)
	MOVQ   $0, 40(SP)
	MOVQ   $0x8000000000000000, BX
	MOVQ   BX, 16(SP)
	MOVQ   $0xb801000000000000, BX // 440 bits
	MOVQ   BX, 24(SP)

	// The first four rounds read only the salt, so their result is kept at 64 and 80.
	MOVOU      (DX), X3
	PSHUFB     X14, X3
	MOVOU      X3, 0(SP)
	MOVOU      ·initialState+0(SB), X0
	MOVOU      X0, 48(SP)
	LOAD_INITIAL_STATE
	FOUR_ROUNDS(0, X3, X1, X2)
	MOVOU      X1, 64(SP)
	MOVOU      X2, 80(SP)

next_tweaked_pair:
	MOVOU 64(SP), X1
	MOVOU 80(SP), X2
	MOVO  X1, X7
	MOVO  X2, X8
	LOAD_TWEAKED(0, X3, X4, X5, X6)
	LOAD_TWEAKED(32, X9, X10, X11, X12)
	SCHEDULE(X3, X4, X5, X6)
	SCHEDULE(X9, X10, X11, X12)
	TWELVE_ROUNDS(1)
	SIXTEEN_ROUNDS(4)
	SIXTEEN_ROUNDS(8)
	LAST_ROUNDS
	STORE_NODE(0, X1, X2)
	STORE_NODE(16, X7, X8)
	ADDQ  $64, SI
	ADDQ  $32, DI
	DECQ  CX
	JNZ   next_tweaked_pair
	RET
