package clock

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var sequenceCount = flag.Uint64("sequences", 100, "the number of seeds of TestClusterTimeDoesNotJumpAheadUnderRandomReboots")

const (
	majorityCount = siteCount/2 + 1
	checkInterval = 20 * time.Millisecond
	faultInterval = 5 * time.Second
)

// faultSequence applies faults to any number of sites at once.
type faultSequence struct {
	*simulation
	stores [siteCount]memoryStore
	// minLatest has, for each check so far, the lowest error of any upper end until then.
	minLatest []time.Duration
	// isRebooted is set from a power loss until the node has a holdover that is not ahead.
	isRebooted [siteCount]bool
	// isExcluded is set once a majority could not tell its clocks' step from an outage.
	isExcluded bool
}

func (s *simulation) getError(time order.Timestamp) time.Duration {
	return time.Sub(initialWall.Add(s.now))
}

// resemblesOutage reports whether f+1 nodes on one side of the cut have rebooted with clocks that are ahead, as after a long outage.
func (s *faultSequence) resemblesOutage(isCutOff bool, clusterError time.Duration) bool {
	var aheadCount int
	for _, id := range s.listRunningNodes() {
		if s.nodes[id].isCutOff != isCutOff {
			continue
		}
		switch lead := s.getError(s.readClocks(id).wall) - clusterError; {
		case !s.isRebooted[id]:
		case lead > MaxFollowedStep:
			aheadCount++
		case s.nodes[id].interval.holdover.isKnown:
			s.isRebooted[id] = false
		}
	}
	return aheadCount >= majorityCount
}

// checkFor fails if a lower end passes an earlier upper end by more than the elapsed time and a followed step, which would end a hold early.
func (s *faultSequence) checkFor(duration time.Duration) {
	const holdCheckCount = int(time.Second / checkInterval) // the shortest hold
	for range duration / checkInterval {
		minLatest := s.minLatest[len(s.minLatest)-1]
		s.isExcluded = s.isExcluded || s.resemblesOutage(false, minLatest) || s.resemblesOutage(true, minLatest)
		s.runFor(checkInterval)
		limit := s.minLatest[max(len(s.minLatest)-holdCheckCount, 0)] + MaxFollowedStep + 2*closedMargin
		for _, id := range s.listRunningNodes() {
			interval := s.nodes[id].readInterval(s.readClocks(id))
			if interval.Latest != 0 {
				minLatest = min(minLatest, s.getError(interval.Latest))
			}
			if lead := s.getError(interval.Earliest); lead > limit && !s.isExcluded && !s.isIsolated(id, limit) {
				s.logNodes()
				s.t.Fatalf("at %v the lower end of node %d is %v after the true time; expected at most %v", s.now, id, lead, limit)
			}
		}
		s.minLatest = append(s.minLatest, minLatest)
	}
}

// isIsolated reports whether a node's samples from its side of the cut lack both a majority, and a peer with a holdover before limit.
func (s *faultSequence) isIsolated(id config.NodeID, limit time.Duration) bool {
	node, now, sampledCount := &s.nodes[id], s.readClocks(id), 1
	for _, peer := range node.selectPeers(now) {
		if peer == nil || len(peer.wallSamples) == 0 || s.nodes[peer.id].isCutOff != node.isCutOff {
			continue
		}
		if newest := peer.wallSamples.getNewest(); newest.hasHoldover && s.getError(order.Timestamp(now.monotonic+newest.bounds.high)) < limit {
			return false
		}
		sampledCount++
	}
	return sampledCount < majorityCount
}

func (s *faultSequence) logNodes() {
	for _, id := range s.listRunningNodes() {
		node, now := &s.nodes[id], s.readClocks(id)
		current := node.interval.current.shiftBy(s.getError(order.Timestamp(now.monotonic)))
		s.t.Logf("node %d: skew %v, clock %.0f s, interval %.0f to %.0f s, hasLatest %v, holdover %v", id, node.wallSkew, s.getError(now.wall).Seconds(),
			current.low.Seconds(), current.high.Seconds(), node.interval.hasLatest, node.interval.holdover.isKnown)
	}
}

