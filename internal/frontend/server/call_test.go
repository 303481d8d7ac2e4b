package server

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/operation"
)

// formatExecCall returns the FCALL onetrip_exec that runs lines.
func formatExecCall(lines ...string) string {
	var commands [][][]byte
	for _, line := range lines {
		commands = append(commands, commandtest.SplitArguments(line))
	}
	return string(bytes.Join(commandtest.BuildCall(commands), []byte(" ")))
}

func TestCallRepliesLikeExec(t *testing.T) {
	const hold = "FCALL onetrip_exec 2 {s}seat {s}free 3 CHECK 1 ABSENT 4 CHECK 2 GE 1 3 DECRBY 2 1 5 SET 1 held PX 600000 4 ONEXPIRE 1 2 1"
	startServer(t, newTestOptions()).connectClient().runScript(
		hold+" => CHECKFAILED 1 {s}free", "SET {s}free 5 => OK", hold+" => [OK OK 4 OK OK]", hold+" => CHECKFAILED 0 {s}seat",
		"FCALL onetrip_exec 1 {s}seat 2 INCR 1 2 GET 1 => [ERR value is not an integer or out of range held]",
		"FCALL onetrip_exec 2 {s}seat {s}free 3 CHECK 1 EXISTS 2 DEL 2 2 INCR 1 => EXECABORT Transaction discarded because command 2 failed...",
		"FCALL onetrip_exec 1 {s}free 2 DEL 1 2 GET 2 => ERR key index '2'...", "GET {s}free => 4",
		"FCALL onetrip_exec 0 => ERR onetrip_exec needs at least one command...",
		"MULTI => OK", hold+" => ERR FCALL is not allowed inside MULTI", "EXEC => EXECABORT...",
	)
}

func TestTokenMatchesAcrossCallAndMulti(t *testing.T) {
	startServer(t, newTestOptions()).connectClient().runScript(
		"FCALL onetrip_exec 1 n 3 TOKEN 1 first 2 INCR 1 => [OK 1]",
		"MULTI => OK", "TOKEN n first => QUEUED", "INCR n => QUEUED", "EXEC => [OK 1]",
		"MULTI => OK", "TOKEN n second => QUEUED", "INCR n => QUEUED", "EXEC => [OK 2]",
		"FCALL onetrip_exec 1 n 3 TOKEN 1 second 2 INCR 1 => [OK 2]",
		"FCALL onetrip_exec 1 n 4 RESOLVE 1 second 1 => [[committed [OK 2]]]", "GET n => 2",
	)
}

func TestSoleCommandOfCallRepliesWithAnArrayInBothProtocols(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	for protocol, null := range map[string]string{"2": "$-1\r\n", "3": "_\r\n"} {
		client.runScript("SET a 1 => OK", "HELLO "+protocol+" => ...")
		for line, expected := range map[string]string{
			"FCALL_RO onetrip_exec 2 a b 3 STALEGET 1 2": "*1\r\n*2\r\n$1\r\n1\r\n" + null,
			"FCALL_RO onetrip_exec 1 b 2 GET 1":          "*1\r\n" + null,
		} {
			client.sendCommands(line)
			if actual, err := client.replies.ReadEncoded(); string(actual) != expected {
				t.Errorf("%s in RESP%s: reply %q with error %v, expected %q", line, protocol, actual, err, expected)
			}
		}
	}
}

func TestRefusalOfSoleCommandIsTheErrorOfTheCall(t *testing.T) {
	server := startServerWithBackend(t, backendFunc(func(_ command.Operation, done func([]byte)) { done(operation.ReplyOverloaded.Data) }))
	server.connectClient().runScript(formatExecCall("RESOLVE a id 1")+" => OVERLOADED...", formatExecCall("STALEGET a")+" => OVERLOADED...")
}

func TestCallIsThrottledUnlessItIsAStaleRead(t *testing.T) {
	backend := newMemoryBackend()
	backend.isRefused = func(slot uint16) bool { return slot == slotmap.GetSlot([]byte("hot")) }
	startServerWithBackend(t, backend).connectClient().runScript(
		formatExecCall("INCR hot")+" => OVERLOADED...", formatExecCall("STALEGET hot", "INCR hot")+" => OVERLOADED...",
		formatExecCall("STALEGET hot")+" => [[nil]]", formatExecCall("INCR cold")+" => [1]",
	)
}

func TestCallRequiresTheRoleOfEachCommand(t *testing.T) {
	options, _ := newLoginOptions(t)
	startServer(t, options).connectClient().runScript("AUTH reader reader-password => OK",
		formatExecCall("GET a", "SET a 1")+" => NOPERM User reader has no permissions to run the 'set' command",
		formatExecCall("TOKEN a id", "GET a")+" => NOPERM...'token'...", formatExecCall("RESOLVE a id 1")+" => NOPERM...'resolve'...",
		formatExecCall("CHECK a ABSENT", "GET a")+" => [OK nil]", "FCALL_RO onetrip_exec 1 a 2 STALEGET 1 => [[nil]]",
	)
}

func TestCallWithoutItsUnqueuedGuardIsRefused(t *testing.T) {
	startServer(t, newTestOptions()).connectClient().runScript("CHECK a ABSENT => ERR CHECK without MULTI",
		formatExecCall("SET a 1")+" => ERR write refused...", formatExecCall("CHECK a ABSENT", "SET a 1")+" => [OK OK]",
	)
}

func TestCommandDescribesTheKeysOfCall(t *testing.T) {
	startServer(t, newTestOptions()).connectClient().runScript(
		"COMMAND GETKEYS FCALL onetrip_exec 2 a b 3 MGET 1 2 => [a b]", "COMMAND GETKEYS FCALL_RO onetrip_exec 1 a 2 GET 1 => [a]",
		"COMMAND GETKEYS FCALL onetrip_exec 0 => []", "COMMAND GETKEYS FCALL onetrip_exec 3 a => []",
		"COMMAND INFO fcall fcall_ro => [[fcall -3 [noscript stale] 3 3 1 ...] [fcall_ro -3 [readonly noscript stale] 3 3 1 ...]]",
	)
}
