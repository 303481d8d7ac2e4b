#include "go_asm.h"
#include "textflag.h"

TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD end+8(FP), R1

next:
	PRFM (R0), PLDL1KEEP
	ADD  $const_lineSize, R0
	CMP  R1, R0
	BLO  next
	RET

TEXT ·prefetchAddresses(SB), NOSPLIT, $0-24
	MOVD addresses_base+0(FP), R0
	MOVD addresses_len+8(FP), R1
	CBZ  R1, done

next:
	MOVD.P 8(R0), R2
	PRFM   (R2), PLDL1KEEP
	SUB    $1, R1
	CBNZ   R1, next

done:
	RET
