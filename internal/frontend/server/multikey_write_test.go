package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestLongValueOfAnotherKeyDoesNotLimitWritesOfACounter(t *testing.T) {
	for counter, other := range map[string]string{"{s}a": "{s}b", "{s}b": "{s}a"} {
		backend := newManualBackend()
		server := startServerWithBackend(t, backend)
		client := server.connectClient()
		client.sendCommands("MSET " + counter + " 1 " + other + " " + strings.Repeat("v", rowformat.MaxValueBytes))
		(<-backend)(replyOK)
		client.expectReplies("OK")
		client.sendCommands(slices.Repeat([]string{"DECR " + counter}, maxInFlightCount)...)
		server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
		if len(backend) != maxInFlightCount {
			t.Errorf("%d writes of %s are in flight, expected %d", len(backend), counter, maxInFlightCount)
		}
	}
}

func TestEarlierLongValueDoesNotLimitWritesOfACounter(t *testing.T) {
	for _, line := range []string{"MGET a b", "SET a " + strings.Repeat("v", rowformat.MaxValueBytes)} {
		backend := newManualBackend()
		server := startServerWithBackend(t, backend)
		client := server.connectClient()
		client.sendCommands(line, "DEL a")
		(<-backend)(largeReply)
		(<-backend)(replyOK)
		client.expectReplies("...", "OK")
		client.sendCommands(slices.Repeat([]string{"DECR a", "DECR b"}, maxInFlightCount/2)...)
		server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
		if len(backend) != maxInFlightCount {
			t.Errorf("%d writes are in flight after %.8q, expected %d", len(backend), line, maxInFlightCount)
		}
	}
}
