package script

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/command/script/lua"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func requireScript(t testing.TB, source string) *Script {
	compiled, err := CompileSource(source)
	testutil.RequireNoError(t, err)
	return compiled
}

func TestShebangSetsFlags(t *testing.T) {
	for source, expected := range map[string]Flags{
		"return 1":                            0,
		"#!lua\n":                             0,
		"#!lua flags=no-writes\r\n":           FlagNoWrites,
		"#!lua flags=allow-oom,no-cluster\n":  FlagAllowOOM | FlagNoCluster,
		"#!lua flags=allow-stale\n":           FlagAllowStale,
		"#!lua flags=allow-cross-slot-keys\n": FlagAllowCrossSlotKeys,
	} {
		if compiled := requireScript(t, source); compiled.Flags != expected || compiled.HasShebang != (source[0] == '#') {
			t.Errorf("%q compiles to %+v, expected flags %d", source, compiled, expected)
		}
	}
}

func TestScriptCannotCatchHostAbort(t *testing.T) {
	runner := NewRunner()
	for _, call := range []string{
		"redis.pcall('ABORT')",
		"pcall(pcall, redis.call, 'ABORT')",
		"xpcall(function() redis.call('ABORT') end, function() redis.call('SET', 'a', 1) end)",
		"xpcall(error, function() redis.call('ABORT') end)",
		"load(function() redis.call('ABORT') end)",
	} {
		invocation := newInvocation()
		reply, err := runner.RunScript([]byte("prefix"), requireScript(t, call+" redis.call('SET', 'a', 1)"), invocation)
		testutil.RequireError(t, err, "host aborted at ABORT")
		if values := invocation.Host.(*memoryHost).values; string(reply) != "prefix" || len(values) > 0 {
			t.Errorf("%s left the buffer %q and wrote %v", call, reply, values)
		}
	}
}

func TestTypedRepliesPassThroughScripts(t *testing.T) {
	expandLines := strings.NewReplacer(" ", "\r\n", "@", "\xff").Replace
	for _, test := range []struct{ reply, version2 string }{
		{"*3 +OK :-1 $0  ", "*3 +OK :-1 $0  "},
		{"*2 @b:1 @b:0 ", "*2 :1 :0 "},
		{"*3 @n$2 12 @v$1 a @d$3 1.5 ", "*3 $2 12 $1 a $3 1.5 "},
		{"@m*4 $1 a @s*2 $1 y $1 b $1 z :1 ", "*4 $1 a *2 $1 y $1 b $1 z :1 "},
	} {
		for version, expected := range map[string]string{"2": test.version2, "3": test.reply} {
			invocation := newInvocation()
			invocation.Arguments = [][]byte{[]byte(version), []byte(expandLines(test.reply))}
			actual := runSource(NewRunner(), "redis.setresp(ARGV[1]) local r = redis.call('RAW', ARGV[2]) redis.call('GET', 'a') return r", invocation)
			if actual != expandLines(expected) {
				t.Errorf("%q in RESP%s becomes %q, expected %q", test.reply, version, actual, expected)
			}
		}
	}
}

func TestHostReceivesLogsAndPermissionChecks(t *testing.T) {
	invocation := newInvocation()
	reply := runSource(NewRunner(), "redis.log(redis.LOG_NOTICE, 'a', 1.5) return tostring(redis.acl_check_cmd('SET'))", invocation)
	if messages := invocation.Host.(*memoryHost).messages; reply != "$5\r\nfalse\r\n" || !slices.Equal(messages, []string{"2 a 1.5"}) {
		t.Errorf("reply %q, messages %q", reply, messages)
	}
}

func TestEverySeedBitChangesRandomNumbers(t *testing.T) {
	runner, invocation, replies := NewRunner(), newInvocation(), map[string]bool{}
	for bit := range 64 {
		invocation.Seed = 1 << bit
		replies[runSource(runner, "return {math.random(1e9), math.random(1e9)}", invocation)] = true
	}
	if len(replies) != 64 {
		t.Errorf("64 seeds gave %d sequences", len(replies))
	}
}

// Each goroutine runs the shared scripts in another order, between runs that are aborted at a random step.
func TestResultsDoNotDependOnHistory(t *testing.T) {
	type outcome struct {
		reply string
		err   error
		usage Usage
	}
	getOutcome := func(runner *Runner, compiled *Script, stepLimit int) outcome {
		invocation := newInvocation()
		invocation.Limits.Steps = stepLimit
		reply, err := runner.RunScript(nil, compiled, invocation)
		return outcome{string(reply), err, runner.GetUsage()}
	}
	var scripts []*Script
	var expected []outcome
	for _, name := range terminatingCaseFiles {
		for _, source := range readCases(t, name) {
			if compiled, err := CompileSource(source); err == nil {
				scripts, expected = append(scripts, compiled), append(expected, getOutcome(NewRunner(), compiled, testLimits.Steps))
			}
		}
	}
	var group sync.WaitGroup
	for seed := range uint64(8) {
		group.Go(func() {
			runner, random := NewRunner(), rand.New(rand.NewPCG(seed, 0))
			for _, index := range random.Perm(len(scripts)) {
				getOutcome(runner, scripts[index], random.IntN(expected[index].usage.Steps))
				if actual := getOutcome(runner, scripts[index], testLimits.Steps); actual != expected[index] {
					t.Errorf("outcome %+v, but %+v in a new Runner", actual, expected[index])
				}
			}
		})
	}
	group.Wait()
}

func TestEveryPersistentTableIsReadOnly(t *testing.T) {
	const source = `
		local visited, count = {[KEYS] = true, [ARGV] = true}, 0
		local function visitValue(value)
			if type(value) ~= 'table' or visited[value] then return end
			visited[value], count = true, count + 1
			assert(not pcall(rawset, value, 'a', 1) and not pcall(setmetatable, value, nil) and not pcall(table.insert, value, 1))
			assert(not pcall(function() value[next(value)] = nil end))
			visitValue(getmetatable(value))
			for _, child in pairs(value) do visitValue(child) end
		end
		visitValue(_G)
		visitValue(getmetatable(''))
		return count`
	if reply := runSource(NewRunner(), source, newInvocation()); reply != ":12\r\n" {
		t.Errorf("reply %q, expected 12 tables", reply)
	}
}

func TestOnlyPanicsOfTheHostPropagate(t *testing.T) {
	runner, invocation := NewRunner(), newInvocation()
	runner.machine.DefineLibrary("defect", lua.Functions{"trigger": func(*lua.Machine, lua.Arguments) { panic("defect") }})
	if _, err := runner.RunScript(nil, requireScript(t, "redis.call('GET', 'a') pcall(defect.trigger)"), invocation); !errors.Is(err, ErrInternal) {
		t.Errorf("error %v, expected ErrInternal", err)
	}
	defer func() {
		if recover() == nil {
			t.Error("the host's panic did not propagate")
		}
	}()
	invocation.Host = &memoryHost{} // SET panics on its nil map
	runSource(runner, "pcall(redis.call, 'SET', 'a', 1)", invocation)
}
