package server

import (
	"strings"
	"testing"
	"time"
)

func TestPacerSpreadsAWindowOverItsLowestLatency(t *testing.T) {
	for name, test := range map[string]struct {
		latencies []time.Duration
		expected  time.Duration
	}{
		"no sample": {nil, 0},
		"queueing":  {[]time.Duration{200 * time.Millisecond, 128 * time.Millisecond, time.Second}, 128 * time.Millisecond / pacingGain},
		"outage":    {[]time.Duration{time.Minute}, progressAllowance / pacingGain},
	} {
		var pacer writePacer
		for _, latency := range test.latencies {
			pacer.recordLatency(latency)
		}
		start, waitCount := time.Now(), 0
		for range maxWriteCost {
			if !pacer.scheduleWrite(1, func() time.Time { return start }).IsZero() {
				waitCount++
			}
		}
		if actual := pacer.nextSendTime.Sub(start); actual != test.expected || waitCount != maxWriteCost/pacingQuantum {
			t.Errorf("%s: a window takes %v in %d quanta; expected %v in %d", name, actual, waitCount, test.expected, maxWriteCost/pacingQuantum)
		}
	}
}

func TestPipelinedWritesArePaced(t *testing.T) {
	const latency = 100 * time.Millisecond
	backend := newManualBackend()
	client := startServerWithBackend(t, backend).connectClient()
	write := "SET key " + strings.Repeat("v", 512<<10) // a quarter of maxWriteCost
	client.sendCommands(write)
	done := <-backend
	time.Sleep(latency)
	done(replyOK)
	start := time.Now()
	client.sendCommands(write, write)
	first, second := <-backend, <-backend
	if elapsed, minimum := time.Since(start), latency/4/pacingGain; elapsed < minimum {
		t.Errorf("two writes were submitted within %v; expected at least %v", elapsed, minimum)
	}
	first(replyOK)
	second(replyOK)
	client.expectReplies("OK", "OK", "OK")
}
