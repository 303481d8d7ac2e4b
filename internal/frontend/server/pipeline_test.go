package server

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var largeReply = resp.AppendBulk(nil, make([]byte, rowformat.MaxValueBytes))

// waitUntilBlocked waits until the pipeline of the first connection is at a limit.
func (s *testServer) waitUntilBlocked(hasSettledLocked func(*pipeline) bool) {
	s.t.Helper()
	waitUntil(s.t, "the connection is at a limit", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		client := s.connections[1]
		if client == nil {
			return false
		}
		client.pipeline.mutex.Lock()
		defer client.pipeline.mutex.Unlock()
		return (!client.pipeline.canSubmitLocked() || !client.pipeline.hasReplyMemoryLocked()) && hasSettledLocked(client.pipeline)
	})
}

func TestPipelineIsConcurrentBoundedAndOrdered(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	client.sendCommands(slices.Repeat([]string{"INCR a"}, maxInFlightCount+1)...)
	callbacks := make([]func([]byte), maxInFlightCount)
	for index := range callbacks {
		callbacks[index] = <-backend
	}
	server.connectClient().runScript("PING => PONG")
	if len(backend) != 0 {
		t.Fatalf("more than %d operations are in flight", maxInFlightCount)
	}
	for _, index := range rand.Perm(len(callbacks)) {
		go callbacks[index](resp.AppendInteger(nil, int64(index)))
	}
	(<-backend)(resp.AppendInteger(nil, maxInFlightCount))
	for index := range maxInFlightCount + 1 {
		client.expectReplies(strconv.Itoa(index))
	}
}

func TestCostOfWritesInFlightIsBounded(t *testing.T) {
	const keyCount, expectedCount = 64, maxWriteCost / 64
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	words := []string{"MSET"}
	for index := range keyCount {
		words = append(words, fmt.Sprint("{a}", index), "v")
	}
	server.connectClient().sendCommands(slices.Repeat([]string{strings.Join(words, " ")}, expectedCount+1)...)
	server.waitUntilBlocked(func(p *pipeline) bool { return p.inFlightCount == len(backend) })
	if len(backend) != expectedCount {
		t.Fatalf("%d writes are in flight, expected %d", len(backend), expectedCount)
	}
	(<-backend)(replyOK)
	waitUntil(t, "the last write is submitted", func() bool { return len(backend) == expectedCount })
}

func TestClientMayWriteALongPipelineBeforeReading(t *testing.T) {
	const commandCount = 100_000
	client := startServer(t, newTestOptions()).connectClient()
	key, value := strings.Repeat("k", 200), strings.Repeat("v", 512)
	client.runScript("SET " + key + " " + value + " => OK")
	client.sendBytes(bytes.Repeat(encodeCommands("GET "+key), commandCount))
	for range commandCount {
		client.expectReplies(value)
	}
}

func TestClientThatDoesNotReadIsBounded(t *testing.T) {
	const commandCount = 300
	var submittedCount atomic.Int64
	server := startServerWithBackend(t, backendFunc(func(_ command.Operation, done func([]byte)) {
		submittedCount.Add(1)
		done(largeReply)
	}))
	client := server.connectClient()
	client.sendCommands(slices.Repeat([]string{"GET a"}, commandCount)...)
	server.waitUntilBlocked(func(*pipeline) bool { return true })
	server.connectClient().runScript("PING => PONG")
	if count := submittedCount.Load(); count > 2*maxBufferedBytes/rowformat.MaxValueBytes {
		t.Errorf("%d reads of 1 MiB were submitted for a client that reads nothing", count)
	}
	for range commandCount {
		if reply, err := client.replies.ReadEncoded(); err != nil || !bytes.Equal(reply, largeReply) {
			t.Fatalf("read %.100q with error %v, expected the value", reply, err)
		}
	}
}

func TestPredictedReplySizeLimitsReadsInFlight(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	server.connectClient().sendCommands(slices.Repeat([]string{"GET a"}, 1000)...)
	server.waitUntilBlocked(func(p *pipeline) bool { return p.inFlightCount == len(backend) })
	if len(backend) != 256 {
		t.Errorf("%d reads are in flight, expected 256", len(backend))
	}
}

