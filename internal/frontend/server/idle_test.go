package server

import (
	"crypto/tls"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/network/security/securitytest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const testIdleTimeout = 200 * time.Millisecond

func newLimitedOptions(connectionCount int) Options {
	options := newTestOptions()
	options.MaxConnectionCount, options.ReadTimeout = connectionCount, testIdleTimeout
	return options
}

// connectIdleClients opens a connection for each of scriptLines, and returns once all are idle for testIdleTimeout.
func (s *testServer) connectIdleClients(scriptLines ...string) (clients []*testClient) {
	for _, line := range scriptLines {
		client := s.connectClient()
		client.runScript(line)
		clients = append(clients, client)
	}
	time.Sleep(testIdleTimeout)
	return clients
}

func TestNewConnectionReplacesLongestIdleOne(t *testing.T) {
	server := startServer(t, newLimitedOptions(4))
	clients := server.connectIdleClients("WATCH a => OK", "MULTI => OK", "PING => PONG", "PING => PONG")
	server.connectClient().runScript("PING => PONG")
	clients[2].expectClosed()
	clients[0].runScript("MULTI => OK", "INCR a => QUEUED", "EXEC => [1]")
	clients[1].runScript("INCR a => QUEUED", "EXEC => [2]")
	clients[3].runScript("PING => PONG")
}

func TestIdleTransactionsKeepHalfOfTheConnections(t *testing.T) {
	server := startServer(t, newLimitedOptions(4))
	clients := server.connectIdleClients("WATCH a => OK", "MULTI => OK", "WATCH a => OK", "MULTI => OK")
	if count := len(server.listIdleCandidates()); count != 2 {
		t.Errorf("%d of 4 connections in a transaction can be replaced; expected 2", count)
	}
	server.connectClient().runScript("PING => PONG")
	clients[0].expectClosed()
}

func TestConnectionWithRequestSinceScanIsNotReplaced(t *testing.T) {
	backend, options := newManualBackend(), newLimitedOptions(1)
	options.Backend = backend
	server := startServer(t, options)
	client := server.connectIdleClients("PING => PONG")[0]
	candidate := server.listIdleCandidates()[0]
	client.sendCommands("SET a 1")
	sendReply := <-backend
	testutil.WaitUntil(t, "the reader waits for input", func() bool { return candidate.client.inputState.Load() == inputReading })
	if candidate.stopInputIfIdle() {
		t.Fatal("the input was stopped although a request is in flight")
	}
	server.connectClient().expectReplies("ERR max number of clients reached: the limit is 1")
	sendReply(replyOK)
	client.expectReplies("OK")
	time.Sleep(testIdleTimeout) // The writer has then released its batch.
	if candidate.stopInputIfIdle() {
		t.Error("the input was stopped although a request was answered since the scan")
	}
}

func TestPooledClientsExecuteEachWriteOnceDespiteReplacement(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, hasTLS := range []bool{false, true} {
		options := newLimitedOptions(2)
		var clientConfig *tls.Config
		if hasTLS {
			options.TLS, clientConfig = securitytest.NewConfigPair(t)
		}
		server := startServer(t, options)
		pools := make([]*redis.Client, options.MaxConnectionCount+1)
		for index := range pools {
			pools[index] = redis.NewClient(&redis.Options{Addr: server.address, TLSConfig: clientConfig})
			t.Cleanup(func() { _ = pools[index].Close() })
		}
		for index := range 2 * len(pools) {
			count, err := pools[index%len(pools)].Incr(t.Context(), "counter").Result()
			if testutil.RequireNoError(t, err); count != int64(index+1) {
				t.Fatalf("with hasTLS %t, INCR returned %d; expected %d", hasTLS, count, index+1)
			}
			time.Sleep(testIdleTimeout)
			server.idleClients.clearCandidates()
		}
	}
}
