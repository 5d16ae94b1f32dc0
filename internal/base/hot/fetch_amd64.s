#include "textflag.h"

// func Fetch(first, second unsafe.Pointer)
TEXT ·Fetch(SB), NOSPLIT, $0-16
	MOVQ       first+0(FP), AX
	MOVQ       second+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 (BX)
	RET
