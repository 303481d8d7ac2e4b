package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTransactionState(t *testing.T) {
	largeSet := "SET a " + strings.Repeat("v", rowformat.MaxValueBytes)
	for name, script := range map[string][]string{
		"commit":  {"MULTI => OK", "SET a 1 => QUEUED", "INCR a => QUEUED", "PING => QUEUED", "EXEC => [OK 2 PONG]", "GET a => 2"},
		"empty":   {"MULTI => OK", "EXEC => []"},
		"discard": {"MULTI => OK", "SET a 1 => QUEUED", "DISCARD => OK", "GET a => nil", "DISCARD => ERR DISCARD without MULTI"},
		"reset":   {"MULTI => OK", "SET a 1 => QUEUED", "RESET => RESET", "EXEC => ERR EXEC without MULTI"},
		"nested": {
			"MULTI => OK", "MULTI => ERR MULTI calls can not be nested", "WATCH a => ERR WATCH inside MULTI is not allowed",
			"INCR a => QUEUED", "EXEC => [1]",
		},
		"invalid command":         {"MULTI => OK", "INCR a => QUEUED", "GET => ERR wrong ...", "EXEC => EXECABORT ...", "GET a => nil"},
		"invalid EXEC":            {"MULTI => OK", "EXEC a => EXECABORT Transaction discarded because of: wrong ...", "GET a => nil"},
		"counter in another slot": {"MULTI => OK", "INCR a => QUEUED", "ONEXPIRE a b 1 => CROSSSLOT ...", "EXEC => EXECABORT ...", "GET a => nil"},
		"size limit": {
			"MULTI => OK", largeSet + " => QUEUED", largeSet + " => QUEUED", largeSet + " => QUEUED",
			largeSet + " => ERR transaction exceeds the limit of 4 MiB...", "EXEC => EXECABORT ...", "GET a => nil",
		},
		"unchanged watch": {"WATCH a a {a}b => OK", "MULTI => OK", "INCR a => QUEUED", "EXEC => [1]", "GET a => 1"},
		"changed watch": {
			"WATCH a => OK", "SET a 5 => OK", "WATCH a => OK", "MULTI => OK", "INCR a => QUEUED", "EXEC => nil",
			"MULTI => OK", "INCR a => QUEUED", "EXEC => [6]",
		},
		"unwatch":        {"WATCH a => OK", "SET a 5 => OK", "UNWATCH => OK", "MULTI => OK", "INCR a => QUEUED", "EXEC => [6]"},
		"queued unwatch": {"WATCH a => OK", "SET a 5 => OK", "MULTI => OK", "UNWATCH => QUEUED", "EXEC => nil"},
	} {
		t.Run(name, func(t *testing.T) { startServer(t, newTestOptions()).connectClient().runScript(script...) })
	}
}

func TestRefusedWatchFailsExec(t *testing.T) {
	var manyKeys strings.Builder
	for index := range command.MaxWriteKeys + 1 {
		fmt.Fprintf(&manyKeys, " {a}%d", index)
	}
	client := startServer(t, newTestOptions()).connectClient()
	for _, keys := range []string{manyKeys.String(), " " + strings.Repeat("k", rowformat.MaxKeyBytes+1), " " + strings.Repeat("k", 5<<20)} {
		client.runScript("WATCH"+keys+" => ERR ...limit...", "MULTI => OK", "INCR a => QUEUED", "EXEC => EXECABORT ...", "GET a => nil")
	}
}

func TestFailedPipelinedWatchFailsExec(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("WATCH a", "MULTI", "INCR a", "EXEC")
	(<-backend)([]byte("-UNKNOWN timeout\r\n"))
	client.expectReplies("UNKNOWN timeout", "OK", "QUEUED", "EXECABORT ...WATCH failed: UNKNOWN timeout")
	if len(backend) != 0 {
		t.Error("the transaction was submitted")
	}
}

func TestSlowPipelinedWatchRefusesExec(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithMaxWait(t, backend, time.Millisecond)
	client := server.connectClient()
	client.sendCommands("WATCH a", "MULTI", "INCR a", "EXEC", "GET a")
	answerWatch, answerRead := <-backend, <-backend
	answerWatch(replyOK)
	answerRead(replyPong)
	client.expectReplies("OK", "OK", "QUEUED", "OVERLOADED ...", "PONG")
}

func TestWatchSeesAnotherConnection(t *testing.T) {
	server := startServer(t, newTestOptions())
	client := server.connectClient()
	client.runScript("WATCH a => OK")
	server.connectClient().runScript("SET a 1 => OK")
	client.runScript("MULTI => OK", "INCR a => QUEUED", "EXEC => nil", "GET a => 1")
}

func TestPipelineSharesOneWatchTimeout(t *testing.T) {
	testutil.SkipIfShort(t)
	const maxWait = 900 * time.Millisecond
	memory := newMemoryBackend()
	backend := backendFunc(func(operation command.Operation, done func([]byte)) {
		time.AfterFunc(maxWait*2/3, func() { memory.SubmitFrom(nil, operation, done) })
	})
	client := startServerWithMaxWait(t, backend, maxWait).connectClient()
	client.sendCommands("WATCH a", "MULTI", "INCR a", "EXEC", "WATCH b", "MULTI", "INCR b", "EXEC")
	client.expectReplies("OK", "OK", "QUEUED", "...", "OK", "OK", "QUEUED", "OVERLOADED ...")
	client.runScript("WATCH b => OK")
	client.runScript("MULTI => OK", "INCR b => QUEUED", "EXEC => [1]")
}

