package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPipelineBehindUnansweredRequestsIsRefusedAtItsDeadline(t *testing.T) {
	deletion := []string{"DEL"}
	for index := range command.MaxWriteKeys {
		deletion = append(deletion, fmt.Sprint("{a}", index))
	}
	for line, maxCount := range map[string]int{"INCR a": maxInFlightCount, "GET a": 256, strings.Join(deletion, " "): 16} {
		const refusedCount = 40
		backend := newManualBackend()
		server := startServerWithMaxWait(t, backend, 200*time.Millisecond)
		client, observer, sentCount := server.connectClient(), server.connectClient(), 0
		sendPipeline := func(commandCount int) {
			sentCount += commandCount + 1
			name := fmt.Sprintf("after-%d-commands", sentCount)
			client.sendCommands(append(slices.Repeat([]string{line}, commandCount), "CLIENT SETNAME "+name)...)
			waitUntil(t, "the whole pipeline is read", func() bool {
				observer.sendCommands("CLIENT LIST")
				return strings.Contains(observer.readReply(), "name="+name)
			})
		}
		waitUntil(t, "the limit is reached", func() bool { // On a loaded machine a command can expire before it is read.
			sendPipeline(maxCount - len(backend))
			return len(backend) == maxCount
		})
		if sendPipeline(refusedCount); len(backend) != maxCount {
			t.Fatalf("%.10s: %d operations are in flight, expected %d", line, len(backend), maxCount)
		}
		for range maxCount {
			(<-backend)([]byte("+EXECUTED\r\n"))
		}
		successCount := 0
		for range sentCount - refusedCount - 1 {
			if client.readReply() == "EXECUTED" {
				successCount++
			}
		}
		if successCount != maxCount {
			t.Errorf("%.10s: %d commands succeeded, expected %d", line, successCount, maxCount)
		}
		client.expectReplies(slices.Repeat([]string{"OVERLOADED ..."}, refusedCount)...)
	}
}

func TestDeadlineCountsFromArrivalWhileTheConnectionIsNotRead(t *testing.T) {
	deadlines, callbacks := make(chan time.Time, 8), newManualBackend()
	server := startServerWithBackend(t, newDeadlineBackend(deadlines, callbacks))
	client, observer := server.connectClient(), server.connectClient()
	for range 3 {
		client.sendCommands("WATCH a", "MULTI", "EXEC")
		testutil.ReceiveValue(t, deadlines)
		earliest := time.Now()
		client.sendCommands("INCR b")
		observer.runScript("PING => PONG") // The poll that finds this command finds the earlier one too.
		latest := time.Now()
		(<-callbacks)([]byte("-ERR failed\r\n"))
		arrivalTime := testutil.ReceiveValue(t, deadlines).Add(-server.options.RequestTimeout)
		if arrivalTime.Before(earliest) || arrivalTime.After(latest) {
			t.Errorf("the arrival is %v after the sending, expected 0 to %v", arrivalTime.Sub(earliest), latest.Sub(earliest))
		}
		(<-callbacks)(replyOK)
		client.expectReplies("ERR failed", "OK", "EXECABORT ...", "OK")
	}
}

func TestOnlyASuccessPostponesTheDeadlineOfAWaitingRequest(t *testing.T) {
	for reply, expected := range map[string]bool{"+OK\r\n": true, "-CHECKFAILED 0 a\r\n": true, "-OVERLOADED shed\r\n": false, "-UNKNOWN timeout\r\n": false} {
		deadlines, callbacks := make(chan time.Time, 512), newManualBackend()
		server := startServerWithBackend(t, newDeadlineBackend(deadlines, callbacks))
		server.connectClient().sendCommands(slices.Repeat([]string{"GET a"}, 257)...)
		server.waitUntilBlocked(func(*pipeline) bool { return len(callbacks) == 256 })
		var answered time.Time
		for range 256 {
			answered = <-deadlines
		}
		(<-callbacks)([]byte(reply))
		if isPostponed := testutil.ReceiveValue(t, deadlines).After(answered); isPostponed != expected {
			t.Errorf("after the reply %q, isPostponed is %t", reply, isPostponed)
		}
	}
}

func newDeadlineBackend(deadlines chan time.Time, callbacks manualBackend) Backend {
	return backendFunc(func(operation command.Operation, done func([]byte)) {
		deadlines <- operation.Deadline
		callbacks <- done
	})
}

// Only a node that does not compile the malformed writes answers them with -OVERLOADED.
func TestInputPastItsDeadlineIsRefusedWithoutCompiling(t *testing.T) {
	client := startServerWithMaxWait(t, newMemoryBackend(), 0).connectClient()
	padding := "ECHO " + strings.Repeat("x", arrivalMarkBytes)
	key, attemptCount := "", 0
	waitUntil(t, "a pipeline arrives as one backlog", func() bool {
		attemptCount++
		key = fmt.Sprint("{a}", attemptCount) // An attempt that is not refused may write its key.
		client.sendCommands(padding, "MULTI", "SET "+key+" 1", "SET b 1", "EXEC", "SET "+key+" 1 NX XX")
		client.expectReplies("x...", "OK", "QUEUED", "...")
		execReply, setReply := client.readReply(), client.readReply()
		return strings.HasPrefix(execReply, "OVERLOADED") && strings.HasPrefix(setReply, "OVERLOADED")
	})
	client.runScript("GET " + key + " => nil")
}

// The second pipeline arrives while the first waits for its WATCH, and then waits for its own.
func TestWatchesOfTwoPipelinesDoNotAddUpAgainstALaterCommand(t *testing.T) {
	deadlines, callbacks := make(chan time.Time, 8), newManualBackend()
	server := startServerWithMaxWait(t, newDeadlineBackend(deadlines, callbacks), time.Hour)
	client, sendTime := server.connectClient(), time.Now()
	client.sendCommands("WATCH a", "MULTI", "INCR a", "EXEC")
	testutil.ReceiveValue(t, deadlines)
	client.sendCommands("WATCH b", "MULTI", "INCR b", "EXEC", "INCR c")
	testutil.ReceiveValue(t, deadlines)
	arrivalTime := testutil.ReceiveValue(t, deadlines).Add(-server.options.RequestTimeout)
	if delay := arrivalTime.Sub(sendTime); delay < defaultWatchTimeout {
		t.Errorf("INCR c counts as having arrived %v after the first pipeline; expected at least %v", delay, defaultWatchTimeout)
	}
	for range 3 {
		(<-callbacks)(replyOK)
	}
	client.expectReplies("OK", "OK", "QUEUED", "OVERLOADED ...", "OK", "OK", "QUEUED", "OVERLOADED ...", "OK")
}
