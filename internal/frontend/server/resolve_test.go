package server

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkResolveLimit pipelines RESOLVEs after shortReplyCount reads. Their recorded replies may have any length, so it
// returns an error if more are in flight than initialReplyEstimate allows.
func checkResolveLimit(t *testing.T, shortReplyCount int) error {
	const expectedCount = maxInFlightBytes / initialReplyEstimate
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	for range shortReplyCount {
		client.sendCommands("GET a")
		testutil.ReceiveValue(t, backend)(replyOK)
		client.expectReplies("OK")
	}
	requests := encodeCommands(slices.Repeat([]string{"RESOLVE a token 1"}, maxInFlightCount)...)
	go func() { _, _ = client.socket.Write(requests) }() // After a failure, waitUntilBlocked times out.
	server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
	if len(backend) > expectedCount {
		return fmt.Errorf("%d RESOLVEs are in flight, expected at most %d", len(backend), expectedCount)
	}
	return nil
}

func TestPredictedReplySizeLimitsResolves(t *testing.T) {
	testutil.RequireNoError(t, checkResolveLimit(t, 0))
}

func TestResolvesStayLimitedAfterShortReplies(t *testing.T) {
	knownissue.ExpectFailure(t, func() error { return checkResolveLimit(t, 4*replyEstimateDecay) })
}
