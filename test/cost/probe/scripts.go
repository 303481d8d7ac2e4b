package main

import (
	"fmt"
	"log"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// functionListSource returns the names of all library functions, separated by spaces.
const functionListSource = `local names = {}
for name, value in pairs(_G) do
	if type(value) == 'function' then names[#names + 1] = name end
	for field, member in pairs(type(value) == 'table' and name ~= '_G' and value or {}) do
		if type(member) == 'function' then names[#names + 1] = name .. '.' .. field end
	end
end
table.sort(names)
return {ok = table.concat(names, ' ')}`

// functionCallSource has so many calls that one uncharged pass over an argument in each exceeds maxBlockCount.
const functionCallSource = `local text, array = ARGV[1], {}
for index = 1, %d do array[index] = index end
local function call(...) for _ = 1, 2000 do pcall(%s, ...) end end
call(%s)`

var functionArguments = []string{
	"text, text, text", "text, 1, 1e6", "text, '.-.-b', text", "(' '):rep(1e6), 16", "('9'):rep(1e6)", "'5e-324', '5e-324'",
	"'%99.99f', 1e308", "1e308, 1e-308", "array, 1, 1", "array", "{text, text}, text",
}

// listFunctionRequests calls each library function with each of functionArguments.
func listFunctionRequests() (requests []request) {
	reply, err := runCommands(commandtest.NewState(), startTime, buildEval(functionListSource, nil, nil), nil)
	if requireNoError(err); reply[0] != '+' {
		log.Fatalf("the list of functions is %q", reply)
	}
	for name := range strings.FieldsSeq(string(reply[1:])) {
		for _, arguments := range functionArguments {
			arrayLength := 0
			if strings.HasPrefix(arguments, "array") {
				arrayLength = 50_000
			}
			requests = append(requests, request{name: fmt.Sprintf("function %s(%s)", name, arguments), buildCommands: func() [][][]byte {
				return buildEval(fmt.Sprintf(functionCallSource, arrayLength, name, arguments), nil, expandTemplate("$value", 1))
			}})
		}
	}
	return requests
}

// listKeyRequests has the scripts whose cost depends on KEYS, or on the user's patterns.
func listKeyRequests() (requests []request) {
	var patterns []string
	for index := range 100 {
		patterns = append(patterns, fmt.Sprintf("{k*}:venue%02d:*", index))
	}
	permittedKey := "{k}:venue99:" + strings.Repeat("x", rowformat.MaxKeyBytes-32)
	addRequest := func(name, statement, keys string, patterns ...string) {
		source := "local names = {} for index = 1, 5000 do names[index] = '{k}absent' end for index = 1, 1e9 do " + statement + " end"
		requests = append(requests, request{name: "keys: " + name, permissions: command.NewKeyPermissions("user", patterns), buildCommands: func() [][][]byte {
			return buildEval(source, expandTemplate(keys, 1), expandTemplate("$value", 1))
		}})
	}
	addRequest("long tags", "redis.call('EXISTS', unpack(names))", "|{"+strings.Repeat("a", 1000)+"}#| {k}")
	addRequest("many slots", "redis.call('EXISTS', unpack(names))", "|{#}| {k}")
	addRequest("patterns and a listed key", "redis.call('EXISTS', KEYS[1])", permittedKey, patterns...)
	addRequest("patterns and distinct keys", "redis.call('EXISTS', KEYS[1] .. index)", permittedKey, patterns...)
	addRequest("patterns and acl_check_cmd", "redis.acl_check_cmd('EXISTS', KEYS[1] .. index)", permittedKey, patterns...)
	addRequest("a long pattern and a long argument", "redis.acl_check_cmd('EXISTS', ARGV[1])", "{k}", "{k}", longWords["$pattern"][:4000]+"b")
	return requests
}

// listCompilationRequests has transactions whose sources have about 4 MiB.
func listCompilationRequests() (requests []request) {
	for _, distinctCount := range []int{1, 2, 24} {
		name := fmt.Sprintf("compilation of %d distinct scripts", distinctCount)
		requests = append(requests, request{name: name, mayBeRefused: distinctCount > 1, buildCommands: func() (commands [][][]byte) {
			for index := range 24 {
				source := fmt.Sprintf("if false then return {%s%d} end", strings.Repeat("1,", 80_000), index%distinctCount)
				commands = slices.Concat(commands, buildEval(source, nil, nil))
			}
			return commands
		}})
	}
	return requests
}
