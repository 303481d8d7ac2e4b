package node

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/admin/telemetry"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

const (
	methodReport method = "report"
	methodTrace  method = "trace"
)

// pageSource provides the documents of the status page.
type pageSource struct {
	*node
	window telemetry.Window
	poller statuspage.Poller
}

// setUpMonitoring registers the status page, and the call methods and the task behind it.
func (n *node) setUpMonitoring() {
	source := &pageSource{node: n}
	source.poller.FetchReport = func(ctx context.Context, name string) (statuspage.Report, error) {
		return callNamedNode[statuspage.Report](ctx, n, name, methodReport, struct{}{})
	}
	n.addTask(source.runSampler)
	addMethod(n, methodReport, source.buildReport)
	addMethod(n, methodTrace, source.traceScheme)
	n.addRoutes(statuspage.NewRoutes(
		admin.NewJSONRoute("GET /overview", admin.AccessReadOnly, source.getOverview),
		admin.NewQueryRoute("GET /spread", admin.AccessReadOnly, source.getTrace),
	)...)
}

// runSampler keeps the window of recent activity, and ages the hot keys.
func (s *pageSource) runSampler(ctx context.Context) {
	ticker := time.NewTicker(telemetry.DecayInterval)
	defer ticker.Stop()
	totals := s.metrics.answers.Totals
	for {
		var refusalCount uint64
		for index := range s.server.Refusals {
			refusalCount += s.server.Refusals[index].Load()
		}
		s.window.AddPoint(time.Now(), totals.GetCounts(), refusalCount)
		totals.HotKeys.DecayCounts()
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (s *pageSource) buildReport(context.Context, struct{}) (statuspage.Report, error) {
	cluster := s.getCluster()
	report := statuspage.Report{Activity: s.window.GetActivity(), HotKeys: s.metrics.answers.Totals.HotKeys.GetHottest(statuspage.HotKeyLimit)}
	for id, local := range s.getPartitions() {
		status := local.GetStatus()
		replica := statuspage.Partition{ID: id, Node: cluster.Nodes[s.self].Name, IsServing: local.IsServing()}
		replica.DifferingSites = s.getComparisonStatus(id).DifferingSites
		if configuration := status.Configuration; configuration != nil {
			replica.Epoch, replica.Scheme = configuration.Epoch, configuration.Scheme.Name
			replica.LiveSites = cluster.GetSiteNames(getLiveSites(status, replica.IsServing))
			replica.IsRestoring = configuration.IsRestoring()
		}
		report.Replicas = append(report.Replicas, replica)
		report.Floor = max(report.Floor, convertToMilliseconds(local.GetGauges().Floor))
	}
	return report, nil
}

func (s *pageSource) getOverview(ctx context.Context, _ struct{}) (statuspage.Overview, error) {
	members := s.getPlacement()
	cluster := s.getCluster()
	layout := statuspage.Layout{Partitions: members.GetPartitionIDs(), Nodes: make([][]string, len(cluster.Sites))}
	for index, site := range cluster.Sites {
		layout.Sites = append(layout.Sites, site.Name)
		for _, id := range members.GetSiteNodes(knowledge.Site(index)) {
			layout.Nodes[index] = append(layout.Nodes[index], cluster.Nodes[id].Name)
		}
	}
	own := cluster.Nodes[s.self]
	return statuspage.Overview{
		Cluster: cluster.Name, Node: own.Name, Site: own.Site, RoundTrips: s.getRoundTrips(), Summary: s.poller.GetSummary(ctx, layout),
	}, nil
}

// getTrace asks the replica that the query parameters node and partition name.
func (s *pageSource) getTrace(ctx context.Context, query url.Values) (statuspage.SchemeTrace, error) {
	id, err := strconv.ParseUint(query.Get("partition"), 10, 16)
	if err != nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: the parameter partition is %q; expected a partition number", admin.ErrInvalid, query.Get("partition"))
	}
	return callNamedNode[statuspage.SchemeTrace](ctx, s.node, query.Get("node"), methodTrace, id)
}

func (s *pageSource) traceScheme(_ context.Context, id placement.PartitionID) (statuspage.SchemeTrace, error) {
	local := s.getPartitions()[id]
	if local == nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: partition %d has no replica on that node", admin.ErrInvalid, id)
	}
	configuration := local.GetStatus().Configuration
	if configuration == nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: the replica of partition %d knows no epoch", admin.ErrUnavailable, id)
	}
	input, err := local.GetSynthesisInput(configuration.Scheme.Live)
	if err != nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	return statuspage.SchemeTrace{
		Epoch: configuration.Epoch, Scheme: configuration.Scheme.Name, Policy: configuration.Policy, Reason: configuration.Reason,
		HasEarlyVotes: configuration.Scheme.EarlyVotes, Spreads: synthesis.TraceWrites(&configuration.Scheme, input),
	}, nil
}
