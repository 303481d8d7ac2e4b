package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDrainAnswersReadRequestsAndRunsNoOthers(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	busy, idle := server.connectClient(), server.connectClient()
	idle.runScript("PING => PONG")
	busy.sendCommands("SET a 1", "SET b 2")
	first, second := <-backend, <-backend

	expired, cancel := context.WithCancel(t.Context())
	cancel()
	if err := server.Drain(expired); !errors.Is(err, context.Canceled) {
		t.Fatalf("Drain returned %v with requests in flight, expected the error of its context", err)
	}
	if socket, err := net.Dial("tcp", server.address); err == nil {
		_ = socket.Close()
		t.Error("the server accepted a connection after Drain")
	}
	busy.sendCommands("SET c 3")
	second(replyOK)
	first(replyOK)
	if err := server.Drain(t.Context()); err != nil {
		t.Fatal(err)
	}
	busy.expectReplies("OK", "OK")
	for _, client := range []*testClient{busy, idle} {
		if reply, err := client.replies.ReadEncoded(); !errors.Is(err, io.EOF) {
			t.Errorf("read %q with error %v, expected the end of the stream", reply, err)
		}
	}
	if err := server.Close(); err != nil || len(backend) != 0 {
		t.Errorf("Close returned %v, and %d requests were submitted after Drain", err, len(backend))
	}
}

// The replies and the discarded input each exceed the buffers of the sockets.
func TestClientThatWritesBeforeReadingGetsRepliesAfterItsLastRequest(t *testing.T) {
	const readCount = 24
	for name, lastRequest := range map[string]string{"QUIT": "QUIT\r\n", "protocol error": "*1\r\n$x\r\n", "drain": ""} {
		t.Run(name, func(t *testing.T) {
			backend := newManualBackend()
			server := startServerWithBackend(t, backend)
			client := server.connectClient()
			client.sendBytes(append(bytes.Repeat(encodeCommands("GET a"), readCount), lastRequest...))
			for range readCount {
				testutil.ReceiveValue(t, backend)(largeReply)
			}
			expectedCount := readCount + 1
			if lastRequest == "" {
				expectedCount = readCount
				server.listConnections()[0].stopInput()
			}
			client.sendBytes(bytes.Repeat([]byte("INCR a\r\n"), 2<<20))
			for range expectedCount {
				client.readReply()
			}
			if reply, err := client.replies.ReadEncoded(); !errors.Is(err, io.EOF) || len(backend) > 0 {
				t.Errorf("read %q with error %v after %d further requests ran, expected the end of the stream", reply, err, len(backend))
			}
		})
	}
}

func TestConnectionThatLosesAReplyIsReset(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	client.sendCommands("INCR a")
	testutil.ReceiveValue(t, backend)
	testutil.RequireNoError(t, server.Close())
	if reply, err := client.replies.ReadEncoded(); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read %q with error %v, expected ECONNRESET", reply, err)
	}
}

func TestDrainLetsAWatchedTransactionFinish(t *testing.T) {
	server := startServer(t, newTestOptions())
	buyer, rival := server.connectClient(), server.connectClient()
	buyer.runScript("WATCH seat => OK", "GET seat => nil")
	rival.runScript("SET seat rival => OK")
	server.startDrain()
	rival.expectClosed()
	buyer.runScript("MULTI => OK", "SET seat buyer => QUEUED")
	buyer.runScript("EXEC => nil")
	buyer.expectClosed()
}

func TestDrainEndsAnAbandonedTransaction(t *testing.T) {
	testutil.SkipIfShort(t)
	server := startServer(t, newTestOptions())
	client, startTime := server.connectClient(), time.Now()
	client.runScript("WATCH seat => OK")
	testutil.RequireNoError(t, server.Drain(t.Context()))
	if duration := time.Since(startTime); duration < TransactionDrainTimeout {
		t.Errorf("Drain returned after %v, expected at least %v", duration, TransactionDrainTimeout)
	}
	client.expectClosed()
}
