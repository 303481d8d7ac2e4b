package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestRefundReachesOnlyTheIncarnationOfItsCounter(t *testing.T) {
	for lines, expected := range map[string]string{
		"SET {e}stock 20": "24", "MSET {e}stock 20": "24", "SET {e}stock 20 KEEPTTL": "24", "APPEND {e}stock 0": "104",
		"SET {e}stock text \n SET {e}stock 20": "24", "EXPIRE {e}stock 1 \n PERSIST {e}stock": "14", "SET {e}stock +20": "+20",
		"DEL {e}stock": "nil", "DEL {e}stock \n SET {e}stock 20": "20", "EXPIRE {e}stock 0 \n INCR {e}stock": "1",
		"EXPIRE {e}stock 1": "nil", "EXPIRE {e}stock 1 \n advance 2s \n SET {e}stock 20": "20",
		"DEL {e}stock \n ONEXPIRE {e}hold {e}stock 3":                                                                      "3",
		"DEL {e}stock \n MULTI SET {e}other 1 EX 1; ONEXPIRE {e}other {e}stock 1":                                          "1",
		"MULTI DEL {e}stock; ONEXPIRE {e}hold {e}stock 4; DEL {e}stock; SET {e}other 1 EX 1; ONEXPIRE {e}other {e}stock 1": "1",
	} {
		for _, transferRows := range []func(*database){
			func(*database) {},
			(*database).replaceStateByImport,
			func(d *database) { d.runScript("EXPIRE {e}hold 0") },
			func(d *database) { d.replaceState(d.state, command.RowModeCopy) },
			func(d *database) { d.replaceState(command.ApplyTombstones(d.state, 0, false), command.RowModeInsert) },
		} {
			t.Run(lines, func(t *testing.T) {
				database := newDatabase(t)
				database.runScript(holdScript + "\n" + lines)
				transferRows(database)
				database.runScript("advance 6s \n sweep \n GET {e}stock => " + expected)
			})
		}
	}
}

func TestOnExpireAccessesItsCounter(t *testing.T) {
	runScripts(t, map[string]string{
		"a missing counter is created": `
			SET {e}hold 1
			WATCH {e}stock
			ONEXPIRE {e}hold {e}stock 4
			MULTI GET {e}stock => *-1
			MULTI GET {e}stock; TTL {e}stock => *2 0 :-1`,
		"a watch of an existing counter stays valid": `
			MSET {e}hold 1 {e}stock 10
			WATCH {e}stock
			ONEXPIRE {e}hold {e}stock 4
			MULTI GET {e}stock => *1 10`,
		"an expired counter refunds before the transaction, and is replaced": `
			MULTI SET {e}hold 1; SET {e}stock 10 EX 1; ONEXPIRE {e}stock {e}total 1
			advance 2s
			MULTI GET {e}total; ONEXPIRE {e}hold {e}stock 4; EXPIRE {e}hold 0 => *3 1 +OK :1
			GET {e}stock => 4`,
		"a single command replaces an expired counter": `
			MULTI SET {e}hold 1; SET {e}stock 10 EX 1
			advance 2s
			ONEXPIRE {e}hold {e}stock 4
			EXPIRE {e}hold 0
			GET {e}stock => 4`,
		"an error creates no counter": `
			ONEXPIRE {e}hold {e}stock 4 => -ERR no such key
			DBSIZE => :0`,
	})
}

func TestOnExpireDeclaresItsCounter(t *testing.T) {
	database := newDatabase(t)
	database.runScript(fmt.Sprintf(`SET {e}hold 1
		ONEXPIRE {e}hold {e}a 1
		ONCE t ONEXPIRE {e}hold {e}b 1
		MULTI ONEXPIRE {e}hold {e}c 1; ONEXPIRE {e}hold {e}c 2; INCR {e}d; ONEXPIRE {e}hold {e}d 1; ONEXPIRE {e}hold {e}%s 1
		DBSIZE => :6`, strings.Repeat("k", 200)))
	if database.retryCount != 0 {
		t.Errorf("retryCount is %d; expected 0", database.retryCount)
	}
}

func TestCountersOfATransactionAreLimited(t *testing.T) {
	database := newDatabase(t)
	database.runScript("MULTI " + repeatFormat("ONEXPIRE a {a}%d 1;", 16385) + " => -ERR transaction exceeds the limit of 16384 counters")
	database.runScript(repeatFormat("SET {a}%d "+strings.Repeat("v", rowformat.MaxValueBytes)+"\n", 17))
	if reply := database.runLine("MULTI " + repeatFormat("SET a 1; ONEXPIRE a {a}%d 1;", 17)); !strings.Contains(reply, "16 MiB") {
		t.Errorf("a transaction that rewrites 17 MiB of counters replies %q; expected the limit", reply)
	}
}
