package command_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const holdScript = `
	SET {e}stock 10
	MULTI SET {e}hold 1 PX 5000; ONEXPIRE {e}hold {e}stock 4 => *2 +OK +OK`

func TestDeadlines(t *testing.T) {
	newDatabase(t).runScript(`
		SET a 1 PX 1500
		TTL a => :2
		PEXPIRETIME a => :2000000001500
		EXPIRETIME a => :2000000002
		advance 1500ms
		PTTL a => :0
		advance 1ms
		STALEGET a b => *2 nil nil
		SCAN 0 => *2 0 *0
		DBSIZE => :1
		GET a => nil
		DBSIZE => :0
		advance -1s
		GET a => nil`)
}

func TestRefundFollowsTheKey(t *testing.T) {
	for line, expectedStock := range map[string]int{
		"GET {e}hold": 14, "PEXPIRE {e}hold 6000": 14, "GETEX {e}hold PX 6000": 14, "INCR {e}hold": 14,
		"APPEND {e}hold x": 14, "SET {e}hold 2 NX": 14, "PEXPIRE {e}hold 0": 14, "ONEXPIRE {e}hold {e}stock -3": 7,
		"SET {e}hold 2 PX 10": 10, "SET {e}hold 2 KEEPTTL": 10, "SET {e}hold 2 PXAT 1": 10, "MSET {e}hold 2": 10,
		"DEL {e}hold": 10, "GETDEL {e}hold": 10, "DELIFEQ {e}hold 1": 10, "DELIFEQ {e}hold 2": 14,
		"MULTI PERSIST {e}hold; PEXPIRE {e}hold 10": 10, "MULTI GETEX {e}hold PERSIST; PEXPIRE {e}hold 10": 10,
	} {
		t.Run(line, func(t *testing.T) {
			newDatabase(t).runScript(fmt.Sprintf("%s\n%s\nadvance 7s\nsweep\nGET {e}hold\nsweep\nGET {e}stock => %d", holdScript, line, expectedStock))
		})
	}
}

func TestRefunds(t *testing.T) {
	scripts := map[string]string{
		"a write that finds the key expired refunds first": holdScript + `
			advance 6s
			SET {e}hold 2 NX => +OK
			sweep
			MGET {e}stock {e}hold => *2 14 2`,
		"several counters, one of them missing": holdScript + `
			ONEXPIRE {e}hold {e}customer -4
			advance 6s
			MGET {e}stock {e}customer {e}hold => *3 14 -4 nil`,
		"a counter that is not an integer is left alone": holdScript + `
			SET {e}stock text
			advance 6s
			MGET {e}hold {e}stock => *2 nil text`,
		"a counter that expires later takes the refund with it": holdScript + `
			PEXPIRE {e}stock 5500
			advance 6s
			sweep
			DBSIZE => :0`,
		"misuse": `
			ONEXPIRE {e}hold {e}stock 1 => -ERR no such key
			ONEXPIRE a b 1 => -CROSSSLOT Keys in request don't hash to the same slot
			ONEXPIRE a a 1 => -ERR ONEXPIRE needs a counter other than its key
			ONEXPIRE a {a}b x => -ERR value is not an integer or out of range`,
	}
	runScripts(t, scripts)
	runScriptsOn(t, newUnboundDatabase, scripts)
}

func TestUnboundRefundsKeepTheirRules(t *testing.T) {
	runScriptsOn(t, newUnboundDatabase, map[string]string{
		"an overflow saturates": holdScript + `
			SET {e}stock 9223372036854775806
			advance 6s
			MGET {e}hold {e}stock => *2 nil 9223372036854775807`,
		"a counter that expired earlier refunds and restarts": holdScript + `
			MULTI PEXPIRE {e}stock 1000; ONEXPIRE {e}stock {e}total 1
			advance 6s
			GET {e}hold => nil
			MGET {e}stock {e}total => *2 4 1
			TTL {e}stock => :-1`,
		"a cycle ends": holdScript + `
			MULTI PEXPIRE {e}stock 1000; ONEXPIRE {e}stock {e}hold 1
			advance 6s
			MGET {e}hold {e}stock => *2 nil 4`,
	})
}

