//go:build linux

package nodesim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// At the simulated cost of a write, the initial limits of admission hold seconds of work. That backlog ends by hotShowOnsetEnd.
const hotShowOnsetEnd, hotShowDuration = 6 * time.Second, 10 * time.Second

// showLoad is an open-loop load of writes. Its rate and its connections are those of each site.
type showLoad struct {
	name                             string
	showCount, connectionCount, rate int
	start                            time.Duration

	mutex sync.Mutex
	// floors has the latencies of the answered writes, by the second of their reply.
	floors [(hotShowDuration + ReplyLimit) / time.Second][]float64
	// refusalCount counts from hotShowOnsetEnd on.
	refusalCount int
}

func (l *showLoad) startConnections(ctx context.Context, c *Cluster, group *errgroup.Group) {
	for site := range c.Sites {
		for index := range l.connectionCount {
			group.Go(func() error { return l.runConnection(ctx, c, site, index) })
		}
	}
}

func (l *showLoad) runConnection(ctx context.Context, c *Cluster, site, firstIndex int) error {
	socket, err := c.clients.DialContext(ctx, "tcp", c.Sites[site][0].ClientAddress)
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	getDueTime := func(index int) time.Duration { return l.start + time.Duration(index)*time.Second/time.Duration(l.rate) }
	go func() {
		for index := firstIndex; getDueTime(index) < hotShowDuration; index += l.connectionCount {
			c.SleepUntil(getDueTime(index))
			// After an error, the read fails too.
			_, _ = fmt.Fprintf(socket, "DECR {%s%d}:available\r\n", l.name, (index*len(c.Sites)+site)%l.showCount)
		}
	}()
	replies, floor := resp.NewReplyReader(socket), c.scenario.Workload.Topology.GetFloor(knowledge.Site(site))
	for index := firstIndex; getDueTime(index) < hotShowDuration; index += l.connectionCount {
		reply, err := replies.ReadEncoded()
		isRefused := bytes.Equal(reply, operation.ReplyOverloaded.Data)
		if err != nil || !isRefused && resp.Type(reply[0]) == resp.TypeError {
			return fmt.Errorf("a %s write at site %d has the reply %q and the error %w", l.name, site, reply, err)
		}
		l.mutex.Lock()
		if now := c.GetOffset(); !isRefused {
			l.floors[now/time.Second] = append(l.floors[now/time.Second], float64(now-getDueTime(index))/float64(floor))
		} else if now >= hotShowOnsetEnd {
			l.refusalCount++
		}
		l.mutex.Unlock()
	}
	return nil
}

// summarizeReplies describes the writes that were answered after the onset. The latencies are in floors.
func (l *showLoad) summarizeReplies() (rate, mean, p99 float64) {
	floors := slices.Concat(l.floors[hotShowOnsetEnd/time.Second : hotShowDuration/time.Second]...)
	if len(floors) == 0 {
		return 0, 0, 0
	}
	slices.Sort(floors)
	for _, latency := range floors {
		mean += latency / float64(len(floors))
	}
	return float64(len(floors)) / (hotShowDuration - hotShowOnsetEnd).Seconds(), mean, floors[len(floors)*99/100]
}

// hotShowCase has the hot load of each site, and the bounds after the onset. The latencies are those of the other shows.
type hotShowCase struct {
	connectionCount, rate                   int
	maxMeanFloors, maxP99Floors, minGoodput float64
}

// checkHotShow returns the error replies other than -OVERLOADED, and the violated bounds of test.
func checkHotShow(t *testing.T, seed uint64, booking *workload.Workload, test hotShowCase) (violations error) {
	hot := &showLoad{name: "onsale", showCount: 1, connectionCount: test.connectionCount, rate: test.rate, start: time.Second} // No quiet show has its slot.
	shared := &showLoad{name: "shared", showCount: 1000, connectionCount: 1, rate: 50}
	pooled := &showLoad{name: "pooled", showCount: 1000, connectionCount: 50, rate: 50}
	result := runScenario(t, Scenario{Seed: seed, Workload: booking, InjectFaults: func(ctx context.Context, c *Cluster) error {
		c.applyAt(0, func(m *Machine) { m.SetExecutionCost(180 * time.Microsecond) })
		var group errgroup.Group
		for _, load := range []*showLoad{hot, shared, pooled} {
			load.startConnections(ctx, c, &group)
		}
		violations = group.Wait()
		return nil
	}})
	violations = errors.Join(violations, result.checkServiceFrom(hotShowOnsetEnd))
	goodput, _, _ := hot.summarizeReplies()
	for _, quiet := range []*showLoad{shared, pooled} {
		rate, mean, p99 := quiet.summarizeReplies()
		summary := fmt.Sprintf("%s: %d writes are refused, and the others take %.3f / %.3f floors", quiet.name, quiet.refusalCount, mean, p99)
		t.Log(summary)
		if goodput += rate; rate == 0 || quiet.refusalCount > 0 || mean > test.maxMeanFloors || p99 > test.maxP99Floors {
			violations = errors.Join(violations, fmt.Errorf("%s; expected no refusal, and at most %v / %v", summary, test.maxMeanFloors, test.maxP99Floors))
		}
	}
	summary := fmt.Sprintf("%.0f writes a second are answered, and %d hot ones are refused", goodput, hot.refusalCount)
	t.Log(summary)
	if goodput < test.minGoodput || hot.refusalCount == 0 {
		violations = errors.Join(violations, fmt.Errorf("%s; expected at least %.0f, and some refusals", summary, test.minGoodput))
	}
	return violations
}

func TestHotShowLeavesOtherShowsTheirCapacityAndLatency(t *testing.T) {
	const saturatedGoodput = 4830 // with saturated processors
	test := hotShowCase{connectionCount: 500, rate: 5000, maxMeanFloors: 1.2, maxP99Floors: 1.5, minGoodput: 0.9 * saturatedGoodput}
	forEachSeed(t, func(t *testing.T, seed uint64) {
		booking := keepFirstSites(newBookingLoad(t, hotShowDuration), 3)
		const floor = 124 * time.Millisecond // the mean of ring7
		booking.Topology.RoundTrips = [][]time.Duration{{0, floor, floor}, {floor, 0, floor}, {floor, floor, 0}}
		testutil.RequireNoError(t, checkHotShow(t, seed, booking, test))
	})
}

func TestHotShowAtSevenSitesDoesNotDelayOtherShows(t *testing.T) {
	const saturatedGoodput = 4950 // with saturated processors
	test := hotShowCase{connectionCount: 200, rate: 2000, maxMeanFloors: 1.22, maxP99Floors: 1.6, minGoodput: 0.85 * saturatedGoodput}
	forEachSeed(t, func(t *testing.T, seed uint64) {
		testutil.RequireNoError(t, checkHotShow(t, seed, newBookingLoad(t, hotShowDuration), test))
	})
}
