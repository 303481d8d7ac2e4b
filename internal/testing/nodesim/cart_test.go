//go:build linux

package nodesim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

var (
	cartNodesPerSite = flag.Int("cart-nodes-per-site", 3, "nodes of each site in the measurements of carts; needs -in-process")
	hotCartRate      = flag.Int("hot-cart-rate", 2000, "carts a second on shared counters; needs -in-process")
)

// cartTags are in different partitions of three, and of five.
var cartTags = []string{"{a}", "{b}", "{c}"}

// buildCart returns a hold of one seat and one unit of a counter for each of tags.
func buildCart(tags []string, seat, counter string) []any {
	call, body := []any{"FCALL", "onetrip_exec", 2 * len(tags)}, []any{3, "TOKEN", 1, seat}
	for index, tag := range tags {
		seatIndex, counterIndex := 2*index+1, 2*index+2
		call = append(call, fmt.Sprint(tag, index, seat), fmt.Sprint(tag, index, counter))
		body = append(body, 3, "CHECK", seatIndex, "ABSENT", 2, "DECR", counterIndex, 5, "SET", seatIndex, "held", "PX", 600_000, 4, "ONEXPIRE", seatIndex, counterIndex, 1)
	}
	return append(call, body...)
}

func buildHotCart(index int) []any { return buildCart(cartTags[:2], fmt.Sprint("seat", index), "free") }

// measureLatencies sends requestCount requests in an open loop, from the sites in turn, and returns their latencies.
// It omits those that get -OVERLOADED.
func (c *Cluster) measureLatencies(ctx context.Context, requestCount int, interval time.Duration, buildRequest func(index int) []any) ([]time.Duration, error) {
	var clients []*redis.Client
	for site := range c.Sites {
		options := c.newSiteOptions(site)
		options.PoolSize, options.DisableIdentity = requestCount, true
		clients = append(clients, redis.NewClient(options))
		defer func() { _ = clients[site].Close() }()
	}
	var group errgroup.Group
	latencies := make([]time.Duration, requestCount)
	for index := range latencies {
		time.Sleep(interval)
		group.Go(func() error {
			start := time.Now()
			err := clients[index%len(clients)].Do(ctx, buildRequest(index)...).Err()
			if redis.HasErrorPrefix(err, "OVERLOADED") {
				return nil
			}
			latencies[index] = time.Since(start)
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency == 0 }), err
}

func summarizeLatencies(t *testing.T, name string, latencies []time.Duration) (mean, p99 time.Duration) {
	for _, latency := range latencies {
		mean += latency / time.Duration(len(latencies))
	}
	p99 = slices.Sorted(slices.Values(latencies))[len(latencies)*99/100]
	t.Logf("%s: %d replies, mean %v, p99 %v", name, len(latencies), mean, p99)
	return mean, p99
}

func TestCartOverThreePartitionsTakesOneRoundTrip(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const requestCount, interval = 50 * siteCount, 7300 * time.Microsecond
		var single, carts []time.Duration
		runScenario(t, Scenario{Seed: seed, Workload: newBookingLoad(t, 4*time.Second), NodesPerSite: *cartNodesPerSite, InjectFaults: func(ctx context.Context, c *Cluster) error {
			var group errgroup.Group
			measure := func(latencies *[]time.Duration, name string, tags []string) {
				group.Go(func() (err error) {
					*latencies, err = c.measureLatencies(ctx, requestCount, interval, func(index int) []any {
						return buildCart(tags, fmt.Sprint(name, index), fmt.Sprint(name, index, "free"))
					})
					return err
				})
			}
			c.SleepUntil(time.Second)
			measure(&single, "single", slices.Repeat(cartTags[2:], len(cartTags)))
			measure(&carts, "cart", cartTags)
			return group.Wait()
		}})
		if len(single)+len(carts) < 2*requestCount {
			t.Fatal("a request was refused")
		}
		singleMean, singleP99 := summarizeLatencies(t, "one slot", single)
		if mean, p99 := summarizeLatencies(t, "three partitions", carts); mean > singleMean+5*time.Millisecond || p99 > singleP99+10*time.Millisecond {
			t.Error("expected a cart within 5 ms of a write on one slot on average, and within 10 ms at p99")
		}
	})
}

func TestCartsOnHotCountersOfTwoPartitionsFormNoQueue(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		var latencies []time.Duration
		runScenario(t, Scenario{Seed: seed, Workload: newBookingLoad(t, 4*time.Second), NodesPerSite: *cartNodesPerSite, InjectFaults: func(ctx context.Context, c *Cluster) (err error) {
			c.SleepUntil(time.Second)
			latencies, err = c.measureLatencies(ctx, 2**hotCartRate, time.Second/time.Duration(*hotCartRate), buildHotCart)
			return err
		}})
		if _, p99 := summarizeLatencies(t, "hot carts", latencies); p99 > 300*time.Millisecond || len(latencies) < 2**hotCartRate {
			t.Error("expected no refusal, and a p99 of at most 300 ms")
		}
	})
}

