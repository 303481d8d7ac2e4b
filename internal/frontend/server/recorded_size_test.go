package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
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
	err := checkWriteLimitAfterCommands(t, "MSET {key%[1]d}:version 1 key%[1]d "+strings.Repeat("v", rowformat.MaxValueBytes))
	testutil.RequireNoError(t, err)
}

func TestLongValuesLimitWritesAfterShortReplies(t *testing.T) {
	err := checkWriteLimitAfterCommands(t, "SET key%d "+strings.Repeat("v", rowformat.MaxValueBytes), "TTL key%d")
	testutil.RequireNoError(t, err)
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
		client.sendCommands(fmt.Sprintf("MSET %s 1 %s %s", otherKey, key, strings.Repeat("v", rowformat.MaxValueBytes)))
		(<-backend)(replyOK)
		client.expectReplies("OK")
	}
	testutil.RequireNoError(t, checkLongValueWriteLimit(server, client, backend))
}

func TestOnlyAReturnedValueLowersTheRecordedSize(t *testing.T) {
	longWrite := "SET a " + strings.Repeat("v", rowformat.MaxValueBytes)
	for _, test := range []struct {
		name      string
		lines     []string
		readReply []byte
		isLowered bool
	}{
		{"GET", []string{longWrite, "GET a"}, []byte("$1\r\n1\r\n"), true},
		{"EXISTS", []string{longWrite, "EXISTS a"}, []byte(":1\r\n"), false},
		{"refused GET", []string{longWrite, "GET a"}, router.ReplyOverloaded.Data, false},
		{"GET before the write", []string{"GET a", longWrite}, []byte("$-1\r\n"), false},
	} {
		t.Run(test.name, func(t *testing.T) {
			backend := newManualBackend()
			server := startServerWithBackend(t, backend)
			client := server.connectClient()
			client.sendCommands(test.lines...)
			first, second := testutil.ReceiveValue(t, backend), testutil.ReceiveValue(t, backend)
			first(test.readReply) // The server ignores the content of a write's reply.
			second(test.readReply)
			client.expectReplies(slices.Repeat([]string{"..."}, len(test.lines))...)
			if size := server.replySizes.getSize(order.HashKey([]byte("a"))); (size < rowformat.MaxValueBytes) != test.isLowered {
				t.Errorf("the recorded size is %d, expected isLowered to be %v", size, test.isLowered)
			}
		})
	}
}

func TestRecordedSizeDoesNotLimitMetadataReadsOfOneKey(t *testing.T) {
	const readCount = maxInFlightBytes / initialReplyEstimate / 2
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("SET a " + strings.Repeat("v", rowformat.MaxValueBytes))
	client.sendCommands(slices.Repeat([]string{"TTL a"}, readCount)...)
	waitUntil(t, "every TTL is in flight", func() bool { return len(backend) == 1+readCount })
}

func TestMultiKeyWriteRecordsOnlyItsLongValuesUnderTheirKeys(t *testing.T) {
	const keyCount = 10
	server := startServer(t, newTestOptions())
	lines := []string{"MULTI"}
	for index := range keyCount {
		lines = append(lines, fmt.Sprintf("SET {s}short%d %s", index, strings.Repeat("v", minRecordedBytes-1)),
			fmt.Sprintf("APPEND {s}long%d %s", index, strings.Repeat("v", minRecordedBytes)))
	}
	client := server.connectClient()
	client.sendCommands(append(lines, "EXEC")...)
	client.expectReplies(slices.Repeat([]string{"..."}, len(lines)+1)...)
	countRecordedKeys := func(prefix string) (count int) {
		for index := range keyCount {
			count += min(server.replySizes.getSize(order.HashKey(fmt.Appendf(nil, "{s}%s%d", prefix, index))), 1)
		}
		return count
	}
	// The key with the lowest hash has the size of the whole write.
	if shortCount, longCount := countRecordedKeys("short"), countRecordedKeys("long"); shortCount > 1 || longCount != keyCount {
		t.Errorf("%d short and %d long keys have a size, expected at most 1 and %d", shortCount, longCount, keyCount)
	}
}

func TestRecordedSizesLimitWritesWithTokens(t *testing.T) {
	const expectedCount = maxInFlightBytes / rowformat.MaxValueBytes
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	var lines []string
	for index := range longValueCount {
		server.replySizes.recordSize(order.HashKey(fmt.Appendf(nil, "key%d", index)), rowformat.MaxValueBytes)
		lines = append(lines, fmt.Sprintf("ONCE token%[1]d APPEND key%[1]d x", index))
	}
	client, requests := server.connectClient(), encodeCommands(append(lines, slices.Repeat([]string{"DECR counter"}, maxInFlightCount)...)...)
	go func() { _, _ = client.socket.Write(requests) }() // After a failure, waitUntilBlocked times out.
	server.waitUntilBlocked(func(p *pipeline) bool { return len(backend) == p.inFlightCount })
	if len(backend) > expectedCount {
		t.Errorf("%d writes are in flight, expected at most %d", len(backend), expectedCount)
	}
}

func TestDeletedLongValueLosesItsRecordedSize(t *testing.T) {
	server := startServer(t, newTestOptions())
	client := server.connectClient()
	client.sendCommands("SET a " + strings.Repeat("v", rowformat.MaxValueBytes))
	client.expectReplies("OK")
	client.runScript("DEL a => 1", "EXISTS a => 0")
	knownissue.ExpectFailure(t, func() error {
		if size := server.replySizes.getSize(order.HashKey([]byte("a"))); size >= minRecordedBytes {
			return fmt.Errorf("each write of the deleted key is charged %d bytes, expected less than %d", size, minRecordedBytes)
		}
		return nil
	})
}

func TestEachCopyOfALongValueIsCharged(t *testing.T) {
	lengths := new(rowformat.LengthTable)
	lengths.RecordRow(string(rowformat.AppendRecordKey(nil, []byte("a"), order.HashKey([]byte("a")))), rowformat.MaxValueBytes)
	arguments := bytes.Fields([]byte("SETRANGE a 0 x"))
	single, err := command.Compile(arguments, command.Options{})
	testutil.RequireNoError(t, err)
	transaction := command.NewTransaction(command.Options{})
	testutil.RequireNoError(t, transaction.AddCommand(command.Lookup(arguments[0]), arguments))
	queued, err := transaction.Compile(nil)
	testutil.RequireNoError(t, err)
	for name, operation := range map[string]command.Operation{"command": single, "transaction": queued} {
		var p pipeline
		for index := range 3 {
			var r request
			if p.chargeStoredValues(&r, &operation, lengths); r.inFlightBytes < rowformat.MaxValueBytes {
				t.Errorf("%s %d is charged %d bytes, expected at least %d", name, index, r.inFlightBytes, rowformat.MaxValueBytes)
			}
		}
	}
}
