package server

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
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
