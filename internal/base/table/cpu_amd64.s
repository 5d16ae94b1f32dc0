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

// PROBE compares the probe at R8, whose buckets are at SI and DI. It leaves the tagged slots in AX.
#define PROBE \
	MOVL probe_tag(R8), DX;     \
	SPREAD(X0);                 \
	MOVL probe_tagMask(R8), DX; \
	SPREAD(X1);                 \
	PXOR X2, X2;                \
	COMPARE(SI, AX, BX);        \
	COMPARE(DI, CX, DX);        \
	SHLL $16, CX;               \
	SHLL $16, DX;               \
	ORL  CX, AX;                \
	ORL  DX, BX;                \
	MOVL AX, probe_tagged(R8);  \
	MOVL BX, probe_free(R8)

// func compare(p *probe)
TEXT ·compare(SB), NOSPLIT, $0-8
	MOVQ p+0(FP), R8
	MOVQ probe_buckets(R8), SI
	MOVQ probe_buckets+8(R8), DI
	PROBE
	RET

// func compareAll(searches []search) bool
TEXT ·compareAll(SB), NOSPLIT, $0-25
	MOVQ searches_base+0(FP), R8
	MOVQ searches_len+8(FP), R9
	XORL R10, R10
	JMP  more

next:
	MOVL  $const_Absent, R11
	MOVQ  probe_buckets(R8), SI
	MOVQ  probe_buckets+8(R8), DI
	TESTQ SI, SI
	JEQ   compared
	PROBE
	ORL   AX, R10
	BSFL  AX, CX
	JEQ   compared

	CMPL    CX, $const_bucketSlots
	CMOVQCC DI, SI
	ANDL    $(const_bucketSlots-1), CX
	MOVWLZX bucket_upper(SI)(CX*2), R11
	MOVWLZX bucket_lower(SI)(CX*2), DX
	SHLL    $16, R11
	ORL     DX, R11
	XORL    probe_tag(R8), R11

compared:
	MOVL R11, search_position(R8)
	ADDQ $search__size, R8

more:
	DECQ  R9
	JGE   next
	TESTL R10, R10
	SETNE ret+24(FP)
	RET

// LOCATE turns the bucket number in N into its address, given the index's pages at SI and R13 regions at R12.
#define LOCATE(N) \
	MOVL N, CX;                       \
	SHRL $6, CX;                      \
	MOVL (SI)(CX*4), CX;              \
	MOVL CX, DX;                      \
	SHRL $13, DX;                     \
	ANDL $(const_regionPages-1), CX;  \
	CMPQ DX, R13;                     \
	JCC  aimed;                       \
	LEAQ (DX)(DX*2), DX;              \
	CMPQ CX, 8(R12)(DX*8);            \
	JCC  aimed;                       \
	ANDL $(const_pageBuckets-1), N;   \
	SHLL $6, CX;                      \
	ADDL CX, N;                       \
	SHLL $6, N;                       \
	ADDQ (R12)(DX*8), N

// func aimQuickly(searches []search, regions [][]page) int
TEXT ·aimQuickly(SB), NOSPLIT, $0-56
	MOVQ searches_base+0(FP), R8
	MOVQ regions_base+24(FP), R12
	MOVQ regions_len+32(FP), R13
	XORL R9, R9

next:
	CMPQ  R9, searches_len+8(FP)
	JEQ   aimed
	MOVQ  search_part(R8), DI
	MOVQ  (part_index+index_pages)(DI), SI
	MOVQ  (part_index+index_pages+8)(DI), DI
	TESTQ DI, DI
	JEQ   aimed

	// index.tagMask and tagOf
	IMUL3L  $const_pageLimit, DI, CX
	ADDL    $const_maxHoles, CX
	ORL     $0xffff, CX
	BSRL    CX, CX
	MOVL    $-2, DX
	SHLL    CX, DX
	MOVL    DX, probe_tagMask(R8)
	MOVL    search_key(R8), R10
	ANDL    DX, R10
	NEGL    DX
	CMPL    R10, DX
	CMOVLCS DX, R10
	MOVL    R10, probe_tag(R8)

	// index.scale gives AX, and index.other gives BX.
	SHLQ    $6, DI
	MOVL    search_key+4(R8), AX
	IMULQ   DI, AX
	SHRQ    $32, AX
	SHRL    $16, R10
	IMUL3L  $-0x61c8864f, R10, R10
	MOVL    R10, R11
	IMULQ   DI, R11
	SHRQ    $32, R11
	SUBL    AX, R11
	LEAL    (R11)(DI*1), DX
	CMOVLMI DX, R11
	MOVL    R10, BX
	SHRL    $20, BX
	ANDL    $(const_pageBuckets-1), BX
	XORL    AX, BX
	TESTL   $((const_farOneIn-1)<<17), R10
	CMOVLEQ R11, BX
	MOVL    AX, probe_numbers(R8)
	MOVL    BX, probe_numbers+4(R8)

	LOCATE(AX)
	LOCATE(BX)
	MOVQ AX, probe_buckets(R8)
	MOVQ BX, probe_buckets+8(R8)
	ADDQ $search__size, R8
	INCQ R9
	JMP  next

aimed:
	MOVQ R9, ret+48(FP)
	MOVQ searches_base+0(FP), R8
	JMP  more

fetch:
	MOVQ       probe_buckets(R8), AX
	MOVQ       probe_buckets+8(R8), BX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	ADDQ       $search__size, R8

more:
	DECQ R9
	JGE  fetch
	RET
