package flowcontrol

import (
	"slices"
	"testing"
	"time"
)

// latencyModel answers each started operation after latency.
type latencyModel struct {
	*driver
	latency     time.Duration
	answerTimes []time.Duration // of started
	answerCount int
}

func (m *latencyModel) answerOperations() {
	for len(m.answerTimes) < len(m.started) {
		m.answerTimes = append(m.answerTimes, m.time+m.latency)
	}
	for ; m.answerCount < len(m.started) && m.answerTimes[m.answerCount] <= m.time; m.answerCount++ {
		m.releaseOperation(m.started[m.answerCount], true)
	}
}

// runLoad offers count operations in each millisecond of period.
func (m *latencyModel) runLoad(period time.Duration, count int) {
	m.runSteps(period, 0, func() { m.admitOperations(count, 1000, 1); m.answerOperations() })
}

func newLatencyModel() *latencyModel {
	return &latencyModel{driver: newDriver(), latency: 150 * time.Millisecond}
}

func TestFailoverAndPauseDelayNoStart(t *testing.T) {
	m := newLatencyModel()
	m.runLoad(time.Second, 30)
	m.TakeLongestWait() // The load exceeds InitialSize in its first round trip.
	m.latency = 700 * time.Millisecond
	m.runLoad(time.Second, 30)
	m.latency = 150 * time.Millisecond
	m.runSteps(time.Millisecond, 5*time.Second, nil)
	if m.runLoad(time.Second, 30); len(m.started) != m.arrivalCount || m.TakeLongestWait() > 0 {
		t.Errorf("%d of %d operations have started; expected all, and none after a wait", len(m.started), m.arrivalCount)
	}
}

func TestOperationsThatWaitForAnotherSiteDoNotBlockTheWindow(t *testing.T) {
	d := newDriver()
	if d.runSteps(2*time.Second, 0, func() { d.admitOperations(10, 1000, 1) }); len(d.refused) > 0 || len(d.started) < d.arrivalCount*9/10 {
		t.Errorf("%d of %d operations have started, and %d are refused; expected all but the latest to start", len(d.started), d.arrivalCount, len(d.refused))
	}
}

func TestLoopThatCatchesUpAfterEachPreemptionKeepsItsWindow(t *testing.T) {
	m := newLatencyModel()
	m.getMajorityDelay = func() time.Duration { return 0 }
	offerLoad := func() { m.admitOperations(100, 1000, 1); m.answerOperations() }
	for range 200 {
		m.runSteps(time.Millisecond, 30*time.Millisecond, offerLoad)
		m.runSteps(2*time.Millisecond, time.Millisecond/2, offerLoad)
	}
	if size := m.Window.GetSize(); size < InitialSize || len(m.started) != m.arrivalCount {
		t.Errorf("the size is %d, and %d of %d operations have started; expected at least %d, and all", size, len(m.started), m.arrivalCount, InitialSize)
	}
}

// Replicas would otherwise keep each other saturated after the end of an overload.
func TestSaturationOfPeersDoesNotMakeAnIdleReplicaSaturated(t *testing.T) {
	d := newDriver()
	d.peerFeedback.IsMajoritySaturated, d.getMajorityDelay = true, func() time.Duration { return 100 * time.Millisecond }
	if d.runSteps(time.Second, 0, nil); !d.Window.IsCongested() || d.IsSaturated() {
		t.Errorf("IsCongested is %t and IsSaturated is %t; expected true and false", d.Window.IsCongested(), d.IsSaturated())
	}
}

func TestEachDelayShrinksTheWindowUntilItEnds(t *testing.T) {
	const long = 100 * time.Millisecond
	for name, test := range map[string]struct {
		majorityDelay, linkDelay, stepDuration time.Duration
		maxInFlight                            int
	}{
		"majority":  {majorityDelay: long, maxInFlight: minSize + regulations[sheddingAllSlots].overdraft},
		"own steps": {stepDuration: 5 * long, maxInFlight: minSize + regulations[sheddingAllSlots].overdraft},
		"links":     {linkDelay: long, maxInFlight: minSize},
	} {
		m := newLatencyModel()
		m.getMajorityDelay, m.peerFeedback.Link = func() time.Duration { return test.majorityDelay }, test.linkDelay
		m.peerFeedback.RoundTrip = 0
		m.runSteps(20*time.Second, test.stepDuration, func() { m.admitOperations(20+int(test.stepDuration/time.Millisecond), 1000, 1); m.answerOperations() })
		if cost := m.Window.GetInFlightCost(); cost == 0 || cost > test.maxInFlight {
			t.Errorf("%s: the cost in flight is %d; expected 1 to %d", name, cost, test.maxInFlight)
		}
		test.majorityDelay, m.peerFeedback.Link = 0, 0
		if m.runSteps(3*time.Second, 0, m.answerOperations); m.Window.GetSize() < InitialSize {
			t.Errorf("%s: 3 s later the size is %d; expected at least %d", name, m.Window.GetSize(), InitialSize)
		}
	}
}

