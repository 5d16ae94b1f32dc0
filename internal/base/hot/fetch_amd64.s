#include "textflag.h"

// func fetch(addresses []unsafe.Pointer)
TEXT ·fetch(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), AX
	MOVQ addresses_len+8(FP), CX
	LEAQ (AX)(CX*8), CX

next:
	CMPQ       AX, CX
	JEQ        done
	MOVQ       (AX), DX
	PREFETCHT0 (DX)
	ADDQ       $8, AX
	JMP        next

done:
	RET
