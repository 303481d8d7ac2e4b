package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestCreditsLimitCommandsOfUnknownCostAfterShortReplies(t *testing.T) {
	for _, line := range []string{
		"RESOLVE a token 1", "RENAME {a}1 {a}2", "APPEND a x", "ONCE token APPEND a x", "EXPIRE a 10", "SETRANGE a 0 x", "GETEX a EX 10",
		"EVAL redis.call('SET','a',1) 1 a", "EVAL_RO return 1 a",
	} {
		backend := newManualBackend()
		server := startServerWithBackend(t, backend)
		client := server.connectClient()
		for range 4 * replyEstimateDecay {
			client.sendCommands(line)
			testutil.ReceiveValue(t, backend)(replyOK)
			client.expectReplies("OK")
		}
		client.sendCommands(slices.Repeat([]string{line}, operation.InitialCreditCount+1)...)
		server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
		if len(backend) != operation.InitialCreditCount {
			t.Errorf("%s: %d operations are in flight, expected %d", line, len(backend), operation.InitialCreditCount)
		}
	}
}

func TestDeletedLongValuesDoNotLimitWrites(t *testing.T) {
	const keyCount = 40
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	var writes []string
	for index := range keyCount {
		for _, format := range []string{"SET key%d " + strings.Repeat("v", rowformat.MaxValueBytes), "DEL key%d"} {
			client.sendCommands(fmt.Sprintf(format, index))
			testutil.ReceiveValue(t, backend)(replyOK)
			client.expectReplies("OK")
		}
		writes = append(writes, fmt.Sprint("INCR key", index))
	}
	client.sendCommands(writes...)
	waitUntil(t, "every INCR is in flight", func() bool { return len(backend) == keyCount })
}

// The server has no table of stored lengths, as for the values of another node.
func TestLongValuesOfAnotherNodeLimitWritesInFlight(t *testing.T) {
	const expectedCount = maxInFlightBytes / rowformat.MaxValueBytes
	for name, cheapWriteCount := range map[string]int{"initial credits": 0, "grown credits": operation.InitialCreditCount} {
		t.Run(name, func(t *testing.T) {
			backend := newManualBackend()
			server := startServerWithBackend(t, backend)
			client := server.connectClient()
			client.sendCommands("SET long " + strings.Repeat("v", rowformat.MaxValueBytes))
			testutil.ReceiveValue(t, backend)(replyOK)
			client.expectReplies("OK")
			server.mutex.Lock()
			credits := &server.connections[1].pipeline.credits
			server.mutex.Unlock()

			client.sendCommands(slices.Repeat([]string{"SETRANGE short 0 x"}, cheapWriteCount)...)
			waitUntil(t, "every cheap write is in flight", func() bool { return len(backend) == cheapWriteCount })
			for range cheapWriteCount {
				credits.RecordCost(1)
				testutil.ReceiveValue(t, backend)(replyOK)
				client.expectReplies("OK")
			}

			requests := encodeCommands(slices.Repeat([]string{"SETRANGE long 0 x"}, maxInFlightCount+1)...)
			go func() { _, _ = client.socket.Write(requests) }() // After a failure, waitUntilBlocked times out.
			server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) > 0 && len(backend) == p.inFlightCount })
			if len(backend) > expectedCount {
				t.Errorf("%d writes are in flight, expected at most %d", len(backend), expectedCount)
			}
		})
	}
}
