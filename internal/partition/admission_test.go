package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// admissionDriver numbers its operations, and records which of them were started and shed.
type admissionDriver struct {
	admission
	now           time.Duration
	operation     command.Operation
	peerDelays    [2]time.Duration
	linkDelay     time.Duration
	leavesWork    bool
	queueDelay    time.Duration
	lastNumber    uint64
	started, shed []uint64
}

// runSteps runs steps of the given duration, 1 ms apart, for period.
func (d *admissionDriver) runSteps(period, duration time.Duration, arrivalCount int) {
	for end := d.now + period; d.now < end; d.now += duration + time.Millisecond {
		arrived := make([]submission, arrivalCount)
		for index := range arrived {
			d.lastNumber++
			arrived[index] = submission{session: operation.Session{Number: d.lastNumber}, operation: d.operation}
		}
		d.admitOperations(d.now, arrived,
			func(s *submission) { d.started = append(d.started, s.session.Number) },
			func(s *submission) { d.shed = append(d.shed, s.session.Number) })
		clear(arrived)
		d.recordStep(d.now, d.now+duration, d.leavesWork, d.queueDelay)
		d.adjustLimit(d.isShedding(d.now), func(time.Duration) (_, _ time.Duration) { return d.peerDelays[0], d.peerDelays[1] },
			func() time.Duration { return d.linkDelay })
	}
}

func TestAdmissionIgnoresLatencyAndPauses(t *testing.T) {
	var d admissionDriver
	d.runSteps(time.Second, 0, 10) // Nothing finishes, as during a recovery.
	d.runSteps(time.Second, 5*time.Second, 10)
	d.runSteps(time.Second, 0, 10)
	if uint64(len(d.started)) != d.lastNumber {
		t.Errorf("started %d of %d operations", len(d.started), d.lastNumber)
	}
}

func TestLoopThatCatchesUpAfterEachPreemptionKeepsItsLimit(t *testing.T) {
	var d admissionDriver
	for range 200 {
		d.runSteps(time.Millisecond, 30*time.Millisecond, 0)
		d.runSteps(2*time.Millisecond, time.Millisecond/2, 0)
	}
	if d.getLimit() != baselineLimit {
		t.Errorf("the limit is %d; expected %d", d.getLimit(), baselineLimit)
	}
}

func TestLimitFollowsEachDelay(t *testing.T) {
	const long = 100 * time.Millisecond
	for name, test := range map[string]struct {
		driver       admissionDriver
		stepDuration time.Duration
		expected     int
	}{
		"own steps":                     {stepDuration: long, expected: minLimit},
		"short steps that leave work":   {driver: admissionDriver{leavesWork: true}, expected: minLimit},
		"connections wait for a thread": {driver: admissionDriver{queueDelay: long}, expected: minLimit},
		"one saturated peer":            {driver: admissionDriver{peerDelays: [2]time.Duration{2 * targetSlowestStepDelay, 0}}, expected: minLimit},
		"two busy peers":                {driver: admissionDriver{peerDelays: [2]time.Duration{targetSlowestStepDelay, targetSlowestStepDelay}}, expected: minLimit},
		"slow links":                    {driver: admissionDriver{linkDelay: maxLinkDelay}, expected: minLimit},
		"one busy peer is tolerated":    {driver: admissionDriver{peerDelays: [2]time.Duration{targetSlowestStepDelay, 0}}, expected: baselineLimit},
	} {
		d := test.driver
		if d.runSteps(20*time.Second, test.stepDuration, 0); d.getLimit() != test.expected {
			t.Errorf("%s: the limit is %d; expected %d", name, d.getLimit(), test.expected)
		}
		d.peerDelays, d.linkDelay, d.queueDelay, d.leavesWork = [2]time.Duration{}, 0, 0, false
		if d.runSteps(2*time.Second, 0, 0); d.getLimit() != baselineLimit {
			t.Errorf("%s: 2 s later the limit is %d; expected %d", name, d.getLimit(), baselineLimit)
		}
	}
}

