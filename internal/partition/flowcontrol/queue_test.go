package flowcontrol

import (
	"testing"
	"time"
)

func isAnySlot(uint16) bool { return true }

func canStartAny(*Request, *int) bool { return true }

func TestNewSessionsDoNotStarveACostlyOperation(t *testing.T) {
	// One cheap session arrives and one operation starts in each step, behind a queue of queueDelay.
	const stepDuration, queueDelay = 5 * time.Millisecond, 300 * time.Millisecond
	var queue FairQueue[int]
	startedCount := 0
	for now := time.Duration(0); now < queueDelay+MaxWait/2; now += stepDuration {
		queue.Push(Request{Session: Session{Number: 1 + uint64(now)}, ArrivalTime: now, Cost: 1}, new(0))
		if now == queueDelay {
			queue.Push(Request{ArrivalTime: now, Cost: 60}, new(1))
			queue.Push(Request{ArrivalTime: now, Cost: 1}, new(1))
		}
		if now >= queueDelay {
			queue.ServeNext(now, isAnySlot, canStartAny, func(_ *Request, count *int) { startedCount += *count })
		}
	}
	if startedCount != 2 {
		t.Errorf("%d of the session's 2 operations start within %v", startedCount, MaxWait/2)
	}
}

func TestManySessionsKeepTheQueueShort(t *testing.T) {
	var queue FairQueue[int]
	for number := range uint64(100_000) {
		if request := (Request{Session: Session{Number: number % 1000}}); queue.HasCapacity(&request, 64) {
			queue.Push(request, new(0))
		}
	}
	if expected := 2 * 64; queue.GetLength() != expected {
		t.Errorf("%d operations wait; expected %d", queue.GetLength(), expected)
	}
}

func TestSessionOnQuietSlotsHasTheShareOfAHotSlotsCrowd(t *testing.T) {
	const length, quietCount = 1000, 400
	var queue FairQueue[int]
	for number := range uint64(length) {
		queue.Push(Request{Session: Session{Number: 1 + number}, Cost: 1}, new(0))
	}
	for slot := range uint16(quietCount) {
		quiet := Request{Slot: 1 + slot, Cost: 1}
		if slot < length/3 && !queue.HasCapacity(&quiet, length) {
			t.Fatalf("the full queue refuses quiet operation %d", slot)
		}
		queue.Push(quiet, new(0))
	}
	var lastSlot uint16
	for range 2 * (quietCount + quantum) {
		queue.ServeNext(0, isAnySlot, canStartAny, func(started *Request, _ *int) {
			if started.Slot == lastSlot+1 {
				lastSlot++
			}
		})
	}
	if lastSlot != quietCount {
		t.Errorf("%d quiet operations have started in order; expected %d", lastSlot, quietCount)
	}
	if queue.ServeNext(0, func(uint16) bool { return false }, canStartAny, func(*Request, *int) {}) {
		t.Error("an operation has started although no slot may")
	}
}
