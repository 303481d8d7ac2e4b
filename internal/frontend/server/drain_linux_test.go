package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/testutil"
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

func TestDrainDoesNotWaitForUnreachableIdleTLSClient(t *testing.T) {
	options := newTestOptions()
	var clientConfig *tls.Config
	options.TLS, clientConfig = securitytest.NewConfigPair(t)
	options.WriteTimeout = 60 * lingerTimeout
	server := startServer(t, options)
	client := tls.Client(server.connectClient().socket, clientConfig)
	_, err := client.Write(encodeCommands("PING"))
	testutil.RequireNoError(t, err)
	_, err = io.ReadFull(client, make([]byte, len("+PONG\r\n")))
	testutil.RequireNoError(t, err)
	socket := server.listConnections()[0].socket
	waitUntil(t, "the reply is acknowledged", func() bool { return fiber.CountUndeliveredBytes(socket) == 0 })
	socket.Control(func(descriptor uintptr) {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		testutil.RequireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})
	testutil.RequireNoError(t, server.Drain(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), 10*lingerTimeout)
	defer cancel()
	testutil.RequireNoError(t, server.WaitUntilDelivered(ctx))
}
