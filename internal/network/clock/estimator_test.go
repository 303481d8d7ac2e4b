package clock

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	siteCount     = 7
	simulatedStep = time.Millisecond
	initialWall   = order.Timestamp(1_800_000_000 * time.Second)
)

type simulatedNode struct {
	*estimator    // nil while the node is down
	startTime     time.Duration
	wallSkew      time.Duration
	suspendedTime time.Duration
	// totalSlew is what a time daemon has added to the clocks since the start of the process. It adds slewPerStep in each step.
	totalSlew, slewPerStep time.Duration
	// isPaused stops the process, isSuspended its monotonic clock too, and isFrozen all of its clocks.
	isPaused, isSuspended, isFrozen bool
	// resumeTime is the end of the last freeze, or zero. After one, the upper end bounds only the instants that it confirms.
	resumeTime time.Duration
	isCutOff   bool
	inbox      [siteCount][]probeInFlight
	lastTime   order.Timestamp
	// storedBound and storedSteps survive a reboot.
	storedBound order.Timestamp
	storedSteps stepState
}

type probeInFlight struct {
	encoded []byte
	dueTime time.Duration
}

// simulation runs one estimator a site in virtual time, and checks that no protocol clock steps back and that
// every interval contains the true time.
type simulation struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Duration
	nodes      [siteCount]simulatedNode
	isQuiet    bool
	probeCount int
	// isMajorityWrong disables the check of the intervals.
	isMajorityWrong bool
	// prepareNode, unless nil, runs before the first step of a started node.
	prepareNode func(config.NodeID)
	getExtra    func(from, to config.NodeID) time.Duration
}

func getBaseRoundTrip(from, to config.NodeID) time.Duration {
	return time.Duration(max(from, to)-min(from, to)) * 40 * time.Millisecond
}

func newSimulation(t *testing.T) *simulation {
	return &simulation{t: t, random: rand.New(rand.NewPCG(1, 2)), getExtra: func(_, _ config.NodeID) time.Duration { return 0 }}
}

func (s *simulation) startNodes(ids ...config.NodeID) {
	for _, id := range ids {
		var peers []config.NodeID
		for peer := range config.NodeID(siteCount) {
			if peer != id {
				peers = append(peers, peer)
			}
		}
		node := &s.nodes[id]
		node.estimator = newEstimator(transporttest.NewConfig(siteCount, 1), id, peers, bootID(s.random.Uint64()))
		node.suspendedTime, node.totalSlew, node.wallSkew = 0, 0, node.wallSkew+node.totalSlew
		node.startTime, node.lastTime, node.interval.startBound = s.now, 0, time.Duration(node.storedBound)
		node.stepState, node.isMember = node.storedSteps, true
		node.selectStartCompensation(s.readSystemClocks(id))
		if s.prepareNode != nil {
			s.prepareNode(id)
		}
		s.runFor(simulatedStep)
		for _, peer := range peers { // both ends probe a new connection
			s.sendProbe(id, peer, false)
			s.sendProbe(peer, id, false)
		}
	}
}

func (s *simulation) startAllNodes() { s.startNodes(0, 1, 2, 3, 4, 5, 6) }

func (s *simulation) readClocks(id config.NodeID) reading {
	return s.nodes[id].compensateReading(s.readSystemClocks(id))
}

func (s *simulation) readSystemClocks(id config.NodeID) reading {
	node := &s.nodes[id]
	slewedTime := s.now + node.totalSlew
	if node.totalSlew != 0 || node.slew.excess != 0 {
		node.observeSlew(slewedTime-node.startTime, node.totalSlew)
	}
	node.slew.sampleTime = slewedTime - node.startTime
	return node.slew.convertReading(reading{monotonic: slewedTime - node.startTime, wall: initialWall.Add(slewedTime + node.wallSkew), suspendedTime: node.suspendedTime})
}

func (s *simulation) sendProbe(from, to config.NodeID, needsReply bool) {
	if s.nodes[from].estimator == nil || s.nodes[to].estimator == nil || s.nodes[from].isCutOff != s.nodes[to].isCutOff {
		return
	}
	s.probeCount++
	outgoing, encoder := s.nodes[from].buildProbe(to, s.readClocks(from), needsReply), codec.NewEncoder(nil)
	serializeProbe(encoder, formats.MaxCluster, &outgoing)
	dueTime := s.now + getBaseRoundTrip(from, to)/2 + s.getExtra(from, to)
	s.nodes[to].inbox[from] = append(s.nodes[to].inbox[from], probeInFlight{encoded: encoder.GetBytes(), dueTime: dueTime})
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; {
		s.now += simulatedStep
		for id := range config.NodeID(siteCount) {
			s.nodes[id].totalSlew += s.nodes[id].slewPerStep
			switch node := &s.nodes[id]; {
			case node.isSuspended:
				node.startTime, node.suspendedTime = node.startTime+simulatedStep, node.suspendedTime+simulatedStep
			case node.isFrozen:
				node.startTime, node.wallSkew, node.resumeTime = node.startTime+simulatedStep, node.wallSkew-simulatedStep, s.now
			case node.estimator != nil && !node.isPaused:
				s.stepNode(id, node)
			}
		}
	}
}

