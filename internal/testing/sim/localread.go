package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// firstLocalReadSeed starts the second half of each range of firstFaultyBootstrapSeed seeds. Most of its epochs are leased.
const firstLocalReadSeed = firstFaultyBootstrapSeed / 2

// intervalLag is the distance of a node's interval from the true time, at its lower end.
const intervalLag = 60 * time.Millisecond

// wallClock is the clock of a node for local reads.
type wallClock struct {
	// offset is within Options.MaxClockError.
	offset time.Duration
	// lacksSetting takes effect at the next start.
	isDoubted, lacksSetting bool
}

func (n *Node) getMaxClockError() time.Duration {
	if n.wallClock.lacksSetting {
		return 0
	}
	return n.cluster.options.MaxClockError
}

func (n *Node) addClockBounds(now replica.Clock) replica.Clock {
	wall := startTimestamp.Add(n.cluster.now + n.wallClock.offset)
	if now.Earliest = wall.Add(-intervalLag); n.getMaxClockError() != 0 && !n.wallClock.isDoubted {
		now.Earliest, now.Latest = wall, wall
	}
	return now
}

// isHidingWrites reports whether rule L7 lets the replica execute writes that no client may see yet.
func (n *Node) isHidingWrites() bool {
	return n.cluster.options.MaxClockError != 0 && n.getClock().Timestamp == 0
}

func hasLocalReads(seed uint64) bool { return seed%firstFaultyBootstrapSeed >= firstLocalReadSeed }

// drawLeases leaves a fifth of the plans unleased.
func (s *scenario) drawLeases(plan replica.Plan) replica.Plan {
	if bound := s.options.MaxClockError; bound != 0 && s.drawBool(0.8) {
		plan.Scheme.Leases = scheme.Leases{
			MaxClockError: bound, VisibilityDelay: drawMilliseconds(s.random, 0, 100, 200, 300), Duration: drawMilliseconds(s.random, 150, 300, 900),
		}
	}
	return plan
}

// startLocalReads moves the wall clocks between the ends of their range, and reads each write at every site as soon as it has executed anywhere.
func (s *scenario) startLocalReads() {
	bound, doubtRate := s.options.MaxClockError, drawElement(s.random, 0, 0, 0.05, 0.2)
	s.repeatAction(drawMilliseconds(s.random, 5, 100), func() {
		s.drawNode().wallClock = wallClock{drawElement(s.random, -bound, bound), s.drawBool(doubtRate), s.drawBool(doubtRate)}
	})
	s.repeatAction(500*time.Millisecond, func() {
		if latest := s.drawNode().GetStatus().Configuration; latest != nil && !latest.Scheme.Leases.IsEnabled() {
			s.requestRandomSwitch()
		}
	})
	lengths := make([]int, s.options.KeyCount)
	s.onFirstExecution = func() {
		for key, list := range s.history.lists {
			if len(list) > lengths[key] && !s.isHealed {
				s.readAtEverySite(Key(key))
			}
			lengths[key] = len(list)
		}
	}
}

func (c *Cluster) readAtEverySite(keys ...Key) {
	for _, n := range c.nodes {
		n.Submit(Command{Keys: keys, IsRead: true})
	}
}

// countRevealedWrites returns how many writes on key a new read must see.
func (h *history) countRevealedWrites(key Key) int {
	count := len(h.lists[key])
	for count > 0 && h.unrevealed[h.lists[key][count-1]] {
		count--
	}
	return count
}

// revealWrite dates the first execution of an unrevealed write, and of those before it on its keys, from now.
func (h *history) revealWrite(write *Operation) {
	if !h.unrevealed[write] {
		return
	}
	delete(h.unrevealed, write)
	for _, key := range slices.Sorted(maps.Keys(write.indexes)) {
		if index := write.indexes[key]; index > 0 {
			h.revealWrite(h.lists[key][index-1])
		}
	}
	h.executionIndexes[write], write.revealEvent = len(h.executionIndexes), h.cluster.countEvent()
}

func (h *history) revealSeenWrites(read *Operation) {
	for index, key := range read.observedKeys {
		if length := read.Lengths[index]; length > 0 {
			h.revealWrite(h.lists[key][length-1])
		}
	}
}

func (h *history) wasRevealedBefore(write, revealed *Operation) bool {
	return !h.unrevealed[write] && h.executionIndexes[write] < h.executionIndexes[revealed]
}

// recheckSnapshots also compares each read with the writes that first executed after its answer.
func (c *Cluster) recheckSnapshots() error {
	for _, operation := range c.history.operations {
		if operation.IsRead && operation.IsAcknowledged() {
			c.history.checkSnapshot(operation)
		}
	}
	return c.err
}