func (s *faultSequence) applyFault(kind string, id config.NodeID, skew time.Duration) {
	node := &s.nodes[id]
	switch isRunning := node.estimator != nil; {
	case kind == "step":
		if node.wallSkew = skew; skew == -2*largeSkew {
			node.wallSkew += time.Duration(id) * 3 * time.Second
		}
	case kind == "power-off":
		if isRunning {
			node.storedBound = node.storedBound.Add(-time.Duration(s.random.IntN(int(boundSaveInterval/time.Second))) * time.Second)
		}
		s.stopNodes(id)
		s.stores[id], s.isRebooted[id] = memoryStore{}, true
	case kind == "kill" && isRunning:
		node.interval.saveHoldover(&s.stores[id], s.readClocks(id), bounds{s.now, s.now})
		s.stopNodes(id)
	case kind == "start" && !isRunning:
		s.startNodes(id)
	case kind == "cut", kind == "heal":
		node.isCutOff = kind == "cut"
	}
}

// attemptAcceptance has no effect unless a majority report wall clocks that agree.
func (s *faultSequence) attemptAcceptance() {
	var reports []StepReport
	var reporters []config.NodeID
	for _, id := range s.listRunningNodes() {
		if report := s.nodes[id].reportStep(s.readClocks(id)); report.WallTime != 0 {
			reports, reporters = append(reports, report), append(reporters, id)
		}
	}
	if len(reports) < majorityCount {
		return
	}
	if acceptance, _, err := PlanAcceptance(reports, nil, 0); err == nil {
		for _, id := range reporters {
			s.nodes[id].adoptAcceptance(acceptance, s.readSystemClocks(id))
		}
	}
}

// runFaults applies eight faults. The first have initialKinds, each at a majority.
func (s *faultSequence) runFaults(initialKinds []string) {
	kinds := []string{"step", "step", "power-off", "kill", "start", "start", "cut", "heal", "accept"}
	skews := []time.Duration{0, largeSkew, -largeSkew, -largeSkew, -2 * largeSkew, -20 * time.Second}
	for round := range 8 {
		ids, kind := s.random.Perm(siteCount)[s.random.IntN(siteCount):], kinds[s.random.IntN(len(kinds))]
		if round < len(initialKinds) {
			ids, kind = s.random.Perm(siteCount)[s.random.IntN(majorityCount):], initialKinds[round]
		}
		skew := skews[s.random.IntN(len(skews))]
		switch kind {
		case "heal":
			ids = []int{0, 1, 2, 3, 4, 5, 6}
		case "accept":
			s.attemptAcceptance()
		}
		s.t.Logf("at %v: %s %v %v", s.now.Round(time.Second), kind, ids, skew)
		for _, id := range ids {
			s.applyFault(kind, config.NodeID(id), skew)
		}
		s.checkFor(faultInterval)
	}
}

func runFaultSequence(t *testing.T, seed uint64) {
	s := &faultSequence{simulation: newRunningSimulation(t), minLatest: []time.Duration{0}}
	s.isMajorityWrong, s.random = true, rand.New(rand.NewPCG(seed, 0))
	s.prepareNode = func(id config.NodeID) {
		s.nodes[id].interval.loadHoldover(&s.stores[id], s.readClocks(id), bounds{s.now, s.now})
	}
	s.checkFor(time.Second)
	s.runFaults([][]string{nil, {"power-off", "step", "start"}}[seed%2])
	for _, id := range allNodes {
		s.applyFault("heal", id, 0)
		s.applyFault("start", id, 0)
	}
	s.checkFor(faultInterval)
	s.setWallSkews()
	s.checkFor(faultInterval)
	s.logNodes()
	s.acceptTime()
	s.checkFor(time.Second)
	s.expectUnixTime()
	t.Log("isExcluded:", s.isExcluded)
}

// Only resemblesOutage and isIsolated exclude a lower end from the check. Every sequence must end at the true time after an acceptance.
func TestClusterTimeDoesNotJumpAheadUnderRandomReboots(t *testing.T) {
	testutil.SkipIfShort(t)
	seeds := []uint64{122, 173, 261, 262, 349, 370, 395, 567, 585, 667, 725, 805, 1121, 1141, 1203, 1555, 1603, 1613, 1712, 1823, 1904} // regressions
	for seed := range *sequenceCount {
		seeds = append(seeds, seed)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runFaultSequence(t, seed)
		})
	}
}
