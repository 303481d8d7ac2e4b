package server

import (
	"context"
	"errors"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/resp"
	"github.com/vurelia/onetrip/internal/testutil"
)

// The reply fits into the node's send buffer, and not into the client's receive buffer.
func TestDrainWaitsUntilSlowClientHasItsReplies(t *testing.T) {
	const valueBytes = 200 << 10
	backend, value := newManualBackend(), strings.Repeat("v", valueBytes)
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	testutil.RequireNoError(t, client.socket.SetReadBuffer(valueBytes/4))
	client.sendCommands("GETDEL a")
	answer := testutil.ReceiveValue(t, backend)
	server.listConnections()[0].socket.Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, valueBytes))
	})
	answer(resp.AppendBulk(nil, value))
	testutil.RequireNoError(t, server.Drain(t.Context()))

	ctx, cancel := context.WithTimeout(t.Context(), lingerTimeout+4*deliveryPollInterval)
	defer cancel()
	if err := server.WaitUntilDelivered(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("WaitUntilDelivered returned %v with an undelivered reply, expected the error of its context", err)
	}
	client.sendCommands("INCR b") // A closed socket would answer with a reset.
	client.expectReplies(value)
	testutil.RequireNoError(t, server.WaitUntilDelivered(t.Context()))
}
