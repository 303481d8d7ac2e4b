package command_test

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const copyError = "-ERR transaction exceeds the limit of 16777216 bytes (16 MiB) of values of which it reads or replaces a part and of pages of collections, counting 16 KiB for each INCRBYFLOAT"

func TestRanges(t *testing.T) {
	runScripts(t, map[string]string{
		"a token applies SETRANGE once": `
			ONCE t SETRANGE a 0 first => :5
			SET a second
			ONCE t setrange a 0 first => :5
			ONCE t SETRANGE a 1 first => -ERR this token was already used for a different command
			GETRANGE a 1 -2 => econ`,
		"a bad argument leaves the token unused": `
			ONCE t SETRANGE a -1 x => -ERR offset is out of range
			ONCE t SETRANGE a 0 x => :1`,
		"SETRANGE keeps the deadline and the refund": `
			MULTI SET {e}stock 0; SET {e}hold abc PX 500; ONEXPIRE {e}hold {e}stock 2; SETRANGE {e}hold 1 {e}hold; GETRANGE {e}hold 0 -1 => *5 +OK +OK +OK :8 a{e}hold
			advance 1s
			GETRANGE {e}hold 0 -1
			GET {e}stock => 2`,
		"the value has a limit": `
			SETRANGE a 1048576 x => -ERR value exceeds the limit of 1048576 bytes (1 MiB)
			SETRANGE a 9223372036854775807 x => -ERR value exceeds the limit of 1048576 bytes (1 MiB)
			EXISTS a => :0
			SETRANGE a 1048575 x => :1048576`,
		"a transaction stores a bounded number of bytes": "MULTI " + repeatFormat("SETRANGE {e}%d 1048575 x;", 17) + " => " + copyError +
			"\nDBSIZE => :0\nMULTI " + repeatFormat("SETRANGE {e}%d 1048575 x;", 16) + "\nDBSIZE => :16",
		"a transaction loads a bounded number of bytes": "SETRANGE a 1048575 x\nMULTI " + strings.Repeat("GETRANGE a 0 0;", 17) + " => " + copyError,
	})
}

func TestCostOfRangesDerivesFromTheirRegistration(t *testing.T) {
	database, hash := newDatabase(t), order.HashKey([]byte("a"))
	for _, line := range []string{"SETRANGE a 99999 x", "SETRANGE a 0 x"} {
		if actual := command.DryRunWrite(database.state, database.now, compileLine(t, line).Payload).RewrittenBytes[hash]; actual != 100_000 {
			t.Errorf("%s rewrites %d bytes, expected 100000", line, actual)
		}
		database.runScript(line)
	}
	if read := compileLine(t, "GETRANGE a 0 -1"); read.Kind != command.KindRead || !read.ReturnsValues || read.MaySpanSlots() {
		t.Errorf("GETRANGE compiles to %+v, expected a read of one slot that returns values", read)
	}
}
