package server

import (
	"crypto/tls"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Python's asyncio keeps the TCP connection open after the alert.
func TestWaiterThatSendsCloseNotifyPopsNothing(t *testing.T) {
	options, backend := newTestOptions(), newMemoryBackend()
	var clientConfig *tls.Config
	options.TLS, clientConfig = securitytest.NewConfigPair(t)
	options.Backend = backend
	server := startServer(t, options)
	secured := tls.Client(server.connectClient().socket, clientConfig)
	_, err := secured.Write(encodeCommands("BLPOP q 0"))
	testutil.RequireNoError(t, err)
	server.waitForWaiterCount(1)
	testutil.RequireNoError(t, secured.CloseWrite())
	client := startServerWithBackend(t, backend).connectClient()
	client.runScript("RPUSH q x => 1")
	server.waitForWaiterCount(0)
	client.runScript("LLEN q => 1")
}

func TestRequestsBehindWaiterRunInOrder(t *testing.T) {
	const requestCount = 2000
	server := startServer(t, newTestOptions())
	blocked := server.connectBlockedClient("BLPOP q 0")
	blocked.sendCommands(slices.Repeat([]string{"APPEND text " + strings.Repeat("x", 500)}, requestCount)...)
	server.connectClient().runScript("EXISTS text => 0", "RPUSH q x => 1")
	blocked.expectReplies("[q x]")
	blocked.expectReplies(slices.Repeat([]string{"...00"}, requestCount)...)
	blocked.runScript("STRLEN text => 1000000")
}

func TestWaitFailsIfRequestsBehindItExceedClientMemory(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 128 << 10
	server := startServer(t, options)
	blocked := server.connectBlockedClient("BLPOP q 0")
	blocked.sendCommands(slices.Repeat([]string{"PING"}, options.MaxClientBytes/len(encodeCommands("PING")))...)
	blocked.expectReplies("OVERLOADED the requests behind this blocking command ...", "PONG")
}

func TestUnknownWriteBeforeBlockingCommandReleasesItsKey(t *testing.T) {
	backend := make(unknownBackend, 2)
	attempts := make(chan func([]byte), 1)
	server := startServerWithBackend(t, popBackend{backend, attempts})
	client := server.connectClient()
	client.sendCommands("INCR done", "BLPOP jobs 0")
	answerWrite, answerPop := testutil.ReceiveValue(t, backend), testutil.ReceiveValue(t, attempts)
	waitUntil(t, "the reader waits for input", server.listConnections()[0].socket.IsInputEmpty)
	answerWrite()
	answerPop([]byte("*2\r\n$4\r\njobs\r\n$1\r\nx\r\n"))
	client.expectReplies("UNKNOWN ...", "[jobs x]")
	client.sendCommands("INCR done")
	testutil.ReceiveValue(t, backend)()
	client.expectReplies("UNKNOWN ...")
}

// popBackend passes the done function of each operation on the key jobs to attempts.
type popBackend struct {
	unknownBackend
	attempts chan func([]byte)
}

func (b popBackend) SubmitFrom(connection *router.Connection, operation command.Operation, done func(reply []byte)) {
	if strings.Contains(string(operation.Payload), "jobs") {
		b.attempts <- done
	} else {
		b.unknownBackend.SubmitFrom(connection, operation, done)
	}
}
