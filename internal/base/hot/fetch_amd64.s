#include "textflag.h"

// func fetch(first, second unsafe.Pointer)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ       first+0(FP), AX
	MOVQ       second+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	RET
