package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

// An operation above the limit waits, which slows a bulk load down without errors. After maxAdmissionWait,
// or behind maxWaitingCount others, it gets -OVERLOADED. Its client evidently does not slow down, so for
// the next sheddingDuration only a short queue is kept, and the admitted operations stay fast.
const (
	maxAdmissionWait = time.Second
	maxWaitingCount  = 1 << 14
	sheddingDuration = 500 * time.Millisecond
	// shortQueueDivisor relates the short queue to the limit, and so its delay to one round trip.
	shortQueueDivisor = 8
	// bytesPerCostUnit is the payload that costs about as much as one key.
	bytesPerCostUnit = 1024
)

// admission queues the operations that exceed the limit on work in flight.
type admission struct {
	limiter
	waiting     []submission // in order of arrival
	sheddingEnd time.Duration
}

// getCost returns the work of an operation in units of a small command.
func getCost(operation *command.Operation) int {
	return max(len(operation.Keys), 1) + len(operation.Payload)/bytesPerCostUnit
}

// admitOperations passes each waiting or arrived operation to start, in order, as far as the limit allows,
// and to shed if it has waited too long. finishRequest must follow each start.
func (a *admission) admitOperations(now time.Duration, arrived []submission, start, shed func(*submission)) {
	for index := range arrived {
		arrived[index].arrivalTime = now
	}
	pending := arrived
	if len(a.waiting) > 0 {
		a.waiting = append(a.waiting, arrived...)
		pending = a.waiting
	}
	for ; len(pending) > 0; pending = pending[1:] {
		next := &pending[0]
		isExpired := now-next.arrivalTime > maxAdmissionWait
		if !isExpired && a.getAvailableCost() <= 0 {
			break
		}
		if isExpired {
			a.recordShedding(now)
			shed(next)
		} else {
			a.chargeSubmission(next)
			start(next)
		}
		*next = submission{}
	}
	if len(a.waiting) == 0 {
		pending = append([]submission(nil), pending...) // The caller reuses arrived.
	}
	a.waiting = pending
}

// chargeSubmission counts started as in flight until finishRequest.
func (a *admission) chargeSubmission(started *submission) {
	started.cost = getCost(&started.operation)
	a.inFlightCost += started.cost
}

func (a *admission) finishRequest(cost int) { a.inFlightCost -= cost }

func (a *admission) recordShedding(now time.Duration) { a.sheddingEnd = now + sheddingDuration }

func (a *admission) isShedding(now time.Duration) bool { return now < a.sheddingEnd }

// getInboxCapacity returns how many operations may arrive before the next step. The inbox refuses the
// rest, which keeps that work off the loop.
func (a *admission) getInboxCapacity(now time.Duration) int {
	queueLength := maxWaitingCount
	if a.isShedding(now) {
		queueLength = a.getLimit() / shortQueueDivisor
	}
	return max(a.getAvailableCost(), 0) + queueLength - len(a.waiting)
}
