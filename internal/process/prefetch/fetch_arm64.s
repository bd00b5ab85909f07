#include "textflag.h"

// func fetch(address, lines uintptr)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD lines+8(FP), R1

next:
	CBZ  R1, done
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	SUB  $1, R1
	B    next

done:
	RET
