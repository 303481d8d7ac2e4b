package server

import (
	"bytes"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTwoMaximalWritesAreInFlight(t *testing.T) {
	const requestCount = 8
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	requests := bytes.Repeat(encodeCommands("SET key "+strings.Repeat("v", rowformat.MaxValueBytes)), requestCount)
	go func() { _, _ = client.socket.Write(requests) }()
	server.waitUntilBlocked(func(p *pipeline) bool { return p.inFlightCount == len(backend) })
	if len(backend) != 2 {
		t.Errorf("%d writes are in flight, expected 2", len(backend))
	}
	for range requestCount {
		testutil.ReceiveValue(t, backend)(replyOK)
		client.expectReplies("OK")
	}
}
