package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

func TestBusyFallbackRouteUsesOnlyTheNearestSite(t *testing.T) {
	const writeCount, nearestNode = 2000, 5
	s := newSimulation(t)
	s.nodes[1].isServing = false
	s.runFor(300 * time.Millisecond)
	var writes []*call
	for session := range uint64(writeCount) {
		writes = append(writes, s.submitOperation(s.nodes[0], session, command.KindWrite, 1))
	}
	s.runFor(time.Second)
	for index, write := range writes {
		if !write.isSuccessful() {
			t.Fatalf("write %d got %q", index, write.reply)
		}
		if write.replicas[0] != nearestNode {
			t.Fatalf("write %d reached node %d, expected %d", index, write.replicas[0], nearestNode)
		}
	}
}
