package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/router"
)

// admissionDriver numbers its operations, and records which of them were started and shed.
type admissionDriver struct {
	admission
	now           time.Duration
	operation     command.Operation
	peerDelays    [2]time.Duration
	linkDelay     time.Duration
	lastNumber    uint64
	started, shed []uint64
}

// runSteps runs steps of the given duration, 1 ms apart, for period.
func (d *admissionDriver) runSteps(period, duration time.Duration, arrivalCount int) {
	for end := d.now + period; d.now < end; d.now += duration + time.Millisecond {
		arrived := make([]submission, arrivalCount)
		for index := range arrived {
			d.lastNumber++
			arrived[index] = submission{session: router.Session{Number: d.lastNumber}, operation: d.operation}
		}
		d.admitOperations(d.now, arrived,
			func(s *submission) { d.started = append(d.started, s.session.Number) },
			func(s *submission) { d.shed = append(d.shed, s.session.Number) })
		clear(arrived)
		d.recordStep(d.now, d.now+duration)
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

func TestLimitFollowsEachDelay(t *testing.T) {
	const long = 100 * time.Millisecond
	for name, test := range map[string]struct {
		driver       admissionDriver
		stepDuration time.Duration
		expected     int
	}{
		"own steps":                  {stepDuration: long, expected: minLimit},
		"one saturated peer":         {driver: admissionDriver{peerDelays: [2]time.Duration{long, 0}}, expected: minLimit},
		"two busy peers":             {driver: admissionDriver{peerDelays: [2]time.Duration{targetSlowestStepDelay, targetSlowestStepDelay}}, expected: minLimit},
		"slow links":                 {driver: admissionDriver{linkDelay: maxLinkDelay}, expected: minLimit},
		"one busy peer is tolerated": {driver: admissionDriver{peerDelays: [2]time.Duration{targetSlowestStepDelay, 0}}, expected: baselineLimit},
	} {
		d := test.driver
		if d.runSteps(20*time.Second, test.stepDuration, 0); d.getLimit() != test.expected {
			t.Errorf("%s: the limit is %d; expected %d", name, d.getLimit(), test.expected)
		}
		d.peerDelays, d.linkDelay = [2]time.Duration{}, 0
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

func TestAdmissionDelaysThenShedsWhileSaturated(t *testing.T) {
	var d admissionDriver
	d.runSteps(900*time.Millisecond, 30*time.Millisecond, 300)
	if len(d.waiting) == 0 || len(d.shed) != 0 || d.getInboxCapacity(d.now) <= 0 {
		t.Fatalf("after 900 ms, %d operations wait, %d are shed and %d may arrive; expected some, none and some",
			len(d.waiting), len(d.shed), d.getInboxCapacity(d.now))
	}
	d.runSteps(600*time.Millisecond, 30*time.Millisecond, 300)
	if len(d.shed) == 0 || d.getInboxCapacity(d.now) > 0 {
		t.Fatalf("after 1.5 s, %d operations are shed and %d may arrive; expected some and none", len(d.shed), d.getInboxCapacity(d.now))
	}
	for range 1000 {
		d.finishRequest(d.inFlightCost)
		d.runSteps(time.Millisecond, 0, 1)
	}
	if len(d.waiting) != 0 || uint64(len(d.started)+len(d.shed)) != d.lastNumber || !slices.IsSorted(d.started) {
		t.Errorf("%d operations wait, %d started and %d were shed, of %d; expected each once and in order",
			len(d.waiting), len(d.started), len(d.shed), d.lastNumber)
	}
}

func TestAdmissionCountsKeysAndBytes(t *testing.T) {
	d := admissionDriver{operation: command.Operation{Keys: make([]order.KeyHash, 24), Payload: make([]byte, 1000*bytesPerCostUnit)}}
	if d.runSteps(time.Millisecond, 0, 100); len(d.started) != baselineLimit/1024 {
		t.Errorf("started %d operations of cost 1024; expected %d", len(d.started), baselineLimit/1024)
	}
}
