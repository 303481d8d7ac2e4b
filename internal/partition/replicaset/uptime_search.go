package replicaset

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// uptimeSearchLifetime is how long the reports of a finished search are reused, and so the least time between two searches.
const uptimeSearchLifetime = 10 * time.Second

// uptimeSearch collects the monotonic clocks that the nodes of other sites know. It runs in the background, since a silent
// node would delay the sweep beyond its watchdog's timeout.
type uptimeSearch struct {
	mutex     sync.Mutex
	isRunning bool
	// expiresAt is the uptime from which pollReports starts another search.
	expiresAt time.Duration
	// reports has the latest reading of each process. Each Elapsed is relative to this node's uptime.
	reports map[uint64]clock.UptimeReport
}

// pollReports returns the reports so far, extrapolated to the present. It starts a search unless one is running or recent.
func (u *uptimeSearch) pollReports(ctx context.Context, s *Set) (reports []clock.UptimeReport, isRunning bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	uptime := s.Monitor.ReadUptime()
	if !u.isRunning && uptime >= u.expiresAt {
		u.isRunning, u.reports = true, map[uint64]clock.UptimeReport{}
		go u.runSearch(ctx, s)
	}
	for _, report := range u.reports {
		report.Elapsed += uptime
		reports = append(reports, report)
	}
	return reports, u.isRunning
}

func (u *uptimeSearch) runSearch(ctx context.Context, s *Set) {
	ctx, cancel := context.WithTimeout(ctx, s.Calls.GetDialTimeout()+uptimeCallTimeout)
	defer cancel()
	v := s.Views.Load()
	nodes := slices.DeleteFunc(v.Placement.GetNodes(), func(node config.NodeID) bool { return v.Cluster.GetSite(node) == v.Cluster.GetSite(s.Self) })
	rpc.MapConcurrently(nodes, rpc.MaxConcurrentNodes, func(node config.NodeID) error {
		reports, err := rpc.CallNode[[]clock.UptimeReport](ctx, s.Calls, node, methodListUptimes, struct{}{})
		if err == nil {
			u.addReports(reports, s.Monitor.ReadUptime())
		}
		return err
	})
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isRunning, u.expiresAt = false, s.Monitor.ReadUptime()+uptimeSearchLifetime
}

func (u *uptimeSearch) addReports(reports []clock.UptimeReport, receivedAt time.Duration) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, report := range reports {
		if report.Elapsed -= receivedAt; report.LastReading > u.reports[report.Process].LastReading {
			u.reports[report.Process] = report
		}
	}
}
