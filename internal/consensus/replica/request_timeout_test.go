package replica

import (
	"testing"
	"time"
)

// The simulator checks every request only against Limits.GetMaxRequestTimeout.
func TestRequestTimeoutGrowsOnlyWithLongRounds(t *testing.T) {
	r := newSingaporeReplica(t, 7, 0)
	r.limits.RequestTimeout = 2500 * time.Millisecond
	for roundTimeout, expected := range map[time.Duration]time.Duration{
		minRoundTimeout:        2500 * time.Millisecond,
		300 * time.Millisecond: 2700 * time.Millisecond,
		800 * time.Millisecond: 3 * time.Second,
	} {
		if r.roundTimeout = roundTimeout; r.getRequestTimeout() != expected {
			t.Errorf("the request timeout is %v with a round of %v; expected %v", r.getRequestTimeout(), roundTimeout, expected)
		}
	}
}