func TestLongLinkDelayStopsAdmissionWithinOneWindow(t *testing.T) {
	d := admissionDriver{linkDelay: 2 * maxLinkDelay}
	d.runSteps(limiterWindow+time.Millisecond, 0, 40)
	startedCount := len(d.started)
	if d.runSteps(limiterWindow, 0, 40); len(d.started) != startedCount || startedCount == 0 {
		t.Errorf("%d operations started in the first window and %d in the second; expected some and none", startedCount, len(d.started)-startedCount)
	}
}

func TestSlowLinksLowerTheLimitBelowItsMinimum(t *testing.T) {
	d := admissionDriver{linkDelay: 2 * maxLinkDelay}
	if d.runSteps(5*time.Second, 0, 1); d.getLimit() > minLimit/4 || d.getLimit() <= 0 {
		t.Errorf("the limit is %d; expected 1 to %d", d.getLimit(), minLimit/4)
	}
	d.linkDelay = 0
	if d.runSteps(2*time.Second, 0, 0); d.getLimit() < minLimit {
		t.Errorf("2 s later the limit is %d; expected at least %d", d.getLimit(), minLimit)
	}
}

func TestAdmissionDelaysThenShedsWhileSaturated(t *testing.T) {
	var d admissionDriver
	d.runSteps(900*time.Millisecond, 30*time.Millisecond, 300)
	if d.queue.waitingCount == 0 || len(d.shed) != 0 {
		t.Fatalf("after 900 ms, %d operations wait and %d are shed; expected some and none", d.queue.waitingCount, len(d.shed))
	}
	d.runSteps(600*time.Millisecond, 30*time.Millisecond, 300)
	shedCount := len(d.shed)
	if d.runSteps(time.Millisecond, 0, 1); shedCount == 0 || !slices.Contains(d.shed, d.lastNumber) {
		t.Fatalf("after 1.5 s, %d operations are shed; expected some, and the next one at once", shedCount)
	}
	for range 1000 {
		d.finishRequest(d.inFlightCost)
		d.runSteps(time.Millisecond, 0, 1)
	}
	if d.queue.waitingCount != 0 || uint64(len(d.started)+len(d.shed)) != d.lastNumber || !slices.IsSorted(d.started) {
		t.Errorf("%d operations wait, %d started and %d were shed, of %d; expected each once and in order",
			d.queue.waitingCount, len(d.started), len(d.shed), d.lastNumber)
	}
}

func TestRisingDemandWaitsOneSecondBeforeItIsShed(t *testing.T) {
	const stepDuration, arrivalCount = 30 * time.Millisecond, 300
	var d admissionDriver
	for d.queue.waitingCount == 0 {
		d.runSteps(time.Millisecond, stepDuration, arrivalCount)
	}
	if d.runSteps(950*time.Millisecond, stepDuration, arrivalCount); len(d.shed) != 0 {
		t.Fatalf("%d operations are shed after a wait of 950 ms; expected none", len(d.shed))
	}
	if d.runSteps(100*time.Millisecond, stepDuration, arrivalCount); len(d.shed) == 0 {
		t.Error("no operation is shed after a wait of 1,050 ms; expected some")
	}
}

// offeredLoad is count operations of keyCount keys in every periodth step.
type offeredLoad struct{ keyCount, count, period int }

// sessionResult describes the operations of one session.
type sessionResult struct {
	startedCost, shedCount int
	longestWait            time.Duration
}

