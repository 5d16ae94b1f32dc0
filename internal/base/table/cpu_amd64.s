#include "go_asm.h"
#include "textflag.h"

// EQUAL sets a bit of OUT for each of the 32 words in Y0 to Y3 that equals WANT. Y13 undoes the order in which they are packed.
#define EQUAL(WANT, OUT) \
	VPCMPEQD  Y0, WANT, Y4; \
	VPCMPEQD  Y1, WANT, Y5; \
	VPCMPEQD  Y2, WANT, Y6; \
	VPCMPEQD  Y3, WANT, Y7; \
	VPACKSSDW Y5, Y4, Y4;   \
	VPACKSSDW Y7, Y6, Y6;   \
	VPACKSSWB Y6, Y4, Y4;   \
	VPERMD    Y4, Y13, Y4;  \
	VPMOVMSKB Y4, OUT

// func compareAVX2(searches []search) (even bool)
TEXT ·compareAVX2(SB), NOSPLIT, $0-25
	MOVQ      searches_base+0(FP), DI
	MOVQ      searches_len+8(FP), CX
	MOVQ      $0x0703060205010400, AX
	VMOVQ     AX, X13
	VPMOVZXBD X13, Y13
	VPXOR     Y12, Y12, Y12
	XORL      R8, R8
	TESTQ     CX, CX
	JEQ       done

next:
	MOVQ    search_bucket(DI), SI
	VMOVDQU (SI), Y0
	VMOVDQU 32(SI), Y1
	VMOVDQU 64(SI), Y2
	VMOVDQU 96(SI), Y3

	// The lowest bit of R8 is set once a bucket is odd.
	VPXOR        Y0, Y1, Y8
	VPXOR        Y2, Y3, Y9
	VPXOR        Y8, Y9, Y8
	VEXTRACTI128 $1, Y8, X9
	VPXOR        X8, X9, X8
	VPSHUFD      $0xee, X8, X9
	VPXOR        X8, X9, X8
	VMOVQ        X8, DX
	POPCNTQ      DX, DX
	ORL          DX, R8

	EQUAL(Y12, BX)
	VPBROADCASTD search_tagMask(DI), Y10
	VPBROADCASTD search_tag(DI), Y11
	VPAND        Y10, Y0, Y0
	VPAND        Y10, Y1, Y1
	VPAND        Y10, Y2, Y2
	VPAND        Y10, Y3, Y3
	EQUAL(Y11, AX)
	ORL          BX, AX
	XORL         BX, AX
	ANDL         $const_allSlots, AX
	ANDL         $const_allSlots, BX
	MOVL         AX, search_tagged(DI)
	MOVL         BX, search_free(DI)
	ADDQ         $search__size, DI
	DECQ         CX
	JNE          next

done:
	VZEROUPPER
	TESTL $1, R8
	SETEQ even+24(FP)
	RET

// func fetchBuckets(searches []search)
TEXT ·fetchBuckets(SB), NOSPLIT, $0-24
	MOVQ searches_base+0(FP), DI
	MOVQ searches_len+8(FP), CX

next:
	DECQ       CX
	JLT        done
	MOVQ       search_bucket(DI), SI
	PREFETCHT0 (SI)
	PREFETCHT0 64(SI)
	ADDQ       $search__size, DI
	JMP        next

done:
	RET
