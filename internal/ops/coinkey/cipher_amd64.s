//go:build amd64 && !purego

#include "textflag.h"

// func substitute(word uint32) uint32
TEXT ·substitute(SB), NOSPLIT, $0-12
	MOVL            word+0(FP), AX
	MOVQ            AX, X0
	PSHUFD          $0, X0, X0
	AESKEYGENASSIST $0, X0, X0
	MOVQ            X0, AX
	MOVL            AX, ret+8(FP)
	RET

// The processor overlaps the blocks by itself, since none waits for another.
//
// func encryptBlocks(rounds *[60]uint32, blocks []block)
TEXT ·encryptBlocks(SB), NOSPLIT, $0-32
	MOVQ   rounds+0(FP), AX
	MOVQ   blocks_base+8(FP), SI
	MOVQ   blocks_len+16(FP), CX
	MOVUPS 0(AX), X1
	MOVUPS 16(AX), X2
	MOVUPS 32(AX), X3
	MOVUPS 48(AX), X4
	MOVUPS 64(AX), X5
	MOVUPS 80(AX), X6
	MOVUPS 96(AX), X7
	MOVUPS 112(AX), X8
	MOVUPS 128(AX), X9
	MOVUPS 144(AX), X10
	MOVUPS 160(AX), X11
	MOVUPS 176(AX), X12
	MOVUPS 192(AX), X13
	MOVUPS 208(AX), X14
	MOVUPS 224(AX), X15
	TESTQ  CX, CX
	JZ     done

next:
	MOVUPS     (SI), X0
	PXOR       X1, X0
	AESENC     X2, X0
	AESENC     X3, X0
	AESENC     X4, X0
	AESENC     X5, X0
	AESENC     X6, X0
	AESENC     X7, X0
	AESENC     X8, X0
	AESENC     X9, X0
	AESENC     X10, X0
	AESENC     X11, X0
	AESENC     X12, X0
	AESENC     X13, X0
	AESENC     X14, X0
	AESENCLAST X15, X0
	MOVUPS     X0, (SI)
	ADDQ       $16, SI
	DECQ       CX
	JNZ        next

done:
	RET
