package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestCreditsLimitCommandsOfUnknownCostAfterShortReplies(t *testing.T) {
	for _, line := range []string{
		"RESOLVE a token 1", "RENAME {a}1 {a}2", "APPEND a x", "ONCE token APPEND a x", "EXPIRE a 10", "SETRANGE a 0 x", "GETEX a EX 10",
		"EVAL redis.call('SET','a',1) 1 a", "EVAL_RO return 1 a",
	} {
		backend := newManualBackend()
		server := startServerWithBackend(t, backend)
		client := server.connectClient()
		for range 4 * replyEstimateDecay {
			client.sendCommands(line)
			testutil.ReceiveValue(t, backend)(replyOK)
			client.expectReplies("OK")
		}
		client.sendCommands(slices.Repeat([]string{line}, router.InitialCreditCount+1)...)
		server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
		if len(backend) != router.InitialCreditCount {
			t.Errorf("%s: %d operations are in flight, expected %d", line, len(backend), router.InitialCreditCount)
		}
	}
}

func TestDeletedLongValuesDoNotLimitWrites(t *testing.T) {
	const keyCount = 40
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	var writes []string
	for index := range keyCount {
		for _, format := range []string{"SET key%d " + strings.Repeat("v", rowformat.MaxValueBytes), "DEL key%d"} {
			client.sendCommands(fmt.Sprintf(format, index))
			testutil.ReceiveValue(t, backend)(replyOK)
			client.expectReplies("OK")
		}
		writes = append(writes, fmt.Sprint("INCR key", index))
	}
	client.sendCommands(writes...)
	waitUntil(t, "every INCR is in flight", func() bool { return len(backend) == keyCount })
}
