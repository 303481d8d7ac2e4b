package server

import (
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
)

func TestEachBlockedStreamReaderGetsALaterEntry(t *testing.T) {
	server := startServer(t, newTestOptions())
	writer := server.connectClient()
	writer.runScript("XADD {e}s 1 seat 1 => 1-0", "XGROUP CREATE {e}s mail $ => OK", "XGROUP CREATE {e}s audit $ => OK")
	ahead := server.connectBlockedClient("XREAD BLOCK 0 STREAMS {e}s 2") // It has another cursor, so it delays nobody.
	var readers []*testClient
	for _, line := range []string{
		"XREAD BLOCK 0 STREAMS {e}s $", "XREAD BLOCK 0 STREAMS {e}s $", "XREAD COUNT 1 BLOCK 600000 STREAMS {e}s 1", "XREAD BLOCK 0 STREAMS {e}none {e}s + $",
		"XREADGROUP GROUP mail c BLOCK 0 STREAMS {e}s >", "XREADGROUP GROUP audit c BLOCK 0 STREAMS {e}s >",
	} {
		readers = append(readers, server.connectBlockedClient(line))
	}
	writer.runScript("XADD {e}s 2 seat 2 => 2-0")
	for _, reader := range readers {
		reader.expectReplies("[[{e}s [[2-0 [seat 2]]]]]")
	}
	writer.runScript("XADD {e}s 3 seat 3 => 3-0")
	ahead.expectReplies("[[{e}s [[3-0 [seat 3]]]]]")
}

func TestStreamReadsThatReturnWithoutANewEntry(t *testing.T) {
	startServer(t, newTestOptions()).connectClient().runScript(
		"XREAD STREAMS s $ => nil", "XREAD BLOCK 1 STREAMS s $ => nil", "MULTI => OK", "XREAD BLOCK 0 STREAMS s $ => QUEUED", "EXEC => [nil]",
		"XREADGROUP GROUP g c BLOCK 0 STREAMS s > => NOGROUP ...", "XADD s 1 a 1 => 1-0", "XGROUP CREATE s g $ => OK",
		"XREADGROUP GROUP g c BLOCK 0 STREAMS s 0 => [[s []]]", "ONCE token XREADGROUP GROUP g c BLOCK 0 STREAMS s > => nil",
		"XREAD BLOCK 0 STREAMS {s}2 s $ 0 => [[s [[1-0 [a 1]]]]]", "XBACKLOG STREAMS s s $ 0 => [1-0 0 0-0 1]", "XBACKLOG GROUP g STREAMS s > => [1-0 0]",
		"XREAD BLOCK -1 STREAMS s $ => ERR timeout is negative", "XREAD BLOCK 1 STREAMS a b $ $ => nil", "XREAD BLOCK 0 STREAMS s s $ x => ERR Invalid stream ID...",
		"SET s text => OK", "XREAD BLOCK 0 STREAMS s $ => WRONGTYPE ...", "COMMAND GETKEYS XREAD COUNT 1 STREAMS a b 0 0 => [a b]")
}

func TestEachBatchOfEntriesCausesOneProposalOfAConsumer(t *testing.T) {
	var proposalCount atomic.Int32
	backend := newMemoryBackend()
	server := startServerWithBackend(t, backendFunc(func(operation command.Operation, done func([]byte)) {
		if operation.Kind == command.KindWrite {
			proposalCount.Add(1)
		}
		done(backend.executeOperation(operation))
	}))
	writer := server.connectClient()
	writer.runScript("XGROUP CREATE s g $ MKSTREAM => OK")
	var consumers []*testClient
	for range 4 {
		consumers = append(consumers, server.connectBlockedClient("XREADGROUP GROUP g c COUNT 2 BLOCK 0 STREAMS s >"))
	}
	writer.runScript("MULTI => OK", "XADD s 1 a 1 => QUEUED", "XADD s 2 a 1 => QUEUED", "XADD s 3 a 1 => QUEUED", "EXEC => [1-0 2-0 3-0]")
	consumers[0].expectReplies("[[s ...")
	consumers[1].expectReplies("[[s ...")
	if server.waitForWaiterCount(2); proposalCount.Load() != 8 {
		t.Errorf("proposalCount is %d, expected 8: 2 writes, 4 first attempts and 2 deliveries", proposalCount.Load())
	}
	writer.runScript("DEL s => 1")
	consumers[2].expectReplies("NOGROUP ...")
	consumers[3].expectReplies("NOGROUP ...")
}
