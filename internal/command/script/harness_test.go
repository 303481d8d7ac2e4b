package script

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var testLimits = Limits{Steps: 2_000_000, MemoryBytes: 16 << 20, CallDepth: 1000}

// memoryHost implements a few string commands. It reuses its reply buffer, as the Host contract allows.
type memoryHost struct {
	values   map[string]string
	messages []string
	reply    []byte
}

func (h *memoryHost) CallCommand(arguments [][]byte) ([]byte, error) {
	name, key, operand := string(arguments[0]), string(arguments[min(1, len(arguments)-1)]), string(arguments[min(2, len(arguments)-1)])
	clear(h.reply)
	h.reply = h.appendReply(h.reply[:0], name, key, operand)
	if len(h.reply) == 0 {
		return nil, fmt.Errorf("host aborted at %s", name)
	}
	return h.reply, nil
}

func (h *memoryHost) appendReply(buffer []byte, name, key, operand string) []byte {
	value, exists := h.values[key]
	switch {
	case name == "ECHO":
		return resp.AppendBulk(buffer, key)
	case name == "SET":
		h.values[key] = operand
		return append(buffer, resp.OK...)
	case name == "GET" && exists:
		return resp.AppendBulk(buffer, value)
	case name == "GET":
		return resp.AppendNull(buffer)
	case name == "EXISTS" && exists:
		return resp.AppendInteger(buffer, 1)
	case name == "EXISTS":
		return resp.AppendInteger(buffer, 0)
	case name == "INCRBY":
		increment, err := strconv.ParseInt(operand, 10, 64)
		if err != nil {
			return resp.AppendError(buffer, "ERR value is not an integer or out of range")
		}
		return resp.AppendInteger(buffer, increment)
	case name == "RAW":
		return append(buffer, key...)
	}
	return buffer
}

func (h *memoryHost) CheckPermission(arguments [][]byte) (isKnownCommand, isAllowed bool) {
	return string(arguments[0]) != "MISSING", string(arguments[0]) == "GET"
}

func (h *memoryHost) LogMessage(level int, message []byte) {
	h.messages = append(h.messages, fmt.Sprintf("%d %s", level, message))
}

func newInvocation() *Invocation {
	return &Invocation{
		Keys: bytes.Fields([]byte("key1 key2")), Arguments: bytes.Fields([]byte("10 text")),
		Seed: 1, Limits: testLimits, Host: &memoryHost{values: map[string]string{}},
	}
}

// runSource returns the typed reply of source, or the text of the error that aborted it.
func runSource(runner *Runner, source string, invocation *Invocation) string {
	compiled, err := CompileSource(source)
	if err != nil {
		return string(resp.AppendError(nil, "ERR "+err.Error()))
	}
	reply, err := runner.RunScript(nil, compiled, invocation)
	if err != nil {
		return err.Error()
	}
	return string(reply)
}

func readTestFile(t testing.TB, directory, name string) string {
	content, err := os.ReadFile(filepath.Join("testdata", directory, name))
	testutil.RequireNoError(t, err)
	return string(content)
}

// readCases returns the scripts of a file in testdata/cases. Each line is a script, in which "⏎" stands for a newline.
func readCases(t testing.TB, name string) (sources []string) {
	for line := range strings.Lines(readTestFile(t, "cases", name+".txt")) {
		sources = append(sources, strings.ReplaceAll(strings.TrimSuffix(line, "\n"), "⏎", "\n"))
	}
	return sources
}

// compatibleCaseFiles names the cases whose replies are those of Redis.
var compatibleCaseFiles = []string{"language", "libraries", "redis"}