func (s *simulation) stepNode(id config.NodeID, node *simulatedNode) {
	now := s.readClocks(id)
	interval, trueTime := node.readInterval(now), initialWall.Add(s.now)
	minLatest := trueTime
	if node.resumeTime != 0 {
		if minLatest = trueTime.Add(-interval.SampleAge); interval.SampleAge >= s.now-node.resumeTime {
			minLatest = 0
		}
	}
	if !s.isMajorityWrong && node.resumeTime == 0 && node.wallSkew == 0 && interval.WallTime != trueTime {
		s.t.Fatalf("at %v node %d corrects its right wall clock by %v", s.now, id, interval.WallTime.Sub(trueTime))
	}
	if !s.isMajorityWrong && (interval.Earliest > trueTime || interval.Latest != 0 && interval.Latest < minLatest) {
		s.t.Fatalf("at %v the interval of node %d is from %v to %v after the true time", s.now, id, interval.Earliest.Sub(trueTime), interval.Latest.Sub(trueTime))
	}
	for from := range config.NodeID(siteCount) {
		for inbox := &node.inbox[from]; len(*inbox) > 0 && (*inbox)[0].dueTime <= s.now; *inbox = (*inbox)[1:] {
			var received probe
			decoder := codec.NewDecoder((*inbox)[0].encoded)
			serializeProbe(decoder, formats.MaxCluster, &received)
			testutil.RequireNoError(s.t, decoder.Finish())
			node.receiveProbe(from, &received, s.readSystemClocks(id))
			if received.needsReply {
				s.sendProbe(id, from, false)
			}
		}
	}
	if now = s.readClocks(id); (s.now-node.startTime)%probeInterval == simulatedStep {
		node.storedSteps = node.getDurableState()
		if interval := node.readInterval(now); interval.IsClosed() {
			node.storedBound = interval.Earliest
		}
		for _, peer := range node.runTick(now, func(config.NodeID) bool { return s.isQuiet }) {
			s.sendProbe(id, peer, !node.interval.isAgreed)
		}
	}
	if node.clock.isSynchronized {
		current := node.clock.readTime(now.monotonic)
		if current <= node.lastTime {
			s.t.Fatalf("clock of node %d went from %d to %d", id, node.lastTime, current)
		}
		node.lastTime = current
	}
}

// expectClocks checks every running node's protocol clock against the true time plus expectedOffset.
func (s *simulation) expectClocks(expectedOffset, tolerance time.Duration) {
	s.t.Helper()
	for id, node := range s.nodes {
		if offset := node.lastTime.Sub(initialWall) - s.now; node.estimator != nil && (offset-expectedOffset).Abs() > tolerance {
			s.t.Errorf("at %v node %d has offset %v (synchronized: %v); expected %v within %v",
				s.now, id, offset, node.clock.isSynchronized, expectedOffset, tolerance)
		}
	}
}

// expectDelays checks every running node's matrix; isScaled selects the links with a doubled round trip.
func (s *simulation) expectDelays(expectedSites knowledge.SiteSet, isScaled func(from, to config.NodeID) bool) {
	s.t.Helper()
	for id := range expectedSites.All() {
		roundTrips, jitter, measured := s.nodes[id].matrix.getRoundTrips()
		if measured != expectedSites {
			s.t.Fatalf("node %d measured sites %b; expected %b", id, measured, expectedSites)
		}
		for from := range measured.All() {
			for to := range measured.All() {
				expected := getBaseRoundTrip(config.NodeID(from), config.NodeID(to))
				if isScaled != nil && isScaled(config.NodeID(from), config.NodeID(to)) {
					expected *= 2
				}
				if roundTrips[from][to] != expected || jitter[from][to] != 0 {
					s.t.Fatalf("node %d has %v with jitter %v from %d to %d; expected %v", id, roundTrips[from][to], jitter[from][to], from, to, expected)
				}
			}
		}
	}
}

var allSites = knowledge.NewFullSiteSet(siteCount)

func TestClocksStartWithinOneRoundTripAndDelaysWithinOneSecond(t *testing.T) {
	s := newSimulation(t)
	s.startAllNodes()
	s.runFor(getBaseRoundTrip(0, 3) + 5*simulatedStep)
	s.expectClocks(0, 0)
	s.runFor(850 * time.Millisecond)
	s.expectDelays(allSites, nil)
}

