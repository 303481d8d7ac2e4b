package server

import (
	"bytes"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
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
	request, sentBytes := encodeCommands("PING"), 0
	testutil.RequireNoError(t, rawSocket.Control(func(descriptor uintptr) { // This write is non-blocking, and may be partial.
		sentBytes, err = unix.Write(int(descriptor), bytes.Repeat(request, pipelineBytes/len(request)))
	}))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, blocked.socket.Close())

	client := server.connectClient()
	client.runScript("RPUSH q x y => 2")
	waitUntil(t, "the blocked connection has ended", func() bool { return server.GetConnectionCount() == 1 })
	client.sendCommands("LLEN q")
	knownissue.ExpectFailure(t, func() error {
		if length := client.readReply(); length != "2" {
			return fmt.Errorf("LLEN is %s after the waiter sent %d bytes and closed, expected 2", length, sentBytes)
		}
		return nil
	})
}
