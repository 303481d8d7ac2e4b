package router

import (
	"testing"
	"time"
)

func TestKeyCountCoversEachPartitionOfTheSite(t *testing.T) {
	for _, isOnDemand := range []bool{false, true} {
		s := startSimulation(t, isOnDemand)
		requireKeyCount := func(condition string, expected int64) {
			t.Helper()
			s.nodes[0].core.countKeys()
			s.runFor(time.Second)
			if count := s.nodes[0].core.countKeys(); count != expected {
				t.Fatalf("%s, isOnDemand %v: the key count is %d, expected %d", condition, isOnDemand, count, expected)
			}
		}
		s.nodes[0].keyCount, s.nodes[1].keyCount, s.nodes[3].keyCount = 1, 20, 4000
		requireKeyCount("after the start", 21)
		s.nodes[1].keyCount = 300
		requireKeyCount("after a change", 301)
		s.nodes[1].keyCount, s.nodes[1].isServing = 0, false
		requireKeyCount("while an empty replica catches up", 301)
	}
}

// A link that carries requests has no separate heartbeats.
func TestKeyCountArrivesOnABusyLink(t *testing.T) {
	s := startSimulation(t, false)
	for expected := range int64(10) {
		s.nodes[0].keyCount = expected
		for end := s.now + 3*tickInterval; s.now < end; s.runFor(tickInterval / 10) {
			s.submitWrite(1)
		}
		if count := s.nodes[1].core.countKeys(); count != expected {
			t.Fatalf("the key count is %d, expected %d", count, expected)
		}
	}
}
