//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func buildLoggedHold(token any) []any {
	return []any{"FCALL", "onetrip_exec", 2, "{a}unsold", "{a}log", 3, "TOKEN", 1, token, 4, "CHECK", 1, "GE", 1, 2, "DECR", 1, 3, "APPEND", 2, "h"}
}

func TestGuardWithoutAnEffectKeepsTheOrderOfItsPipeline(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runScenario(t, Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 2*time.Second), 3), InjectFaults: func(ctx context.Context, c *Cluster) error {
			client := c.newSiteClient(0)
			defer func() { _ = client.Close() }()
			if err := client.Set(ctx, "{a}unsold", 0, 0).Err(); err != nil {
				return err
			}
			const holdCount = 200
			counts := procedure{Cluster: c, t: t}.countReplies(holdCount, time.Second, func(index int) []any { return buildLoggedHold(index) })
			pipeline := client.Pipeline()
			pipeline.Append(ctx, "{a}log", "a")
			pipeline.Do(ctx, buildLoggedHold("refused")...)
			pipeline.Append(ctx, "{a}log", "b")
			pipeline.Incr(ctx, "{a}unsold")
			duplicate := pipeline.Do(ctx, buildLoggedHold(holdCount-1)...)
			pipeline.Do(ctx, buildLoggedHold("granted")...)
			pipeline.Append(ctx, "{a}log", "c")
			log := pipeline.Get(ctx, "{a}log")
			_, _ = pipeline.Exec(ctx) // Each reply has its own error.
			time.Sleep(200 * time.Millisecond)
			guardCount, err := c.sumMetric(ctx, "onetrip_guards_total")
			inconclusiveCount, _ := c.sumMetric(ctx, "onetrip_inconclusive_guards_total")
			if counts["CHECKFAILED"] != holdCount || log.Val() != "abhc" || fmt.Sprint(duplicate.Err()) != "CHECKFAILED 1 {a}unsold" || guardCount < holdCount/4 || inconclusiveCount == 0 {
				return fmt.Errorf("the replies are %v, %v and %v, with %v guards of which %v had no effect; expected only failures, abhc, and guards of both kinds",
					counts, duplicate, log, guardCount, inconclusiveCount)
			}
			return err
		}})
	})
}

func TestSoldOutShowsUnderRandomFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const faultStart, faultEnd = 3 * time.Second, 7 * time.Second
		load, random := newHotCartLoad(t, faultEnd+3*time.Second), rand.New(rand.NewPCG(seed, 1))
		load.Booking.CartShare, load.Booking.SelloutShare = 0.1, 1
		runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: load, NodesPerSite: 2, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.SleepUntil(faultStart)
			guardCount, err := c.sumMetric(ctx, "onetrip_guards_total")
			for c.GetOffset() < faultEnd {
				endFault := injectFault(c, random, faultKind(random.IntN(int(faultWipe))), random.IntN(len(c.Sites))) // A wipe would need an operator.
				c.SleepUntil(min(c.GetOffset()+time.Duration(random.Int64N(int64(2*time.Second))), faultEnd))
				endFault()
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
			}
			time.Sleep(2 * time.Second)
			if err == nil && guardCount == 0 {
				return errors.New("no guard preceded the faults")
			}
			return err
		}})
	})
}
