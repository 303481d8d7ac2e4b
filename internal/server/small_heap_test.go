package server

import (
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testutil"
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
