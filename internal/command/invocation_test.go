package command_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// registerCallers adds CALL and CALL_RO key command [argument ...] [, command ...], which reply with the last reply.
// They overwrite the arguments after each call, as an interpreter that reuses its buffers would.
func registerCallers(t *testing.T) {
	runCalls := func(tx registry.Transaction, arguments [][]byte) error {
		var called [][]byte
		var reply []byte
		for _, argument := range slices.Concat(arguments[2:], [][]byte{[]byte(",")}) {
			if string(argument) != "," {
				called = append(called, slices.Clone(argument))
				continue
			}
			reply = tx.Call(called)
			for _, argument := range called {
				clear(argument)
			}
			called = called[:0]
		}
		tx.GetReply().WriteEncoded(reply)
		return nil
	}
	for name, class := range map[string]registry.Class{"call": registry.ClassWrite, "call_ro": registry.ClassRead} {
		testutil.RequireNoError(t, command.RegisterCommand(t, &registry.Spec{
			Name: name, Class: class, Arity: -3, KeyRange: registry.OneKey, Run: runCalls, Traits: registry.TraitNeedsTime,
		}))
	}
}

func TestCalledCommandHasTheResultOfADirectOne(t *testing.T) {
	registerCallers(t)
	random, direct, calling := newGenerator(1, 4), newDatabase(t), newDatabase(t)
	for range 10_000 {
		arguments := random.generateCommand(sharedTemplates)
		actual := calling.runCommand(append(commandtest.SplitArguments("CALL {t}0"), arguments...))
		if expected := direct.runCommand(arguments); actual != expected {
			t.Fatalf("%q: reply %q, expected %q", arguments, actual, expected)
		}
		requireEqualStates(t, calling.state, direct.state)
	}
	if calling.retryCount == 0 {
		t.Fatal("no call had an undeclared key")
	}
}

func TestCalls(t *testing.T) {
	registerCallers(t)
	runScripts(t, map[string]string{
		"a hold refunds its counter": `
			CALL {e}hold SET {e}stock 5 , DECR {e}stock , SET {e}hold x PX 500 , ONEXPIRE {e}hold {e}stock 1 , GET {e}stock => 4
			advance 1s
			CALL_RO {e}stock EXISTS {e}hold , GET {e}stock => 5`,
		"an undeclared key repeats no write": `
			CALL {e}a INCR {e}a , INCR {e}b , INCR {e}c , MGET {e}a {e}b {e}c => *3 1 1 1`,
		"a call in a transaction accesses its own key": `
			MULTI SET {e}a 1; CALL {e}b INCRBY {e}b 7; GET {e}a => *3 +OK :7 1`,
		"refusals": `
			CALL {e}a SET other 1 => -ERR Script attempted to access keys that do not hash to the same slot
			CALL_RO a SET a 1 => -ERR Write commands are not allowed from read-only scripts.
			CALL a MULTI => -ERR This Redis command is not allowed from script
			CALL a CHECK a ABSENT => -ERR This Redis command is not allowed from script
			CALL a RESOLVE a t 0 => -ERR This Redis command is not allowed from script
			CALL a DBSIZE => -ERR This Redis command is not allowed from script
			DBSIZE => :0`,
	})
}

func TestReadThatCallsAnUndeclaredKeyNeedsAProposal(t *testing.T) {
	registerCallers(t)
	database := newDatabase(t)
	for line, expected := range map[string]bool{"CALL_RO {e}a GET {e}a": true, "CALL_RO {e}a GET {e}b": false} {
		if _, ok := command.Read(database.state, formats.MaxCluster, database.getInterval(), compileLine(t, line).Payload); ok != expected {
			t.Errorf("%s: Read returned ok = %t, expected %t", line, ok, expected)
		}
	}
}

