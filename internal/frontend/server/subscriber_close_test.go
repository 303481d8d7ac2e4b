package server

import (
	"io"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// An idle phpredis subscriber can connect again after an outage only if the stream ends between two pushes.
// See journal/bugs/phpredis-subscriber-misses-close.md.
func TestSubscriberIsClosedBetweenTwoPushes(t *testing.T) {
	for _, cause := range []string{"gap", "drain"} {
		t.Run(cause, func(t *testing.T) {
			server, sources := startPubSubServer(t, newTestOptions())
			client := server.connectClient()
			client.runScript("SUBSCRIBE a => [subscribe a 1]")
			if cause == "gap" {
				sources.feed.FailReaders(feed.ErrSnapshot)
			} else {
				testutil.RequireNoError(t, server.Drain(t.Context()))
			}
			if actual, err := io.ReadAll(client.socket); err != nil || len(actual) > 0 {
				t.Errorf("read %q with error %v, expected only the end of the stream", actual, err)
			}
		})
	}
}
