package server

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// startRefusingServer returns a server whose backend refuses its first refusalCount operations.
func startRefusingServer(t *testing.T, refusalCount int32) *testServer {
	var operationCount atomic.Int32
	memory := newMemoryBackend()
	return startServerWithBackend(t, backendFunc(func(compiled command.Operation, done func([]byte)) {
		if operationCount.Add(1) <= refusalCount {
			done(operation.ReplyNoQuorum.Data)
		} else {
			done(memory.executeOperation(compiled))
		}
	}))
}

func (s *testServer) closeClient(client *testClient) {
	testutil.RequireNoError(s.t, client.socket.Close())
	waitUntil(s.t, "the connection has ended", func() bool { return s.GetConnectionCount() == 0 })
}

// tokenWriteFormats return the lines of runScript that set the key seat to value, which is also the token.
var tokenWriteFormats = map[string]func(value, expected string) []string{
	"ONCE": func(value, expected string) []string {
		return []string{"ONCE " + value + " SET seat " + value + " => " + expected}
	},
	"FCALL": func(value, expected string) []string {
		return []string{formatExecCall("TOKEN seat "+value, "SET seat "+value) + " => " + expected}
	},
	"EVAL": func(value, expected string) []string {
		return []string{"EVAL redis.call('TOKEN',KEYS[1],ARGV[1]);return(redis.call('SET',KEYS[1],ARGV[1])) 1 seat " + value + " => " + expected}
	},
	"MULTI": func(value, expected string) []string {
		return []string{"MULTI => OK", "TOKEN seat " + value + " => QUEUED", "SET seat " + value + " => QUEUED", "EXEC => " + expected}
	},
}

func TestResentWriteThatWasOvertakenIsRefused(t *testing.T) {
	for name, formatWrite := range tokenWriteFormats {
		t.Run(name, func(t *testing.T) {
			server := startRefusingServer(t, 1)
			first := server.connectClient()
			first.runScript(slices.Concat(formatWrite("held", "NOQUORUM no majority..."), formatWrite("sold", "...OK..."))...)
			server.closeClient(first)
			second := server.connectClient()
			second.runScript(slices.Concat(formatWrite("held", "NOQUORUM ...overtaken..."), formatWrite("sold", "...OK..."), []string{"GET seat => sold"})...)
			server.closeClient(second)
			server.connectClient().runScript(formatWrite("held", "...OK...")...)
		})
	}
}

func TestRetryOfRefusedWriteRunsUnlessItsConnectionWasLostAfterALaterWrite(t *testing.T) {
	for _, test := range []struct {
		refusalCount int32
		isClosed     bool
	}{{1, false}, {2, true}} {
		server := startRefusingServer(t, test.refusalCount)
		first := server.connectClient()
		first.runScript("ONCE held SET seat held => NOQUORUM ...", "ONCE sold SET seat sold => ...")
		if test.isClosed {
			server.closeClient(first)
		}
		server.connectClient().runScript("ONCE held SET seat held => OK")
	}
}

func TestRefusalTableIsBounded(t *testing.T) {
	var table refusalTable
	const refusalCount = 2*refusalGenerationSize + 1
	for index := range refusalCount {
		table.addRefusal(trackedWrite{digest: writeDigest(index)})
	}
	_, hasOldest := table.takeRefusal(0)
	if _, hasRecent := table.takeRefusal(refusalCount - refusalGenerationSize); hasOldest || !hasRecent {
		t.Errorf("hasOldest is %t and hasRecent is %t, expected false and true", hasOldest, hasRecent)
	}
}
