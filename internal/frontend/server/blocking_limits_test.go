package server

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
)

// formatWideRead returns a blocking XREAD of streamCount empty streams.
func formatWideRead(streamCount int) string {
	var keys strings.Builder
	for index := range streamCount {
		fmt.Fprintf(&keys, " {s}%d", index)
	}
	return "XREAD BLOCK 0 STREAMS" + keys.String() + strings.Repeat(" 0", streamCount)
}

func TestWaitersAreChargedToClientMemory(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 1 << 20
	server := startServer(t, options)
	blocked := server.connectBlockedClient(formatWideRead(600))
	client := server.connectClient()
	client.runScript(formatWideRead(600)+" => OVERLOADED the node's memory ...", "XADD {s}0 1 a 1 => 1-0")
	blocked.expectReplies("[[{s}0 ...")
	blocked.runScript("DEL {s}0 => 1")
	server.connectBlockedClient(formatWideRead(600))
}

// A waitqueue.Table hashes the name for each key, under the mutex for which the replica's executor waits.
func TestQueueNameDoesNotGrowWithStreamCount(t *testing.T) {
	names := map[string]bool{}
	for _, streamCount := range []int{1, 1000} {
		arguments := bytes.Fields([]byte(formatWideRead(streamCount)))
		wait, err := command.CompileWait(command.Lookup(arguments[0]), arguments)
		if err != nil || len(wait.QueueName) > 64 || names[wait.QueueName] {
			t.Errorf("with %d streams, QueueName has %d bytes and the error is %v; expected a short, distinct name", streamCount, len(wait.QueueName), err)
		}
		names[wait.QueueName] = true
	}
}

func TestProbeWithNilReplyDoesNotHang(t *testing.T) {
	backend := newMemoryBackend()
	server := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		if operation.Kind == command.KindStaleRead {
			done(nil)
		} else {
			done(backend.executeOperation(operation))
		}
	}))
	server.connectClient().runScript("XREAD BLOCK 200 STREAMS s 0 => nil")
}

func TestReadOfLastEntryOfEmptyStreamSkipsNoEntry(t *testing.T) {
	server := startServer(t, newTestOptions())
	blocked := server.connectBlockedClient("XREAD BLOCK 0 STREAMS s +")
	server.connectClient().runScript("MULTI => OK", "XADD s 1 a 1 => QUEUED", "XADD s 2 a 2 => QUEUED", "EXEC => [1-0 2-0]",
		"XREAD BLOCK 0 STREAMS s + => [[s [[2-0 [a 2]]]]]")
	blocked.expectReplies("[[s [[1-0 [a 1]] [2-0 [a 2]]]]]")
}
