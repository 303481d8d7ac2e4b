package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// fourthReleaseVersion is the payload version of release 05be01f4.
const fourthReleaseVersion = 8

func newFourthReleaseDatabase(t testing.TB) *database {
	d := newDatabase(t)
	d.version = fourthReleaseVersion
	return d
}

func TestEveryLimitUndoesAScript(t *testing.T) {
	for _, call := range []string{
		"redis.call('SET','{e}b',long)redis.pcall('APPEND','{e}b','x')",
		"redis.pcall('HSET','{e}b','f',long..'x')",
		"redis.pcall('SETBIT','{e}b',2^23,1)",
		"redis.pcall('SETRANGE','{e}b',2^20,'x')",
		"redis.pcall('XADD','{e}b','*','f',long,'g',long)",
		"redis.pcall('GET','{e}'..long:sub(1,4096))",
		"redis.pcall('PUBLISH',long:sub(1,4097),'x')",
		"for\ti=1,17\tdo\tredis.pcall('ONEXPIRE','{e}a','{e}'..i,1)end\t",
	} {
		line := "EVAL local\tlong=('x'):rep(2^20)redis.call('SET','{e}a',1)" + call + "return(1) 1 {e}a"
		d := newDatabase(t)
		if reply := d.runCommand(splitAtSpaces(line)); !strings.Contains(reply, "exceeds the limit") || d.runLine("DBSIZE") != ":0" {
			t.Errorf("%.80s: reply %q, expected the error of a limit and no effect", call, reply)
		}
		if reply := newFourthReleaseDatabase(t).runCommand(splitAtSpaces(line)); reply != ":1\r\n" {
			t.Errorf("%.80s: reply %q under cluster version 1, expected 1", call, reply)
		}
	}
	newDatabase(t).runScript("EVAL redis.call('SET','a',1)redis.pcall('SETBIT','a',-1,1)return(1) 1 a => :1")
}

func TestScriptThatALimitUndidNeverRunsUnderItsToken(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET {s}a " + strings.Repeat("v", 1<<20))
	const call = "ONCE t EVAL redis.call('INCR',KEYS[2])redis.pcall('APPEND',KEYS[1],'x') 2 {s}a {s}count => -ERR value exceeds the limit of 1048576 bytes (1 MiB)"
	d.runScript(strings.Join([]string{call, "SET {s}a v", call, "MGET {s}a {s}count => *2 v nil"}, "\n"))
}

func TestArgumentsOfCallsAreLimited(t *testing.T) {
	const source = "local members = {} for index = 1, 4998 do members[index] = '' end for _ = 1, ARGV[1] do redis.call('SREM', prefix, unpack(members)) end"
	for callCount, expected := range map[int]string{100: ":1", 101: "-ERR script exceeds the limit of 500000 arguments of calls"} {
		if reply := newDatabase(t).runSource(source, callCount); reply != expected {
			t.Errorf("%d calls of 5000 arguments: reply %q, expected %q", callCount, reply, expected)
		}
	}
}

func TestCompilationOfATransactionIsLimited(t *testing.T) {
	for _, test := range []struct {
		elementCount, distinctCount, scriptCount int
		isAccepted                               bool
	}{{40_000, 2, 2, true}, {40_000, 2, 3, false}, {40_000, 1, 4, true}, {2000, 5, 100, true}} {
		var commands [][][]byte
		for index := range test.scriptCount {
			commands = append(commands, splitAtSpaces(fmt.Sprintf("EVAL return{%s%d} 0", strings.Repeat("1,", test.elementCount), index%test.distinctCount)))
		}
		if _, err := commandtest.CompileTransaction(nil, commands, command.Options{Scripts: new(command.ScriptCache)}); (err == nil) != test.isAccepted {
			t.Errorf("%+v: the error is %v", test, err)
		}
	}
}

func TestSourcesOfEVALSHACountTowardATransactionsSize(t *testing.T) {
	options := command.Options{Scripts: new(command.ScriptCache)}
	compiled, err := options.Scripts.LoadScript([]byte(strings.Repeat("-", 1<<20)))
	testutil.RequireNoError(t, err)
	calls := slices.Repeat([][][]byte{splitAtSpaces("EVALSHA " + compiled.Digest + " 0")}, 17)
	_, err = commandtest.CompileTransaction(nil, calls[1:], options)
	testutil.RequireNoError(t, err)
	_, err = commandtest.CompileTransaction(nil, calls, options)
	testutil.RequireError(t, err, "counting the source of each EVALSHA")
}

func splitAtSpaces(line string) (arguments [][]byte) {
	for word := range strings.SplitSeq(line, " ") {
		arguments = append(arguments, []byte(word))
	}
	return arguments
}

func TestSlowConversionsOfScoresAreCharged(t *testing.T) {
	for score, isCharged := range map[string]bool{"5e-324": true, "1.00000000000000012685560567909357338805e300": true, "1.7976931348623157e308": false, "-inf": false} {
		line := "ZADD scores XX" + strings.Repeat(" "+score+" member", 5000)
		if reply := newDatabase(t).runLine(line); strings.Contains(reply, "exceeds the limit") != isCharged {
			t.Errorf("5000 scores of %s: reply %q, expected a refusal: %v", score, reply, isCharged)
		}
		newFourthReleaseDatabase(t).runScript(line + " => :0")
	}
}

func TestMatchingOfAScriptsKeysIsCharged(t *testing.T) {
	key := "{e}" + strings.Repeat("a", 4000)
	runCalls := func(d *database, keyExpression string) string {
		d.options.Permissions = command.NewKeyPermissions("user", []string{"*" + strings.Repeat("a", 100) + "b", "{e}*"})
		return d.runCommand(splitAtSpaces("EVAL for\ti=1,100\tdo\tredis.call('SET'," + keyExpression + ",1)end\treturn(1) 1 " + key))
	}
	for _, keyExpression := range []string{"KEYS[1]", "KEYS[1]..1"} {
		if reply := runCalls(newDatabase(t), keyExpression); reply != ":1\r\n" {
			t.Errorf("100 calls on %s: reply %q, expected 1", keyExpression, reply)
		}
	}
	d := newDatabase(t)
	if reply := runCalls(d, "KEYS[1]..i"); !strings.Contains(reply, "steps to match") || d.runLine("DBSIZE") != ":0" {
		t.Errorf("100 distinct keys: reply %q, expected the limit on matching and no effect", reply)
	}
	if reply := runCalls(newFourthReleaseDatabase(t), "KEYS[1]..i"); reply != ":1\r\n" {
		t.Errorf("100 distinct keys under cluster version 1: reply %q, expected 1", reply)
	}
}

func TestCounterInAnotherSlotUndoesAScript(t *testing.T) {
	const line = "EVAL redis.call('SET',KEYS[1],1)redis.call('ONEXPIRE',KEYS[1],KEYS[2],1) 2 seat stock"
	for version, expected := range map[uint8]string{0: ":0", fourthReleaseVersion: ":1"} {
		d := newDatabase(t)
		d.version = version
		if reply := d.runLine(line); !strings.HasPrefix(reply, "-CROSSSLOT") {
			t.Errorf("payload version %d: reply %q, expected -CROSSSLOT", version, reply)
		}
		d.runScript("EXISTS seat => " + expected)
	}
}
