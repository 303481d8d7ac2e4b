//go:build linux

package nodesim

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// counterChecker checks that no reply for one counter is lower than a reply that preceded its request.
type counterChecker struct {
	t              *testing.T
	mutex          sync.Mutex
	highestValue   int64
	localReadCount int
}

func (c *counterChecker) runCommand(ctx context.Context, client *redis.Client, name string) {
	const maxLocalLatency = 20 * time.Millisecond
	c.mutex.Lock()
	minValue, start := c.highestValue, time.Now()
	c.mutex.Unlock()
	value, err := client.Do(ctx, name, "counter").Int64()
	if err != nil {
		return
	}
	if value < minValue {
		c.t.Errorf("%s at %s returns %d, after another command has returned %d", name, client.Options().Addr, value, minValue)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.highestValue = max(c.highestValue, value); time.Since(start) < maxLocalLatency {
		c.localReadCount++
	}
}

// runWriter reads at every site when a write is acknowledged, until ctx ends.
func (c *counterChecker) runWriter(ctx context.Context, writer *redis.Client, readers []*redis.Client) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for timer.SleepFor(ctx, 300*time.Millisecond) == nil {
		c.runCommand(ctx, writer, "INCR")
		for _, reader := range readers {
			reads.Go(func() { c.runCommand(ctx, reader, "GET") })
		}
	}
}

// injectLocalReadFault keeps the clocks of a majority right, and restarts no node with an error that it cannot detect.
func (p procedure) injectLocalReadFault(random *rand.Rand) {
	site := random.IntN(len(p.Sites))
	m, duration := p.Sites[site][0], 50*time.Millisecond<<random.IntN(6)
	isInbound := func(_, to int) bool { return to == site }
	switch random.IntN(7) {
	case 0:
		p.SetPartitioned(true, site)
		defer p.SetPartitioned(false, site)
	case 1:
		p.ChangeLinks(isInbound, func(link *simnet.Condition) { link.Delay += duration / 4 })
		defer p.ChangeLinks(isInbound, func(link *simnet.Condition) { link.Delay -= duration / 4 })
	case 2:
		m.SetPaused(true)
		defer m.SetPaused(false)
	case 3:
		m.Kill()
		p.scenario.MaxClockError = []time.Duration{0, 1, 1, 3}[random.IntN(4)] * time.Millisecond
		m.Start()
		time.Sleep(settlingDuration)
		if p.scenario.MaxClockError == 0 {
			m.Stop()
			p.scenario.MaxClockError = time.Millisecond
			m.Start()
		}
	case 4:
		_ = m.GetAdminClient().SetScheme(p.t.Context(), synthesis.Names[random.IntN(len(synthesis.Names))]) // It may be refused during a fault.
	default:
		m = p.Sites[site%(len(p.Sites)/2)][0]
		m.SetClockSkew(time.Duration(random.IntN(21)-10) * time.Millisecond)
		defer m.SetClockSkew([]time.Duration{0, 0, 0, -25, 25, -400, 400, -5000, 5000}[random.IntN(9)] * time.Millisecond)
	}
	time.Sleep(duration)
}

// checkReadsDuring writes and reads a counter at every site while injectFaults runs.
func (p procedure) checkReadsDuring(injectFaults func()) {
	p.waitForReply(p.Sites[0][0], "OK", "SET", "counter", 0)
	var clients []*redis.Client
	for _, m := range p.ListMachines() {
		client := redis.NewClient(&redis.Options{Addr: m.ClientAddress, Dialer: p.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: ReplyLimit, PoolSize: 100})
		p.t.Cleanup(func() { _ = client.Close() })
		clients = append(clients, client)
	}
	ctx, cancel := context.WithCancel(p.t.Context())
	checker := counterChecker{t: p.t}
	var writers sync.WaitGroup
	for _, writer := range clients {
		writers.Go(func() { checker.runWriter(ctx, writer, clients) })
	}
	injectFaults()
	cancel()
	if writers.Wait(); checker.localReadCount == 0 {
		p.t.Error("no read was local")
	}
}

func TestLocalReadsAreNotStaleUnderFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	runLeasedProcedure(t, 5, func(_ *testing.T, p procedure) {
		const faultCount = 14
		random := rand.New(rand.NewPCG(p.scenario.Seed, 0))
		p.checkReadsDuring(func() {
			for range faultCount {
				time.Sleep(2 * time.Second)
				p.injectLocalReadFault(random)
			}
		})
		for _, m := range p.ListMachines() {
			m.SetClockSkew(0)
		}
		p.waitForLocalReads()
	})
}

// During the outage the stepped clock is the median, so the peers confirm it.
func TestStepDuringOutageOfAnotherSiteGivesNoStaleRead(t *testing.T) {
	testutil.SkipIfShort(t)
	runLeasedProcedure(t, 3, func(_ *testing.T, p procedure) {
		const slewDuration = 20 * time.Second
		p.Sites[2][0].Kill()
		p.Sites[0][0].SetClockSkew(-9 * time.Millisecond)
		time.Sleep(slewDuration)
		p.checkReadsDuring(func() {
			p.Sites[2][0].Start()
			time.Sleep(slewDuration)
		})
	})
}
