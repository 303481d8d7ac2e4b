package report

import (
	"context"
	"fmt"
	"net/url"
	"strconv"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/statuspage"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

// ListRoutes returns the routes of the cluster's health and of the status page.
func (r *Reporter) ListRoutes() []admin.Route {
	return statuspage.NewRoutes(
		admin.NewJSONRoute("GET "+admin.HealthPath, admin.AccessReadOnly, r.assessCluster),
		admin.NewJSONRoute("GET "+admin.TopTagsPath, admin.AccessReadOnly, r.listTopTags),
		admin.NewJSONRoute("GET /overview", admin.AccessReadOnly, r.getOverview),
		admin.NewQueryRoute("GET /spread", admin.AccessReadOnly, r.getTrace),
	)
}

// BuildReport returns this node's part of an overview.
func (r *Reporter) BuildReport(context.Context, struct{}) (statuspage.Report, error) {
	return statuspage.Report{
		NodeReport: r.DescribeNode(), Activity: r.window.GetActivity(), HotKeys: r.totals.HotKeys.GetHottest(statuspage.HotKeyLimit), Baseline: r.getDelays().Baseline,
		HotTags: r.totals.HotTags.GetBusiest(statuspage.HotKeyLimit, r.node.GetSlotTable()),
	}, nil
}

func (r *Reporter) assessCluster(ctx context.Context, _ struct{}) (health.Cluster, error) {
	v := r.node.GetView()
	return r.poller.PollAllNodes(ctx, r.buildInput(v, v.Placement.GetPartitionIDs())).Health, nil
}

func (r *Reporter) listTopTags(ctx context.Context, _ struct{}) (admin.TopTags, error) {
	if !admin.MaySeeKeys(ctx) {
		return nil, fmt.Errorf("%w: hash tags are parts of keys, so they need the role read-only or higher, without key patterns", admin.ErrForbidden)
	}
	v := r.node.GetView()
	return r.poller.PollAllNodes(ctx, r.buildInput(v, v.Placement.GetPartitionIDs())).HotTags, nil
}

func (r *Reporter) getOverview(ctx context.Context, _ struct{}) (statuspage.Overview, error) {
	v := r.node.GetView()
	own, input := v.Cluster.Nodes[v.Self], r.buildInput(v, v.Placement.GetPartitionIDs())
	overview := statuspage.Overview{
		Cluster: v.Cluster.Name, Node: own.Name, Site: own.Site, RoundTrips: input.Delays.RoundTrips,
		Summary: r.poller.GetSummary(ctx, input), HidesKeys: !admin.MaySeeKeys(ctx),
	}
	if overview.HidesKeys {
		overview.HotKeys, overview.HotTags = overview.HotKeys[:0], overview.HotTags[:0]
	}
	return overview, nil
}

// getTrace asks the replica that the query parameters node and partition name.
func (r *Reporter) getTrace(ctx context.Context, query url.Values) (statuspage.SchemeTrace, error) {
	id, err := strconv.ParseUint(query.Get("partition"), 10, 16)
	if err != nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: the parameter partition is %q; expected a partition number", admin.ErrInvalid, query.Get("partition"))
	}
	return r.peers.FetchTrace(ctx, query.Get("node"), placement.PartitionID(id))
}

// TraceScheme applies the latency model to the scheme of this node's replica of a partition.
func (r *Reporter) TraceScheme(_ context.Context, id placement.PartitionID) (statuspage.SchemeTrace, error) {
	local := r.node.GetView().Partitions[id]
	if local == nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: partition %d has no replica on that node", admin.ErrInvalid, id)
	}
	configuration := local.GetStatus().Configuration
	if configuration == nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: the replica of partition %d knows no epoch", admin.ErrUnavailable, id)
	}
	roundTrips, _ := r.clock.GetCurrentRoundTrips()
	input, err := local.GetPredictionInput(configuration.Scheme.Live, roundTrips)
	if err != nil {
		return statuspage.SchemeTrace{}, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	return statuspage.SchemeTrace{
		Epoch: configuration.Epoch, Scheme: configuration.Scheme.Name, Policy: configuration.Policy, Reason: configuration.Reason,
		HasEarlyVotes: configuration.Scheme.EarlyVotes, Spreads: synthesis.TraceWrites(&configuration.Scheme, input),
	}, nil
}
