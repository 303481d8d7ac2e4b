package faults

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/localcluster"
)

func TestFault14RestartedMajorityIgnoresWrongWallClocks(t *testing.T) {
	const (
		holdDuration = time.Hour
		// tolerance is far above the test's duration, and far below the skew.
		tolerance = 20 * time.Minute
	)
	c := startCluster(t, 7, localcluster.Options{})
	c.waitUntil("the hold", func(ctx context.Context) error {
		return c.connectClient(c.sites[0]).Set(ctx, "hold", "held", holdDuration).Err()
	})
	for _, test := range []struct {
		skewMilliseconds string
		skewedCount      int
	}{{"-7200000", 2}, {"7200000", 3}} {
		c.ApplyFault("kill", c.sites...)
		c.ApplyFault("skew-clock", append([]string{test.skewMilliseconds}, c.sites[:test.skewedCount]...)...)
		for _, started := range [][]string{c.sites[:4], c.sites[4:]} {
			c.ApplyFault("start", started...)
			client := c.connectClient(started[0])
			var remaining time.Duration
			c.waitUntil("a write and a read at "+started[0], func(ctx context.Context) (err error) {
				if err = client.Set(ctx, "probe", "written", 0).Err(); err == nil {
					remaining, err = client.PTTL(ctx, "hold").Result()
				}
				return err
			})
			if (remaining - holdDuration).Abs() > tolerance {
				t.Fatalf("with %d wall clocks off by %s ms, PTTL at %s is %v, expected about %v",
					test.skewedCount, test.skewMilliseconds, started[0], remaining, holdDuration)
			}
		}
	}
}
