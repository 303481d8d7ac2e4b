package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRecordedSizesLimitReadsAfterShortReplies(t *testing.T) {
	const longReadCount, shortReadCount = maxInFlightBytes / rowformat.MaxValueBytes, 1000
	type exchange struct {
		line  string
		reply []byte
	}
	value := strings.Repeat("v", rowformat.MaxValueBytes)
	longWrite, longReply := exchange{"SET a " + value, replyOK}, fmt.Appendf(nil, "$%d\r\n%s\r\n", len(value), value)
	for name, test := range map[string]struct {
		history   []exchange
		read      string
		isLimited bool
	}{
		"written":           {[]exchange{longWrite}, "GET a", true},
		"stale read":        {[]exchange{longWrite}, "STALEGET a", true},
		"returned":          {[]exchange{{"GET a", longReply}}, "GET a", true},
		"after TTL":         {[]exchange{longWrite, {"TTL a", replyOK}}, "GET a", true},
		"after a refusal":   {[]exchange{longWrite, {"GET a", operation.ReplyOverloaded.Data}}, "GET a", true},
		"collection":        {[]exchange{{"HGETALL a", longReply}, {"HGET a b", replyOK}}, "HGETALL a", true},
		"shortened":         {[]exchange{longWrite, {"GET a", replyOK}}, "GET a", false},
		"metadata":          {[]exchange{longWrite}, "TTL a", false},
		"collection member": {[]exchange{{"HGETALL a", longReply}}, "HGET a b", false},
	} {
		t.Run(name, func(t *testing.T) {
			backend := newManualBackend()
			server := startServerWithBackend(t, backend)
			runExchanges := func(exchanges []exchange) *testClient {
				client := server.connectClient()
				for _, next := range exchanges {
					client.sendCommands(next.line)
					testutil.ReceiveValue(t, backend)(next.reply)
					client.expectReplies("...")
				}
				return client
			}
			reader := runExchanges(slices.Repeat([]exchange{{"GET b", replyOK}}, 2*replyEstimateDecay))
			runExchanges(test.history)
			reader.sendCommands(slices.Repeat([]string{test.read}, 3*shortReadCount)...)
			if !test.isLimited {
				waitUntil(t, "shortReadCount reads are in flight", func() bool { return len(backend) >= shortReadCount })
				return
			}
			server.waitUntilBlocked(func(p *pipeline) bool { return p.inFlightCount == len(backend) })
			if len(backend) != longReadCount {
				t.Errorf("%d reads are in flight, expected %d", len(backend), longReadCount)
			}
		})
	}
}
