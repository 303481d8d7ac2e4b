package script

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
)

// checkRun runs source twice. It requires equal results that are a limit's error or exactly one reply.
func checkRun(t *testing.T, runner *Runner, source string, arguments ...[]byte) {
	var results [2]string
	var usages [2]Usage
	for index := range results {
		invocation := newInvocation()
		invocation.Arguments, invocation.Limits = arguments, Limits{Steps: 50_000, MemoryBytes: 1 << 20, CallDepth: 100}
		results[index], usages[index] = runSource(runner, source, invocation), runner.GetUsage()
	}
	if results[0] != results[1] || usages[0] != usages[1] {
		t.Fatalf("two runs differ: results %q, usages %+v", results, usages)
	}
	if strings.HasPrefix(results[0], "script exceeded") || strings.HasPrefix(results[0], "host aborted") {
		return
	}
	if _, rest, err := resp.SplitReply([]byte(results[0])); err != nil || len(rest) > 0 || results[0] == "-MISMATCH\r\n" {
		t.Fatalf("invalid result %q", results[0])
	}
}

func FuzzSource(f *testing.F) {
	for _, name := range terminatingCaseFiles {
		for _, source := range readCases(f, name) {
			f.Add(source)
		}
	}
	runner := NewRunner()
	f.Fuzz(func(t *testing.T, source string) { checkRun(t, runner, source) })
}

func fuzzArguments(f *testing.F, source, firstSeed, secondSeed string) {
	f.Add([]byte(firstSeed), []byte(secondSeed))
	requireScript(f, source)
	runner := NewRunner()
	f.Fuzz(func(t *testing.T, first, second []byte) { checkRun(t, runner, source, first, second) })
}

func FuzzPatterns(f *testing.F) {
	fuzzArguments(f, `local subject, pattern = unpack(ARGV)
		pcall(string.find, subject, pattern)
		pcall(string.gsub, subject, pattern, subject)
		if subject:gsub(pattern, '%0') ~= subject then return {err = 'MISMATCH'} end
		for _ in subject:gmatch(pattern) do end`, "a(b)a %1", "^(%a+)%b()%1%f[^a-z].-()$")
}

func FuzzCodecs(f *testing.F) {
	fuzzArguments(f, `for index, codec in ipairs{{cjson.decode, cjson.encode}, {cmsgpack.unpack, cmsgpack.pack}} do
			local function normalizeText(text) return codec[2](codec[1](text)) end
			local ok, text = pcall(function() return normalizeText(normalizeText(ARGV[index])) end)
			if ok and normalizeText(text) ~= text then return {err = 'MISMATCH'} end
		end`, `{"a": [1.5e3, null, true, "\ud83d\ude00\n"]}`, "\x82\xa1a\x92\xcd\x01\x00\xc3\x01\xca\x3f\xc0\x00\x00")
}

func FuzzFormats(f *testing.F) {
	fuzzArguments(f, `pcall(function() struct.pack(ARGV[1], struct.unpack(ARGV[1], ARGV[2])) end)
		pcall(struct.size, ARGV[1])
		return {tonumber(ARGV[1]) or 0, ARGV[2]:format(1.5, -3, ARGV[1])}`, ">!4Bc0i3sd", "\x02%#08.3g%-5x%q\x00abcdefghijkl")
}
