package server

import (
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// unknownBackend refuses operations on blocked keys, as the router does. For each other operation it
// passes the test a function that answers it with ReplyUnknown.
type unknownBackend chan func()

func (b unknownBackend) SubmitFrom(connection *router.Connection, compiled command.Operation, done func(reply []byte)) {
	if connection.IsBlocked(&compiled) {
		done(operation.ReplyNoQuorum.Data)
		return
	}
	b <- func() {
		connection.BlockKeys(compiled.Keys)
		done(operation.ReplyUnknown.Data)
	}
}

func (unknownBackend) ShouldRefuse(uint64, uint16) bool { return false }

func TestUnknownWriteBlocksItsKeyUntilTheInputIsEmpty(t *testing.T) {
	backend := make(unknownBackend, 2)
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	answerWhenIdle := func(operationCount int) {
		var answers []func()
		for range operationCount {
			answers = append(answers, testutil.ReceiveValue(t, backend))
		}
		waitUntil(t, "the reader waits", func() bool {
			server.mutex.Lock()
			defer server.mutex.Unlock()
			for _, c := range server.connections {
				return c.socket.IsInputEmpty()
			}
			return false
		})
		for _, answer := range answers {
			answer()
		}
	}

	// The node has read only a part of the second command when it answers the first.
	requests := encodeCommands("INCR a", "INCR a")
	client.sendBytes(requests[:len(requests)-1])
	answerWhenIdle(1)
	client.expectReplies("UNKNOWN ...")
	client.sendBytes(append(requests[len(requests)-1:], encodeCommands("INCR b")...))
	client.expectReplies("NOQUORUM ...")
	answerWhenIdle(1)
	client.expectReplies("UNKNOWN ...")

	// A command that is sent after the reply is not refused. WATCH has one write for each key.
	client.sendCommands("WATCH a b")
	answerWhenIdle(2)
	client.expectReplies("UNKNOWN ...")
	client.sendCommands("INCR a")
	answerWhenIdle(1)
	client.expectReplies("UNKNOWN ...")
}

func TestUnknownWriteBlocksTransactionThatIsQueuedBehindIt(t *testing.T) {
	backend := make(unknownBackend, 2)
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	client.sendCommands("SET a 1", "MULTI", "SET a 2")
	answer := testutil.ReceiveValue(t, backend)
	accepted := server.listConnections()[0]
	waitUntil(t, "the reader waits", accepted.socket.IsInputEmpty)
	answer()
	client.expectReplies("UNKNOWN ...", "OK", "QUEUED")
	if !accepted.routing.IsBlocked(&command.Operation{Keys: []order.KeyHash{order.HashKey([]byte("a"))}}) {
		t.Fatal("the key was released while a write on it was queued")
	}
	client.runScript("EXEC => NOQUORUM ...")
}

// One socket write has the first three replies, and blocks inside the second.
func TestUnknownWriteBlocksItsKeyWhileItsReplyIsUnsent(t *testing.T) {
	const socketBufferBytes = 4 << 10
	backend, message := make(unknownBackend, 3), strings.Repeat("m", maxBatchBytes*3/4)
	server := startServerWithBackend(t, backend)
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, socketBufferBytes))
		})
	}}
	socket, err := dialer.Dial("tcp", server.address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	testutil.RequireNoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	client := &testClient{t, socket.(*net.TCPConn), resp.NewReplyReader(socket)}
	client.sendCommands("SET b 1", "ECHO "+message, "SET a 1")
	answerFirst, answerLast := testutil.ReceiveValue(t, backend), testutil.ReceiveValue(t, backend)
	accepted := server.listConnections()[0]
	accepted.socket.Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF, socketBufferBytes))
	})
	waitUntil(t, "the reader waits", accepted.socket.IsInputEmpty)
	answerLast()
	answerFirst()
	waitUntil(t, "the socket write has begun", func() bool { return accepted.lastReplyAge.Load() != 0 })
	if !accepted.routing.IsBlocked(&command.Operation{Keys: []order.KeyHash{order.HashKey([]byte("a"))}}) {
		t.Fatal("the key was released before its UNKNOWN was sent")
	}
	client.expectReplies("UNKNOWN ...", "...", "UNKNOWN ...")
}
