package server

import (
	"fmt"
	"strings"
	"testing"
)

const disjointKeyCount = 100

// buildDisjointReads returns readCount MGETs of several slots. Read i has the keys i:0, i:1 and so on.
func buildDisjointReads(readCount int) (lines []string) {
	for readIndex := range readCount {
		words := []string{"MGET"}
		for keyIndex := range disjointKeyCount {
			words = append(words, fmt.Sprintf("%d:%d", readIndex, keyIndex))
		}
		lines = append(lines, strings.Join(words, " "))
	}
	return lines
}

func TestDisjointReadsOfSeveralSlotsAreNotCountedAsSplit(t *testing.T) {
	const expectedCount = maxInFlightCount/(1+disjointKeyCount/16) + 1
	backend := newManualBackend()
	server := startServerWithBackend(t, backend)
	client := server.connectClient()
	for range 4 * replyEstimateDecay { // Small replies lift the limit of initialReplyEstimate.
		client.sendCommands("GET a")
		(<-backend)(replyOK)
		client.expectReplies("OK")
	}
	client.sendCommands(buildDisjointReads(expectedCount + 1)...)
	server.waitUntilBlocked(func(*pipeline) bool { return len(backend) >= expectedCount })
	if len(backend) != expectedCount {
		t.Errorf("%d reads are in flight, expected %d", len(backend), expectedCount)
	}
}

func TestCommandThatWouldSplitManyReadsWaitsForThem(t *testing.T) {
	const readCount = maxInFlightCount/(1+disjointKeyCount) + 1
	for name, operationCount := range map[string]int{"EXISTS": 1, "WATCH": readCount} {
		backend := newManualBackend()
		server := startServerWithBackend(t, backend)
		words := []string{name}
		for index := range readCount {
			words = append(words, fmt.Sprint(index, ":0"))
		}
		server.connectClient().sendCommands(append(buildDisjointReads(readCount), strings.Join(words, " "))...)
		server.waitUntilBlocked(func(*pipeline) bool { return len(backend) >= readCount })
		if len(backend) != readCount {
			t.Fatalf("%s: %d operations are in flight, expected %d", name, len(backend), readCount)
		}
		(<-backend)(replyOK)
		waitUntil(t, name+" is submitted", func() bool { return len(backend) == readCount-1+operationCount })
	}
}
