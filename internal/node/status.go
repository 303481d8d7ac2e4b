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
	own := n.getCluster().Nodes[n.self]
	status := admin.Status{
		Cluster:    n.getCluster().Name,
		Node:       own.Name,
		Site:       own.Site,
		IsReady:    n.IsReady(),
		Sites:      n.getCluster().GetSiteNames(knowledge.NewFullSiteSet(len(n.getCluster().Sites))),
		Partitions: make([]admin.PartitionStatus, n.getPlacement().GetPartitionCount()),
	}
	roundTrips, _, _ := n.monitor.GetRoundTrips()
	for _, row := range roundTrips {
		milliseconds := make([]float64, len(row))
		for index, roundTrip := range row {
			milliseconds[index] = convertToMilliseconds(roundTrip)
		}
		status.RoundTrips = append(status.RoundTrips, milliseconds)
	}
	_ = n.forEachPartition(func(id placement.PartitionID) error {
		status.Partitions[id] = n.getPartitionStatus(ctx, id)
		return nil
	})
	return status
}

// describePartition describes a partition as this node's replica sees it.
func (n *node) describePartition(id placement.PartitionID) admin.PartitionStatus {
	local := n.getPartitions()[id]
	status := local.GetStatus()
	described := admin.PartitionStatus{
		ID:              int(id),
		Node:            n.getCluster().Nodes[n.self].Name,
		IsServing:       status.IsServing,
		LiveSites:       []string{},
		MeasuredLatency: convertToMilliseconds(local.GetWriteLatency()),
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
