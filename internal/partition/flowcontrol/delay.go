package flowcontrol

import (
	"fmt"
	"slices"
	"time"
)

// Delays are the inputs of a Window.
type Delays struct {
	// Own is this replica's backlog delay, and Majority the highest one within the fastest majority of the replicas.
	Own, Majority time.Duration
	// Link is how long this replica's proposals wait for the limiting link.
	Link time.Duration
}

// Step describes one step of a replica's loop.
type Step struct {
	Start, End time.Duration
	// HasFinishedCycle means that all work is done which was ready when the replica last took in new work.
	HasFinishedCycle bool
	// IsIdle means that no work is left or running.
	IsIdle bool
	// Lag is how far execution was behind the clock at Start, if HasLag.
	Lag    time.Duration
	HasLag bool
	// RunQueueDelay is how long the node's other fibers have waited for a thread.
	RunQueueDelay time.Duration
}

// DelayMeter measures the backlog delay: how long ready work waits for the processors of a replica's node. A replica works in
// cycles, each of which does what became ready during the previous one, so that wait is the length of a cycle. A wait for other
// sites or partitions is no part of it. The result is a recent minimum, which ignores a stall or a burst that has been absorbed.
type DelayMeter struct {
	isBusy                    bool
	cycleStart, previousCycle time.Duration
	// baseLag is the lag without a backlog.
	baseLag                    time.Duration
	intervalStart, lastStepEnd time.Duration
	// integral is that of the samples since intervalStart, in square nanoseconds. means are those of the last intervals.
	integral float64
	means    [filterLength]time.Duration
}

// RecordStep reports whether step has ended an interval, which changes the result of GetDelay.
func (m *DelayMeter) RecordStep(step Step) (hasIntervalEnded bool) {
	if step.End < step.Start || step.End < m.lastStepEnd {
		panic(fmt.Sprintf("the step %+v ends before its start, or before the previous end %v", step, m.lastStepEnd))
	}
	sample := m.measureBacklog(step) + min(step.RunQueueDelay, maxRunQueueDelay)
	m.integral += float64(sample) * float64(step.End-max(m.lastStepEnd, step.Start-sample)) // The node was idle before that.
	if m.lastStepEnd = step.End; step.End-m.intervalStart < updateInterval {
		return false
	}
	copy(m.means[1:], m.means[:])
	m.means[0] = time.Duration(m.integral / float64(step.End-m.intervalStart))
	m.intervalStart, m.integral = step.End, 0
	return true
}

// measureBacklog bounds the cycle by the growth of the lag. Commits can prolong a cycle, although each waits only briefly.
func (m *DelayMeter) measureBacklog(step Step) time.Duration {
	if !m.isBusy {
		m.cycleStart = step.Start
	}
	cycle := step.End - m.cycleStart
	backlog := max(cycle, m.previousCycle)
	if step.HasLag {
		// The step that ends a cycle has not taken in new work, so its lag is that of the backlog.
		if step.IsIdle && !m.isBusy || step.Lag < m.baseLag {
			m.baseLag = step.Lag
		}
		backlog = min(backlog, step.Lag-m.baseLag+step.End-step.Start)
	}
	if m.isBusy = !step.IsIdle; step.HasFinishedCycle {
		m.cycleStart, m.previousCycle = step.End, cycle
	}
	return backlog
}

// GetDelay returns the backlog delay.
func (m *DelayMeter) GetDelay() time.Duration { return slices.Min(m.means[:]) }
