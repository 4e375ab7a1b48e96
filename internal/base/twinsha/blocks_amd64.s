//go:build !purego

#include "textflag.h"

// X0 has the words of the current rounds, as SHA256RNDS2 demands, and X7 is scratch.
// The first state is in X1 and X2, and the second in X9 and X10. X11 to X14 have both as the block found them.
// X3 to X6 have the last 16 words of the schedule, and X8 the mask that swaps the bytes of each word.

// LOAD puts the words A to H into the order that the instructions take.
#define LOAD(from, abef, cdgh) \
	MOVOU      (from), X7 \
	MOVOU      16(from), abef \
	MOVO       abef, cdgh \
	PUNPCKLQDQ X7, abef \
	PUNPCKHQDQ X7, cdgh \
	PSHUFD     $0xb1, abef, abef \
	PSHUFD     $0xb1, cdgh, cdgh

#define STORE(to, abef, cdgh) \
	PSHUFD     $0xb1, abef, abef \
	PSHUFD     $0xb1, cdgh, cdgh \
	MOVO       abef, X7 \
	PUNPCKHQDQ cdgh, X7 \
	PUNPCKLQDQ cdgh, abef \
	MOVOU      X7, (to) \
	MOVOU      abef, 16(to)

// ROUNDS does four rounds of both hashes.
#define ROUNDS(offset, words) \
	MOVOU       offset(CX), X0 \
	PADDL       words, X0 \
	SHA256RNDS2 X0, X1, X2 \
	SHA256RNDS2 X0, X9, X10 \
	PSHUFD      $0x0e, X0, X0 \
	SHA256RNDS2 X0, X2, X1 \
	SHA256RNDS2 X0, X10, X9

// FIRST is for the 16 rounds whose words are those of the block.
#define FIRST(offset, words) \
	MOVOU  offset(SI), words \
	PSHUFB X8, words \
	ROUNDS(offset, words)

// LATER works out four words, in the place of the oldest.
#define LATER(offset, w0, w1, w2, w3) \
	SHA256MSG1 w1, w0 \
	MOVO       w3, X7 \
	PALIGNR    $4, w2, X7 \
	PADDL      X7, w0 \
	SHA256MSG2 w3, w0 \
	ROUNDS(offset, w0)

DATA swap<>+0(SB)/8, $0x0405060700010203
DATA swap<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL swap<>(SB), RODATA|NOPTR, $16

// func blocks(a, b *[8]uint32, k *[64]uint32, data []byte)
TEXT ·blocks(SB), NOSPLIT, $0-48
	MOVQ  a+0(FP), AX
	MOVQ  b+8(FP), BX
	MOVQ  data_base+24(FP), SI
	MOVQ  data_len+32(FP), DX
	MOVOU swap<>(SB), X8
	LOAD(AX, X1, X2)
	LOAD(BX, X9, X10)

block:
	MOVO X1, X11
	MOVO X2, X12
	MOVO X9, X13
	MOVO X10, X14
	MOVQ k+16(FP), CX
	FIRST(0, X3)
	FIRST(16, X4)
	FIRST(32, X5)
	FIRST(48, X6)
	MOVQ $3, DI

sixteen:
	ADDQ $64, CX
	LATER(0, X3, X4, X5, X6)
	LATER(16, X4, X5, X6, X3)
	LATER(32, X5, X6, X3, X4)
	LATER(48, X6, X3, X4, X5)
	DECQ DI
	JNZ  sixteen

	PADDL X11, X1
	PADDL X12, X2
	PADDL X13, X9
	PADDL X14, X10
	ADDQ  $64, SI
	SUBQ  $64, DX
	JNZ   block

	STORE(AX, X1, X2)
	STORE(BX, X9, X10)
	RET
