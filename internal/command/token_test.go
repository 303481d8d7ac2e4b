package command_test

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestTokens(t *testing.T) { runScripts(t, tokenScripts) }

func TestLoggedTokensOfTheFirstRelease(t *testing.T) {
	for name, script := range tokenScripts {
		if strings.Contains(script, "above") { // Its proposals have no interval.
			continue
		}
		t.Run(name, func(t *testing.T) {
			database := newDatabase(t)
			database.isLegacy = true
			database.runScript(script)
			for storageKey := range database.state.Rows {
				if !strings.ContainsAny(storageKey[:1], "hktx") {
					t.Errorf("the replay wrote the row %q, which that release did not", storageKey)
				}
			}
		})
	}
}

var tokenScripts = map[string]string{
	"a repeat gets the first reply": `
			SET stock 5
			ONCE t INCREX stock BYINT -2 LBOUND 0 => *2 :3 :-2
			once t increx stock lbound 0 byint -2 => *2 :3 :-2
			GET stock => 3
			ONCE t INCREX stock BYINT -1 LBOUND 0 => -ERR this token was already used for a different command
			RESOLVE stock t 0 => *2 committed *2 :3 :-2
			DBSIZE => :1`,
	"a reply without an effect is also the first reply": `
			ONCE t INCREX stock BYINT -1 LBOUND 0 => *2 :0 :0
			SET stock 1
			ONCE t INCREX stock BYINT -1 LBOUND 0 => *2 :0 :0
			GET stock => 1`,
	"a token belongs to a slot": `
			ONCE t INCR a => :1
			ONCE t INCR b => :1
			ONCE t INCR {a}other => -ERR this token was already used for a different command`,
	"a write with bad arguments leaves no record": `
			ONCE t SET a 1 EX 0 => -ERR invalid expire time in 'set' command
			ONCE t GET a => -ERR ONCE needs a write command, not 'get'
			ONCE t ONCE u INCR a => -ERR ONCE needs a write command, not 'once'
			ONCE t SET a => -ERR wrong number of arguments for 'set' command
			ONCE t SET a 1 => +OK`,
	"an aborted token blocks its write": `
			RESOLVE a t 10 => *1 aborted
			ONCE t INCR a => -ABORTED RESOLVE has settled this token as aborted; the write did not run
			MULTI TOKEN a t; INCR a => -ABORTED RESOLVE has settled this token as aborted; the write did not run
			RESOLVE a t 99999 => *1 aborted
			GET a => nil`,
	"an age beyond the retention is forgotten": `
			RESOLVE a t 3600 => *1 forgotten
			RESOLVE a t 9223372036854775807 => *1 forgotten
			RESOLVE a t -1 => -ERR age_seconds is not a non-negative integer
			RESOLVE a t 3599 => *1 aborted`,
	"a removed record is never reported as aborted": `
			ONCE t INCR a
			advance 1h
			sweep
			RESOLVE a t 3600 => *2 committed :1
			advance 1ms
			sweep
			RESOLVE a t 3590 => *1 forgotten
			RESOLVE a recent 60 => *1 aborted`,
	"a longer retention does not hide a removed record": `
			retention 1m
			ONCE t INCR a
			advance 2m
			sweep
			retention 1h
			RESOLVE a t 120 => *1 forgotten`,
	"a token outlasts the closing of the interval at its upper end": `
			above 2h
			ONCE t INCR a => :1
			MULTI TOKEN a u; INCRBY a 2; SET {a}b v EX 9 => *3 +OK :3 +OK
			advance 2h10m
			above 0s
			sweep
			RESOLVE a t 600 => *2 committed :1
			ONCE t INCR a => :1
			MULTI TOKEN a u; INCRBY a 2; SET {a}b v EX 9 => *3 +OK :3 +OK
			advance 51m
			sweep
			retention 2h
			RESOLVE a t 3660 => *1 forgotten`,
	"a repeated transaction skips its checks and watches": `
			WATCH {e}seat
			MULTI TOKEN {e} t; CHECK {e}seat ABSENT; SET {e}seat ann; INCR {e}sold => *4 +OK +OK +OK :1
			WATCH {e}seat
			SET {e}seat bob
			MULTI TOKEN {e} t; CHECK {e}seat ABSENT; SET {e}seat ann; INCR {e}sold => *4 +OK +OK +OK :1
			MGET {e}seat {e}sold => *2 bob 1
			RESOLVE {e} t 1 => *2 committed *4 +OK +OK +OK :1`,
	"a failed WATCH leaves no record": `
			WATCH a
			SET a 1
			MULTI TOKEN a t; CHECK a EXISTS; INCR a => *-1
			MULTI TOKEN a t; CHECK a EXISTS; INCR a => *3 +OK +OK :2`,
	"EX only lengthens the retention": `
			MULTI TOKEN a long EX 7200; INCR a
			MULTI TOKEN a short EX 1; INCR a
			advance 30m
			sweep
			RESOLVE a short 1800 => *2 committed *2 +OK :2
			advance 1h
			sweep
			RESOLVE a long 5400 => *2 committed *2 +OK :1
			RESOLVE a short 5400 => *1 forgotten`,
	"a token of the first release is found": `
			legacy ONCE t INCR a => :1
			ONCE t INCR a => :1
			RESOLVE a t 0 => *2 committed :1
			advance 2h
			sweep
			ONCE t INCR a => :2
			ONCE t INCR a => :2`,
	"a dropped token is new again": `
			ONCE t INCR a => :1
			advance 2h
			sweep
			ONCE t INCRBY a 2 => :3
			sweep
			ONCE t INCRBY a 2 => :3`,
	"misuse": `
			TOKEN a t => -ERR TOKEN without MULTI
			MULTI TOKEN a t; TOKEN a u => -ERR a transaction takes only one TOKEN
			MULTI TOKEN a t PX 5 => -ERR syntax error
			MULTI TOKEN a t EX 0 => -ERR invalid expire time in 'token' command
			MULTI ONCE t INCR a => -ERR ONCE is not allowed inside MULTI; queue TOKEN instead
			MULTI RESOLVE a t 1 => -ERR RESOLVE is not allowed inside MULTI`,
}