func TestLongLinkDelayLowersTheRateOfStartsWithinTwoRoundTrips(t *testing.T) {
	m := newLatencyModel()
	m.runLoad(time.Second, 40)
	m.peerFeedback.Link, m.peerFeedback.RoundTrip = 400*time.Millisecond, 0
	m.runLoad(2*m.latency, 40)
	startedCount := len(m.started)
	if m.runLoad(100*time.Millisecond, 40); len(m.started)-startedCount > 100*40/3 {
		t.Errorf("%d operations start in 100 ms; expected at most a third of the 4,000", len(m.started)-startedCount)
	}
}

func TestSlowLinksDoNotLimitWorkThatCrossesNoLink(t *testing.T) {
	for inFlight, expected := range map[Cost]bool{
		{Total: 100, Local: 100}: true, {Total: 5, Local: 4}: true, {Total: minSize}: false, {Total: minSize + maxLocalCost, Local: minSize + maxLocalCost}: false,
	} {
		w := newWindow()
		w.size, w.isLimitedByLinks = minSize, true
		if w.Charge(inFlight); w.hasCapacity(0, 0) != expected {
			t.Errorf("with %+v in flight, hasCapacity is %t", inFlight, !expected)
		}
	}
}

func TestOnlyPromptExecutionsRaiseTheInitialSize(t *testing.T) {
	for name, test := range map[string]struct {
		majorityDelay            time.Duration
		isExecuted               bool
		minExpected, maxExpected int
	}{
		"executed":           {0, true, 4 * InitialSize, idleHeadroom * InitialSize},
		"refused":            {0, false, InitialSize, InitialSize},
		"saturated majority": {100 * time.Millisecond, true, minSize, InitialSize},
	} {
		d := newDriver()
		d.admitOperations(InitialSize, 1000, 1)
		d.getMajorityDelay = func() time.Duration { return test.majorityDelay }
		d.runSteps(3*updateInterval, 0, nil)
		for _, started := range d.started {
			d.releaseOperation(started, test.isExecuted)
		}
		if size := d.Window.GetSize(); size < test.minExpected || size > test.maxExpected {
			t.Errorf("%s: the size is %d; expected %d to %d", name, size, test.minExpected, test.maxExpected)
		}
		test.majorityDelay = 0
		if d.runSteps(time.Minute, 0, nil); d.Window.GetSize() != InitialSize {
			t.Errorf("%s: a minute later the size is %d; expected %d", name, d.Window.GetSize(), InitialSize)
		}
	}
}

func TestReplicaFarBehindStartsNothing(t *testing.T) {
	for stepDuration, expectedCount := range map[time.Duration]int{maxOwnDelay / 2: 1, 2 * maxOwnDelay: 0} {
		d := newDriver()
		d.runSteps(filterLength*stepDuration+time.Millisecond, stepDuration, nil)
		if d.admitOperations(1, 1, 1); len(d.started) != expectedCount {
			t.Errorf("after steps of %v, %d operations start; expected %d", stepDuration, len(d.started), expectedCount)
		}
	}
}

func TestBurstOnAnIdlePartitionQueuesTheDocumentedCount(t *testing.T) {
	const expected = 22_528 // docs/overload.md
	d := newDriver()
	d.admitOperations(InitialSize+expected+1, 1<<20, 1)
	if len(d.started) != InitialSize || d.Queue.GetLength() != expected || !slices.Equal(d.causes, []Cause{CauseQueueFull}) || !d.IsSaturated() {
		t.Errorf("%d operations have started, %d wait, and the refusals have the causes %v; expected %d, %d and a full queue",
			len(d.started), d.Queue.GetLength(), d.causes, InitialSize, expected)
	}
}

func TestWindowCountsCosts(t *testing.T) {
	d := newDriver()
	if d.admitOperations(100, 100, 1024); len(d.started) != InitialSize/1024 {
		t.Errorf("%d operations of cost 1024 have started; expected %d", len(d.started), InitialSize/1024)
	}
}