// No WATCH takes 0.65 s, but they do together.
func TestWaitsForWatchesAddUpToTheWatchTimeout(t *testing.T) {
	memory := newMemoryBackend()
	backend := backendFunc(func(operation command.Operation, done func([]byte)) {
		time.AfterFunc(400*time.Millisecond, func() { memory.SubmitFrom(nil, operation, done) })
	})
	client := startServerWithMaxWait(t, backend, time.Hour).connectClient()
	const transactionCount = 20
	client.sendCommands(slices.Repeat([]string{"WATCH a", "MULTI", "INCR a", "EXEC"}, transactionCount)...)
	client.expectReplies(slices.Repeat([]string{"OK", "OK", "QUEUED", "..."}, transactionCount-1)...)
	client.expectReplies("OK", "OK", "QUEUED", "OVERLOADED ...")
}

func TestSlowWatchLeavesLaterCommandsTimeToStart(t *testing.T) {
	const maxWait = 8 * time.Second
	backend := newManualBackend()
	client := startServerWithMaxWait(t, backend, maxWait).connectClient()
	sendTime := time.Now()
	client.sendCommands("WATCH a", "MULTI", "INCR a", "EXEC", "GET b")
	answerWatch, answerRead := <-backend, <-backend
	if wait, expected := time.Since(sendTime), maxWait-200*time.Millisecond; wait > expected {
		t.Errorf("the command after EXEC was submitted after %v; expected at most %v", wait, expected)
	}
	answerWatch(replyOK)
	answerRead(replyPong)
	client.expectReplies("OK", "OK", "QUEUED", "OVERLOADED ...", "PONG")
}

func TestCommandsOnAThrottledSlotHaveNoEffect(t *testing.T) {
	backend := newMemoryBackend()
	backend.isRefused = func(slot uint16) bool { return slot == slotmap.GetSlot([]byte("a")) }
	startServerWithBackend(t, backend).connectClient().runScript(
		"SET a 1 => OVERLOADED ...", "GET a => OVERLOADED ...", "ONCE token INCR a => OVERLOADED ...", "SET b 1 => OK",
		"MULTI => OK", "INCR a => QUEUED", "EXEC => OVERLOADED ...", "STALEGET a b => [nil 1]", "EXEC => ERR EXEC without MULTI",
	)
}

func TestReportedWatchFailureRefusesTheNextTransaction(t *testing.T) {
	testutil.SkipIfShort(t)
	memory, failures := newMemoryBackend(), make(chan []byte, 1)
	server := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		select {
		case failure := <-failures:
			done(failure)
		default:
			memory.SubmitFrom(nil, operation, done)
		}
	}))
	client := server.connectClient()
	failWatch := func(keys string) {
		failures <- []byte("-NOQUORUM no majority\r\n")
		client.runScript("WATCH " + keys + " => NOQUORUM ...")
	}
	failWatch("a")
	client.runScript("MULTI => OK", "INCR b => QUEUED", "EXEC => OVERLOADED ...WATCH...", "MULTI => OK", "INCR b => QUEUED", "EXEC => [1]")
	failWatch("a")
	client.runScript("WATCH b => OK", "MULTI => OK", "INCR b => QUEUED", "EXEC => OVERLOADED ...WATCH...")
	failWatch("a")
	client.runScript("MULTI => OK", "INCR {a}1 => QUEUED", "EXEC => OVERLOADED ...WATCH...", "MULTI => OK", "INCR {a}1 => QUEUED", "EXEC => [1]")
	failWatch("a {a}1")
	client.runScript("WATCH a => OK", "MULTI => OK", "INCR a => QUEUED", "EXEC => OVERLOADED ...WATCH...")
	failWatch("a")
	client.runScript("WATCH a => OK", "MULTI => OK", "INCR a => QUEUED", "EXEC => [1]")
	failWatch("a")
	client.runScript("WATCH a => OK")
	server.connectClient().runScript("INCR a => 2")
	client.runScript("MULTI => OK", "INCR a => QUEUED", "EXEC => nil")

	for key, expected := range map[string]string{"b": "[2]", "a": "[3]"} {
		failWatch("a")
		for index := range 2 * command.MaxWriteKeys {
			failWatch(fmt.Sprint("{c}", index))
		}
		client.runScript("MULTI => OK", "INCR "+key+" => QUEUED", "EXEC => OVERLOADED ...WATCH...", "MULTI => OK", "INCR "+key+" => QUEUED", "EXEC => "+expected)
	}

	client.runScript("CLIENT SETINFO LIB-NAME redis-py => OK")
	failWatch("a")
	client.runScript("MULTI => OK", "INCR d => QUEUED", "EXEC => [1]")
}

// A new connection keeps fewer than readCount reads in flight, so the server itself refuses the WATCH.
func TestWatchRefusedBehindFullPipelineRefusesOnlyTheNextTransaction(t *testing.T) {
	const readCount = 300
	memory, reads := newMemoryBackend(), newManualBackend()
	server := startServerWithMaxWait(t, backendFunc(func(compiled command.Operation, done func([]byte)) {
		if compiled.Kind == command.KindWrite {
			memory.SubmitFrom(nil, compiled, done)
		} else {
			reads <- done
		}
	}), 0)
	client := server.connectClient()
	client.sendCommands(append(slices.Repeat([]string{"GET a"}, readCount), "WATCH a")...)
	server.waitUntilBlocked(func(p *pipeline) bool {
		requestCount := 0
		for r := p.head; r != nil; r = r.next {
			requestCount++
		}
		return requestCount > readCount
	})
	for range len(reads) {
		(<-reads)(operation.ReplyOverloaded.Data)
	}
	client.expectReplies(slices.Repeat([]string{"OVERLOADED ..."}, readCount+1)...)
	client.runScript("MULTI => OK", "INCR b => QUEUED", "EXEC => OVERLOADED ...WATCH...", "MULTI => OK", "INCR b => QUEUED", "EXEC => [1]")
}
