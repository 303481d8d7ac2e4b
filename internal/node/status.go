package node

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/synthesis"
)

// GetStatus describes this node, the measured delays and every partition of the cluster.
func (n *node) GetStatus(ctx context.Context) admin.Status {
	cluster, ids := n.getCluster(), n.getPlacement().GetPartitionIDs()
	own := cluster.Nodes[n.self]
	status := admin.Status{
		Cluster:    cluster.Name,
		Node:       own.Name,
		Site:       own.Site,
		IsReady:    n.IsReady(),
		Sites:      cluster.GetSiteNames(knowledge.NewFullSiteSet(len(cluster.Sites))),
		RoundTrips: n.getRoundTrips(),
		Partitions: make([]admin.PartitionStatus, len(ids)),
	}
	_ = runForPartitions(ids, func(index int, id placement.PartitionID) error {
		status.Partitions[index] = n.getPartitionStatus(ctx, id)
		return nil
	})
	return status
}

// getRoundTrips returns the measured round trips between the sites in milliseconds, with 0 for unknown.
func (n *node) getRoundTrips() [][]float64 {
	roundTrips, _, _ := n.monitor.GetRoundTrips()
	matrix := make([][]float64, len(roundTrips))
	for site, row := range roundTrips {
		for _, roundTrip := range row {
			matrix[site] = append(matrix[site], convertToMilliseconds(roundTrip))
		}
	}
	return matrix
}

// describePartition describes a partition as this node's replica sees it.
func (n *node) describePartition(id placement.PartitionID) admin.PartitionStatus {
	local := n.getPartitions()[id]
	if local == nil {
		return admin.PartitionStatus{ID: int(id), LiveSites: []string{}, Error: "the replica has left this node"}
	}
	status := local.GetStatus()
	described := admin.PartitionStatus{
		ID:              int(id),
		Node:            n.getCluster().Nodes[n.self].Name,
		IsServing:       status.IsServing,
		LiveSites:       []string{},
		MeasuredLatency: convertToMilliseconds(local.GetWriteLatency()),
		Comparison:      n.getComparisonStatus(id),
	}
	configuration := status.Configuration
	if configuration == nil {
		described.Error = "no epoch is known: the cluster is not initialized, or this replica is empty and has not caught up"
		return described
	}
	described.Epoch, described.Scheme = configuration.Epoch, configuration.Scheme.Name
	described.Policy, described.Reason = configuration.Policy, configuration.Reason
	described.IsFallback = configuration.IsFallback
	described.LiveSites = n.getCluster().GetSiteNames(configuration.Scheme.Live)
	if input, err := local.GetSynthesisInput(configuration.Scheme.Live); err == nil {
		prediction, site := synthesis.Predict(&configuration.Scheme, input), n.getCluster().GetSite(n.self)
		cold, contended := prediction.SiteLatencies[site], prediction.ContendedSiteLatencies[site]
		described.ConflictRate = input.ConflictRate
		described.PredictedLatency = convertToMilliseconds(cold + time.Duration(input.ConflictRate*float64(contended-cold)))
	}
	return described
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(100*time.Microsecond)) / float64(time.Millisecond)
}
