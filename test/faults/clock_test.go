package faults

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

func TestFault14ClockStepsExpireNoHoldEarly(t *testing.T) {
	const (
		holdDuration = 8 * time.Second
		// clockTolerance covers the error of the protocol clock, which comes from the link delays.
		clockTolerance = 250 * time.Millisecond
	)
	c := startCluster(t, 7, localcluster.Options{})
	c.runUnderLoad(holdDuration, func() {
		ctx, earliestDeadline := t.Context(), time.Now().Add(holdDuration-clockTolerance)
		var holds []string
		addHold := func(site string) {
			hold := fmt.Sprintf("{event}:hold:%d", len(holds))
			holds = append(holds, hold)
			client := c.connectClient(site)
			c.waitUntil("a hold at "+site, func(ctx context.Context) error {
				_, err := client.TxPipelined(ctx, func(transaction redis.Pipeliner) error {
					transaction.Set(ctx, hold, "held", holdDuration)
					return transaction.Do(ctx, "ONEXPIRE", hold, "{event}:stock", 1).Err()
				})
				return err
			})
		}
		addHold("oregon")
		for _, offset := range []time.Duration{3 * time.Hour, -5 * time.Hour} {
			c.ApplyFault("skew-clock", strconv.FormatInt(offset.Milliseconds(), 10), "tokyo", "mumbai", "singapore")
			c.ApplyFault("kill", "mumbai")
			c.ApplyFault("start", "mumbai")
			for _, site := range []string{"tokyo", "mumbai", "oregon"} {
				addHold(site)
			}
			time.Sleep(time.Second)
		}
		for index := 0; time.Now().Before(earliestDeadline); index++ {
			site := c.sites[index%len(c.sites)]
			count, err := c.connectClient(site).Exists(ctx, holds...).Result()
			if remaining := time.Until(earliestDeadline); err == nil && int(count) != len(holds) && remaining > 0 {
				t.Fatalf("%s has %d of %d holds, %v before the first deadline", site, count, len(holds), remaining)
			}
			time.Sleep(200 * time.Millisecond)
		}
		c.waitUntil("one refund for each hold", func(context.Context) error {
			if stock := c.readKeys("tokyo", "{event}:stock")[0]; stock != strconv.Itoa(len(holds)) {
				return fmt.Errorf("the stock is %v, expected %d", stock, len(holds))
			}
			return nil
		})
	})
}
