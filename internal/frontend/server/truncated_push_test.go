package server

import (
	"io"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// expectRemainingOutput reads to the end of the stream. c.replies must have no buffered input.
func (c *testClient) expectRemainingOutput(expected string) {
	c.t.Helper()
	if actual, err := io.ReadAll(c.socket); err != nil || string(actual) != expected {
		c.t.Errorf("read %q with error %v, expected %q and the end of the stream", actual, err, expected)
	}
}

func TestOnlyUnidentifiedSubscriberIsClosedInsideAPush(t *testing.T) {
	const subscription = "SUBSCRIBE a => [subscribe a 1]"
	for _, cause := range []string{"gap", "drain"} {
		t.Run(cause, func(t *testing.T) {
			server, sources := startPubSubServer(t, newTestOptions())
			expectedOutputs := map[*testClient]string{}
			addClient := func(expected string, lines ...string) {
				client := server.connectClient()
				client.runScript(lines...)
				expectedOutputs[client] = expected
			}
			addClient(truncatedPush, subscription)
			for _, handshake := range []string{"CLIENT SETINFO LIB-NAME jedis => OK", "HELLO 2 => ...", "COMMAND DOCS => ..."} {
				addClient("", handshake, subscription)
			}
			addClient("", subscription, "QUIT => OK")
			if cause == "gap" {
				sources.feed.FailReaders(feed.ErrSnapshot)
			} else {
				addClient("", subscription, "UNSUBSCRIBE => [unsubscribe a 0]")
				addClient("", subscription, "RESET => RESET")
				testutil.RequireNoError(t, server.Drain(t.Context()))
			}
			for client, expected := range expectedOutputs {
				client.expectRemainingOutput(expected)
			}
		})
	}
}
