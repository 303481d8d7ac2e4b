package server

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestWaiterThatClosesAfterLongPipelinePopsNothing(t *testing.T) {
	const receiveBufferBytes, pipelineBytes = 16 << 10, 3_000_000
	const sendBufferBytes = 200 << 10 // below the default of net.core.wmem_max
	server := startServer(t, newTestOptions())
	blocked := server.connectBlockedClient("BLPOP q 0")
	// With fixed buffer sizes, the client's kernel accepts more input than the server's, whatever their defaults are.
	var err error
	server.listConnections()[0].socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes)
	})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, blocked.socket.SetWriteBuffer(sendBufferBytes))
	rawSocket, err := blocked.socket.SyscallConn()
	testutil.RequireNoError(t, err)
	request := encodeCommands("PING")
	testutil.RequireNoError(t, rawSocket.Control(func(descriptor uintptr) { // This write is non-blocking, and may be partial.
		_, err = unix.Write(int(descriptor), bytes.Repeat(request, pipelineBytes/len(request)))
	}))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, blocked.socket.Close())

	waitUntil(t, "the blocked connection has ended", func() bool { return server.GetConnectionCount() == 0 })
	server.connectClient().runScript("RPUSH q x y => 2", "LLEN q => 2")
}
