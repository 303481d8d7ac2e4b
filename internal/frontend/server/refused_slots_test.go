package server

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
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

func TestErrorOfAScriptStopsNoLaterWrite(t *testing.T) {
	startServer(t, newTestOptions()).connectLibrary("go-redis").runScript(
		"ONCE first EVAL return({err='OVERLOADED'..string.char(32)..'application'}) 1 seat => OVERLOADED application", "ONCE second INCR seat => 1")
}