func TestMispredictedRepliesAreDiscarded(t *testing.T) {
	for name, test := range map[string]struct{ otherCount, expectedCount int }{
		"connection limit": {0, discardThresholdBytes >> 20},
		"node limit":       {100, 1},
	} {
		t.Run(name, func(t *testing.T) {
			budget := &memoryBudget{limitBytes: defaultMaxClientBytes}
			for range test.otherCount {
				newPipeline(budget).setBufferedBytesLocked(6 << 20)
			}
			queue := newPipeline(budget)
			for index := range test.expectedCount + 2 {
				r := newRequest(queue, resp.RESP2)
				r.isRead = index%2 == 0
				queue.appendPending(r, 1, 0)
				r.done(largeReply)
				expected := replyWriteDiscarded
				if index < test.expectedCount {
					expected = largeReply
				} else if r.isRead {
					expected = replyReadDiscarded
				}
				if !bytes.Equal(r.reply, expected) {
					t.Fatalf("reply %d is %.20q, expected %.20q", index, r.reply, expected)
				}
			}
		})
	}
}

func TestWriteTimeoutDisconnects(t *testing.T) {
	options := newTestOptions()
	options.WriteTimeout = 50 * time.Millisecond
	options.Backend = backendFunc(func(_ command.Operation, done func([]byte)) { done(largeReply) })
	server := startServer(t, options)
	client := server.connectClient()
	client.runScript("PING => PONG")
	client.sendCommands(slices.Repeat([]string{"GET a"}, 200)...)
	waitUntil(t, "the connection is closed", func() bool { return server.GetConnectionCount() == 0 })
}

func TestHalfClosedClientGetsItsReplies(t *testing.T) {
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	client.sendCommands("SET a 1", "PING")
	if err := client.socket.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	(<-backend)(replyOK)
	client.expectReplies("OK", "PONG")
	client.expectClosed()
}

func TestCloseDoesNotWaitForTheBackend(t *testing.T) {
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	client.sendCommands("WATCH a", "MULTI", "EXEC")
	done := <-backend
	if err := server.Close(); err != nil {
		t.Fatal(err)
	}
	done(largeReply)
	client.expectClosed()
}

func TestConnectionLimit(t *testing.T) {
	options := newTestOptions()
	options.MaxConnectionCount = 1
	server := startServer(t, options)
	first := server.connectClient()
	first.runScript("PING => PONG")
	server.connectClient().expectReplies("ERR max number of clients reached: the limit is 1")
	first.runScript("PING => PONG")
}

// measureIdleBytes returns the heap and stack bytes of a connection that has been busy and is now
// idle, its client's end included.
func measureIdleBytes(t testing.TB, connectionCount int) int {
	measureBytes := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the pools.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapInuse + statistics.StackInuse)
	}
	server := startServer(t, newTestOptions())
	script := []string{"HELLO 3 => ...", fmt.Sprintf("SET a %070000d => OK", 0), "STRLEN a => 70000"}
	bytesBefore := measureBytes()
	for range connectionCount {
		server.connectClient().runScript(script...)
	}
	return (measureBytes() - bytesBefore) / connectionCount
}

func TestIdleConnectionUsesLessThan64KiB(t *testing.T) {
	if byteCount := measureIdleBytes(t, 300); byteCount >= 64<<10 {
		t.Errorf("an idle connection uses %d bytes", byteCount)
	}
}

func TestStoredLengthsLimitOperationsInFlight(t *testing.T) {
	lengths := &rowformat.LengthTable{}
	for index := range 100 {
		command.VisitStorageKeys(command.CompileWatch(fmt.Append(nil, "{k}", index)).Payload, func(storageKey []byte) {
			lengths.RecordRow(string(storageKey), rowformat.MaxValueBytes)
		})
	}
	for template, expectedCount := range map[string]int{
		"EXPIRE {k}# 10": 9, "EXISTS {k}#": 8, "ONCE # GETEX {k}0": 7, "STALEGET {k}# {k}97 {k}98 {k}99": 8,
		"MGET {k}# {k}# {k}# {k}#": 8, "SET {k}0 10": maxInFlightCount, "SET short# 10": maxInFlightCount,
	} {
		backend, options := newManualBackend(), newTestOptions()
		options.Backend, options.StoredLengths = backend, lengths
		server, lines := startServer(t, options), make([]string, expectedCount+1)
		for index := range lines {
			lines[index] = strings.ReplaceAll(template, "#", strconv.Itoa(index))
		}
		server.connectClient().sendCommands(lines...)
		server.waitUntilBlocked(func(p *pipeline) bool { return p.inFlightCount == len(backend) })
		if len(backend) != expectedCount {
			t.Errorf("%s: %d operations are in flight, expected %d", template, len(backend), expectedCount)
		}
	}
}
