package command_test

import "testing"

func TestCommandThatMayRefundAtOnceIsOrderedInItsSlot(t *testing.T) {
	for line, expected := range map[string]bool{
		"EXPIRE a 0": true, "PEXPIRE a -1": true, "EXPIREAT a 1": true, "GETEX a PXAT 1": true, "ONCE token EXPIRE a 0": true,
		"MULTI SET {a}b 1; EXPIRE a 0": true,
		"PEXPIRE a 1":                  false, "PERSIST a": false, "GETEX a": false, "SET a 1 EXAT 1": false, "MULTI SET a 1; EXPIRE a 5": false,
	} {
		operation := compileLine(t, line)
		if operation.HasScript != expected {
			t.Errorf("%s: HasScript is %t, expected %t", line, operation.HasScript, expected)
		}
		// A partition would otherwise assume the cost of a script for every command without a class.
		if operation.HasScript && operation.CostClass == 0 {
			t.Errorf("%s has no CostClass", line)
		}
	}
}
