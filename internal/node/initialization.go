package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file bootstraps partitions.

const (
	methodBootstrap           rpc.Method = "found"
	methodBootstrapMembership rpc.Method = "found-membership"
	methodListReplicas        rpc.Method = "list-replicas"

	servicePollInterval = 50 * time.Millisecond
)

type bootstrapArguments struct {
	Partition placement.PartitionID `json:"partition"`
	// Policy defaults to that of the bootstrap node's configuration.
	Policy string `json:"policy,omitempty"`
}

// bootstrapCall is the argument of methodBootstrap.
type bootstrapCall struct {
	bootstrapArguments
	RestorePhase slotmap.RestorePhase `json:"restore_phase,omitempty"`
}

// listedReplica is an element of the result of methodListReplicas.
type listedReplica struct {
	Incarnation replica.IncarnationID `json:"incarnation"`
	HasEpoch    bool                  `json:"has_epoch"`
}

type replicaList map[placement.PartitionID]listedReplica

func (n *node) setUpInitialization() {
	rpc.AddMethod(n.calls, methodBootstrap, n.serveBootstrap)
	rpc.AddMethod(n.calls, methodBootstrapMembership, n.serveBootstrapID)
	rpc.AddMethod(n.calls, methodListReplicas, func(context.Context, struct{}) (replicaList, error) {
		listed := replicaList{}
		for id, local := range n.views.GetPartitions() {
			status := local.GetStatus()
			listed[id] = listedReplica{status.Member.Incarnation, status.Configuration != nil}
		}
		return listed, nil
	})
}

// Initialize bootstraps each partition that has never existed, at the first site, and returns nil once all serve.
func (n *node) Initialize(ctx context.Context) error { return n.bootstrapCluster(ctx, 0) }

func (n *node) bootstrapCluster(ctx context.Context, phase slotmap.RestorePhase) error {
	if err := n.bootstrapMembership(ctx); err != nil {
		return err
	}
	var hasBootstrappedAny atomic.Bool
	err := n.calls.ForEachPartition(func(id placement.PartitionID) error {
		isNew, err := n.callBootstrapMember(ctx, bootstrapCall{bootstrapArguments{Partition: id}, phase})
		if isNew {
			hasBootstrappedAny.Store(true)
		}
		return err
	})
	switch {
	case errors.Is(err, admin.ErrInitialized):
		return fmt.Errorf("%w; the nodes %q have data; start the others with their data directories, or, for a new cluster, empty all nodes before starting any",
			err, n.listNodesWithData(ctx))
	case err != nil:
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	case !hasBootstrappedAny.Load():
		return admin.ErrInitialized
	}
	return n.calls.ForEachPartition(func(id placement.PartitionID) error { return n.waitForService(ctx, id) })
}

// waitForService returns once a replica of the partition serves.
func (n *node) waitForService(ctx context.Context, id placement.PartitionID) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	if timer.PollUntil(ctx, servicePollInterval, func() (bool, error) { return n.reporter.GetPartitionStatus(ctx, id).IsServing, nil }) != nil {
		return fmt.Errorf("%w: partition %d is founded, but does not serve after %v", admin.ErrUnavailable, id, rpc.CallTimeout)
	}
	return nil
}

// listNodesWithData returns the reachable members that know an epoch of some partition.
func (n *node) listNodesWithData(ctx context.Context) (names []string) {
	v := n.views.Load()
	members := v.Placement.GetNodes()
	for index, outcome := range rpc.CallNodes[replicaList](ctx, n.calls, members, methodListReplicas, struct{}{}) {
		for _, listed := range outcome.Result {
			if listed.HasEpoch {
				names = append(names, v.Cluster.Nodes[members[index]].Name)
			}
		}
	}
	return slices.Compact(names)
}

// recordBootstrapMembers sets the BootstrapMembers of each partition of first, the membership that the provisional v is about to get.
func (n *node) recordBootstrapMembers(ctx context.Context, v *view.View, first *membership.Membership) error {
	members := v.Placement.GetNodes()
	outcomes := rpc.CallNodes[replicaList](ctx, n.calls, members, methodListReplicas, struct{}{})
	for index := range first.Partitions {
		assignment := &first.Partitions[index]
		for site, member := range v.Placement.GetReplicaNodes(assignment.ID) {
			outcome := outcomes[slices.Index(members, member)]
			listed, exists := outcome.Result[assignment.ID]
			if outcome.Err != nil {
				return fmt.Errorf("%w: node %s: %w", admin.ErrUnavailable, assignment.Nodes[site], outcome.Err)
			} else if !exists {
				return fmt.Errorf("%w: node %s has no replica of partition %d; it is still starting, or its file has other nodes or another partition_count",
					admin.ErrUnavailable, assignment.Nodes[site], assignment.ID)
			}
			assignment.BootstrapMembers = append(assignment.BootstrapMembers, uint64(listed.Incarnation))
		}
	}
	return nil
}

