package replicaset

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// A transaction or a slot move gives a partition provisional deadlines whose start is on a node that it does not probe.
// Another node of the site does, so the sweep takes the age of that start from there (rule T6). If that node is down or has
// restarted, an uptimeSearch asks the other sites.

const (
	methodListUptimes rpc.Method = "list-uptimes"
	// uptimeCallTimeout bounds the delay of a sweep while a node of the site is paused.
	uptimeCallTimeout = 500 * time.Millisecond
)

// siteMonitor is the partition.Monitor of a Set.
type siteMonitor struct {
	*clock.Monitor
	set    *Set
	search *uptimeSearch
}

// ConfirmBounds calls the site's other nodes only for a start that this node cannot date, and other sites only if this one knows
// nothing of its process. The result is zero while the latter may still report it, which leaves that start to a later sweep.
func (m siteMonitor) ConfirmBounds(ctx context.Context) func(order.Uptime) order.Timestamp {
	measureAge := m.SnapshotAges()
	confirmOwn := sync.OnceValue(func() func(order.Uptime) order.Timestamp { return m.Monitor.ConfirmBounds(ctx) })
	fetchSiteUptimes := sync.OnceValue(func() []clock.UptimeReport { return append(m.set.fetchUptimes(ctx), m.ListUptimes()...) })
	confirmFetched := sync.OnceValue(func() func(order.Uptime) order.Timestamp { return m.ConfirmReportedBounds(ctx, fetchSiteUptimes()) })
	pollSearch := sync.OnceValues(func() ([]clock.UptimeReport, bool) { return m.search.pollReports(ctx, m.set) })
	confirmSearched := sync.OnceValue(func() func(order.Uptime) order.Timestamp {
		reports, _ := pollSearch()
		return m.ConfirmReportedBounds(ctx, reports)
	})
	return func(start order.Uptime) order.Timestamp {
		if measureAge(start) > 0 {
			return confirmOwn()(start)
		}
		hasProcess := func(report clock.UptimeReport) bool { return report.Process == start.Process }
		if slices.ContainsFunc(fetchSiteUptimes(), hasProcess) {
			return confirmFetched()(start)
		}
		if reports, isRunning := pollSearch(); isRunning && !slices.ContainsFunc(reports, hasProcess) {
			return 0
		}
		return confirmSearched()(start)
	}
}

// fetchUptimes omits the nodes that do not answer.
func (s *Set) fetchUptimes(ctx context.Context) (uptimes []clock.UptimeReport) {
	ctx, cancel := context.WithTimeout(ctx, uptimeCallTimeout)
	defer cancel()
	v := s.Views.Load()
	nodes := slices.DeleteFunc(slices.Clone(v.Placement.GetSiteNodes(v.Cluster.GetSite(s.Self))), func(node config.NodeID) bool { return node == s.Self })
	for _, outcome := range rpc.CallNodes[[]clock.UptimeReport](ctx, s.Calls, nodes, methodListUptimes, struct{}{}) {
		uptimes = append(uptimes, outcome.Result...)
	}
	return uptimes
}

func (s *Set) serveListUptimes(context.Context, struct{}) ([]clock.UptimeReport, error) {
	return s.Monitor.ListUptimes(), nil
}
