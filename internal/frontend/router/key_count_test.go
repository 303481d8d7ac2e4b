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
			if count, isKnown := s.nodes[0].core.countKeys(); !isKnown || count != expected {
				t.Fatalf("%s, isOnDemand %v: the key count is %d with isKnown %v, expected %d", condition, isOnDemand, count, isKnown, expected)
			}
		}
		s.nodes[0].keyCount, s.nodes[1].keyCount, s.nodes[3].keyCount = 1, 20, 4000
		requireKeyCount("after the start", 21)
		s.nodes[1].keyCount = 300
		requireKeyCount("after a change", 301)
		s.nodes[1].keyCount, s.nodes[1].isServing = 0, false
		for _, condition := range []string{"while an empty replica catches up", "after a restart"} {
			s.runFor(time.Second)
			if count, isKnown := s.nodes[0].core.countKeys(); isKnown {
				t.Fatalf("%s, isOnDemand %v: the key count is %d, expected none", condition, isOnDemand, count)
			}
			s.killNode(s.nodes[0])
			s.startNode(s.nodes[0])
		}
		s.nodes[1].keyCount, s.nodes[1].isServing = 400, true
		requireKeyCount("after the catch-up", 401)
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
		if count, isKnown := s.nodes[1].core.countKeys(); !isKnown || count != expected {
			t.Fatalf("the key count is %d with isKnown %v, expected %d", count, isKnown, expected)
		}
	}
}
