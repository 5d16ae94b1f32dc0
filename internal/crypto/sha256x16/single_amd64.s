//go:build amd64 && !purego

#include "textflag.h"

// ROUNDS does four rounds with the words in w. X1 holds A, B, E and F, and X2 the others.
#define ROUNDS(offset, w) \
	VPADDD      offset(DX), w, X0 \
	SHA256RNDS2 X0, X1, X2        \
	VPSHUFD     $0x0e, X0, X0     \
	SHA256RNDS2 X0, X2, X1

#define FIRST(offset, w) \
	VMOVDQU offset(SI), w \
	VPSHUFB X8, w, w      \
	ROUNDS(offset, w)

// NEXT replaces the oldest four words of the schedule, which are in a.
#define NEXT(offset, a, b, c, d) \
	SHA256MSG1 b, a         \
	VPALIGNR   $4, c, d, X7 \
	VPADDD     X7, a, a     \
	SHA256MSG2 d, a         \
	ROUNDS(offset, a)

// func compressSingle(out, start *[32]byte, first *byte, blocks int, constants *[64]uint32)
TEXT ·compressSingle(SB), NOSPLIT, $0-40
	MOVQ        out+0(FP), DI
	MOVQ        start+8(FP), AX
	MOVQ        first+16(FP), SI
	MOVQ        blocks+24(FP), CX
	MOVQ        constants+32(FP), DX
	VMOVDQU     reverse<>(SB), X9
	VPSHUFD     $0x1b, X9, X8        // which reverses each word
	VMOVDQU     (AX), X3
	VMOVDQU     16(AX), X4
	VPSHUFB     X9, X3, X3
	VPSHUFB     X9, X4, X4
	VPUNPCKHQDQ X3, X4, X1
	VPUNPCKLQDQ X3, X4, X2

block:
	VMOVDQA X1, X10
	VMOVDQA X2, X11
	FIRST(0, X3)
	FIRST(16, X4)
	FIRST(32, X5)
	FIRST(48, X6)
	NEXT(64, X3, X4, X5, X6)
	NEXT(80, X4, X5, X6, X3)
	NEXT(96, X5, X6, X3, X4)
	NEXT(112, X6, X3, X4, X5)
	NEXT(128, X3, X4, X5, X6)
	NEXT(144, X4, X5, X6, X3)
	NEXT(160, X5, X6, X3, X4)
	NEXT(176, X6, X3, X4, X5)
	NEXT(192, X3, X4, X5, X6)
	NEXT(208, X4, X5, X6, X3)
	NEXT(224, X5, X6, X3, X4)
	NEXT(240, X6, X3, X4, X5)
	VPADDD  X10, X1, X1
	VPADDD  X11, X2, X2
	ADDQ    $64, SI
	DECQ    CX
	JG      block

	VPUNPCKHQDQ X1, X2, X3
	VPUNPCKLQDQ X1, X2, X4
	VPSHUFB     X9, X3, X3
	VPSHUFB     X9, X4, X4
	VMOVDQU     X3, (DI)
	VMOVDQU     X4, 16(DI)
	RET

DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// func extendedFeatures() uint32
TEXT ·extendedFeatures(SB), NOSPLIT, $0-4
	MOVL $7, AX
	XORL CX, CX
	CPUID
	MOVL BX, ret+0(FP)
	RET
