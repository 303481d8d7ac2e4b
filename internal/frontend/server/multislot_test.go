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

func TestReadsOfSeveralSlotsCountByTheirKeys(t *testing.T) {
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
