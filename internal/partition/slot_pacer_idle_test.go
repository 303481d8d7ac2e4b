package partition

import "testing"

func TestDelayedWritesDoNotExtendPacingOfAnIdleReplica(t *testing.T) {
	const idleWindowCount = 5
	var pacer slotPacer
	finishWindow := func(isSaturated bool) {
		end := pacer.windowStart + limiterWindow
		pacer.hasDelayed = true
		pacer.recordStep(end, end, false, 0)
		pacer.adjustRate(isSaturated, func(uint32, bool) float64 { return 0 })
	}
	if finishWindow(true); pacer.nextStartTimes == nil {
		t.Fatal("no slot is paced after a saturated window")
	}
	for range idleWindowCount {
		finishWindow(false)
	}
	if pacer.nextStartTimes != nil {
		t.Errorf("slots are paced at %.0f units a second after %d idle windows, expected no pacing", pacer.slotRate, idleWindowCount)
	}
}

func TestSaturationOfAPeerDoesNotMakeAnIdleReplicaBusy(t *testing.T) {
	var pacer slotPacer
	isReportedBusy := true
	pacer.recordStep(limiterWindow, limiterWindow, false, 0)
	pacer.adjustRate(true, func(_ uint32, isBusy bool) float64 { isReportedBusy = isBusy; return 0 })
	if isReportedBusy {
		t.Error("a replica without work reports isBusy=true")
	}
}
