package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

func TestListingsAndWritesOfAPipelineAreNeverInFlightTogether(t *testing.T) {
	var inFlightCounts [command.KindPartitionRead + 1]atomic.Int32
	backend := backendFunc(func(operation command.Operation, done func(reply []byte)) {
		inFlightCounts[operation.Kind].Add(1)
		if inFlightCounts[command.KindWrite].Load() > 0 && inFlightCounts[command.KindPartitionRead].Load() > 0 {
			t.Errorf("an operation of kind %d has started beside one of the other kind", operation.Kind)
		}
		time.AfterFunc(10*time.Millisecond, func() {
			inFlightCounts[operation.Kind].Add(-1)
			done([]byte(":1\r\n"))
		})
	})
	client := startServerWithBackend(t, backend).connectClient()
	for _, listing := range []string{"DBSIZE", "KEYS *", "SCAN 0"} {
		client.sendCommands("INCR a", "INCR b", listing, "STRLEN a", listing, "DEL a", listing, "DEL b")
		client.expectReplies("1", "1", "1", "1", "1", "1", "1", "1")
	}
}

func TestListingsAndReadsOfAPipelineRunConcurrently(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("STRLEN a", "DBSIZE", "DBSIZE", "STRLEN b")
	for _, done := range []func([]byte){<-backend, <-backend, <-backend, <-backend} {
		done([]byte(":1\r\n"))
	}
	client.expectReplies("1", "1", "1", "1")
}
