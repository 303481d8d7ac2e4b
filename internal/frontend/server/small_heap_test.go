package server

import (
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The router refuses requests beyond an eighth of the heap limit, and charges each over 512 bytes besides its payload.
func TestPipelineStaysWithinTheRouterBoundOfASmallHeap(t *testing.T) {
	const heapBytes, valueBytes = 146 << 20, 2000
	const writeCount = heapBytes / 8 / (valueBytes + 512)
	backend, previousLimit := newManualBackend(), debug.SetMemoryLimit(heapBytes)
	server := startServerWithBackend(t, backend)
	debug.SetMemoryLimit(previousLimit)
	client, requests := server.connectClient(), encodeCommands(slices.Repeat([]string{"SET a " + strings.Repeat("v", valueBytes)}, maxInFlightCount+1)...)
	go func() { _, _ = client.socket.Write(requests) }() // A failure leaves replies missing.
	server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
	if len(backend) >= writeCount {
		t.Errorf("%d writes are in flight, expected fewer than %d", len(backend), writeCount)
	}
	for range maxInFlightCount + 1 {
		testutil.ReceiveValue(t, backend)(replyOK)
		client.expectReplies("OK")
	}
}

// smallRouterBytes is the router's bound on requests at the heap limit of startSmallHeapServer.
const smallRouterBytes = 8 << 20

func startSmallHeapServer(t *testing.T, backend Backend) *testServer {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(8 * smallRouterBytes))
	return startServerWithBackend(t, backend)
}

func TestAnsweredRequestsBehindAnUnansweredOneStayWithinTheRouterBound(t *testing.T) {
	const readCount = smallRouterBytes / 512
	writes := newManualBackend()
	var submittedCount atomic.Int64
	server := startSmallHeapServer(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		if submittedCount.Add(1); operation.Kind == command.KindWrite {
			writes <- done
		} else {
			done(replyOK)
		}
	}))
	client, requests := server.connectClient(), encodeCommands(append([]string{"SET a 1"}, slices.Repeat([]string{"STALEGET b"}, readCount)...)...)
	go func() { _, _ = client.socket.Write(requests) }() // A failure leaves replies missing.
	server.waitUntilBlocked(func(p *pipeline) bool { return p.inFlightCount == 1 })
	if count := submittedCount.Load(); count >= readCount {
		t.Errorf("%d operations were submitted, expected fewer than %d", count, readCount)
	}
	(<-writes)(replyOK)
	client.expectReplies(slices.Repeat([]string{"OK"}, readCount+1)...)
}

func TestReadsOfSeveralSlotsStayWithinTheRouterBound(t *testing.T) {
	const keyBytes = 4000
	const readCount = smallRouterBytes / (2*keyBytes + 2*512) // The router holds the two parts of a read.
	backend := newManualBackend()
	server := startSmallHeapServer(t, backend)
	line := "MGET {a}" + strings.Repeat("k", keyBytes) + " {b}" + strings.Repeat("k", keyBytes)
	client, requests := server.connectClient(), encodeCommands(slices.Repeat([]string{line}, 2*readCount)...)
	for range 4 * replyEstimateDecay { // Small replies lift the limit of initialReplyEstimate.
		client.sendCommands("GET a")
		(<-backend)(replyOK)
		client.expectReplies("OK")
	}
	go func() { _, _ = client.socket.Write(requests) }() // A failure leaves replies missing.
	server.waitUntilBlocked(func(*pipeline) bool { return true })
	if len(backend) >= readCount {
		t.Errorf("%d reads are in flight, expected fewer than %d", len(backend), readCount)
	}
	for range 2 * readCount {
		testutil.ReceiveValue(t, backend)(replyOK)
		client.expectReplies("OK")
	}
}
