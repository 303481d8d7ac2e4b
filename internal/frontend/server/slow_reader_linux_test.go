package server

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Within WriteTimeout, the client reads less than a third of a send buffer of 4 MiB.
func TestSteadySlowReaderGetsEveryReply(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const replyCount, chunkBytes, readInterval, writeTimeout = 16, 16 << 10, 100 * time.Millisecond, 6 * time.Second
	for _, name := range []string{"plain", "TLS"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions()
			options.WriteTimeout = writeTimeout
			options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) { done(largeReply) })
			var clientConfig *tls.Config
			if name == "TLS" {
				options.TLS, clientConfig = securitytest.NewConfigPair(t)
			}
			socket := startServer(t, options).connectClient().socket
			testutil.RequireNoError(t, socket.SetReadBuffer(4*chunkBytes))
			var client io.ReadWriter = socket
			if clientConfig != nil {
				client = tls.Client(socket, clientConfig)
			}
			_, err := client.Write(encodeCommands(slices.Repeat([]string{"GET a"}, replyCount)...))
			testutil.RequireNoError(t, err)
			for unreadBytes, startTime := replyCount*len(largeReply), time.Now(); unreadBytes > 0; unreadBytes -= chunkBytes {
				_, err := io.CopyN(io.Discard, client, int64(min(unreadBytes, chunkBytes)))
				if testutil.RequireNoError(t, err); time.Since(startTime) < writeTimeout+time.Second {
					time.Sleep(readInterval)
				}
			}
		})
	}
}

// The reply fits into the node's send buffer, and the client needs more than WriteTimeout to read it.
func TestSlowReaderThatSendsAfterQuitGetsEveryReply(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const valueBytes, chunkBytes, readInterval, writeTimeout = 200 << 10, 2 << 10, 100 * time.Millisecond, 6 * time.Second
	backend, reply, options := newManualBackend(), resp.AppendBulk(nil, make([]byte, valueBytes)), newTestOptions()
	options.Backend, options.WriteTimeout = backend, writeTimeout
	server := startServer(t, options)
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 2*chunkBytes))
		})
	}}
	client, err := dialer.Dial("tcp", server.address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	testutil.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	_, err = client.Write(encodeCommands("GETDEL a", "QUIT"))
	testutil.RequireNoError(t, err)
	answer := testutil.ReceiveValue(t, backend)
	server.listConnections()[0].socket.Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, valueBytes))
	})
	answer(reply)
	for unreadBytes, startTime := len(reply)+len(replyOK), time.Now(); unreadBytes > 0; unreadBytes -= chunkBytes {
		_, err := io.CopyN(io.Discard, client, int64(min(unreadBytes, chunkBytes)))
		if testutil.RequireNoError(t, err); time.Since(startTime) < writeTimeout+time.Second {
			time.Sleep(readInterval)
			_, err = client.Write(encodeCommands("PING"))
			testutil.RequireNoError(t, err)
		}
	}
}