func TestRefusedCommandLeavesNoRecord(t *testing.T) {
	for name, test := range map[string]struct{ setup, refused, corrected string }{
		"long value":   {"SET {e}a " + strings.Repeat("v", rowformat.MaxValueBytes), "APPEND {e}a x", "APPEND {e}a x => :2"},
		"many refunds": {"SET {e}a v" + repeatFormat("\nONEXPIRE {e}a {e}%d 1", 16), "ONEXPIRE {e}a {e}b 1", "ONEXPIRE {e}a {e}b 1 => +OK"},
		"bad duration": {"SET {e}a v", "GETEX {e}a EX 0", "GETEX {e}a EX 1 => v"},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "bad duration" {
				setClusterVersion(t, 1) // Later ones record a limit; see TestLimitErrorUnderOnceIsRecorded.
			}
			database := newDatabase(t)
			database.runScript(test.setup)
			refusal := database.runLine(test.refused)
			database.runScript("ONCE t " + test.refused + " => " + refusal + "\nONCE u " + test.refused + " => " + refusal)
			database.hasLegacyTimeBounds = true
			database.runLine("ONCE logged " + test.refused)
			database.hasLegacyTimeBounds = false
			database.runScript("RESOLVE {e} u 1 => *1 aborted\nRESOLVE {e} logged 1 => *2 committed " + refusal + "\nSET {e}a v\nONCE t " + test.corrected)
		})
	}
}

func TestCommandsWithEqualHashesDoNotShareAToken(t *testing.T) {
	// One round of XXH64 on its first lane, which takes the first word of every 32 bytes.
	prime1, prime2 := uint64(11400714785074694791), uint64(14029467366897019727)
	mixWord := func(lane uint64, word []byte) uint64 {
		return bits.RotateLeft64(lane+binary.LittleEndian.Uint64(word)*prime2, 31) * prime1
	}
	inverse := new(big.Int).ModInverse(new(big.Int).SetUint64(prime2), new(big.Int).Lsh(big.NewInt(1), 64)).Uint64()
	line := "SET a " + strings.Repeat("v", 100)
	first, second := compileLine(t, "ONCE t "+line), compileLine(t, "ONCE t "+line)
	start := len(first.Payload) - len(compileLine(t, line).Payload) + 1
	original, altered := first.Payload[start:], second.Payload[start:]
	lane := mixWord(prime1+prime2, original)
	altered[32]++
	binary.LittleEndian.PutUint64(altered[64:], binary.LittleEndian.Uint64(original[64:])+(mixWord(lane, original[32:])-mixWord(lane, altered[32:]))*inverse)
	if xxhash.Sum64(original) != xxhash.Sum64(altered) {
		t.Fatal("the two commands have different hashes")
	}
	database := newDatabase(t)
	database.proposeOperation(first)
	if reply := database.proposeOperation(second); !strings.Contains(reply, "different command") {
		t.Errorf("SET of another value replied %q; expected a token mismatch", reply)
	}
}

func TestRetryMatchesATokenOfTheSecondRelease(t *testing.T) {
	database := newDatabase(t)
	database.hasLegacyTimeBounds = true
	database.runScript("ONCE t INCR a => :1")
	database.hasLegacyTimeBounds = false
	database.runScript("ONCE t INCR a => :1\nONCE t DECR a => -ERR this token was already used for a different command")
}

func TestTokenRecordsNoReplyThatABackupCannotHold(t *testing.T) {
	database := newDatabase(t)
	database.runScript("SET a text\nMULTI TOKEN a t; SET {a}b 1" + strings.Repeat("; INCR a", 200_000) +
		" => -ERR reply exceeds the limit of 4194304 bytes (4 MiB)\nGET {a}b => nil\nRESOLVE a t 1 => *1 aborted")
}
