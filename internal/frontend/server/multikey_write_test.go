package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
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

const longValueCount = 40

// checkLongValueWriteLimit pipelines an APPEND for each of longValueCount keys, whose values of 1 MiB another node stores.
// It returns an error if the values in flight exceed maxInFlightBytes.
func checkLongValueWriteLimit(server *testServer, client *testClient, backend manualBackend) error {
	const expectedCount = maxInFlightBytes / rowformat.MaxValueBytes
	var lines []string
	for index := range longValueCount {
		lines = append(lines, fmt.Sprintf("APPEND key%d x", index))
	}
	requests := encodeCommands(append(lines, slices.Repeat([]string{"DECR counter"}, maxInFlightCount)...)...)
	go func() { _, _ = client.socket.Write(requests) }() // After a failure, waitUntilBlocked times out.
	server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
	if len(backend) > expectedCount {
		return fmt.Errorf("%d writes are in flight, expected at most %d", len(backend), expectedCount)
	}
	return nil
}

func TestRecordedSizesLimitWritesOfAnotherNodesLongValues(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	for index := range longValueCount {
		client.sendCommands(fmt.Sprintf("SET key%d %s", index, strings.Repeat("v", rowformat.MaxValueBytes)))
		(<-backend)(replyOK)
		client.expectReplies("OK")
	}
	testutil.RequireNoError(t, checkLongValueWriteLimit(server, client, backend))
}

func TestUnseenLongValuesOfAnotherNodeLimitWrites(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	knownissue.ExpectFailure(t, func() error { return checkLongValueWriteLimit(server, server.connectClient(), backend) })
}
