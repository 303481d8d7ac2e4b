package command_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

var fuzzLines = []string{
	"GETRANGE {e}hold 0 -1", "SETRANGE {e}hold 3 x", "MULTI SETRANGE {e}a 1 {e}a; GETRANGE {e}a 1 2",
	"KEYS {e}*", "SCAN 0 MATCH {e}*", "MULTI TIME; ROLE; WAIT 1 0; INCR {e}stock",
	"INCRBYFLOAT {e}stock 1.5e3", "RENAME {e}hold {e}a", "MULTI RENAMENX {e}hold {e}a; EXPIRE {e}a 0",
	"MGET {e}hold {e}stock", "SET {e}hold 1 IFEQ 1 GET EX 5", "INCREX {e}stock BYINT -1 LBOUND 0 SATURATE", "PEXPIRE {e}hold 0 LT",
	"ONCE t APPEND {e}hold x", "RESOLVE {e} t 1", "RESOLVE {e} u 1", "SCAN 0 MATCH *[a-z]", "DBSIZE", "MSETEX 1 {e}hold 1 KEEPTTL",
	"MULTI TOKEN {e} u; CHECK {e}stock GE 1; DEL {e}hold; ONEXPIRE {e}stock {e}hold 1; PING",
}

func buildFuzzDatabase(t testing.TB) *database {
	database := newDatabase(t)
	database.runScript("ONCE old INCR {e}n\nadvance 2h\nsweep" + holdScript + "\nONCE t APPEND {e}hold x\nWATCH {e}stock\nWATCH {e}absent")
	return database
}

// FuzzExecute runs arbitrary payloads on a state in which one row may hold arbitrary bytes.
func FuzzExecute(f *testing.F) {
	template := buildFuzzDatabase(f).state
	storageKeys := slices.Sorted(maps.Keys(template.Rows))
	operations := command.CollectExpired(template, template, startTime.Add(9*time.Hour), 100)
	for _, line := range fuzzLines {
		operations = append(operations, compileLine(f, line))
	}
	for index, operation := range operations {
		f.Add(operation.Payload, uint8(index), template.Rows[storageKeys[index%len(storageKeys)]], uint16(index*1000))
	}
	declared := []order.KeyHash{order.HashKey([]byte("{e}stock"))}
	f.Fuzz(func(t *testing.T, payload []byte, rowIndex uint8, row []byte, elapsedSeconds uint16) {
		before := template.Clone()
		before.Rows[storageKeys[int(rowIndex)%len(storageKeys)]] = row
		state, silentState := before.Clone(), before.Clone()
		position := order.Position{Epoch: 9, Timestamp: startTime.Add(2*time.Hour + time.Duration(elapsedSeconds)*time.Second)}
		original := bytes.Clone(payload)

		command.VisitStorageKeys(payload, func([]byte) {})
		command.DryRunWrite(state, position.Timestamp, payload)
		command.CollectExpired(state, state, position.Timestamp, 100)
		command.Read(state, formats.MaxCluster, order.NewInstant(position.Timestamp), payload)
		requireEqualStates(t, state, before)

		if _, undeclared, _ := command.Execute(state, position, declared, payload, true); undeclared != nil {
			requireEqualStates(t, state, before)
		}
		_, _, _ = command.Execute(silentState, position, declared, payload, false)
		requireEqualStates(t, silentState, state)
		if !bytes.Equal(payload, original) {
			t.Fatalf("payload %q was modified to %q", original, payload)
		}
	})
}

// FuzzCompile checks that whatever compiles also decodes, and accesses only the keys that it declares.
func FuzzCompile(f *testing.F) {
	for _, line := range fuzzLines {
		f.Add(strings.TrimPrefix(line, "MULTI "))
	}
	f.Fuzz(func(t *testing.T, text string) {
		database, commands := buildFuzzDatabase(t), splitTransaction(text)
		replies := []string{database.runTransaction(commands)}
		for _, arguments := range commands {
			_, _ = command.GetKeys(arguments)
			replies = append(replies, database.runCommand(arguments))
		}
		for _, reply := range replies {
			if !strings.HasSuffix(reply, "\r\n") || strings.HasPrefix(reply, "-ERR malformed") {
				t.Fatalf("%q: reply %q", text, reply)
			}
		}
	})
}
