package store

import (
	"testing"
	"time"
)

func TestCompactionRateDoublesWithTheDebt(t *testing.T) {
	for debt, expected := range map[compactionDebt]int64{0: 8 << 20, 1: 8 << 20, 1.25: 16 << 20, 2: 128 << 20, 1000: 8 << 40} {
		if rate := debt.computeRate(); rate != expected {
			t.Errorf("the rate at a debt of %v is %d, expected %d", debt, rate, expected)
		}
	}
}

func TestPacerKeepsItsRateAndEarnsNoCreditWhileIdle(t *testing.T) {
	var p pacer
	now := time.Now()
	if pause := p.computePause(1<<30, now); pause != 0 {
		t.Fatalf("a pacer without a rate pauses for %v", pause)
	}
	p.bytesPerSecond.Store(1000)
	for range 2 {
		now = now.Add(time.Hour)
		startTime := now
		for range 1000 {
			now = now.Add(p.computePause(1, now))
		}
		if elapsed := now.Sub(startTime); elapsed < time.Second-2*minPause || elapsed > time.Second {
			t.Fatalf("1,000 bytes took %v at 1,000 bytes a second", elapsed)
		}
	}
}

func TestCloseEndsThePacing(t *testing.T) {
	stop := make(chan struct{})
	p := pacer{stop: stop}
	p.bytesPerSecond.Store(1)
	close(stop)
	if p.waitForBytes(1 << 30); time.Until(p.resumeTime) < time.Hour {
		t.Fatalf("the pause ended at %v, expected it to be interrupted", p.resumeTime)
	}
}