func TestMinorityDoesNotSynchronize(t *testing.T) {
	s := newSimulation(t)
	s.startNodes(0, 2, 4)
	s.runFor(10 * time.Second)
	if s.nodes[0].clock.isSynchronized {
		t.Error("three of seven sites synchronized")
	}
	s.expectDelays(knowledge.NewSiteSet(0, 2, 4), nil)
}

func TestChangedDelayIsFollowedWithoutDisturbingClocks(t *testing.T) {
	s := newSimulation(t)
	s.startAllNodes()
	s.runFor(5 * time.Second)
	isScaled := func(from, to config.NodeID) bool { return from == 0 || to == 0 }
	s.getExtra = func(from, to config.NodeID) time.Duration {
		if isScaled(from, to) {
			return getBaseRoundTrip(from, to) / 2
		}
		return 0
	}
	for range 20 {
		s.runFor(100 * time.Millisecond)
		s.expectClocks(0, 0)
	}
	s.expectDelays(allSites, isScaled)
}

func TestOutliersPausesAndRestartsLeaveEstimatesUnchanged(t *testing.T) {
	s := newSimulation(t)
	s.startAllNodes()
	s.runFor(3 * time.Second)
	s.getExtra = func(_, _ config.NodeID) time.Duration {
		if s.random.IntN(50) == 0 {
			return 30 * time.Millisecond
		}
		return 0
	}
	s.nodes[3].isPaused = true
	s.runFor(5 * time.Second)
	s.nodes[3].isPaused = false
	s.runFor(300 * time.Millisecond)
	s.expectDelays(allSites, nil)
	s.startNodes(5) // probes that echo its previous boot are still in flight
	s.runFor(3 * time.Second)
	s.expectDelays(allSites, nil)
	s.expectClocks(0, time.Millisecond)
}

func TestJitterIsMeasuredOnItsLinksOnly(t *testing.T) {
	s := newSimulation(t)
	s.getExtra = func(from, to config.NodeID) time.Duration {
		if from == 2 || to == 2 {
			return time.Duration(s.random.IntN(11)) * time.Millisecond
		}
		return 0
	}
	s.startAllNodes()
	s.runFor(10 * time.Second)
	_, jitter, _ := s.nodes[0].matrix.getRoundTrips()
	if noisy := jitter[2][5]; noisy < 5*time.Millisecond || noisy > 14*time.Millisecond || jitter[1][5] != 0 {
		t.Errorf("jitter is %v on a noisy link and %v on a quiet one; expected about 10ms and 0", noisy, jitter[1][5])
	}
	s.expectClocks(0, 2*time.Millisecond)
}

func TestClocksSlewTogetherTowardMedianWallClock(t *testing.T) {
	for _, skew := range []time.Duration{20 * time.Millisecond, -20 * time.Millisecond} {
		s := newSimulation(t)
		s.startAllNodes()
		s.runFor(time.Second)
		for id := range 4 {
			s.nodes[id].wallSkew = skew
		}
		s.runFor(20 * time.Second)
		s.expectClocks(skew/2, time.Millisecond)
		s.runFor(25 * time.Second)
		s.expectClocks(skew, 0)
	}
}

func TestDivergedClockRejoinsTheOthers(t *testing.T) {
	s := newSimulation(t)
	s.startAllNodes()
	s.runFor(time.Second)
	s.nodes[1].clock.baseOffset += 50 * time.Millisecond
	s.nodes[2].clock.baseOffset -= time.Hour
	s.nodes[2].lastTime = 0
	s.runFor(siteSlewDivisor*50*time.Millisecond + 2*probeInterval)
	s.expectClocks(0, time.Millisecond)
}

func TestQuietLinksAreProbedRarelyUntilTheirDelayChanges(t *testing.T) {
	const duration = 10 * ticksPerQuietProbe * probeInterval
	s := newSimulation(t)
	s.isQuiet = true
	s.startAllNodes()
	s.runFor(duration)
	s.probeCount = 0
	s.runFor(duration)
	if expected := 10 * siteCount * (siteCount - 1); s.probeCount != expected {
		t.Errorf("%d probes in %v; expected %d", s.probeCount, duration, expected)
	}
	s.getExtra = func(from, to config.NodeID) time.Duration { return getBaseRoundTrip(from, to) / 2 }
	s.runFor(4 * time.Second)
	s.expectDelays(allSites, func(_, _ config.NodeID) bool { return true })
	s.expectClocks(0, time.Millisecond)
}

func TestProtocolClocksStepForwardToTheHighest(t *testing.T) {
	s := newRunningSimulation(t)
	s.nodes[6].clock.baseOffset += time.Hour
	s.runFor(4 * time.Second)
	s.expectClocks(time.Hour, stepThreshold) // Each slews back until it hears that the others have stepped.
	s.expectClocks(s.nodes[0].lastTime.Sub(initialWall)-s.now, 2*siteTolerance)
	s.expectClosedIntervals()
}
