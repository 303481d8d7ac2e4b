package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/router"
)

// admissionDriver numbers its operations, and records which of them were started and shed.
type admissionDriver struct {
	admission
	now           time.Duration
	lastNumber    uint64
	started, shed []uint64
}

func (d *admissionDriver) runStep(gap time.Duration, arrivalCount int) {
	d.now += gap
	arrived := make([]submission, arrivalCount)
	for index := range arrived {
		d.lastNumber++
		arrived[index].session = router.Session{Number: d.lastNumber}
	}
	d.recordStep(d.now)
	d.admitOperations(d.now, arrived,
		func(s *submission) { d.started = append(d.started, s.session.Number) },
		func(s *submission) { d.shed = append(d.shed, s.session.Number) })
	clear(arrived)
}

func TestAdmissionIgnoresLatencyAndPauses(t *testing.T) {
	var d admissionDriver
	for step := range 2000 { // Nothing finishes, as during a recovery.
		d.runStep(time.Millisecond, 10)
		if step == 1000 {
			d.runStep(5*time.Second, 10)
		}
	}
	if uint64(len(d.started)) != d.lastNumber {
		t.Errorf("started %d of %d operations", len(d.started), d.lastNumber)
	}
}

func TestAdmissionDelaysThenShedsWhileSaturated(t *testing.T) {
	var d admissionDriver
	for range 20 {
		d.runStep(30*time.Millisecond, 300)
	}
	if len(d.waiting) == 0 || len(d.shed) != 0 {
		t.Fatalf("after 600 ms, %d operations wait and %d are shed; expected some and none", len(d.waiting), len(d.shed))
	}
	for range 30 {
		d.runStep(30*time.Millisecond, 300)
	}
	if len(d.shed) == 0 {
		t.Fatal("no operation was shed after waiting for over a second")
	}
	for range 1000 {
		d.requestCount = 0
		d.runStep(time.Millisecond, 1)
	}
	if d.limit != 0 || uint64(len(d.started)+len(d.shed)) != d.lastNumber || !slices.IsSorted(d.started) {
		t.Errorf("after recovery the limit is %d, and of %d operations %d were started and %d shed; in order: %t",
			d.limit, d.lastNumber, len(d.started), len(d.shed), slices.IsSorted(d.started))
	}
}

func TestAdmissionBoundsItsQueue(t *testing.T) {
	d := admissionDriver{admission: admission{limit: minRequestLimit}}
	d.runStep(time.Millisecond, 2*maxWaitingCount)
	if len(d.started) != minRequestLimit || len(d.waiting) != maxWaitingCount {
		t.Errorf("%d operations started and %d wait; expected %d and %d", len(d.started), len(d.waiting), minRequestLimit, maxWaitingCount)
	}
}
