package command_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestGetSlot(t *testing.T) {
	for key, expected := range map[string]uint16{"123456789": 0x31c3, "foo": 12182, "a{foo}{bar}": 12182, "": 0, "foo{}{bar}": 8363, "foo{{bar}}": 4015} {
		if actual := slotmap.GetSlot([]byte(key)); actual != expected {
			t.Errorf("GetSlot(%q) = %d, expected %d", key, actual, expected)
		}
	}
}

func TestGetKeys(t *testing.T) {
	for line, expected := range map[string]string{
		"PING": "", "SET a 1 NX": "a", "MSET a 1 b 2": "a b", "MSETEX 2 a 1 b 2 EX 5": "a b", "ONCE t DEL a b": "a b", "ONEXPIRE a b 1": "a b",
	} {
		keys, err := command.GetKeys(commandtest.SplitArguments(line))
		if actual := string(bytes.Join(keys, []byte(" "))); err != nil || actual != expected {
			t.Errorf("%s: keys %q and error %v, expected %q", line, actual, err, expected)
		}
	}
}

func repeatFormat(format string, count int) string {
	var text strings.Builder
	for index := range count {
		fmt.Fprintf(&text, format, index)
	}
	return text.String()
}

func TestLimits(t *testing.T) {
	const (
		keyError   = " => -ERR key exceeds the limit of 4096 bytes (4 KiB)"
		valueError = " => -ERR value exceeds the limit of 1048576 bytes (1 MiB)"
		countError = " => -ERR write or transaction exceeds the limit of 1024 keys"
		sizeError  = " => -ERR request exceeds the limit of 4194304 bytes (4 MiB)"
		replyError = " => -ERR reply exceeds the limit of 4194304 bytes (4 MiB)"
	)
	key, value := strings.Repeat("k", rowformat.MaxKeyBytes), strings.Repeat("v", rowformat.MaxValueBytes)
	newDatabase(t).runScript(strings.Join([]string{
		"SET " + key + " 1 => +OK",
		"GET x" + key + keyError,
		"MULTI SET x" + key + " 1" + keyError,
		"ONCE x" + key + " INCR a => -ERR token exceeds the limit of 4096 bytes (4 KiB)",
		"SET a " + value + " => +OK",
		"SET a x" + value + valueError,
		"APPEND a x" + valueError,
		"MSET" + repeatFormat(" {a}%d "+value, 4) + sizeError,
		"MULTI " + repeatFormat("SET {a}%d "+value+";", 4) + sizeError,
		"MGET a a a a",
		"MGET a a a a a" + replyError,
		"MULTI GET a; GET a; GET a; GET a; GETDEL a" + replyError,
		"STRLEN a => :1048576",
		"MSET" + repeatFormat(" {a}%d 1", 1024) + " => +OK",
		"DEL" + repeatFormat(" {a}%d", 1025) + countError,
		"MULTI " + repeatFormat("GET {a}%d;", 8193) + " => -ERR transaction exceeds the limit of 8192 keys",
		"EXISTS" + repeatFormat(" {a}%d", 16384) + " => :1024",
		"EXISTS" + repeatFormat(" {a}%d", 16385) + " => -ERR read exceeds the limit of 16384 keys",
		"MULTI CHECK a EXISTS;" + repeatFormat("ONEXPIRE a {a}%d 1;", 17) +
			" => -EXECABORT Transaction discarded because command 17 failed: ERR ONEXPIRE exceeds the limit of 16 counters per key",
	}, "\n"))
}

func TestRefusedCommands(t *testing.T) {
	newDatabase(t).runScript(`
		MSET a 1 b 2 => +OK
		ONCE t DEL a b => :2
		MGET a b => *2 nil nil
		INCREX a BYFLOAT 1.5 => -ERR Onetrip does not support the BYFLOAT option
		SET a 1 IFDEQ 0 => -ERR Onetrip does not support the IFDEQ option`)
}

func TestErrorsQuoteLineBreaks(t *testing.T) {
	text := []byte("a\r\n+OK")
	database := newDatabase(t)
	for _, reply := range []string{
		database.runCommand([][]byte{text, text}),
		database.runCommand([][]byte{[]byte("EXPIRE"), text, []byte("1"), text}),
		database.runTransaction([][][]byte{{[]byte("CHECK"), text, []byte("EXISTS")}}),
	} {
		if reply[0] != '-' || strings.Count(reply, "\n") != 1 {
			t.Errorf("reply %q, expected a one-line error", reply)
		}
	}
}

func TestPayloadIsCompact(t *testing.T) {
	// A payload replaces the command's name and keywords by a header, an opcode and the lengths.
	for line, expectedBytes := range map[string]int{
		"GET seat:12":                        10,
		"SET seat:12 customer":               19,
		"SET seat:12 customer NX EX 600":     23,
		"INCREX stock:1 BYINT -2 LBOUND 0":   13,
		"ONCE 0123456789 DECRBY stock:1 100": 29,
	} {
		if actual := len(compileLine(t, line).Payload); actual != expectedBytes {
			t.Errorf("%s: payload of %d bytes, expected %d", line, actual, expectedBytes)
		}
	}
}

func TestReadDeclaresEachKeyOnce(t *testing.T) {
	for _, keyCount := range []int{3, 200, 5000} {
		var expected []order.KeyHash
		for index := range keyCount {
			expected = append(expected, order.HashKey(fmt.Appendf(nil, "{a}%d", index)))
		}
		line := "MGET" + repeatFormat(" {a}%d", keyCount/3) + repeatFormat(" {a}%d", keyCount)
		operation := compileLine(t, line)
		slices.Sort(expected)
		if !slices.Equal(operation.Keys, expected) {
			t.Errorf("the %d declared hashes are not the sorted hashes of the %d distinct keys", len(operation.Keys), keyCount)
		}
		if spanning := compileLine(t, line+" {b}0"); operation.MaySpanSlots() || !spanning.MaySpanSlots() {
			t.Errorf("MaySpanSlots is %v for one slot and %v for two", operation.MaySpanSlots(), spanning.MaySpanSlots())
		}
	}
}

func TestLookupIgnoresLetterCase(t *testing.T) {
	for _, spec := range command.ListSpecs() {
		if command.Lookup([]byte(spec.Name)) != spec || command.Lookup([]byte(strings.ToUpper(spec.Name))) != spec {
			t.Errorf("Lookup does not find %s in both letter cases", spec.Name)
		}
	}
	for _, name := range []string{"", "g\x05t", "eval\x7fro"} {
		if spec := command.Lookup([]byte(name)); spec != nil {
			t.Errorf("Lookup(%q) finds %s", name, spec.Name)
		}
	}
}
