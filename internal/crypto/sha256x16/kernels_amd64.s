//go:build amd64 && !purego

#include "go_asm.h"
#include "textflag.h"

// A shuffle that reverses the bytes of each word.
DATA reversed<>+0(SB)/8, $0x0405060700010203
DATA reversed<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL reversed<>(SB), RODATA|NOPTR, $16

// GATHER loads four words each of the lanes j, j+4, j+8 and j+12.
#define GATHER(j, x, z) \
	VMOVDQU      (j*const_laneBytes)(SI), x;               \
	VINSERTI32X4 $1, ((j+4)*const_laneBytes)(SI), z, z;  \
	VINSERTI32X4 $2, ((j+8)*const_laneBytes)(SI), z, z;  \
	VINSERTI32X4 $3, ((j+12)*const_laneBytes)(SI), z, z; \
	VPSHUFB      Z8, z, z

// func transpose(schedule *[16]word, first *byte)
TEXT ·transpose(SB), NOSPLIT, $0-16
	MOVQ            schedule+0(FP), DI
	MOVQ            first+8(FP), SI
	VBROADCASTI32X4 reversed<>(SB), Z8
	MOVQ            $4, CX

fourWords:
	GATHER(0, X0, Z0)
	GATHER(1, X1, Z1)
	GATHER(2, X2, Z2)
	GATHER(3, X3, Z3)
	VPUNPCKLDQ  Z1, Z0, Z4
	VPUNPCKHDQ  Z1, Z0, Z5
	VPUNPCKLDQ  Z3, Z2, Z6
	VPUNPCKHDQ  Z3, Z2, Z7
	VPUNPCKLQDQ Z6, Z4, Z0
	VPUNPCKHQDQ Z6, Z4, Z1
	VPUNPCKLQDQ Z7, Z5, Z2
	VPUNPCKHQDQ Z7, Z5, Z3
	VMOVDQU32   Z0, (DI)
	VMOVDQU32   Z1, 64(DI)
	VMOVDQU32   Z2, 128(DI)
	VMOVDQU32   Z3, 192(DI)
	ADDQ        $16, SI
	ADDQ        $256, DI
	DECQ        CX
	JNZ         fourWords
	VZEROUPPER
	RET

// The truth tables of three functions of three bits.
#define PARITY $0x96
#define CHOICE $0xca
#define MAJORITY $0xe8

// MIX adds to sum the exclusive or of two rotations of x, and of a third rotation or a shift.
#define MIX(sum, x, first, second, OP, third) \
	VPRORD     $first, x, Z8;       \
	VPRORD     $second, x, Z9;      \
	OP         $third, x, Z10;      \
	VPTERNLOGD PARITY, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

// LOGIC adds a function of x, y and z to sum.
#define LOGIC(sum, table, x, y, z) \
	VMOVDQA32  x, Z11;           \
	VPTERNLOGD table, z, y, Z11; \
	VPADDD     Z11, sum, sum

// ROUND leaves the new a in h, and the new e in d.
#define ROUND(i, w, a, b, c, d, e, f, g, h) \
	VPADDD.BCST (4*(i))(DX), w, Z12; \
	VPADDD      Z12, h, h;           \
	LOGIC(h, CHOICE, e, f, g);       \
	MIX(h, e, 6, 11, VPRORD, 25);    \
	VPADDD      h, d, d;             \
	LOGIC(h, MAJORITY, a, b, c);     \
	MIX(h, a, 2, 13, VPRORD, 22)

// EXPAND replaces the word w0 of the schedule with the one sixteen places later.
#define EXPAND(w0, w1, w9, w14) \
	VPADDD w9, w0, w0;             \
	MIX(w0, w1, 7, 18, VPSRLD, 3); \
	MIX(w0, w14, 17, 19, VPSRLD, 10)

#define KEEP(w0, w1, w9, w14)

// SIXTEEN does so many rounds on the state in Z0 to Z7, with the schedule in Z16 to Z31. NEXT is EXPAND or KEEP.
#define SIXTEEN(NEXT) \
	ROUND(0, Z16, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z16, Z17, Z25, Z30); \
	ROUND(1, Z17, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z17, Z18, Z26, Z31); \
	ROUND(2, Z18, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z18, Z19, Z27, Z16); \
	ROUND(3, Z19, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z19, Z20, Z28, Z17); \
	ROUND(4, Z20, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z20, Z21, Z29, Z18); \
	ROUND(5, Z21, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z21, Z22, Z30, Z19); \
	ROUND(6, Z22, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z22, Z23, Z31, Z20); \
	ROUND(7, Z23, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z23, Z24, Z16, Z21); \
	ROUND(8, Z24, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7); NEXT(Z24, Z25, Z17, Z22); \
	ROUND(9, Z25, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6); NEXT(Z25, Z26, Z18, Z23); \
	ROUND(10, Z26, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5); NEXT(Z26, Z27, Z19, Z24); \
	ROUND(11, Z27, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4); NEXT(Z27, Z28, Z20, Z25); \
	ROUND(12, Z28, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3); NEXT(Z28, Z29, Z21, Z26); \
	ROUND(13, Z29, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2); NEXT(Z29, Z30, Z22, Z27); \
	ROUND(14, Z30, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1); NEXT(Z30, Z31, Z23, Z28); \
	ROUND(15, Z31, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0); NEXT(Z31, Z16, Z24, Z29)

#define LOAD(from, i, z0, z1, z2, z3) \
	VMOVDQU32 (64*i)(from), z0;     \
	VMOVDQU32 (64*i+64)(from), z1;  \
	VMOVDQU32 (64*i+128)(from), z2; \
	VMOVDQU32 (64*i+192)(from), z3

// FINISH adds z to a word of the state, in the lanes of K1.
#define FINISH(i, z) \
	VMOVDQU32 (64*i)(DI), Z8; \
	VPADDD    z, Z8, K1, Z8;  \
	VMOVDQU32 Z8, (64*i)(DI)

// func compress(state *[8]word, schedule *[16]word, constants *[64]uint32, lanes uint16)
TEXT ·compress(SB), NOSPLIT, $0-26
	MOVQ    state+0(FP), DI
	MOVQ    schedule+8(FP), SI
	MOVQ    constants+16(FP), DX
	MOVWLZX lanes+24(FP), AX
	KMOVW   AX, K1
	LOAD(DI, 0, Z0, Z1, Z2, Z3)
	LOAD(DI, 4, Z4, Z5, Z6, Z7)
	LOAD(SI, 0, Z16, Z17, Z18, Z19)
	LOAD(SI, 4, Z20, Z21, Z22, Z23)
	LOAD(SI, 8, Z24, Z25, Z26, Z27)
	LOAD(SI, 12, Z28, Z29, Z30, Z31)
	MOVQ    $3, CX

sixteenRounds:
	SIXTEEN(EXPAND)
	ADDQ $64, DX
	DECQ CX
	JNZ  sixteenRounds
	SIXTEEN(KEEP)
	FINISH(0, Z0)
	FINISH(1, Z1)
	FINISH(2, Z2)
	FINISH(3, Z3)
	FINISH(4, Z4)
	FINISH(5, Z5)
	FINISH(6, Z6)
	FINISH(7, Z7)
	VZEROUPPER
	RET
