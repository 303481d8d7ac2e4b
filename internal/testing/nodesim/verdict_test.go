//go:build linux

package nodesim

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

// sumMetric returns the sum over all nodes of a metric without labels.
func (c *Cluster) sumMetric(ctx context.Context, name string) (sum float64, err error) {
	client := http.Client{Transport: &http.Transport{DialContext: c.clients.DialContext, DisableKeepAlives: true}}
	for _, m := range c.ListMachines() {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.AdminAddress+"/metrics", nil)
		response, err := client.Do(request)
		if err != nil {
			continue // A removed node has stopped.
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			if text, isFound := strings.CutPrefix(lines.Text(), name+" "); isFound {
				value, _ := strconv.ParseFloat(text, 64)
				sum += value
			}
		}
		if err := response.Body.Close(); err != nil {
			return 0, err
		}
	}
	return sum, nil
}

// newHotCartLoad returns a booking workload of three sites in which most holds are carts on four shows, half of which sell out.
func newHotCartLoad(t *testing.T, duration time.Duration) *workload.Workload {
	load := keepFirstSites(newBookingLoad(t, duration), 3)
	load.WritesPerSecond, load.ReadsPerSecond, load.Hot.KeyCount, load.Booking.CartShare, load.Booking.SelloutShare = 600, 200, 4, 0.6, 0.5
	return load
}

// checkQuotasDuring runs a quotaLoad during injectFaults, on slow links inside the sites. Some verdicts must be early.
func (c *Cluster) checkQuotasDuring(ctx context.Context, injectFaults func() error) error {
	c.setDelayInsideSites(2 * time.Millisecond)
	l := quotaLoad{cluster: c}
	stopClients := l.startClients(ctx)
	c.SleepUntil(time.Second)
	earlyCount, err := c.sumMetric(ctx, "onetrip_early_verdicts_total")
	if err = errors.Join(err, injectFaults(), stopClients()); err == nil && earlyCount == 0 {
		return errors.New("no verdict was early")
	}
	return err
}

func TestHotCartsAreStrictlySerializableUnderRandomFaults(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const faultEnd, maxRoundDuration = 8 * time.Second, 2500 * time.Millisecond
		random := rand.New(rand.NewPCG(seed, 1))
		runWithoutReplyLimit(t, Scenario{
			Seed: seed, Workload: newHotCartLoad(t, faultEnd+5*time.Second), NodesPerSite: 3,
			Scheme: []string{"auto", "auto", "leader", "fast-quorum", "leaderless", "witness"}[random.IntN(6)],
			InjectFaults: func(ctx context.Context, c *Cluster) error {
				return c.checkQuotasDuring(ctx, func() error {
					for c.GetOffset() < faultEnd {
						endFault := injectFault(c, random, faultKind(random.IntN(int(faultWipe))), random.IntN(len(c.Sites))) // A wipe would need an operator.
						c.SleepUntil(min(c.GetOffset()+time.Duration(random.Int64N(int64(maxRoundDuration))), faultEnd))
						endFault()
						time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					}
					time.Sleep(2 * time.Second)
					return nil
				})
			},
		})
	})
}

func TestHotCartsAreStrictlySerializableWhileSlotsMoveAndCutsAreRead(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runWithoutReplyLimit(t, Scenario{Seed: seed, Workload: newHotCartLoad(t, 5*time.Second), NodesPerSite: 2, InjectFaults: func(ctx context.Context, c *Cluster) error {
			return c.checkQuotasDuring(ctx, func() error {
				return c.checkCutsDuring(ctx, 700*time.Millisecond, func() error {
					for site := range c.Sites {
						c.AddMachine(site).Start()
					}
					return c.Reconfigure(ctx)
				})
			})
		}})
	})
}

// With an exchange of inputs for each cart, these links would allow about 650 a second.
func TestSeparableCartsOnHotCountersNeedNoExchangeEach(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const rate, seconds, hopDelay, stock = 3000, 2, 1500 * time.Microsecond, 2000
		runScenario(t, Scenario{Seed: seed, Workload: keepFirstSites(newBookingLoad(t, 4*time.Second), 3), NodesPerSite: 2, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.setDelayInsideSites(hopDelay)
			client := c.newSiteClient(0)
			defer func() { _ = client.Close() }()
			if err := client.MSet(ctx, "{a}free", stock, "{b}free", 2*stock).Err(); err != nil {
				return err
			}
			counts := procedure{Cluster: c, t: t}.countReplies(rate, seconds*time.Second, func(index int) []any {
				return []any{"FCALL", "onetrip_exec", 2, "{a}free", "{b}free", 3, "TOKEN", 1 + index%2, index, 4, "CHECK", 1, "GE", 1, 4, "CHECK", 2, "GE", 1, 2, "DECR", 1, 2, "DECR", 2}
			})
			stocks, err := client.MGet(ctx, "{a}free", "{b}free").Result()
			if err == nil && (counts["CHECKFAILED"] != rate*seconds-stock || fmt.Sprint(stocks) != fmt.Sprint([]int{0, stock})) {
				return fmt.Errorf("the replies are %v and the stocks %v, expected %d sales and no refusal", counts, stocks, stock)
			}
			return err
		}})
	})
}
