package server

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// startSheddingServer returns a server that sheds its first command on the slot of key.
func startSheddingServer(t *testing.T, key string) *testServer {
	var hasShed atomic.Bool
	backend := newMemoryBackend()
	backend.isRefused = func(slot uint16) bool { return slot == slotmap.GetSlot([]byte(key)) && !hasShed.Swap(true) }
	return startServerWithBackend(t, backend)
}

func (s *testServer) connectLibrary(name string) *testClient {
	client := s.connectClient()
	client.runScript("CLIENT SETINFO LIB-NAME " + name + " => OK")
	return client
}

func TestRefusedWriteStopsLaterWritesOfAResendablePipeline(t *testing.T) {
	for name, formatWrite := range tokenWriteFormats {
		requireStoppedWrite := func(server *testServer, library, refusal string) {
			client := server.connectLibrary(library)
			client.runScript(slices.Concat(formatWrite("held", refusal), formatWrite("sold", refusal),
				[]string{"GET seat => nil", "ONCE id INCR other => 1", "INCR {seat}count => 1"})...)
			client.runScript(slices.Concat(formatWrite("held", "...OK..."), formatWrite("sold", "...OK..."), []string{"GET seat => sold"})...)
		}
		t.Run(name, func(t *testing.T) {
			requireStoppedWrite(startRefusingServer(t, 1), "go-redis(,go1.25)", "NOQUORUM no majority...")
			requireStoppedWrite(startSheddingServer(t, "seat"), "redis-py", "OVERLOADED ...")
			requireStoppedWrite(startRefusingServer(t, 1), "valkey-py", "NOQUORUM no majority...")
			startRefusingServer(t, 1).connectLibrary("GlideJS").runScript(slices.Concat(formatWrite("held", "NOQUORUM ..."), formatWrite("sold", "...OK..."))...)
		})
	}
}

func TestRefusedCartStopsLaterWritesOfEachOfItsSlots(t *testing.T) {
	for refusal, server := range map[string]*testServer{"NOQUORUM ...": startRefusingServer(t, 1), "OVERLOADED ...": startSheddingServer(t, "a")} {
		server.connectLibrary("go-redis").runScript(formatExecCall("TOKEN a first", "INCR a", "INCR b")+" => "+refusal,
			formatExecCall("TOKEN c second", "INCR c", "INCR b")+" => "+refusal, "ONCE third INCR c => "+refusal, "ONCE fourth INCR d => 1")
	}
}

func TestRefusalStopsWriteWhoseRequestIsIncomplete(t *testing.T) {
	client := startRefusingServer(t, 1).connectLibrary("go-redis")
	requests := encodeCommands("ONCE held SET seat held", "ONCE sold SET seat sold")
	client.sendBytes(requests[:len(requests)-1])
	client.expectReplies("NOQUORUM ...")
	client.sendBytes(requests[len(requests)-1:])
	client.expectReplies("NOQUORUM ...")
}

// A full-duplex autopipeline of go-redis always has a request in flight. redis-py sends one pipeline in several writes of whole requests.
func TestRefusalEndsForGoRedisWhileARequestIsInFlight(t *testing.T) {
	for library, expected := range map[string]string{"go-redis": "OK", "redis-py": "NOQUORUM ..."} {
		pendingReads := make(chan func([]byte), 1)
		var hasRefused atomic.Bool
		client := startServerWithBackend(t, backendFunc(func(compiled command.Operation, done func([]byte)) {
			switch {
			case compiled.Kind != command.KindWrite:
				pendingReads <- done
			case hasRefused.Swap(true):
				done(replyOK)
			default:
				done(operation.ReplyNoQuorum.Data)
			}
		})).connectLibrary(library)
		client.sendCommands("ONCE held SET seat held", "GET first")
		finishFirstRead := <-pendingReads
		client.sendCommands("ONCE sold SET seat sold", "GET second")
		(<-pendingReads)(replyOK)
		finishFirstRead(replyOK)
		client.expectReplies("NOQUORUM ...", "OK", expected, "OK")
	}
}

// go-redis flushes a pipeline every 32 KiB, and so between two requests if their size divides that.
func TestRefusalStopsGoRedisWriteAfterAFlushBetweenRequests(t *testing.T) {
	const flushBytes, requestBytes = 32 << 10, 128
	pendingReads := make(chan func([]byte), 1)
	client := startServerWithBackend(t, backendFunc(func(compiled command.Operation, done func([]byte)) {
		switch {
		case compiled.Kind != command.KindWrite:
			pendingReads <- done
		case bytes.Contains(compiled.Payload, []byte("sold")):
			done(replyOK)
		default:
			done(operation.ReplyNoQuorum.Data)
		}
	})).connectLibrary("go-redis")
	var lines []string
	for index := range flushBytes/requestBytes - 1 {
		lines = append(lines, fmt.Sprintf("ONCE held%03d SET seat %075d", index, index))
	}
	firstFlush := encodeCommands(append(lines, "GET "+strings.Repeat("k", 107))...)
	if len(firstFlush) != flushBytes {
		t.Fatalf("the first flush has %d bytes, expected %d", len(firstFlush), flushBytes)
	}
	client.sendBytes(firstFlush)
	finishFirstRead := <-pendingReads
	client.sendCommands("ONCE sold SET seat sold", "GET second")
	(<-pendingReads)(replyOK)
	finishFirstRead(replyOK)
	client.expectReplies(append(slices.Repeat([]string{"NOQUORUM ..."}, len(lines)), "OK")...)
	knownissue.ExpectFailure(t, func() error {
		if reply := client.readReply(); !strings.HasPrefix(reply, "NOQUORUM ") {
			return fmt.Errorf("the write after the flush replied %q; expected the NOQUORUM of its pipeline's earlier writes", reply)
		}
		return nil
	})
}

func TestErrorOfAScriptStopsNoLaterWrite(t *testing.T) {
	startServer(t, newTestOptions()).connectLibrary("go-redis").runScript(
		"ONCE first EVAL return({err='OVERLOADED'..string.char(32)..'application'}) 1 seat => OVERLOADED application", "ONCE second INCR seat => 1")
}
