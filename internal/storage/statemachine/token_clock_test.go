package statemachine

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	clockTestRetention = time.Hour
	clockTestStartTime = order.Timestamp(1000 * time.Hour)
)

// requireTokenDelay checks the delay at uptime of a lower end that has jumped by lead.
func requireTokenDelay(t *testing.T, c *tokenClock, uptime, lead time.Duration, reachedTime order.Timestamp, expected time.Duration) {
	t.Helper()
	if delay := c.computeDelay(clockTestStartTime.Add(uptime+lead), reachedTime, uptime, clockTestRetention); delay != expected {
		t.Fatalf("at uptime %v with lead %v the delay is %v; expected %v", uptime, lead, delay, expected)
	}
}

func TestTokenClockFollowsStartAndJumpAfterOneRetention(t *testing.T) {
	var c tokenClock
	unknownDelay := time.Duration(clockTestStartTime) - maxTokenTimeJump
	requireTokenDelay(t, &c, 0, 0, 0, unknownDelay)
	requireTokenDelay(t, &c, clockTestRetention-1, 0, 0, unknownDelay)
	requireTokenDelay(t, &c, clockTestRetention, 0, 0, 0)
	requireTokenDelay(t, &c, 2*clockTestRetention, maxTokenTimeJump, 0, 0)
	const jump = 5 * time.Hour
	requireTokenDelay(t, &c, 3*clockTestRetention, jump, 0, jump-maxTokenTimeJump)
	requireTokenDelay(t, &c, 4*clockTestRetention-1, jump, 0, jump-maxTokenTimeJump)
	requireTokenDelay(t, &c, 4*clockTestRetention, jump, 0, 0)
}

func TestTokenClockContinuesFromStoredBoundWithoutGainingOnIt(t *testing.T) {
	const outage = 10 * time.Minute
	var c tokenClock
	for uptime := time.Duration(0); uptime < clockTestRetention; uptime += time.Second {
		requireTokenDelay(t, &c, uptime, outage, clockTestStartTime.Add(uptime), outage)
	}
	requireTokenDelay(t, &c, clockTestRetention, outage, 0, 0)
}
