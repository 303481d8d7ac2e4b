package command_test

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	tokenLine = "MULTI TOKEN {e} t; CHECK {e}a ABSENT; DECRBY {e}stock 2; SET {e}a held PX 500; ONEXPIRE {e}a {e}stock 2; SET {e}b held"
	// legacyTokenPayload is tokenLine as release 358d835 compiled it.
	legacyTokenPayload = "#\x04t<\x03t\x00\x00\x06\x00\x05+OK\r\n-\x10\x04{e}a\x1f\x01\b{e}stock\x03\x15\b\x04{e}a\x04held\xe8\a+\x01\x04{e}a\b{e}stock\x04\x14\x04{e}b\x04held"
	tableTokenPayload  = "C\x04t<\x03t\x00\x00\x03{e}\x03\x01a\x05stock\x01b\x06\x00\f+OK\r\n-\x10\x00\x1f\x01\x01\x03\x15\b\x00\nheld\xe8\a+\x01\x00\x05\x04\x14\x02\x00"
)

func TestRetryMatchesTheTokenOfALegacyPayload(t *testing.T) {
	database, logged := newDatabase(t), compileLine(t, tokenLine)
	database.isLegacy, logged.Payload = true, []byte(legacyTokenPayload)
	const expected = "*6 +OK +OK :-2 +OK +OK +OK"
	if actual := formatReply(database.proposeOperation(logged)); actual != expected {
		t.Fatalf("reply %q, expected %q", actual, expected)
	}
	database.isLegacy = false
	database.runScript(tokenLine + " => " + expected + "\nGET {e}stock => -2\n" +
		tokenLine + "2 => -ERR this token was already used for a different command")
}

// Stored fingerprints cover this encoding, so another one needs a new format version.
func TestTableEncodingIsStable(t *testing.T) {
	// Cluster version 2 adds the key of TOKEN to the header, which no fingerprint covers.
	scopedPayload := strings.Replace(tableTokenPayload, "\x03t", "\x03t\x81\xba\xb7\x03\x03{e}", 1)
	if actual := string(compileLine(t, tokenLine).Payload); actual != scopedPayload {
		t.Fatalf("payload %q, expected %q", actual, scopedPayload)
	}
}

func TestMalformedTablePayloadChangesNothing(t *testing.T) {
	database, operation := newDatabase(t), compileLine(t, tokenLine)
	payloads := []string{strings.Replace(tableTokenPayload, "\x14\x02", "\x14\x03", 1), strings.Replace(tableTokenPayload, "\x00\x05\x04", "\x00\x09\x04", 1)}
	for length := range len(tableTokenPayload) {
		payloads = append(payloads, tableTokenPayload[:length])
	}
	for _, payload := range payloads {
		if _, _, err := command.Execute(database.state, order.Position{}, operation.Keys, []byte(payload), true); !errors.Is(err, codec.ErrMalformed) || len(database.state.Rows) > 0 {
			t.Fatalf("payload %q gave %v and %d rows, expected an error and none", payload, err, len(database.state.Rows))
		}
	}
}

func TestLongValueCountsInThePayloadAtEachUse(t *testing.T) {
	const keyCount, valueBytes = 100, 200
	operation := compileLine(t, "MULTI "+repeatFormat("SET {e}%d "+strings.Repeat("v", valueBytes)+";", keyCount))
	if len(operation.Payload) < keyCount*valueBytes {
		t.Fatalf("payload of %d bytes, expected at least %d", len(operation.Payload), keyCount*valueBytes)
	}
}

func collectStorageKeys(payload []byte) map[string]bool {
	storageKeys := map[string]bool{}
	command.VisitStorageKeys(payload, func(storageKey []byte) { storageKeys[string(storageKey)] = true })
	return storageKeys
}

func TestKeyTableChangesNoResult(t *testing.T) {
	long := strings.Repeat("x", 150)
	keys := rapid.SampledFrom([]string{"{e}", "{e}a", "{e}ab", "{e}17", "z{e}", "{e}" + long, "{e}" + long + "y"})
	values := rapid.SampledFrom([]string{"1", "2", "v", "{e}a", long})
	templates := rapid.SampledFrom([]string{
		"SET @ %", "SET @ % PX 2", "SET @ % IFEQ % GET", "MSET @ % @ %", "MGET @ @", "APPEND @ %", "INCR @", "DEL @ @", "PING",
		"ONEXPIRE @ {e}18 1", "ONEXPIRE {e}a {e}ab 2", "PEXPIRE @ 0", "PEXPIRE @ 1", "CHECK @ NE %", "EXISTS" + repeatFormat(" {e}%d", 20),
	})
	rapid.Check(t, func(r *rapid.T) {
		actual, expected := newDatabase(t), newDatabase(t)
		for range 10 {
			words := strings.Fields(strings.Join(rapid.SliceOfN(templates, 1, 12).Draw(r, "commands"), " ; "))
			for index, word := range words {
				if generator := map[string]*rapid.Generator[string]{"@": keys, "%": values}[word]; generator != nil {
					words[index] = generator.Draw(r, "word")
				}
			}
			operation := compileLine(t, "MULTI "+strings.Join(words, " "))
			legacyPayload, err := command.RemoveKeyTable(operation.Payload)
			testutil.RequireNoError(r, err)
			if !maps.Equal(collectStorageKeys(operation.Payload), collectStorageKeys(legacyPayload)) {
				r.Fatalf("%q has other storage keys without its table", words)
			}
			reply := actual.proposeOperation(operation)
			if expectedReply := expected.proposeOperation(command.Operation{Keys: operation.Keys, Payload: legacyPayload}); reply != expectedReply {
				r.Fatalf("%q: reply %q, expected %q", words, reply, expectedReply)
			}
			requireEqualStates(t, actual.state, expected.state)
			actual.runScript("advance 1ms")
			expected.runScript("advance 1ms")
		}
	})
}
