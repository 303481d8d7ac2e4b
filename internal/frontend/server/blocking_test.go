package server

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// connectBlockedClient returns a new client once the first of lines has blocked.
func (s *testServer) connectBlockedClient(lines ...string) *testClient {
	s.t.Helper()
	client, expectedCount := s.connectClient(), s.options.Waiters.GetWaiterCount()+1
	client.sendCommands(lines...)
	s.waitForWaiterCount(expectedCount)
	return client
}

func (s *testServer) waitForWaiterCount(expected int) {
	s.t.Helper()
	waitUntil(s.t, fmt.Sprint("the waiter count is ", expected), func() bool { return s.options.Waiters.GetWaiterCount() == expected })
}

func TestBlockedCommandGetsALaterMember(t *testing.T) {
	for _, c := range []struct{ blocking, write, expected string }{
		{"BLPOP {q}a {q}b 0", "RPUSH {q}b x y => 2", "[{q}b x]"},
		{"BRPOP {q}b {q}b 1000", "RPUSH {q}b x y => 2", "[{q}b y]"},
		{"BLMOVE {q}b {q}a LEFT LEFT 0", "RPUSH {q}b x y => 2", "x"},
		{"BRPOPLPUSH {q}b {q}a 0", "RPUSH {q}b x y => 2", "y"},
		{"BLMPOP 0 2 {q}a {q}b LEFT COUNT 2", "RPUSH {q}b x y z => 3", "[{q}b [x y]]"},
		{"BZPOPMIN {q}b 0", "ZADD {q}b 1 x 2 y => 2", "[{q}b x 1]"},
		{"BZPOPMAX {q}b 0", "ZADD {q}b 1 x 2 y => 2", "[{q}b y 2]"},
		{"BZMPOP 0 1 {q}b MAX", "ZADD {q}b 1 x 2 y => 2", "[{q}b [[y 2]]]"},
	} {
		server := startServer(t, newTestOptions())
		blocked := server.connectBlockedClient(c.blocking, "DEL {q}b")
		server.connectClient().runScript(c.write)
		blocked.expectReplies(c.expected, "1")
	}
}

func TestBlockingCommandsThatReturnWithoutAMember(t *testing.T) {
	startServer(t, newTestOptions()).connectClient().runScript(
		"BLPOP q 0.001 => nil", "MULTI => OK", "BLPOP q 0 => QUEUED", "EXEC => [nil]", "ONCE token BLPOP q 0 => nil",
		"EVAL return(redis.call('BZPOPMIN',KEYS[1],0)) 1 q => nil", "FCALL onetrip_exec 1 q 3 BLPOP 1 0 => [nil]",
		"BLPOP q -1 => ERR timeout is negative", "BLPOP a b 0.001 => nil", "SET q text => OK", "BLPOP q 0 => WRONGTYPE ...")
}

func TestEachMemberCausesOneProposalOfTheOldestWaiter(t *testing.T) {
	var proposalCount atomic.Int32
	backend := newMemoryBackend()
	server := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		if operation.Kind != command.KindStaleRead {
			proposalCount.Add(1)
		}
		done(backend.executeOperation(operation))
	}))
	server.connectBlockedClient("BZPOPMIN q 0") // It awaits another type, so it delays nobody.
	var clients []*testClient
	for range 5 {
		clients = append(clients, server.connectBlockedClient("BLPOP q 0"))
	}
	server.connectClient().runScript("INFO clients => ...blocked_clients:6...", "RPUSH q 0 1 2 => 3")
	for _, client := range clients[:3] {
		client.expectReplies("[q ...]")
	}
	if server.waitForWaiterCount(3); proposalCount.Load() != 10 {
		t.Errorf("proposalCount is %d, expected 10: 6 first attempts, 1 push and 3 pops", proposalCount.Load())
	}
}

func TestDisconnectedWaiterPopsNothing(t *testing.T) {
	server := startServer(t, newTestOptions())
	departed := server.connectBlockedClient("BLPOP q 0")
	socket := server.listConnections()[0].socket
	departed.sendCommands("DEL q")
	testutil.RequireNoError(t, departed.socket.Close())
	waitUntil(t, "the close has arrived", func() bool { return fiber.HasPeerClosed(socket) || server.GetConnectionCount() == 0 })
	client := server.connectClient()
	client.runScript("RPUSH q x => 1")
	waitUntil(t, "the connection has ended", func() bool { return server.GetConnectionCount() == 1 })
	client.runScript("LLEN q => 1")
}

func TestDrainEndsABlockedConnectionWithoutEffect(t *testing.T) {
	backend := newMemoryBackend()
	server := startServerWithBackend(t, backend)
	blocked := server.connectBlockedClient("BLPOP q 0", "SET later 1")
	testutil.RequireNoError(t, server.Drain(t.Context()))
	blocked.expectClosed()
	startServerWithBackend(t, backend).connectClient().runScript("EXISTS later => 0")
}

func TestWaitOutlastsRefusedProbesButNotAnUnknownPop(t *testing.T) {
	var probeCount atomic.Int32
	var lastProbeTime atomic.Pointer[time.Time]
	server := startServerWithBackend(t, backendFunc(func(compiled command.Operation, done func([]byte)) {
		switch {
		case compiled.Kind == command.KindStaleRead && probeCount.Add(1) < 3:
			done(operation.ReplyOverloaded.Data)
		case compiled.Kind == command.KindStaleRead:
			lastProbeTime.Store(new(time.Now()))
			done([]byte(":1\r\n"))
		case probeCount.Load() == 0:
			done([]byte("*-1\r\n"))
		case compiled.Deadline.Before(lastProbeTime.Load().Add(newTestOptions().RequestTimeout)):
			done([]byte("-ERR the wait has shortened the request timeout\r\n"))
		default:
			done(operation.ReplyUnknown.Data)
		}
	}))
	client := server.connectClient()
	client.sendCommands("BLPOP q 0", "SET later 1")
	client.expectReplies("UNKNOWN ...", "UNKNOWN ...")
}

func TestPopOfEmptyKeysInSeveralSlotsProposesNothing(t *testing.T) {
	var writeCount, readCount atomic.Int32
	var areProbesStale atomic.Bool
	backend := newMemoryBackend()
	client := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		switch {
		case operation.Kind == command.KindWrite:
			writeCount.Add(1)
		case operation.Kind == command.KindRead:
			readCount.Add(1)
		case areProbesStale.Load():
			done([]byte(":0\r\n"))
			return
		}
		done(backend.executeOperation(operation))
	})).connectClient()
	expectCounts := func(expectedWrites, expectedReads int32, lines ...string) {
		t.Helper()
		client.runScript(lines...)
		if writes, reads := writeCount.Swap(0), readCount.Swap(0); writes != expectedWrites || reads != expectedReads {
			t.Errorf("%q cause %d writes and %d reads; expected %d and %d", lines, writes, reads, expectedWrites, expectedReads)
		}
	}
	expectCounts(0, 2, "BRPOP a b 0.001 => nil", "BLMOVE a b LEFT LEFT 0.001 => nil")
	expectCounts(2, 0, "RPUSH b x y => 2", "BRPOP a b 0.001 => [b y]")
	areProbesStale.Store(true)
	expectCounts(1, 1, "BRPOP a b 0.001 => [b x]")
	expectCounts(2, 1, "SET a text => OK", "BRPOP a b 0 => WRONGTYPE ...")
}
