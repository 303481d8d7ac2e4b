package bench

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	minPoolSize = 4
	// connectionBudget bounds the connections of a run, to stay below common file descriptor limits.
	connectionBudget = 12000
	// classFollowUp is the pool of a booking workload's retries and maintenance, which have no arrival rate.
	classFollowUp = workload.ClassCount
	// followUpShare estimates their rate as a share of the writes.
	followUpShare = 0.1
)

// pool holds the connections of one node and class. Replies on a connection come in order, so a slow
// reply delays those behind it; the pool rotates over enough connections that few are behind it.
type pool struct {
	connections    []*connection
	connectedCount atomic.Int32
	isWithdrawn    atomic.Bool // see followReadiness

	// Used by the site's generator only.
	nextIndex int
	current   *connection // of the batch being built
}

// chooseConnection returns the connected connection that was used least recently, or nil.
func (p *pool) chooseConnection() *connection {
	for attempt := 0; attempt < len(p.connections) && p.connectedCount.Load() > 0 && !p.isWithdrawn.Load(); attempt++ {
		p.nextIndex = (p.nextIndex + 1) % len(p.connections)
		if candidate := p.connections[p.nextIndex]; candidate.isConnected.Load() {
			return candidate
		}
	}
	return nil
}

// computePoolSize returns twice the number of requests that a pool has in flight, within the limits.
func (r *run) computePoolSize(origin *site, endpoint *node, class workload.Class) int {
	classCount, rate := workload.ClassStaleRead, 0.0
	if r.booking != nil {
		classCount, rate = classFollowUp+1, max(followUpShare*r.Workload.WritesPerSecond/float64(len(r.sites)), 1)
	}
	if class != classFollowUp {
		rate = r.getPeakRate(origin, class)
	}
	if origin.shardEndpoints != nil && slices.Contains(origin.nodes, endpoint) { // It gets only carts.
		if r.booking == nil || class != workload.KindHold.GetClass() && class != classFollowUp {
			return 0
		}
		rate *= r.Workload.Booking.CartShare
	}
	if rate == 0 {
		return 0
	}
	if shown := origin.shown.Load(); (class == workload.ClassColdRead || class == workload.ClassColdWrite) && (shown == nil || !shown.hasOneMaster) {
		rate /= float64(len(origin.nodes)) // whereas one node may own all of the hot load
	}
	_, peakFactor := r.Workload.GetLoadFactors()
	size := max(minPoolSize, int(math.Ceil(2*peakFactor*rate*origin.statistics.floor.Seconds())))
	if r.IsUnpipelined {
		return max(1, int(float64(size)*min(1, float64(limits.GetDescriptors().ClientConnections)/(2*peakFactor*r.estimateInFlightCount()))))
	}
	return min(size, r.MaxConnections, max(1, connectionBudget/len(r.loadNodes)/int(classCount)))
}

// estimateInFlightCount returns the number of this generator's requests that are in flight at the latency floor.
func (r *run) estimateInFlightCount() (count float64) {
	for _, origin := range r.loadSites {
		rate := followUpShare * r.Workload.WritesPerSecond / float64(len(r.sites))
		for class := range workload.ClassCount {
			rate += r.getPeakRate(origin, class)
		}
		count += rate * origin.statistics.floor.Seconds()
	}
	return count
}

func (r *run) getPeakRate(origin *site, class workload.Class) float64 {
	return max(r.Workload.GetRates(origin.index, 0)[class], r.Workload.GetRates(origin.index, 1)[class])
}

// openConnections returns once every connection is established or its node is known to be down.
// The result closes them all and waits for their goroutines.
func (r *run) openConnections(ctx context.Context) (closeConnections func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	connectionCount := 0
	for _, origin := range r.loadSites {
		origin.isUnpipelined = r.IsUnpipelined
		if origin.shown.Load() != nil {
			group.Go(func() { r.followTopology(ctx, origin) })
		}
		for _, member := range origin.listEndpoints() {
			if r.ShouldFollowReadiness {
				group.Go(func() { r.followReadiness(ctx, member) })
			}
			for class := range classFollowUp + 1 {
				owner := &member.pools[class]
				for range r.computePoolSize(origin, member, class) {
					created := &connection{run: r, site: origin, node: member, pool: owner, wakeups: make(chan struct{}, 1)}
					owner.connections = append(owner.connections, created)
					group.Go(func() { created.maintainSocket(ctx) })
					connectionCount++
				}
			}
		}
	}
	group.Go(func() {
		for timer.SleepFor(ctx, r.ReplyTimeout/20) == nil {
			for current := range r.listConnections() {
				current.enforceTimeout()
			}
		}
	})
	for current := range r.listConnections() {
		for !current.isConnected.Load() && !current.node.isDown.Load() {
			if timer.SleepFor(ctx, 5*time.Millisecond) != nil {
				break
			}
		}
	}
	r.printProgress("%.0f writes/s and %.0f reads/s from all sites for %v, %d connections, key prefix %s",
		r.Workload.WritesPerSecond, r.Workload.ReadsPerSecond, r.Workload.GetDuration(), connectionCount, r.dataset.registerPrefix)
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *run) listConnections() iter.Seq[*connection] {
	return func(yield func(*connection) bool) {
		for _, origin := range r.sites {
			for _, member := range origin.listEndpoints() {
				for class := range member.pools {
					for _, current := range member.pools[class].connections {
						if !yield(current) {
							return
						}
					}
				}
			}
		}
	}
}

// hasPendingRequests reports whether an arrival of the load awaits its reply.
func (r *run) hasPendingRequests() bool {
	for current := range r.listConnections() {
		if current.pool != &current.node.pools[classFollowUp] && current.hasPendingRequests() {
			return true
		}
	}
	return false
}
