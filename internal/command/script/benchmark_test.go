package script

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// constantHost answers SET with OK and any other command with 0, so that only the runtime is measured.
type constantHost struct{ memoryHost }

var statusReply, zeroReply = []byte(resp.OK), resp.AppendInteger(nil, 0)

func (*constantHost) CallCommand(arguments [][]byte) ([]byte, error) {
	if string(arguments[0]) == "SET" {
		return statusReply, nil
	}
	return zeroReply, nil
}

// prepareRun returns a function that runs source in runner.
func prepareRun(t testing.TB, runner *Runner, source string) func() {
	compiled, buffer := requireScript(t, source), make([]byte, 0, 4<<20)
	invocation := &Invocation{
		Keys:      bytes.Fields([]byte("{e}:seat:1 {e}:seat:2 {e}:seat:3 {e}:seat:4 {e}:left {e}:hold:1")),
		Arguments: bytes.Fields([]byte("customer-1 600000")),
		Limits:    Limits{Steps: 1 << 30, MemoryBytes: 1 << 30, CallDepth: 1000},
		Host:      &constantHost{},
	}
	return func() {
		if reply, err := runner.RunScript(buffer, compiled, invocation); err != nil || resp.Type(reply[0]) == resp.TypeError {
			t.Fatalf("reply %q, error %v", reply, err)
		}
	}
}

func TestHoldDoesNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(100, prepareRun(t, NewRunner(), readTestFile(t, "workloads", "hold.lua"))); count > 0 {
		t.Errorf("a hold makes %v allocations", count)
	}
}

func measureSource(b *testing.B, source string) {
	runner := NewRunner()
	run := prepareRun(b, runner, source)
	b.ReportAllocs()
	for b.Loop() {
		run()
	}
	b.ReportMetric(float64(runner.GetUsage().Steps), "steps/op")
}

func BenchmarkEmptyScript(b *testing.B) { measureSource(b, "return 1") }

func BenchmarkHold(b *testing.B) { measureSource(b, readTestFile(b, "workloads", "hold.lua")) }

func BenchmarkOperations(b *testing.B) {
	for _, benchmark := range []struct{ name, source string }{
		{"arithmetic", "local s = 0 for i = 1, n do s = s + i % 7 * 2 end"},
		{"calls", "local function f(a) return a end for i = 1, n do f(i) end"},
		{"hash", "local t = {} for i = 1, n do t['k' .. i] = i end for _ in pairs(t) do end"},
		{"sort", "local t = {} for i = 1, n do t[i] = i * 7919 % 100003 end table.sort(t)"},
		{"gsub", "('ab 12 '):rep(n):gsub('(%a+) (%d+)', '%2 %1')"},
		{"format", "for i = 1, n do ('%s:%d'):format('a', i) end"},
		{"cjson", `cjson.encode(cjson.decode('[' .. ('{"id":12,"name":"seat"},'):rep(n) .. '0]'))`},
		{"cmsgpack", "local t = {} for i = 1, n do t[i] = {i, 'seat'} end cmsgpack.unpack(cmsgpack.pack(t))"},
		{"reply", "local t = {} for i = 1, n do t[i] = 'seat' end return t"},
	} {
		for _, size := range []int{10, 100_000} {
			b.Run(fmt.Sprint(benchmark.name, "/", size), func(b *testing.B) {
				measureSource(b, fmt.Sprintf("local n = %d; %s", size, benchmark.source))
			})
		}
	}
}

func BenchmarkCompileSource(b *testing.B) {
	for _, copyCount := range []int{1, 100} {
		source := strings.Repeat("do "+readTestFile(b, "workloads", "hold.lua")+" end ", copyCount)
		b.Run(fmt.Sprint(len(source), "B"), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				requireScript(b, source)
			}
		})
	}
}

func BenchmarkNewRunner(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		runSource(NewRunner(), "", newInvocation())
	}
}
