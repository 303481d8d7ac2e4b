package report

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/platform/version"
)

const maxConcurrentPartitions = 256

// GetStatus describes this node, the measured delays and every partition of the cluster.
func (r *Reporter) GetStatus(ctx context.Context) admin.Status {
	v := r.node.GetView()
	own, ids := v.Cluster.Nodes[v.Self], v.Placement.GetPartitionIDs()
	status := admin.Status{
		Cluster:        v.Cluster.Name,
		Node:           own.Name,
		Site:           own.Site,
		Version:        version.Current,
		ClusterVersion: version.Current.ConvertVersion(v.Membership.GetClusterVersion()),
		IsReady:        r.CheckReadiness() == nil,
		Sites:          v.Cluster.GetSiteNames(knowledge.NewFullSiteSet(len(v.Cluster.Sites))),
		RoundTrips:     r.getDelays().RoundTrips,
		Partitions:     make([]admin.PartitionStatus, len(ids)),
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentPartitions)
	for index, id := range ids {
		group.Go(func() error {
			status.Partitions[index] = r.GetPartitionStatus(ctx, id)
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return status
}

// GetPartitionStatus returns the status of a partition at the first replica that serves, or else at
// the first that answers.
func (r *Reporter) GetPartitionStatus(ctx context.Context, id placement.PartitionID) admin.PartitionStatus {
	var notServing []admin.PartitionStatus
	status, err := r.peers.TryReplicas(id, func(target config.NodeID) (admin.PartitionStatus, error) {
		status, err := r.peers.FetchStatus(ctx, target, id)
		if err == nil && !status.IsServing {
			notServing, err = append(notServing, status), errors.New("the replica is not serving")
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

// DescribePartition describes a partition as this node's replica sees it.
func (r *Reporter) DescribePartition(_ context.Context, id placement.PartitionID) (admin.PartitionStatus, error) {
	v := r.node.GetView()
	local := v.Partitions[id]
	if local == nil {
		return admin.PartitionStatus{}, fmt.Errorf("partition %d is not placed on this node", id)
	}
	replica, status := r.describeReplica(v, id)
	described := admin.PartitionStatus{
		ID:               int(id),
		Node:             v.Cluster.Nodes[v.Self].Name,
		IsServing:        replica.IsServing,
		Epoch:            replica.Epoch,
		Scheme:           replica.Scheme,
		Error:            replica.Refusal,
		LiveSites:        append([]string{}, v.Cluster.GetSiteNames(replica.GetLiveSites())...),
		MeasuredLatency:  convertToMilliseconds(local.GetWriteLatency()),
		Comparison:       r.node.GetComparisonStatus(id),
		ProtocolTime:     r.clock.Now(),
		PendingClockStep: admin.ClockStep(r.clock.GetPendingStep().Milliseconds()),
	}
	configuration := status.Configuration
	if configuration == nil {
		return described, nil
	}
	described.HasLocalReads = configuration.Scheme.Leases.IsEnabled() && r.node.GetClockDoubt() == ""
	described.Policy, described.Reason = configuration.Policy, configuration.Reason
	described.IsFallback, described.Coordinator = configuration.IsFallback, v.Cluster.Sites[configuration.Coordinator].Name
	roundTrips, _ := r.clock.GetCurrentRoundTrips()
	if input, err := local.GetPredictionInput(configuration.Scheme.Live, roundTrips); err == nil {
		prediction, site := synthesis.Predict(&configuration.Scheme, input), v.Cluster.GetSite(v.Self)
		cold, contended := prediction.SiteLatencies[site], prediction.ContendedSiteLatencies[site]
		described.ConflictRate = input.ConflictRate
		described.PredictedLatency = convertToMilliseconds(cold + time.Duration(input.ConflictRate*float64(contended-cold)))
	}
	return described, nil
}
