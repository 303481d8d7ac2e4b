package node

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/platform/version"
)

const methodStatus method = "status"

// GetStatus describes this node, the measured delays and every partition of the cluster.
func (n *node) GetStatus(ctx context.Context) admin.Status {
	cluster, ids := n.getCluster(), n.getPlacement().GetPartitionIDs()
	own := cluster.Nodes[n.self]
	return admin.Status{
		Cluster:    cluster.Name,
		Node:       own.Name,
		Site:       own.Site,
		Version:    version.Current,
		IsReady:    n.IsReady(),
		Sites:      cluster.GetSiteNames(knowledge.NewFullSiteSet(len(cluster.Sites))),
		RoundTrips: n.getRoundTrips(),
		Partitions: mapConcurrently(ids, maxConcurrentPartitions, func(id placement.PartitionID) admin.PartitionStatus {
			return n.getPartitionStatus(ctx, id)
		}),
	}
}

// getRoundTrips returns the measured round trips between the sites in milliseconds, with 0 for a link that is cut or unknown.
func (n *node) getRoundTrips() [][]float64 {
	roundTrips, _ := n.monitor.GetCurrentRoundTrips()
	matrix := make([][]float64, len(roundTrips))
	for site, row := range roundTrips {
		for _, roundTrip := range row {
			matrix[site] = append(matrix[site], convertToMilliseconds(roundTrip))
		}
	}
	return matrix
}

// describePartition describes a partition as this node's replica sees it.
func (n *node) describePartition(_ context.Context, id placement.PartitionID) (admin.PartitionStatus, error) {
	local, err := n.findLocalPartition(id)
	if err != nil {
		return admin.PartitionStatus{}, err
	}
	isServing, status := local.IsServing(), local.GetStatus() // The status can be older than the last change of isServing.
	described := admin.PartitionStatus{
		ID:               int(id),
		Node:             n.getCluster().Nodes[n.self].Name,
		IsServing:        isServing && status.Configuration != nil,
		LiveSites:        []string{},
		MeasuredLatency:  convertToMilliseconds(local.GetWriteLatency()),
		Comparison:       n.getComparisonStatus(id),
		ProtocolTime:     n.monitor.Now(),
		PendingClockStep: admin.ClockStep(n.monitor.GetPendingStep().Milliseconds()),
	}
	configuration := status.Configuration
	if configuration == nil {
		described.Error = "no epoch is known: the cluster is not initialized, or this replica is empty and has not caught up"
		return described, nil
	}
	if !isServing {
		described.Error = local.DescribeRefusal(status)
	}
	if configuration.IsRestoring() && described.Error == "" {
		described.Error = "clients are refused until the restore has finished; if it is not running, run 'onetrip restore' again, which resumes it or names the remedy"
	}
	if configuration.IsRestoreUnknown() && described.Error == "" {
		described.Error = "after the upgrade, clients wait until the partition with slot 0 has confirmed that no restore is unfinished"
	}
	described.Epoch, described.Scheme = configuration.Epoch, configuration.Scheme.Name
	described.Policy, described.Reason = configuration.Policy, configuration.Reason
	described.IsFallback, described.Coordinator = configuration.IsFallback, n.getCluster().Sites[configuration.Coordinator].Name
	described.LiveSites = n.getCluster().GetSiteNames(getLiveSites(status, isServing))
	if input, err := local.GetSynthesisInput(configuration.Scheme.Live); err == nil {
		prediction, site := synthesis.Predict(&configuration.Scheme, input), n.getCluster().GetSite(n.self)
		cold, contended := prediction.SiteLatencies[site], prediction.ContendedSiteLatencies[site]
		described.ConflictRate = input.ConflictRate
		described.PredictedLatency = convertToMilliseconds(cold + time.Duration(input.ConflictRate*float64(contended-cold)))
	}
	return described, nil
}

// getLiveSites returns the voters of the latest epoch, which status must know. Without a majority no epoch can remove a
// failed site, so a replica that does not serve counts only the voters that it hears.
func getLiveSites(status *replica.Status, isServing bool) knowledge.SiteSet {
	if isServing {
		return status.Configuration.Scheme.Live
	}
	return status.Configuration.Scheme.Live & status.Connected
}

// convertToMilliseconds rounds duration to 0.1 ms.
func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond)) / float64(time.Millisecond)
}

// getPartitionStatus returns the status of a partition at the first replica that serves, or else at
// the first that answers.
func (n *node) getPartitionStatus(ctx context.Context, id placement.PartitionID) admin.PartitionStatus {
	var notServing []admin.PartitionStatus
	status, err := tryReplicas(n, id, func(target config.NodeID) (admin.PartitionStatus, error) {
		status, err := callNode[admin.PartitionStatus](ctx, n, target, methodStatus, id)
		if err == nil && !status.IsServing {
			notServing, err = append(notServing, status), errNotServing
		}
		return status, err
	})
	switch {
	case err == nil:
		return status
	case len(notServing) > 0:
		return notServing[0]
	}
	return admin.PartitionStatus{ID: int(id), LiveSites: []string{}, Error: err.Error()}
}

// IsReady reports whether the node is a member that stays, each of its active partitions serves, and it has a route to one that does.
func (n *node) IsReady() bool {
	v := n.view.Load()
	if own := v.membership.FindNode(v.cluster.Nodes[n.self].Name); own == nil || own.IsLeaving || v.membership.Version == 0 {
		return false
	}
	for _, hosted := range v.replicas {
		isNew := hosted.assignment.State == membership.StateBootstrap || hosted.assignment.IsMoving(v.cluster.GetSite(n.self))
		if !isNew && (!hosted.partition.IsServing() || isRestoreUnknown(hosted.partition)) {
			return false
		}
	}
	return !n.isDraining.Load() && n.router.HasServingRoute()
}
