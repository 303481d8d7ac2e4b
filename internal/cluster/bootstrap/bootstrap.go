// Package bootstrap creates the first membership of a cluster, and the first epoch of each partition.
package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/upgrade"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	methodBootstrap           rpc.Method = "found"
	methodBootstrapMembership rpc.Method = "found-membership"
	methodListReplicas        rpc.Method = "list-replicas"

	servicePollInterval = 50 * time.Millisecond
)

// Request describes the first epoch of a partition.
type Request struct {
	Partition placement.PartitionID `json:"partition"`
	// Policy defaults to that of the bootstrap node's configuration.
	Policy       string               `json:"policy,omitempty"`
	RestorePhase slotmap.RestorePhase `json:"restore_phase,omitempty"`
	PausePhase   slotmap.PausePhase   `json:"pause_phase,omitempty"`
}

// listedReplica is an element of the result of methodListReplicas.
type listedReplica struct {
	Incarnation replica.IncarnationID `json:"incarnation"`
	HasEpoch    bool                  `json:"has_epoch"`
}

type replicaList map[placement.PartitionID]listedReplica

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Reporter  *report.Reporter
	Views     *view.Holder
	Calls     *rpc.Endpoint
	Agreement *agreement.Service
	Upgrader  *upgrade.Service
}

// Service runs and serves bootstraps at one node.
type Service struct {
	Dependencies
}

// New returns the Service of a node, and registers its call methods.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	s.registerMethods()
	return s
}

func (s *Service) registerMethods() {
	rpc.AddMethod(s.Calls, methodBootstrap, s.serveBootstrap)
	rpc.AddMethod(s.Calls, methodBootstrapMembership, s.serveBootstrapID)
	rpc.AddMethod(s.Calls, methodListReplicas, func(context.Context, struct{}) (replicaList, error) {
		listed := replicaList{}
		for id, local := range s.Views.GetPartitions() {
			status := local.GetStatus()
			listed[id] = listedReplica{status.Member.Incarnation, status.Configuration != nil}
		}
		return listed, nil
	})
}

// BootstrapCluster bootstraps each partition that has never existed, at the first site and in the given restore phase.
// It returns nil once all serve.
func (s *Service) BootstrapCluster(ctx context.Context, phase slotmap.RestorePhase) error {
	if err := s.bootstrapMembership(ctx); err != nil {
		return err
	}
	var hasBootstrappedAny atomic.Bool
	err := s.Calls.ForEachPartition(func(id placement.PartitionID) error {
		isNew, err := s.BootstrapPartition(ctx, Request{Partition: id, RestorePhase: phase})
		if isNew {
			hasBootstrappedAny.Store(true)
		}
		return err
	})
	switch {
	case errors.Is(err, admin.ErrInitialized):
		return fmt.Errorf("%w; the nodes %q have data; start the others with their data directories, or, for a new cluster, empty all nodes before starting any",
			err, s.listNodesWithData(ctx))
	case err != nil:
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	case !hasBootstrappedAny.Load():
		return admin.ErrInitialized
	}
	return s.Calls.ForEachPartition(func(id placement.PartitionID) error { return s.waitForService(ctx, id) })
}

// waitForService returns once a replica of the partition serves.
func (s *Service) waitForService(ctx context.Context, id placement.PartitionID) error {
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	if timer.PollUntil(ctx, servicePollInterval, func() (bool, error) { return s.Reporter.GetPartitionStatus(ctx, id).IsServing, nil }) != nil {
		return fmt.Errorf("%w: partition %d is founded, but does not serve after %v", admin.ErrUnavailable, id, rpc.CallTimeout)
	}
	return nil
}

// listNodesWithData returns the reachable members that know an epoch of some partition.
func (s *Service) listNodesWithData(ctx context.Context) (names []string) {
	v := s.Views.Load()
	members := v.Placement.GetNodes()
	for index, outcome := range rpc.CallNodes[replicaList](ctx, s.Calls, members, methodListReplicas, struct{}{}) {
		for _, listed := range outcome.Result {
			if listed.HasEpoch {
				names = append(names, v.Cluster.Nodes[members[index]].Name)
			}
		}
	}
	return slices.Compact(names)
}

