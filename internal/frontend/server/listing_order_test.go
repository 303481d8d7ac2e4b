package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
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

// The slot of {b} is 3300, that of {c} 7365, and that of {a} 15495. The test decides when each operation takes effect.
func TestLateListingsAreConfinedOrRefused(t *testing.T) {
	const scanFromB, refusal = "SCAN 14173392076800", "OVERLOADED ...a connection of their own" // The cursor is 3300 << 32.
	memory, started, options := newMemoryBackend(), make(chan func(), 16), newTestOptions()
	options.MaxOrderWait = time.Nanosecond
	options.Backend = backendFunc(func(operation command.Operation, done func(reply []byte)) {
		if operation.Kind == command.KindPartitionRead {
			parts, _, _ := command.SplitRead(operation, slotmap.DivideEvenly([]slotmap.PartitionID{0}))
			operation = parts[0]
		}
		started <- func() { done(memory.executeOperation(operation)) }
	})
	client := startServer(t, options).connectClient()
	client.sendCommands("MSET {b} 1 {c} 1", "DBSIZE", "SET {a} 1", scanFromB, "KEYS {c}*", "DBSIZE", "KEYS *", "KEYS {a}*", "DEL {a} {b}", scanFromB, "STRLEN {c}")
	(<-started)()
	(<-started)()
	runSet, runScan, runKeys := <-started, <-started, <-started
	select {
	case <-started:
		t.Fatal("an operation has started beside a listing or a write of its slot")
	case <-time.After(50 * time.Millisecond):
	}
	runScan()
	runDelete, runLength := <-started, <-started
	for _, runOperation := range []func(){runKeys, runSet, runDelete, runLength} {
		runOperation()
	}
	client.expectReplies("OK", "2", "OK", "[14177687044096 [{b}]]", "[{c}]", refusal, refusal, refusal, "2", refusal, "1")
}

func TestOrderWaitCountsOnlyForInputThatArrivedBeforeItsEnd(t *testing.T) {
	var tracker arrivalTracker
	tracker.recordOrderWait(time.Unix(10, 0), time.Unix(13, 0))
	for _, step := range []struct{ arrivalSeconds, expectedSeconds int64 }{{9, 3}, {12, 1}, {14, 0}} {
		if tracker.startBacklog(time.Unix(step.arrivalSeconds, 0)); tracker.orderWait != time.Duration(step.expectedSeconds)*time.Second {
			t.Errorf("orderWait is %v for input of second %d, expected %d s", tracker.orderWait, step.arrivalSeconds, step.expectedSeconds)
		}
	}
}
