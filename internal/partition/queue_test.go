package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestNewSessionsDoNotStarveACostlyOperation(t *testing.T) {
	// One cheap session arrives and one operation starts in each step, behind a queue of queueDelay.
	const stepDuration, queueDelay = 5 * time.Millisecond, 300 * time.Millisecond
	var queue fairQueue
	startedCount := 0
	for now := time.Duration(0); now < queueDelay+maxAdmissionWait/2; now += stepDuration {
		queue.pushSubmission(&submission{session: operation.Session{Number: 1 + uint64(now)}, arrivalTime: now, cost: 1})
		if now == queueDelay {
			queue.pushSubmission(&submission{arrivalTime: now, cost: 60})
			queue.pushSubmission(&submission{arrivalTime: now, cost: 1})
		}
		if now >= queueDelay {
			queue.serveNext(now, canStartAnySlot, func(started *submission) {
				if started.session.Number == 0 {
					startedCount++
				}
			})
		}
	}
	if startedCount != 2 {
		t.Errorf("%d of the session's 2 operations start within %v", startedCount, maxAdmissionWait/2)
	}
}

func TestSlowLinksDoNotLimitWorkThatCrossesNoLink(t *testing.T) {
	const linkLimit = 80
	for _, test := range []struct {
		kind                         command.Kind
		cost, payloadBytes, expected int
	}{{command.KindRead, 100, 2000, linkLimit}, {command.KindRead, minLimit, 2000, 0}, {command.KindWrite, 5, 200, linkLimit - 1}, {command.KindWrite, 51, 50 << 10, linkLimit - 51}} {
		started := submission{operation: command.Operation{Kind: test.kind, Payload: make([]byte, test.payloadBytes)}, cost: test.cost}
		l := limiter{limitOffset: linkLimit - baselineLimit, inFlightCost: test.cost, localCost: started.getLocalCost()}
		if available := l.getAvailableCost(); available != test.expected {
			t.Errorf("with %+v in flight, the available cost is %d", test, available)
		}
	}
}

func TestSessionOnQuietSlotsHasTheShareOfAHotSlotsCrowd(t *testing.T) {
	const length, quietCount = 1000, 400
	var queue fairQueue
	for number := range uint64(length) {
		queue.pushSubmission(&submission{session: operation.Session{Number: 1 + number}, cost: 1})
	}
	for slot := range uint16(quietCount) {
		quiet := &submission{operation: command.Operation{Slot: 1 + slot}, cost: 1}
		if slot < length/3 && !queue.hasCapacity(quiet, length) {
			t.Fatalf("the full queue refuses quiet operation %d", slot)
		}
		queue.pushSubmission(quiet)
	}
	var lastSlot uint16
	for range 2 * (quietCount + quantum) {
		queue.serveNext(0, canStartAnySlot, func(started *submission) {
			if started.operation.Slot == lastSlot+1 {
				lastSlot++
			}
		})
	}
	if lastSlot != quietCount {
		t.Errorf("%d quiet operations have started in order; expected %d", lastSlot, quietCount)
	}
	if queue.serveNext(0, func(time.Duration, uint16) bool { return false }, func(*submission) {}) {
		t.Error("an operation of a paced slot has started")
	}
}