func TestOperationsWaitOneSecondBeforeSheddingBegins(t *testing.T) {
	d := newDriver()
	d.peerFeedback.Link = linkTarget + time.Millisecond/10 // It stops the growth, and is no congestion yet.
	admitOperations := func() { d.admitOperations(10, 1<<20, 1) }
	for d.Queue.GetLength() == 0 {
		d.runSteps(time.Millisecond, 0, admitOperations)
	}
	if d.runSteps(950*time.Millisecond, 0, admitOperations); len(d.refused) != 0 {
		t.Fatalf("%d operations are refused after a wait of 950 ms; expected none", len(d.refused))
	}
	d.runSteps(100*time.Millisecond, 0, admitOperations)
	if len(d.refused) == 0 || d.causes[0] != CauseTimeout || d.refused[len(d.refused)-1].number != d.arrivalCount {
		t.Fatalf("after a wait of 1,050 ms, %d operations are refused; expected a timeout, and the latest at once", len(d.refused))
	}
	d.peerFeedback.Link = 0
	m := latencyModel{driver: d}
	m.runLoad(2*time.Second, 1)
	isInOrder := slices.IsSortedFunc(d.started, func(a, b testOperation) int { return a.number - b.number })
	if d.IsSaturated() || len(d.started)+len(d.refused) != d.arrivalCount || !isInOrder {
		t.Errorf("%d operations wait, %d have started and %d are refused, of %d; expected each once and in order, and no shedding",
			d.Queue.GetLength(), len(d.started), len(d.refused), d.arrivalCount)
	}
}

func TestOperationThatArrivesJustBeforeItsStartDeadlineStartsNoShedding(t *testing.T) {
	d := newDriver()
	d.admitOperations(InitialSize, 1000, 1)
	d.admitRequest(Request{Cost: 1, StartDeadline: expiryInterval})
	if d.runSteps(3*expiryInterval, 0, nil); !slices.Equal(d.causes, []Cause{CauseDeadline}) || d.IsSaturated() {
		t.Errorf("the refusals have the causes %v, and IsSaturated is %t; expected the deadline and false", d.causes, d.IsSaturated())
	}
}

// The operations take 300 ms at the majority, so the write would reach its deadline there.
func TestOperationStartsOnlyIfTheBacklogLeavesItTime(t *testing.T) {
	for majorityDelay, expectedCount := range map[time.Duration]int{0: 1, 300 * time.Millisecond: 0} {
		d := newDriver()
		d.getMajorityDelay = func() time.Duration { return majorityDelay }
		d.runSteps(2*updateInterval, 0, nil)
		if d.admitRequest(Request{Cost: 1, StartDeadline: d.time + 500*time.Millisecond}); len(d.started) != expectedCount {
			t.Errorf("with a delay of %v, %d operations start; expected %d", majorityDelay, len(d.started), expectedCount)
		}
	}
}

func TestQuietSlotsStartAtOnceWhileAHotSlotFillsTheWindow(t *testing.T) {
	d := newDriver()
	d.Window.overdraft = regulations[sheddingHotSlots].overdraft
	for range 2 * InitialSize {
		d.admitRequest(Request{Cost: 1})
	}
	cost := d.Window.overdraft / 2
	for slot := range uint16(4) {
		d.admitRequest(Request{Session: Session{Number: 1 + uint64(slot)}, Slot: 1 + slot, Cost: cost})
	}
	if expected := InitialSize + 2; len(d.started) != expected {
		t.Errorf("%d operations have started; expected %d, with the two that the overdraft covers", len(d.started), expected)
	}
}

func TestBurstRightAfterAnOverloadIsNotRefused(t *testing.T) {
	m := newLatencyModel()
	m.getMajorityDelay = func() time.Duration { return 60 * time.Millisecond }
	m.runLoad(3*time.Second, 50)
	m.getMajorityDelay = nil
	for m.Window.GetInFlightCost() > 0 {
		m.runLoad(time.Millisecond, 0)
	}
	m.runLoad(time.Millisecond, 0)
	refusedCount := len(m.refused)
	if m.admitOperations(5000, 1, 1); refusedCount == 0 || len(m.refused) != refusedCount {
		t.Errorf("%d operations of the overload are refused, and %d of the burst; expected some and none", refusedCount, len(m.refused)-refusedCount)
	}
}

// offeredLoad is count operations of cost in every periodth step.
type offeredLoad struct{ cost, count, period int }

// sessionResult describes the operations of one session.
type sessionResult struct {
	startedCost, refusedCount int
	longestWait               time.Duration
}