// runSessions offers each load on a session of its own for 5,000 steps of 1 ms, in each of which servedCost finishes.
func runSessions(t *testing.T, servedCost int, loads ...offeredLoad) []sessionResult {
	t.Helper()
	a := admission{limiter: limiter{inFlightCost: minLimit, limitOffset: minLimit - baselineLimit}}
	results, lastStarted, operationCount := make([]sessionResult, len(loads)), make([]uint64, len(loads)), uint64(0)
	for step := range 5000 {
		now := time.Duration(step) * time.Millisecond
		var arrived []submission
		for session, load := range loads {
			for index := 0; index < load.count && step%load.period == 0; index++ {
				operationCount++
				keys := slices.Repeat([]order.KeyHash{order.KeyHash(operationCount)}, load.keyCount)
				arrived = append(arrived, submission{session: operation.Session{Number: uint64(session)}, operation: command.Operation{Keys: keys}})
			}
		}
		a.finishRequest(min(servedCost, a.inFlightCost))
		a.admitOperations(now, arrived, func(s *submission) {
			result, number := &results[s.session.Number], uint64(s.operation.Keys[0])
			if number <= lastStarted[s.session.Number] {
				t.Fatalf("session %d started operation %d after %d", s.session.Number, number, lastStarted[s.session.Number])
			}
			lastStarted[s.session.Number] = number
			result.startedCost += s.cost
			result.longestWait = max(result.longestWait, now-s.arrivalTime)
		}, func(s *submission) { results[s.session.Number].shedCount++ })
	}
	return results
}

func TestLightSessionIsNeitherShedNorDelayedByHeavyOnes(t *testing.T) {
	loads := append(slices.Repeat([]offeredLoad{{keyCount: 50, count: 48, period: 100}}, 8), offeredLoad{keyCount: 1, count: 4, period: 250})
	results := runSessions(t, 2, loads...)
	if heavy, light := results[0], results[8]; heavy.shedCount == 0 || light.shedCount != 0 || light.longestWait > 250*time.Millisecond {
		t.Errorf("a heavy session has %+v and the light one %+v; expected only the first to be shed or to wait over 250 ms", heavy, light)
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

func TestAdmissionRefusesOperationsBeyondItsQueue(t *testing.T) {
	const expected = baselineLimit + maxWaitingCount
	var d admissionDriver
	if d.runSteps(time.Millisecond, 0, expected+1); len(d.started)+d.queue.waitingCount != expected || len(d.shed) != 1 || !d.isShedding(d.now) {
		t.Errorf("%d operations started, %d wait and %d are shed; expected %d in all, and one shed", len(d.started), d.queue.waitingCount, len(d.shed), expected)
	}
}

func TestManySessionsKeepTheQueueShort(t *testing.T) {
	var queue fairQueue
	for number := range uint64(100_000) {
		if submitted := (submission{session: operation.Session{Number: number % 1000}}); queue.hasCapacity(&submitted, 64) {
			queue.pushSubmission(&submitted)
		}
	}
	if expected := 2 * 64; queue.waitingCount != expected {
		t.Errorf("%d operations wait; expected %d", queue.waitingCount, expected)
	}
}

func TestAdmissionCountsKeysAndBytes(t *testing.T) {
	d := admissionDriver{operation: command.Operation{Keys: make([]order.KeyHash, 24), Payload: make([]byte, 1000*command.BytesPerCostUnit)}}
	if d.runSteps(time.Millisecond, 0, 100); len(d.started) != initialLimit/1024 {
		t.Errorf("started %d operations of cost 1024; expected %d", len(d.started), initialLimit/1024)
	}
}

func TestQuietSlotStartsWhileSaturatedProcessorsExceedTheLimit(t *testing.T) {
	d := admissionDriver{leavesWork: true}
	d.runSteps(2*targetStepDelay, maxBusyPeriod, initialLimit)
	const expectedCount = 2
	d.finishRequest(expectedCount / minSlotShare)
	d.started = nil
	for slot := range uint16(2 * expectedCount) {
		d.operation.Slot = slot
		if d.runSteps(time.Millisecond, 0, 1); len(d.started) != min(int(slot), expectedCount) {
			t.Fatalf("%d operations have started after that on slot %d; expected only those on slots 1 to %d", len(d.started), slot, expectedCount)
		}
	}
}