// setDelayInsideSites sets the one-way delay between the nodes of each site.
func (c *Cluster) setDelayInsideSites(hopDelay time.Duration) {
	for _, site := range c.Sites {
		for index, m := range site {
			for _, other := range slices.Delete(slices.Clone(site), index, index+1) {
				c.network.ChangeCondition(m.address, other.address, func(link *simnet.Condition) { link.Delay = hopDelay })
			}
		}
	}
}

// The slow links inside the sites limit the counters to about 650 carts a second.
func TestCartsBeyondTheCapacityOfHotCountersAreOnlyRefused(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const rate, seconds, hopDelay = 1500, 4, 1500 * time.Microsecond
		var executedCount int
		runScenario(t, Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 6*time.Second), 3), NodesPerSite: 2, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.setDelayInsideSites(hopDelay)
			c.SleepUntil(time.Second)
			latencies, err := c.measureLatencies(ctx, rate*seconds, time.Second/rate, func(index int) []any {
				return append(buildHotCart(index), 2, "GET", 2) // It is then not separable.
			})
			executedCount = len(latencies)
			summarizeLatencies(t, "hot carts", latencies)
			return err
		}})
		if expectedCount := int(seconds * time.Second / hopDelay * 2 / 3); executedCount < expectedCount {
			t.Errorf("%d carts were executed, expected at least %d", executedCount, expectedCount)
		}
	})
}

// Only every third cart needs the stopped node.
func TestMixedPipelineTakesOneFallbackRouteWhileANodeIsDown(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runScenario(t, Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 4*time.Second), 3), NodesPerSite: 3, ProbeSite: 1, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.Sites[0][1].Kill()
			defer c.Sites[0][1].Start()
			c.SleepUntil(time.Second)
			client := c.newSiteClient(0)
			defer func() { _ = client.Close() }()
			pipeline := client.Pipeline()
			for index := range 90 {
				pipeline.Do(ctx, buildCart(cartTags[:1+index%3], fmt.Sprint("seat", index), "free")...)
			}
			_, err := pipeline.Exec(ctx)
			if duration := c.GetOffset() - time.Second; err == nil && duration > time.Second {
				return fmt.Errorf("the pipeline took %v, expected at most 1s", duration)
			}
			return err
		}})
	})
}

func TestLedgerIsStrictlySerializableUnderRandomFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const faultEnd, maxRoundDuration, faultSiteCount = 10 * time.Second, 3 * time.Second, 5
		random := rand.New(rand.NewPCG(seed, 1))
		runWithoutReplyLimit(t, Scenario{
			Seed: seed, Workload: keepFirstSites(newBookingLoad(t, faultEnd+6*time.Second), faultSiteCount), NodesPerSite: 3,
			Scheme: []string{"auto", "auto", "leader", "fast-quorum", "leaderless", "witness"}[random.IntN(6)],
			InjectFaults: func(ctx context.Context, c *Cluster) error {
				l := ledger{cluster: c, pause: []time.Duration{500, 10}[seed%2] * time.Millisecond, allowsErrors: true}
				stopClients := l.startClients(ctx)
				for c.GetOffset() < faultEnd {
					var faultEnders []func()
					for _, site := range random.Perm(faultSiteCount)[:1+random.IntN(2)] {
						if kind := faultKind(random.IntN(int(faultKindCount))); kind != faultWipe || site == 1 { // Further wipes need an operator.
							faultEnders = append(faultEnders, injectFault(c, random, kind, site))
						}
					}
					c.SleepUntil(min(c.GetOffset()+time.Duration(random.Int64N(int64(maxRoundDuration))), faultEnd))
					for _, endFault := range faultEnders {
						endFault()
					}
				}
				time.Sleep(3 * time.Second)
				return stopClients()
			},
		})
	})
}

// growAndShrink adds a node to each of three sites, and removes them again.
func (c *Cluster) growAndShrink(ctx context.Context) error {
	added := []*Machine{c.AddMachine(0), c.AddMachine(1), c.AddMachine(2)}
	for _, m := range added {
		m.Start()
	}
	if err := c.Reconfigure(ctx); err != nil {
		return err
	}
	return c.Reconfigure(ctx, added...)
}

func TestLedgerGetsNoErrorWhileTheClusterGrowsAndShrinks(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runScenario(t, Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 5*time.Second), 3), InjectFaults: func(ctx context.Context, c *Cluster) error {
			l := ledger{cluster: c, pause: []time.Duration{300, 10}[seed%2] * time.Millisecond}
			stopClients := l.startClients(ctx)
			c.SleepUntil(time.Second)
			return errors.Join(c.growAndShrink(ctx), stopClients())
		}})
	})
}
