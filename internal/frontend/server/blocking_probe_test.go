package server

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestProbesOfOneWaiterRunConcurrently(t *testing.T) {
	backend, probes := newMemoryBackend(), newManualBackend()
	server := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		if operation.Kind == command.KindStaleRead {
			probes <- done
		} else {
			done(backend.executeOperation(operation))
		}
	}))
	server.connectBlockedClient(formatWideRead(maxProbeBatchSize))
	for range maxProbeBatchSize {
		testutil.ReceiveValue(t, probes)
	}
}

// The site's other node has the slot of "b".
func TestProbesOfRemoteKeysShareARate(t *testing.T) {
	const otherKeyCount = 15_000
	server := startServer(t, newTestOptions())
	blocked := server.connectBlockedClient("BLPOP b {b}2 a 0")
	waitUntil(t, "two keys are polled", func() bool { return server.polledKeyCount.Load() == 2 })
	server.connectClient().runScript("RPUSH b x => 1")
	blocked.expectReplies("[b x]")
	waitUntil(t, "no key is polled", func() bool { return server.polledKeyCount.Load() == 0 })

	if interval := computeProbeInterval(t, server, otherKeyCount); interval < 750*time.Millisecond {
		t.Errorf("beside %d polled keys, the interval is %v, expected at least 750ms", otherKeyCount, interval)
	}
}

// computeProbeInterval returns the time between the probes of a remote key while server polls otherKeyCount other keys.
func computeProbeInterval(t *testing.T, server *testServer, otherKeyCount int64) time.Duration {
	t.Helper()
	arguments := bytes.Fields([]byte("BLPOP b 0"))
	wait, err := command.CompileWait(command.Lookup(arguments[0]), arguments)
	testutil.RequireNoError(t, err)
	waiter := (&connection{server: server.Server, pipeline: newPipeline(&server.memory)}).startWait(wait, time.Now())
	server.polledKeyCount.Add(otherKeyCount)
	_, interval := waiter.probeKeys()
	return interval
}

// No message announces a push at another node, so the interval of the probes is the delay of a push that just follows one.
func TestPushToOneOfManyRemoteKeysIsNoticedWithin50Milliseconds(t *testing.T) {
	checkInterval := func(keyCount int64) error {
		const maxInterval = 50 * time.Millisecond
		if interval := computeProbeInterval(t, startServer(t, newTestOptions()), keyCount-1); interval > maxInterval {
			return fmt.Errorf("each of %d awaited remote keys is probed every %v, expected at most %v", keyCount, interval, maxInterval)
		}
		return nil
	}
	testutil.RequireNoError(t, checkInterval(1000))
	knownissue.ExpectFailure(t, func() error { return checkInterval(2000) })
}

func TestWaitKnowsHowManyMembersItMayTake(t *testing.T) {
	for line, expected := range map[string]int{
		"BLPOP a 5 7": 1, "BLMPOP 0 2 a b LEFT": 1, "BLMPOP 0 2 a b LEFT COUNT 10": 10, "BZMPOP 0 1 a MIN COUNT 3": 3,
		"XREAD COUNT 4 BLOCK 0 STREAMS s 0": 0, "XREADGROUP GROUP g c COUNT 4 BLOCK 0 STREAMS s >": 4,
	} {
		arguments := bytes.Fields([]byte(line))
		if wait, err := command.CompileWait(command.Lookup(arguments[0]), arguments); wait.MaxTakenCount != expected {
			t.Errorf("%s has MaxTakenCount %d and the error %v, expected %d", line, wait.MaxTakenCount, err, expected)
		}
	}
}

// The first waiter's probe is never answered, so only the second one's own can show it the entry.
func TestWaiterOfARemoteKeyDoesNotTimeOutAfterItsData(t *testing.T) {
	backend, withheldProbes := newMemoryBackend(), newManualBackend()
	addition, err := command.Compile(bytes.Fields([]byte("XADD b 1 seat 12")), command.Options{})
	testutil.RequireNoError(t, err)
	var probeCount atomic.Int32
	server := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		switch {
		case operation.Kind != command.KindStaleRead:
			done(backend.executeOperation(operation))
		case probeCount.Add(1) == 1:
			withheldProbes <- done
		default: // The entry precedes the answer, however slow the test is.
			backend.executeOperation(addition)
			done(backend.executeOperation(operation))
		}
	}))
	first := server.connectBlockedClient("XREAD BLOCK 0 STREAMS b $")
	answerProbe := testutil.ReceiveValue(t, withheldProbes)
	server.connectClient().runScript("XREAD BLOCK 20 STREAMS b $ => [[b [[1-0 [seat 12]]]]]")
	answerProbe([]byte("*0\r\n"))
	first.expectReplies("[[b [[1-0 [seat 12]]]]]")
}
