package server

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDeferredRepliesAreSentBeforeTheReaderWaits(t *testing.T) {
	client := startServer(t, newTestOptions()).connectClient()
	client.runScript("MULTI => OK")
	client.runScript("INCR a => QUEUED")

	requests := encodeCommands("INCR a", "INCR a")
	client.sendBytes(requests[:len(requests)-1])
	client.expectReplies("QUEUED")
	client.sendBytes(requests[len(requests)-1:])
	client.expectReplies("QUEUED")
	client.runScript("EXEC => [1 2 3]")

	client.sendCommands("MULTI", "INCR a")
	testutil.RequireNoError(t, client.socket.CloseWrite())
	client.expectReplies("OK", "QUEUED")
	client.expectClosed()
}

func TestDeferredRepliesKeepTheirOrder(t *testing.T) {
	queued := slices.Repeat([]string{"INCR a => QUEUED"}, 2*maxDeferredCount+1)
	startServer(t, newTestOptions()).connectClient().runScript(slices.Concat(
		[]string{"GET a => nil", "MULTI => OK"}, queued, []string{"MULTI => ERR ..."}, queued,
		[]string{"DISCARD => OK", "MULTI => OK", "EXEC => []", "MULTI => OK", "INCR a => QUEUED", "EXEC => [1]", "PING => PONG"})...)
}

func TestIoredisGetsQueuedRepliesBeforeTheCommit(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("CLIENT SETINFO LIB-NAME ioredis", "MULTI", "INCR a", "EXEC")
	client.expectReplies("OK", "OK", "QUEUED")
	testutil.ReceiveValue(t, backend)([]byte("*1\r\n:1\r\n"))
	client.expectReplies("[1]")
}