// recordBootstrapMembers sets the BootstrapMembers of each partition of first, the membership that the provisional v is about to get.
func (s *Service) recordBootstrapMembers(ctx context.Context, v *view.View, first *membership.Membership) error {
	members := v.Placement.GetNodes()
	outcomes := rpc.CallNodes[replicaList](ctx, s.Calls, members, methodListReplicas, struct{}{})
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

// BootstrapPartition creates a partition at the first site, and reports false if it exists already.
func (s *Service) BootstrapPartition(ctx context.Context, arguments Request) (isNew bool, err error) {
	target, err := s.Views.FindReplicaNode(arguments.Partition, 0)
	if err != nil {
		return false, err
	}
	if isNew, err = rpc.CallNode[bool](ctx, s.Calls, target, methodBootstrap, arguments); err != nil {
		err = fmt.Errorf("partition %d at %s: %w", arguments.Partition, s.Views.GetCluster().Nodes[target].Name, err)
	}
	return isNew, err
}

// serveBootstrap gives slots only to a partition of the first membership, and only while it has its bootstrap members.
func (s *Service) serveBootstrap(ctx context.Context, arguments Request) (isNew bool, err error) {
	v := s.Views.Load()
	hosted, isHosted := v.Replicas[arguments.Partition]
	if !isHosted || v.Membership.Version == 0 {
		return false, fmt.Errorf("membership %d has no agreed replica of it on this node", v.Membership.Version)
	}
	bootstrap := partition.Bootstrap{Policy: arguments.Policy, RestorePhase: arguments.RestorePhase, PausePhase: arguments.PausePhase}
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
func (s *Service) bootstrapMembership(ctx context.Context) error {
	if v := s.Views.Load(); v.Membership.Version == 0 {
		bootstrapMember := v.Placement.GetNode(v.Membership.Partitions[0].ID, 0)
		_, err := rpc.CallNode[struct{}](ctx, s.Calls, bootstrapMember, methodBootstrapMembership, struct{}{})
		if err == nil {
			err = s.Agreement.ExchangeMembership(ctx, bootstrapMember)
		}
		if err != nil {
			return fmt.Errorf("node %s: %w", v.Cluster.Nodes[bootstrapMember].Name, err)
		}
	}
	v := s.Views.Load()
	if v.Membership.Version > 1 {
		return admin.ErrInitialized
	}
	if moved := v.Membership.ListMovedNodes(v.Cluster); len(moved) > 0 && len(s.listNodesWithData(ctx)) == 0 {
		return fmt.Errorf("%w: an earlier init has stored other addresses for %s; for a new cluster, stop and empty all nodes, start them and repeat init",
			admin.ErrInvalid, strings.Join(moved, ", "))
	}
	return nil
}

// serveBootstrapID requires all nodes to answer, since one that does not may belong to an existing cluster.
func (s *Service) serveBootstrapID(ctx context.Context, _ struct{}) (none struct{}, _ error) {
	if v := s.Views.Load(); v.Membership.Version == 0 {
		for _, err := range s.Agreement.ExchangeWithMembers(ctx, v) {
			if s.Views.GetMembership().Version == 0 {
				return none, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
			}
		}
		file := *v.Cluster
		file.Nodes = file.Nodes[:len(v.Membership.Nodes)] // ReceiveMemberList appends the others.
		first := membership.New(&file, 1)
		first.Bootstrap = membership.BootstrapID(rand.Uint64() | 1)
		if err := s.recordBootstrapMembers(ctx, v, first); err != nil {
			return none, err
		}
		var err error
		if first.ClusterVersion, err = s.Upgrader.SelectInitialVersion(ctx, v); err != nil {
			return none, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
		}
		if err := s.Agreement.AdoptMembership(s.Agreement.AddLineages(ctx, first, nil)); err != nil {
			return none, err
		}
	}
	s.Agreement.ExchangeWithMembers(ctx, s.Views.Load())
	return none, nil
}
