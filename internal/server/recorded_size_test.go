package server

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/testutil"
)

// checkWriteLimitAfterCommands runs each of formats with the index of every long value, and then checkLongValueWriteLimit.
func checkWriteLimitAfterCommands(t *testing.T, formats ...string) error {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	for index := range longValueCount {
		for _, format := range formats {
			client.sendCommands(fmt.Sprintf(format, index))
			(<-backend)(replyOK)
			client.expectReplies("OK")
		}
	}
	return checkLongValueWriteLimit(server, client, backend)
}

func TestLongValuesFromMultiKeyWritesLimitWrites(t *testing.T) {
	err := checkWriteLimitAfterCommands(t, "MSET {key%[1]d}:version 1 key%[1]d "+strings.Repeat("v", command.MaxValueBytes))
	knownissue.ExpectFailure(t, func() error { return err })
}

func TestLongValuesLimitWritesAfterShortReplies(t *testing.T) {
	err := checkWriteLimitAfterCommands(t, "SET key%d "+strings.Repeat("v", command.MaxValueBytes), "TTL key%d")
	knownissue.ExpectFailure(t, func() error { return err })
}

func TestLongValueOfTheFirstKeyOfAMultiKeyWriteLimitsWrites(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	for index := range longValueCount {
		key := fmt.Sprintf("key%d", index)
		otherKey := key
		for suffix := 0; order.HashKey([]byte(otherKey)) <= order.HashKey([]byte(key)); suffix++ {
			otherKey = fmt.Sprintf("{%s}%d", key, suffix)
		}
		client.sendCommands(fmt.Sprintf("MSET %s 1 %s %s", otherKey, key, strings.Repeat("v", command.MaxValueBytes)))
		(<-backend)(replyOK)
		client.expectReplies("OK")
	}
	testutil.RequireNoError(t, checkLongValueWriteLimit(server, client, backend))
}
