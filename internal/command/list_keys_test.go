package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
)

func TestKeys(t *testing.T) {
	runScripts(t, map[string]string{
		"expired and watched absent keys are omitted": `
			MULTI SET {e}a 1; SET {e}b 1 PX 500
			WATCH {e}c
			advance 1s
			KEYS * => *1 {e}a`,
		"the pattern has a limit": "KEYS " + strings.Repeat("*", 4097) + " => -ERR pattern exceeds the limit of 4096 bytes (4 KiB)",
		"the reply has a limit":   repeatFormat("SET %04096d 1\n", 1024) + "KEYS * => -ERR reply exceeds the limit of 4194304 bytes (4 MiB)",
		"it cannot be queued":     "MULTI KEYS * => -ERR KEYS is not allowed inside MULTI",
	})
}

func TestKeysExaminesABoundedNumberOfKeys(t *testing.T) {
	database := newDatabase(t)
	for tag := range 100 {
		database.runScript("MSET" + repeatFormat(fmt.Sprintf(" {%d}%%d v", tag), 1000))
	}
	database.runScript(`KEYS *seat => *0
		SET {show}seat 1
		KEYS *seat => -ERR KEYS exceeds the limit of 100000 keys or 256 MiB to examine in one partition; use SCAN, or a pattern that starts with a {tag}
		KEYS {show}* => *1 {show}seat`)
}

func TestScanOfATagReadsOnlyItsSlot(t *testing.T) {
	newDatabase(t).runScript(repeatFormat("SET other%d 1\n", 100) + `SET app:{show}seat 1
		SCAN 0 MATCH app:{show}* COUNT 1 => *2 0 *1 app:{show}seat
		SCAN 0 MATCH app:\{sh\ow\}* COUNT 1 => *2 0 *1 app:{show}seat
		SCAN 70368744177663 MATCH app:{show}* => *2 0 *0`)
	if actual, expected := compileLine(t, "SCAN 0 MATCH {show}*").Slot, slotmap.GetSlot([]byte("show")); actual != expected {
		t.Errorf("the first page is routed to slot %d, expected %d", actual, expected)
	}
}

func TestPatternsWithTagsMatchRedis(t *testing.T) {
	redis, database, random := startRedis(t), newDatabase(t), newGenerator(1, 1)
	generateText := func(elements ...string) (text string) {
		for range 1 + random.IntN(4) {
			text += elements[random.IntN(len(elements))]
		}
		return text
	}
	for range 900 {
		line := "SET " + generateText("{", "}", "a", "b", "{a}", "*") + " 1"
		redis.runLine(line)
		database.runLine(line)
	}
	for range 1000 {
		pattern := generateText("{", "}", "a", "{a}", "{}", "{?}", "{[ab]}", "{*}", "*", "?", `\`, `{\*}`) + "*"[:random.IntN(2)]
		for _, line := range []string{"KEYS " + pattern, "SCAN 0 COUNT 1000 MATCH " + pattern} {
			if actual, expected := database.runLine(line), formatReply(redis.runLine(line)); !slices.Equal(sortWords(actual), sortWords(expected)) {
				t.Fatalf("%s: reply %s, expected %s", line, actual, expected)
			}
		}
	}
}

func sortWords(reply string) []string { return slices.Sorted(strings.FieldsSeq(reply)) }

// A snapshot is later than the interval of its KEYS, so a key may have been removed in between.
func TestKeysOmitsKeysThatTheTombstoneOfAMatchingKeyExpires(t *testing.T) {
	database := newDatabase(t)
	database.runScript("MULTI SET {e}a 1 PX 500; SET {e}b 1 PX 500; SET {e}c 1 PX 900")
	earlier := database.getInterval()
	database.runScript("advance 1s\nGET {e}a")
	for pattern, expected := range map[string]string{"*": "*1\r\n$4\r\n{e}c\r\n", "*b": "*1\r\n$4\r\n{e}b\r\n"} {
		if reply := command.ReadSnapshot(database.state, earlier, compileLine(t, "KEYS "+pattern).Payload); string(reply) != expected {
			t.Errorf("KEYS %s replies %q, expected %q", pattern, reply, expected)
		}
	}
}

// The record of a watched, absent key has the future deadline of its marker.
func TestKeysListsExpiringKeysBesideAWatchedAbsentKey(t *testing.T) {
	database := newDatabase(t)
	database.runScript("SET {e}a 1 EX 600\nWATCH {e}absent")
	const expected = "*1\r\n$4\r\n{e}a\r\n"
	if reply := command.ReadSnapshot(database.state, database.getInterval(), compileLine(t, "KEYS *").Payload); string(reply) != expected {
		t.Errorf("KEYS replies %q, expected %q", reply, expected)
	}
}
