#include "textflag.h"

// func fetch(address unsafe.Pointer)
TEXT ·fetch(SB), NOSPLIT, $0-8
	MOVQ       address+0(FP), AX
	PREFETCHT0 (AX)
	PREFETCHT0 63(AX)
	RET
