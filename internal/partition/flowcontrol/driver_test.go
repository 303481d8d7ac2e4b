package flowcontrol

import "time"

// testOperation is numbered in the order of arrival.
type testOperation struct {
	Request
	number int
}

// driver is a replica's loop around a Controller. It records what that starts and refuses.
type driver struct {
	Controller[testOperation]
	meter            DelayMeter
	time             time.Duration
	arrivalCount     int
	started, refused []testOperation
	causes           []Cause
	// peerFeedback is the feedback apart from the own delay. A nil getMajorityDelay makes all replicas equal.
	peerFeedback     Feedback
	getMajorityDelay func() time.Duration
	isDiskBehind     bool
}

func newDriver() *driver {
	d := &driver{peerFeedback: Feedback{RoundTrip: 120 * time.Millisecond, WriteShare: 1}}
	d.Controller = NewController[testOperation](d)
	return d
}

func (d *driver) StartOperation(started *testOperation) int {
	d.Window.Charge(Cost{Slot: started.Slot, Total: started.Cost})
	d.started = append(d.started, *started)
	return started.Cost
}

func (d *driver) RefuseOperation(refused *testOperation, cause Cause) {
	d.refused, d.causes = append(d.refused, *refused), append(d.causes, cause)
}

// evictedSlot is the slot whose operations need the disk.
const evictedSlot = 16383

func (d *driver) NeedsDisk(waiting *testOperation) bool { return waiting.Slot == evictedSlot }

func (d *driver) admitRequest(request Request) {
	request.ArrivalTime = d.time
	d.arrivalCount++
	d.Admit(request, &testOperation{request, d.arrivalCount})
}

// admitOperations admits operations of cost, each from a session and on a slot of its own among count.
func (d *driver) admitOperations(operationCount, count, cost int) {
	for range operationCount {
		index := d.arrivalCount % count
		d.admitRequest(Request{Session: Session{Number: uint64(index)}, Slot: uint16(index % 16384), Cost: cost})
	}
}

func (d *driver) releaseOperation(started testOperation, isExecuted bool) {
	d.Window.Release(Cost{Slot: started.Slot, Total: started.Cost}, isExecuted)
}

// finishStep ends a step that began at d.time.
func (d *driver) finishStep(step Step) {
	if step.Start = d.time; !d.meter.RecordStep(step) {
		return
	}
	feedback := d.peerFeedback
	if feedback.Own, feedback.Majority = d.meter.GetDelay(), d.meter.GetDelay(); d.getMajorityDelay != nil {
		feedback.Majority = d.getMajorityDelay()
	}
	d.Update(step.End, feedback)
}

// runSteps runs steps of duration, 1 ms apart, for period. Each calls work, unless that is nil.
func (d *driver) runSteps(period, duration time.Duration, work func()) {
	for end := d.time + period; d.time < end; d.time += duration + time.Millisecond {
		if d.ServeQueue(d.time, d.isDiskBehind); work != nil {
			work()
		}
		d.finishStep(Step{End: d.time + duration, HasFinishedCycle: true, IsIdle: true})
	}
}
