#include "go_asm.h"
#include "textflag.h"

// SPREAD fills the eight lanes of X with the upper half of DX.
#define SPREAD(X) \
	MOVQ    DX, X;       \
	PSHUFLW $0x55, X, X; \
	PSHUFD  $0, X, X

// COMPARE sets, for the bucket at B, a bit of TAGGED for each slot with the tag
// in X0 under the mask in X1, and a bit of FREE for each slot with no tag; X2 is zero.
#define COMPARE(B, TAGGED, FREE) \
	MOVOU    (B), X3;    \
	MOVOU    16(B), X4;  \
	PAND     X1, X3;     \
	PAND     X1, X4;     \
	MOVO     X3, X5;     \
	MOVO     X4, X6;     \
	PCMPEQW  X0, X3;     \
	PCMPEQW  X0, X4;     \
	PACKSSWB X4, X3;     \
	PMOVMSKB X3, TAGGED; \
	PCMPEQW  X2, X5;     \
	PCMPEQW  X2, X6;     \
	PACKSSWB X6, X5;     \
	PMOVMSKB X5, FREE

// func compare(p *probe)
TEXT ·compare(SB), NOSPLIT, $0-8
	MOVQ p+0(FP), R8
	MOVQ probe_buckets(R8), SI
	MOVQ probe_buckets+8(R8), DI
	MOVL probe_tag(R8), DX
	SPREAD(X0)
	MOVL probe_tagMask(R8), DX
	SPREAD(X1)
	PXOR X2, X2
	COMPARE(SI, AX, BX)
	COMPARE(DI, CX, DX)
	SHLL $16, CX
	SHLL $16, DX
	ORL  CX, AX
	ORL  DX, BX
	MOVL AX, probe_tagged(R8)
	MOVL BX, probe_free(R8)
	RET