func TestInvokedReadHoldsSeveralKeysOfOneSlot(t *testing.T) {
	testutil.RequireNoError(t, command.RegisterCommand(t, &registry.Spec{
		Name: "lengthdifference", Class: registry.ClassRead, Arity: 3, KeyRange: registry.AllKeys,
		Run: func(tx registry.Transaction, arguments [][]byte) error {
			left, right := tx.LoadKey(arguments[1]), tx.LoadKey(arguments[2])
			tx.GetReply().WriteInteger(int64(left.GetLength() - right.GetLength()))
			return nil
		},
	}))
	newDatabase(t).runScript(`
		MSET {e}a xxx {e}b x
		LENGTHDIFFERENCE {e}a {e}b => :2
		LENGTHDIFFERENCE {e}a other => :3`)
}

func TestInvalidRegistrationIsRefused(t *testing.T) {
	run := func(registry.Transaction, [][]byte) error { return nil }
	for expected, spec := range map[string]*registry.Spec{
		"unique Name":      {Name: "get", Class: registry.ClassRead, Arity: 2, KeyRange: registry.OneKey, Run: run},
		"needs Run":        {Name: "new", Class: registry.ClassRead, Arity: 2, KeyRange: registry.OneKey},
		"needs ClassRead":  {Name: "new", Arity: 2, KeyRange: registry.OneKey, Run: run},
		"needs a KeyRange": {Name: "new", Class: registry.ClassWrite, Arity: 2, Run: run},
		"within its Arity": {Name: "new", Class: registry.ClassWrite, Arity: -1, KeyRange: registry.OneKey, Run: run},
	} {
		if err := command.RegisterCommand(t, spec); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func TestTypedRepliesMatchRedis(t *testing.T) {
	redis := startRedis(t)
	for _, line := range []string{"HSET hash a a", "SADD set a", "ZADD sorted 1.5 a"} {
		redis.runLine(line)
	}
	member := []byte("a")
	writers := map[string]func(*registry.Reply){
		"HGETALL hash":                  func(w *registry.Reply) { w.WriteMapHeader(1); w.WriteBulk(member); w.WriteBulk(member) },
		"HGETALL absent":                func(w *registry.Reply) { w.WriteMapHeader(0) },
		"SMEMBERS set":                  func(w *registry.Reply) { w.WriteSetHeader(1); w.WriteBulk(member) },
		"ZRANGE sorted 0 -1 WITHSCORES": func(w *registry.Reply) { w.WritePairsHeader(1); w.WriteBulk(member); w.WriteDouble(1.5) },
		"ZMSCORE sorted a b":            func(w *registry.Reply) { w.WriteArrayHeader(2); w.WriteDouble(1.5); w.WriteConstant(resp.Null) },
	}
	random, scores := rand.New(rand.NewPCG(1, 0)), []float64{0, 1 << 62, math.Inf(1), math.Inf(-1)}
	for range 1000 {
		digits := random.Int64N(int64(math.Pow10(1+random.IntN(12)))) * (1 - 2*random.Int64N(2))
		score, _ := strconv.ParseFloat(strconv.FormatInt(digits, 10)+"e"+strconv.Itoa(random.IntN(60)-30), 64)
		scores = append(scores, score)
	}
	for _, score := range scores {
		text := strconv.FormatFloat(score, 'g', -1, 64)
		redis.runLine("ZADD scores " + text + " " + text)
		// Redis omits a shortest text that lies halfway between two doubles, such as 4e+23, and gives further digits.
		stored := formatReply(redis.runLine("ZSCORE scores " + text))
		if mantissa, _, _ := strings.Cut(stored, "e"); math.Abs(score) > 1<<62 && len(strings.TrimRight(mantissa, "0")) >= 16 {
			continue
		}
		writers["ZSCORE scores "+text] = func(w *registry.Reply) { w.WriteDouble(score) }
	}
	for _, protocol := range []resp.Protocol{resp.RESP2, resp.RESP3} {
		redis.runLine("HELLO " + strconv.Itoa(int(protocol)))
		for line, writeReply := range writers {
			var reply registry.Reply
			writeReply(&reply)
			if actual, expected := string(protocol.AppendReply(nil, reply.Buffer)), redis.runLine(line); actual != expected {
				t.Errorf("%s in RESP%d: reply %q, expected %q", line, protocol, actual, expected)
			}
		}
	}
}
