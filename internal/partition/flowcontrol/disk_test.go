package flowcontrol

import (
	"slices"
	"testing"
	"time"
)

// admitReads admits count operations on slot, in the session with the number session.
func (d *driver) admitReads(count int, session uint64, slot uint16) {
	for range count {
		d.admitRequest(Request{Session: Session{Number: session}, Slot: slot, Cost: 1})
	}
}

func newDiskBacklogModel() *latencyModel {
	m := newLatencyModel()
	m.Window.size, m.isDiskBehind = 1<<20, true
	m.runSteps(time.Millisecond, 0, nil)
	return m
}

func TestReadsWaitForTheDiskAndStartGradually(t *testing.T) {
	const readCount = 10_000
	m := newDiskBacklogModel()
	m.admitReads(readCount, 1, evictedSlot)
	m.admitReads(1, 1, 0)
	m.admitReads(1, 2, 0)
	if m.runSteps(500*time.Millisecond, 0, nil); len(m.started) != 1 || m.started[0].Session.Number != 2 {
		t.Fatalf("%d operations have started; expected only that of the session without a waiting read", len(m.started))
	}
	m.isDiskBehind = false
	if m.runSteps(25*time.Millisecond, 0, nil); len(m.started) > readCount/2 {
		t.Errorf("%d reads start before the disk can show a backlog; expected at most %d", len(m.started), readCount/2)
	}
	if m.runSteps(100*time.Millisecond, 0, nil); len(m.started) != m.arrivalCount || m.started[readCount+1].Slot != 0 {
		t.Errorf("%d of %d operations have started; expected all, and each session's in order", len(m.started), m.arrivalCount)
	}
}

// The first rate reaches maxDiskWait, and the second fills the queue before that.
func TestLastingDiskBacklogRefusesOnlyReadsThatNeedTheDisk(t *testing.T) {
	for _, readsPerStep := range []int{1, 100} {
		m := newDiskBacklogModel()
		offerLoad := func() { m.admitReads(readsPerStep, 1, evictedSlot); m.admitReads(1, 1, 0); m.answerOperations() }
		m.runSteps(time.Second, 0, offerLoad)
		m.TakeLongestWait()
		m.runSteps(time.Second, 0, offerLoad)
		if wait := m.TakeLongestWait(); len(m.started) != 2000 || wait > 0 || m.IsSaturated() || !slices.Equal(slices.Compact(m.causes), []Cause{CauseDiskBacklog}) {
			t.Errorf("at %d reads a step, %d other operations start, the last ones after %v, and IsSaturated is %t; expected 2,000 at once, and only disk refusals",
				readsPerStep, len(m.started), wait, m.IsSaturated())
		}
	}
}