// callBootstrapMember creates a partition at the first site, and reports false if it exists already.
func (n *node) callBootstrapMember(ctx context.Context, arguments bootstrapCall) (isNew bool, err error) {
	target, err := n.views.FindReplicaNode(arguments.Partition, 0)
	if err != nil {
		return false, err
	}
	if isNew, err = rpc.CallNode[bool](ctx, n.calls, target, methodBootstrap, arguments); err != nil {
		err = fmt.Errorf("partition %d at %s: %w", arguments.Partition, n.views.GetCluster().Nodes[target].Name, err)
	}
	return isNew, err
}

// serveBootstrap gives slots only to a partition of the first membership, and only while it has its bootstrap members.
func (n *node) serveBootstrap(ctx context.Context, arguments bootstrapCall) (isNew bool, err error) {
	v := n.views.Load()
	hosted, isHosted := v.Replicas[arguments.Partition]
	if !isHosted || v.Membership.Version == 0 {
		return false, fmt.Errorf("membership %d has no agreed replica of it on this node", v.Membership.Version)
	}
	bootstrap := partition.Bootstrap{Policy: arguments.Policy, RestorePhase: arguments.RestorePhase}
	if hosted.Assignment.State != membership.StateBootstrap {
		bootstrap.Table = slotmap.DivideEvenly(v.Placement.GetPartitionIDs())
		for _, incarnation := range hosted.Assignment.BootstrapMembers {
			bootstrap.BootstrapMembers = append(bootstrap.BootstrapMembers, replica.IncarnationID(incarnation))
		}
	}
	switch err = hosted.Partition.Bootstrap(ctx, bootstrap); {
	case errors.Is(err, replica.ErrBootstrapped):
		return false, nil
	case errors.Is(err, replica.ErrBootstrapMembersLost):
		return false, fmt.Errorf("%w, and the partition may have had data: %w", admin.ErrInitialized, err)
	}
	return err == nil, err
}

// bootstrapMembership gives all nodes the first membership, unless they have one. One fixed node does that, so
// that concurrent requests draw one BootstrapID.
func (n *node) bootstrapMembership(ctx context.Context) error {
	if v := n.views.Load(); v.Membership.Version == 0 {
		bootstrapMember := v.Placement.GetNode(v.Membership.Partitions[0].ID, 0)
		_, err := rpc.CallNode[struct{}](ctx, n.calls, bootstrapMember, methodBootstrapMembership, struct{}{})
		if err == nil {
			err = n.agreement.ExchangeMembership(ctx, bootstrapMember)
		}
		if err != nil {
			return fmt.Errorf("node %s: %w", v.Cluster.Nodes[bootstrapMember].Name, err)
		}
	}
	if n.views.GetMembership().Version > 1 {
		return admin.ErrInitialized
	}
	return nil
}

// serveBootstrapID requires all nodes to answer, since one that does not may belong to an existing cluster.
func (n *node) serveBootstrapID(ctx context.Context, _ struct{}) (none struct{}, _ error) {
	if v := n.views.Load(); v.Membership.Version == 0 {
		for _, err := range n.agreement.ExchangeWithMembers(ctx, v) {
			if n.views.GetMembership().Version == 0 {
				return none, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
			}
		}
		file := *v.Cluster
		file.Nodes = file.Nodes[:len(v.Membership.Nodes)] // ReceiveMemberList appends the others.
		first := membership.New(&file, 1)
		first.Bootstrap = membership.BootstrapID(rand.Uint64() | 1)
		if err := n.recordBootstrapMembers(ctx, v, first); err != nil {
			return none, err
		}
		if err := n.agreement.AdoptMembership(n.agreement.AddLineages(ctx, first, nil)); err != nil {
			return none, err
		}
	}
	n.agreement.ExchangeWithMembers(ctx, n.views.Load())
	return none, nil
}
