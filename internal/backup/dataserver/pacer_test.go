package dataserver

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestWritePacerFollowsTheCapacity(t *testing.T) {
	pacer, now := newWritePacer(), time.Now()
	pacer.resetIfIdle(now)
	// runRounds returns the mean rate of the last half of 100 rounds. Above capacity, writes queue.
	runRounds := func(baseLatency time.Duration, capacity float64) (meanRate float64) {
		for round := range 100 {
			current := float64(pacer.limiter.Limit())
			startTime := now.Add(roundLength)
			now = startTime.Add(time.Duration(float64(baseLatency) * max(current/capacity, 1)))
			pacer.recordAnswer(startTime, now, false)
			meanRate += current / 50 * float64(round/50)
		}
		return meanRate
	}
	for _, phase := range []struct {
		baseLatency        time.Duration
		capacity, expected float64
	}{
		{120 * time.Millisecond, 1 << 30, maxWriteRate},
		{120 * time.Millisecond, 20 << 20, 20 << 20},
		{120 * time.Millisecond, 1 << 30, maxWriteRate},
		{250 * time.Millisecond, 1 << 30, maxWriteRate}, // A longer route is not congestion.
	} {
		if actual := runRounds(phase.baseLatency, phase.capacity); actual < 0.8*phase.expected || actual > 1.1*phase.expected {
			t.Errorf("phase %+v has the mean rate %.0f", phase, actual)
		}
	}
}

func TestKeepAliveStopsWhileWritesFail(t *testing.T) {
	var output strings.Builder
	filter := keepAliveFilter{newWritePacer(), &output}
	for index, isFailed := range []bool{false, true, true, false} {
		filter.pacer.recordAnswer(time.Time{}, time.Now(), isFailed)
		fmt.Fprint(filter, index)
	}
	if expected := "03"; output.String() != expected {
		t.Fatalf("keep-alive bytes followed the answers %q; expected %q", output.String(), expected)
	}
}
