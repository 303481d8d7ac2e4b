package faults

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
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

const (
	longHoldDuration = time.Hour
	// longHoldTolerance is far above a test's duration, and far below the skew.
	longHoldTolerance = 20 * time.Minute
)

func (c *testCluster) expectRemainingTime(site string, expected time.Duration, seats ...string) {
	c.t.Helper()
	for _, seat := range seats {
		if remaining := c.readRemainingTime(site, seat); remaining < 0 || (remaining-expected).Abs() > longHoldTolerance {
			c.t.Fatalf("the PTTL of %q at %s is %v; expected about %v", seat, site, remaining, expected)
		}
	}
}

// expectUnknownRemainingTime requires that seat is held, and that its PTTL is refused for lack of an agreed time.
func (c *testCluster) expectUnknownRemainingTime(site, seat string) {
	c.t.Helper()
	if !c.isSeatHeld(site, seat) {
		c.t.Fatalf("the hold %q has expired at %s", seat, site)
	}
	client := c.connectClient(site)
	c.waitUntil("the refusal of the PTTL of "+seat, func(ctx context.Context) error {
		remaining, err := client.PTTL(ctx, seat).Result()
		if err == nil {
			c.t.Errorf("the PTTL of %q at %s is %v; expected a refusal", seat, site, remaining)
		} else if strings.HasPrefix(err.Error(), "NOQUORUM no majority of sites has agreed on the time") {
			return nil
		}
		return err
	})
}

// startClusterWithHold returns once every site has had a closed interval.
func startClusterWithHold(t *testing.T, seat string) *testCluster {
	c := startCluster(t, 7, localcluster.Options{})
	c.holdSeat(c.sites[0], seat, longHoldDuration)
	for _, site := range c.sites {
		c.waitForFiles(site, "time-bound")
	}
	return c
}

func TestFault14RestartedMajorityIgnoresWrongWallClocks(t *testing.T) {
	seats := []string{"before"}
	c := startClusterWithHold(t, seats[0])
	for _, test := range []struct {
		skewMilliseconds string
		skewedCount      int
	}{{"-7200000", 2}, {"7200000", 3}} {
		c.ApplyFault("kill", c.sites...)
		c.ApplyFault("skew-clock", append([]string{test.skewMilliseconds}, c.sites[:test.skewedCount]...)...)
		for _, started := range [][]string{c.sites[:4], c.sites[4:]} {
			c.ApplyFault("start", started...)
			seats = append(seats, started[0]+test.skewMilliseconds)
			c.holdSeat(started[0], seats[len(seats)-1], longHoldDuration)
			c.expectRemainingTime(started[0], longHoldDuration, seats...)
		}
		c.expectRemainingTime(c.sites[0], longHoldDuration, seats...)
	}
}

// Five rebooted sites cannot distinguish three clocks that are ahead from an outage of that length with two clocks
// behind. The holds must stay, and PTTL must refuse a result that differs between the two cases.
func TestFault14RebootedMajorityRefusesAnUnknownRemainingTime(t *testing.T) {
	c := startClusterWithHold(t, "before")
	c.holdSeat(c.sites[0], "longer", 3*longHoldDuration)
	c.ApplyFault("power-off", c.sites...)
	c.ApplyFault("skew-clock", append([]string{"7200000"}, c.sites[:3]...)...)
	c.ApplyFault("start", c.sites[:5]...)
	c.trustDisks(c.sites[:5]...)
	c.expectUnknownRemainingTime(c.sites[0], "before")
	c.expectUnknownRemainingTime(c.sites[0], "longer")
	c.holdSeat(c.sites[0], "during", longHoldDuration)
	// This hold gets a deadline that is two hours late, until the other sites start and the sweep settles it.
	c.runTransaction(c.sites[0], []any{"SET", "{s}seat", "held", "EX", 1}, []any{"ONEXPIRE", "{s}seat", "{s}stock", 1})
	c.ApplyFault("start", c.sites[5:]...)
	c.waitUntilReady(c.sites...)
	time.Sleep(closingTime)
	for _, site := range []string{c.sites[0], c.sites[5]} {
		c.expectRemainingTime(site, longHoldDuration, "before", "during")
		c.expectRemainingTime(site, 3*longHoldDuration, "longer")
	}
	c.waitForPositiveCounter(c.sites[5], "{s}stock")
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

	c.ApplyFault("skew-clock", "7200000", "ireland")
	c.runTransaction("ireland", []any{"SET", "{s}seat", "held", "EX", 1}, []any{"ONEXPIRE", "{s}seat", "{s}stock", 1})
	c.ApplyFault("start", "tokyo", "mumbai", "singapore")
	c.waitForPositiveCounter("tokyo", "{s}stock")
}