func TestUndeclaredCounterChangesNothing(t *testing.T) {
	database := newDatabase(t)
	database.runScript(holdScript + "\nadvance 6s")
	before := database.state.Clone()
	operation := compileLine(t, "MULTI TOKEN {e} t; SET {e}other 1; SET {e}hold 2")
	reply, undeclared, _ := command.Execute(database.state, order.Position{Epoch: 1, Timestamp: database.now}, operation.Keys, operation.Payload, true)
	if reply != nil || !slices.Equal(undeclared, []order.KeyHash{order.HashKey([]byte("{e}stock"))}) {
		t.Fatalf("reply %q and undeclared keys %v, expected only the counter", reply, undeclared)
	}
	requireEqualStates(t, database.state, before)
}

func TestCounterIsDeclaredOnlyNearTheDeadline(t *testing.T) {
	for _, test := range []struct {
		preparation, line string
		expectedCount     int
	}{
		{"advance 3s", "DEL {e}hold", 0},
		{"advance 3s", "PEXPIRE {e}hold 60000", 0},
		{"advance 3s", "PEXPIRE {e}hold 0", 1},
		{"advance 4500ms", "GET {e}hold", 1},
		{"advance 4500ms", "DEL {e}hold {e}stock", 0},
		{"MULTI PEXPIRE {e}stock 1000; ONEXPIRE {e}stock {e}total 1\nadvance 6s", "DEL {e}hold", 1},
		{"legacy ONEXPIRE {e}hold {e}stock 4\nMULTI PEXPIRE {e}stock 1000; ONEXPIRE {e}stock {e}total 1\nadvance 6s", "DEL {e}hold", 2},
		{"SET {e}other 1\nadvance 6s", "ONEXPIRE {e}other {e}hold 1", 1},
	} {
		database := newDatabase(t)
		database.runScript(holdScript + "\n" + test.preparation)
		operation := compileLine(t, test.line)
		hidden := command.DryRunWrite(database.state, database.now, operation.Payload).UndeclaredKeys
		operation.Keys = append(operation.Keys, hidden...)
		if database.proposeOperation(operation); len(hidden) != test.expectedCount || database.retryCount != 0 {
			t.Errorf("%s: %d hidden keys and %d retries, expected %d and 0", test.line, len(hidden), database.retryCount, test.expectedCount)
		}
	}
	for _, line := range []string{"RESOLVE {e}stock t 1", "MULTI TOKEN {e}stock t"} {
		if slices.Contains(compileLine(t, line).Keys, order.HashKey([]byte("{e}stock"))) {
			t.Errorf("%s declares the counter", line)
		}
	}
}

func TestSweepRefundsOnceAndFreesEveryRow(t *testing.T) {
	const holdCount = 300
	database := newDatabase(t)
	for index := range holdCount {
		database.runScript(fmt.Sprintf("legacy MULTI TOKEN {e} t%[1]d; SET {e}%[1]d 1 EX 60; ONEXPIRE {e}%[1]d {e}stock 1\nWATCH absent%[1]d", index))
		database.watches = nil
	}
	database.runScript("advance 2h")
	if operations := command.CollectExpired(database.state, database.state, database.now, 10); len(operations) != 2 || len(operations[0].Keys) != 11 || len(operations[1].Keys) != 11 {
		t.Fatalf("limit 10 gave %v, expected 10 keys with their counter, and 10 tokens with their horizon", operations)
	}
	operations := command.CollectExpired(database.state, database.state, database.now, 3*holdCount)
	database.runScript("SET {e}0 again")
	database.retryCount = 0
	for _, operation := range slices.Concat(operations, operations) {
		database.proposeOperation(operation)
	}
	database.sweepTombstones()
	database.runScript(fmt.Sprintf("MGET {e}stock {e}0 => *2 %d again", holdCount))
	// The counter, the rewritten key and the slot's token horizon remain.
	if len(database.state.Rows) != 3 || database.retryCount != 0 {
		t.Fatalf("%d rows and %d retries, expected 3 and 0", len(database.state.Rows), database.retryCount)
	}
}

func TestSweepGroupsKeysBySlot(t *testing.T) {
	database := newDatabase(t)
	for index := range 64 {
		database.runScript(fmt.Sprintf("MULTI SET {%[1]d}%[2]d 1 EX %[2]d; ONEXPIRE {%[1]d}%[2]d {%[1]d}stock 1", index%2, 60+index))
	}
	database.runScript("advance 2h")
	if operations := command.CollectExpired(database.state, database.state, database.now, 100); len(operations) != 2 || len(operations[0].Keys) != 33 || len(operations[1].Keys) != 33 {
		t.Errorf("CollectExpired returns %v; expected two proposals, each with 32 keys and one counter", operations)
	}
}
