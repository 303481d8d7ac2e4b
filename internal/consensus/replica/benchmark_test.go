package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// discardingMachine executes nothing.
type discardingMachine struct{ logMachine }

func (*discardingMachine) Execute(order.Position, []order.KeyHash, []byte, bool) ([]byte, []order.KeyHash) {
	return nil, nil
}

const benchmarkSiteCount = 7

// benchmarkCluster flushes each replica once a round. The sites are on a ring, 10 rounds apart.
type benchmarkCluster struct {
	replicas   [benchmarkSiteCount]*Replica
	now        Clock
	round      int
	deliveries [64][]func()
}

func (c *benchmarkCluster) runRound(b testing.TB) {
	const interval = 2 * time.Millisecond
	c.round, c.now = c.round+1, Clock{Monotonic: c.now.Monotonic + interval, Timestamp: c.now.Timestamp.Add(interval)}
	due := &c.deliveries[c.round%len(c.deliveries)]
	for _, deliver := range *due {
		deliver()
	}
	*due = nil
	for from, r := range c.replicas {
		output := r.Step(c.now)
		if output == nil {
			continue
		}
		for to, encoded := range output.Messages {
			if len(encoded) == 0 {
				continue
			}
			distance, encoded := max(to-from, from-to), slices.Clone(encoded)
			arrival := &c.deliveries[(c.round+10*min(distance, benchmarkSiteCount-distance)+10)%len(c.deliveries)]
			*arrival = append(*arrival, func() {
				if err := c.replicas[to].Receive(c.now, knowledge.Site(from), encoded); err != nil {
					b.Fatal(err)
				}
			})
		}
		r.NotifySynced(c.now, LogOffset(c.round))
	}
}

// startBookingShare returns a cluster, and a function that runs one round at 31,500 writes/s and 84,000 reads/s of simulated time.
func startBookingShare(b testing.TB) (*benchmarkCluster, func()) {
	const writesPerRound, readsPerRound = 9, 24
	c, lastID := &benchmarkCluster{now: Clock{Timestamp: order.Timestamp(time.Hour)}}, uint64(0)
	for site := range c.replicas {
		options := buildTestOptions(knowledge.Site(site), &discardingMachine{}, &lastID)
		options.SiteCount, options.Limits = benchmarkSiteCount, NewLimits(2*time.Millisecond)
		c.replicas[site], _ = New(options, c.now, Checkpoint{}, nil)
	}
	template := scheme.Scheme{Roles: make([]scheme.Role, benchmarkSiteCount), CloseSlack: 50 * time.Millisecond}
	for c.replicas[0].Bootstrap(Plan{Scheme: template.DeriveFallback(knowledge.NewFullSiteSet(benchmarkSiteCount))}) != nil {
		c.runRound(b)
	}
	random, payload := rand.New(rand.NewPCG(1, 1)), make([]byte, 220)
	shows, drawKey := rand.NewZipf(random, 1.01, 3, 600), func() order.KeyHash { return order.KeyHash(random.Uint64()) }
	return c, func() {
		for _, r := range c.replicas {
			for index := range writesPerRound + readsPerRound {
				request := Request{Session: SessionID{1, random.Uint64N(300)}, IsRead: true, Keys: []order.KeyHash{drawKey()}, Payload: payload, Done: func(Result) {}}
				if index < writesPerRound {
					request.IsRead, request.Keys = false, []order.KeyHash{drawKey(), drawKey(), drawKey(), drawKey(), order.KeyHash(1 + shows.Uint64())}
				}
				r.Submit(c.now, request)
			}
			if c.round%2000 == 0 {
				r.NotifyDurable(r.positions.checkpointed)
			}
		}
		c.runRound(b)
	}
}

// BenchmarkBookingShare measures replication without execution.
func BenchmarkBookingShare(b *testing.B) {
	c, runLoadedRound := startBookingShare(b)
	for b.Loop() {
		runLoadedRound()
	}
	b.ReportMetric(float64(b.Elapsed())/benchmarkSiteCount/float64(max(c.replicas[0].counters.Executions, 1)), "ns/write")
}