// runSessions offers each load on a session of its own for 5,000 steps of 1 ms, in each of which servedCost is answered.
func runSessions(t *testing.T, servedCost int, loads ...offeredLoad) []sessionResult {
	t.Helper()
	d, results, lastStarted := newDriver(), make([]sessionResult, len(loads)), make([]int, len(loads))
	d.Window.size = 512
	d.Window.Charge(Cost{Total: 512})
	for step := range 5000 {
		d.time = time.Duration(step) * time.Millisecond
		d.Window.Release(Cost{Total: min(servedCost, d.Window.GetInFlightCost())}, false)
		d.ServeQueue(d.time, false)
		for session, load := range loads {
			for index := 0; index < load.count && step%load.period == 0; index++ {
				d.admitRequest(Request{Session: Session{Number: uint64(session)}, Cost: load.cost})
			}
		}
		for _, started := range d.started {
			session := started.Session.Number
			if started.number <= lastStarted[session] {
				t.Fatalf("session %d started operation %d after %d", session, started.number, lastStarted[session])
			}
			lastStarted[session] = started.number
			results[session].startedCost += started.Cost
			results[session].longestWait = max(results[session].longestWait, d.time-started.ArrivalTime)
		}
		for _, refused := range d.refused {
			results[refused.Session.Number].refusedCount++
		}
		d.started, d.refused = d.started[:0], d.refused[:0]
	}
	return results
}

func TestLightSessionIsNeitherShedNorDelayedByHeavyOnes(t *testing.T) {
	loads := append(slices.Repeat([]offeredLoad{{cost: 50, count: 48, period: 100}}, 8), offeredLoad{cost: 1, count: 4, period: 250})
	results := runSessions(t, 2, loads...)
	if heavy, light := results[0], results[8]; heavy.refusedCount == 0 || light.refusedCount != 0 || light.longestWait > 250*time.Millisecond {
		t.Errorf("a heavy session has %+v and the light one %+v; expected only the first to be refused or to wait over 250 ms", heavy, light)
	}
}

func TestOverloadingSessionsStartEqualCosts(t *testing.T) {
	results := runSessions(t, 20, offeredLoad{1, 200, 1}, offeredLoad{1, 10, 1}, offeredLoad{50, 2, 1}, offeredLoad{1000, 1, 10})
	for session, result := range results {
		if share := float64(result.startedCost) / (20 * 5000); share < 0.2 || share > 0.3 {
			t.Errorf("session %d has %+v, a share of %.2f; expected about 0.25", session, result, share)
		}
	}
}

func TestSheddingReplicaQueuesABurstUnlessItsQueueIsStanding(t *testing.T) {
	const burstLength = 1000
	d := newDriver()
	d.Window.Charge(Cost{Total: 2 * InitialSize})
	d.refuseOperation(&testOperation{}, CauseTimeout)
	d.runSteps(time.Millisecond, 0, func() { d.admitOperations(burstLength, 1, 1) })
	if d.Queue.GetLength() != burstLength {
		t.Fatalf("%d operations of the first burst wait; expected %d", d.Queue.GetLength(), burstLength)
	}
	d.time = standingQueueDuration
	if d.runSteps(time.Millisecond, 0, func() { d.admitOperations(burstLength, 1, 1) }); len(d.refused) != 1+burstLength {
		t.Errorf("%d operations of the second burst are refused; expected %d", len(d.refused)-1, burstLength)
	}
}

// Both delays exceed their targets for 400 ms of every second, as on busy shared machines. The first case starts with shedding.
func TestRecurringBurstsLeaveTheWindowItsLoad(t *testing.T) {
	for _, isShedding := range []bool{true, false} {
		m := newLatencyModel()
		m.peerFeedback.IsMajoritySaturated = isShedding
		runSecond := func() {
			m.getMajorityDelay, m.latency = func() time.Duration { return 100 * time.Millisecond }, 300*time.Millisecond
			m.runLoad(400*time.Millisecond, 30)
			m.getMajorityDelay, m.latency = func() time.Duration { return 6 * time.Millisecond }, 200*time.Millisecond
			m.runLoad(600*time.Millisecond, 30)
		}
		for range 15 {
			runSecond()
		}
		refusedCount := len(m.refused)
		if runSecond(); len(m.refused) > refusedCount || m.Queue.GetLength() > 0 {
			t.Errorf("isShedding is %t: the last second has %d refusals, and leaves %d operations waiting; expected none", isShedding, len(m.refused)-refusedCount, m.Queue.GetLength())
		}
	}
}
