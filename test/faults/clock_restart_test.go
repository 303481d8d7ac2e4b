package faults

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/localcluster"
)

// runTransaction repeats a transaction at site until it executes, and reports whether its checks held.
func (c *testCluster) runTransaction(site string, commands ...[]any) (isApplied bool) {
	client := c.connectClient(site)
	c.waitUntil(fmt.Sprint(commands, " at ", site), func(ctx context.Context) error {
		transaction := client.TxPipeline()
		for _, arguments := range commands {
			transaction.Do(ctx, arguments...)
		}
		_, err := transaction.Exec(ctx)
		if isApplied = err == nil; !isApplied && strings.HasPrefix(err.Error(), "CHECKFAILED") {
			return nil
		}
		return err
	})
	return isApplied
}

func (c *testCluster) holdSeat(site, seat string, duration time.Duration) {
	c.runTransaction(site, []any{"SET", seat, "held", "PX", duration.Milliseconds()})
}

func (c *testCluster) isSeatHeld(site, seat string) bool {
	return c.runTransaction(site, []any{"CHECK", seat, "EQ", "held"}, []any{"SET", seat, "held", "KEEPTTL"})
}

// readRemainingTime returns the PTTL of a seat, which must be held.
func (c *testCluster) readRemainingTime(target, seat string) (remaining time.Duration) {
	c.t.Helper()
	if !c.isSeatHeld(target, seat) {
		c.t.Fatalf("the hold %q has expired at %s", seat, target)
	}
	client := c.connectClient(target)
	c.waitUntil("the PTTL of "+seat, func(ctx context.Context) (err error) {
		remaining, err = client.PTTL(ctx, seat).Result()
		return err
	})
	return remaining
}

// closingTime is the promised time from a majority of right clocks to timely expiry.
const closingTime = 2 * time.Second

func TestFault14RestartedMajorityIgnoresWrongWallClocks(t *testing.T) {
	const (
		holdDuration = time.Hour
		// tolerance is far above the test's duration, and far below the skew.
		tolerance = 20 * time.Minute
	)
	c := startCluster(t, 7, localcluster.Options{})
	seats := []string{"before"}
	c.holdSeat(c.sites[0], seats[0], holdDuration)
	c.waitForFiles(c.sites[0], "time-bound")
	for _, test := range []struct {
		skewMilliseconds string
		skewedCount      int
		minRemaining     time.Duration // until a majority of right clocks runs
	}{
		{"-7200000", 2, holdDuration - tolerance},
		{"7200000", 3, 0}, // Four sites cannot distinguish this from an outage of two hours with one clock behind.
	} {
		c.ApplyFault("kill", c.sites...)
		c.ApplyFault("skew-clock", append([]string{test.skewMilliseconds}, c.sites[:test.skewedCount]...)...)
		c.ApplyFault("start", c.sites[:4]...)
		seats = append(seats, "during"+test.skewMilliseconds)
		c.holdSeat(c.sites[0], seats[len(seats)-1], holdDuration)
		checkHolds := func(site string, minRemaining time.Duration) {
			for _, seat := range seats {
				if remaining := c.readRemainingTime(site, seat); remaining < minRemaining || remaining > holdDuration+tolerance {
					t.Fatalf("with %d wall clocks off by %s ms, the PTTL of %q at %s is %v; expected %v to about %v",
						test.skewedCount, test.skewMilliseconds, seat, site, remaining, minRemaining, holdDuration)
				}
			}
		}
		checkHolds(c.sites[0], test.minRemaining)
		c.ApplyFault("start", c.sites[4:]...)
		checkHolds(c.sites[4], test.minRemaining)
		c.waitUntilReady(c.sites...)
		time.Sleep(closingTime)
		checkHolds(c.sites[4], holdDuration-tolerance)
		checkHolds(c.sites[0], holdDuration-tolerance)
	}
}

func TestFault14HoldOfARestartedMajorityOutlastsTheReturnOfARunningSite(t *testing.T) {
	const holdDuration, outage = 8 * time.Second, 9 * time.Second
	c := startCluster(t, 7, localcluster.Options{})
	c.waitForCommits("tokyo")
	c.ApplyFault("partition", "tokyo")
	c.ApplyFault("kill", c.getOtherSites("tokyo")...)
	time.Sleep(outage)
	c.ApplyFault("skew-clock", fmt.Sprint(-outage.Milliseconds()), "milan")
	c.ApplyFault("start", "canada", "milan", "ireland", "oregon")
	c.waitForCommits("ireland")
	c.ApplyFault("start", "mumbai", "singapore")
	c.ApplyFault("skew-clock", "0", "milan")
	deadline := time.Now().Add(holdDuration)
	c.holdSeat("ireland", "seat", holdDuration)
	c.ApplyFault("heal")
	for index := 0; time.Now().Before(deadline); index++ {
		if site := c.sites[index%len(c.sites)]; !c.isSeatHeld(site, "seat") && time.Now().Before(deadline) {
			t.Fatalf("at %s the hold has expired %v before its deadline", site, time.Until(deadline))
		}
	}
}

func TestFault14ExpiryIsOnTimeOnceAMajorityOfClocksIsRight(t *testing.T) {
	const holdDuration, outage = 8 * time.Second, 9 * time.Second
	c := startCluster(t, 7, localcluster.Options{})
	c.holdSeat("ireland", "before", holdDuration)
	c.ApplyFault("kill", c.sites...)
	time.Sleep(outage)
	c.ApplyFault("skew-clock", fmt.Sprint(-outage.Milliseconds()), "milan")
	c.ApplyFault("start", "canada", "milan", "ireland", "oregon")
	c.waitForCommits("ireland")
	c.ApplyFault("skew-clock", "0", "milan")
	time.Sleep(closingTime)
	if c.isSeatHeld("ireland", "before") {
		t.Errorf("a hold of %v has outlasted an outage of %v", holdDuration, outage)
	}

	// This hold gets a deadline that is two hours late, until the other sites start.
	c.ApplyFault("skew-clock", "7200000", "ireland")
	c.runTransaction("ireland", []any{"SET", "{s}seat", "held", "EX", 1}, []any{"ONEXPIRE", "{s}seat", "{s}stock", 1})
	c.ApplyFault("start", "tokyo", "mumbai", "singapore")
	client := c.connectClient("tokyo")
	c.waitUntil("the refund", func(ctx context.Context) error { return client.Get(ctx, "{s}stock").Err() })
}
