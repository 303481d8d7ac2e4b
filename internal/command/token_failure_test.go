package command_test

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestFailedTransactionSettlesItsToken(t *testing.T) {
	for name, test := range map[string]struct{ value, commands, reply string }{
		"check":       {"0", "CHECK a GE 1; DECR a", "-CHECKFAILED 1 a"},
		"rollback":    {"text", "CHECK a EXISTS; DECR a", "-EXECABORT Transaction discarded because command 2 failed: ERR value is not an integer or out of range"},
		"reply limit": {strings.Repeat("v", rowformat.MaxValueBytes), "MGET a a a a a; DECR a", "-ERR reply exceeds the limit of 4194304 bytes (4 MiB)"},
	} {
		t.Run(name, func(t *testing.T) {
			database, duplicate := newDatabase(t), "MULTI TOKEN a t;"+test.commands+" => "+test.reply
			database.runScript("SET a " + test.value + "\n" + duplicate + "\n SET a 5")
			for _, mode := range []command.RowMode{command.RowModeCopy, command.RowModeInsert} {
				database.runScript(duplicate + "\n RESOLVE a t 1 => *1 aborted")
				database.replaceState(database.state, mode)
			}
			database.runScript(duplicate + `
				MULTI TOKEN a t; DEL a => -ERR this token was already used for a different command
				GET a => 5
				MULTI TOKEN a u;` + test.commands + `
				GET a => 4`)
		})
	}
}

func TestDuplicateOfWriteOverLimitCannotCommitOnceSettled(t *testing.T) {
	database := newDatabase(t)
	database.runScript("SET a " + strings.Repeat("v", rowformat.MaxValueBytes))
	refusal := database.runLine("APPEND a x")
	transaction := "MULTI TOKEN a u; APPEND a x => *2 +OK " + refusal
	database.runScript(strings.Join([]string{
		"ONCE t APPEND a x => " + refusal, "RESOLVE a t 1 => *1 aborted", transaction, "SET a v",
		"ONCE t APPEND a x => " + refusal, transaction, "GET a => v",
	}, "\n"))
}

func TestScriptThatCatchesALimitErrorRunsOnce(t *testing.T) {
	database := newFourthReleaseDatabase(t) // Later payloads cannot catch it.
	database.runScript("SET {s}a " + strings.Repeat("v", rowformat.MaxValueBytes))
	const call = "ONCE t EVAL redis.pcall('APPEND',KEYS[1],'x')return(redis.call('INCR',KEYS[2])) 2 {s}a {s}count => :1"
	database.runScript(strings.Join([]string{call, "SET {s}a v", call, "GET {s}a => v", "GET {s}count => 1"}, "\n"))
}

func TestLoggedFailedCheckLeavesNoRecord(t *testing.T) {
	database := newThirdReleaseDatabase(t)
	if database.runScript("MULTI TOKEN a t; CHECK a EXISTS; INCR a => -CHECKFAILED 1 a"); len(database.state.Rows) != 0 {
		t.Errorf("the replay wrote %d rows; expected none, as in release 482090b", len(database.state.Rows))
	}
}

func TestFailedCheckWithAnUndeclaredCounterIsRetried(t *testing.T) {
	database := newDatabase(t)
	database.runScript(holdScript + `
		advance 6s
		MULTI TOKEN {e} t; CHECK {e}hold EXISTS; PERSIST {e}hold => -CHECKFAILED 1 {e}hold
		below 1h
		MGET {e}hold {e}stock => *2 nil 14`)
}

func TestTransactionWithAnUnknownTimeLeavesNoRecord(t *testing.T) {
	const transaction = "MULTI TOKEN a t; TTL a; INCR a; INCR {a}count => "
	newDatabase(t).runScript("SET a text EX 600 \n above 1h \n" + transaction + unknownTimeReply +
		"\n above 0s \n" + transaction + "*4 +OK :600 -ERR value is not an integer or out of range :1")
}
