package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file directs calls to the replicas of a partition.

var (
	errNoPartition = errors.New("the cluster has no partition")
	errNotServing  = errors.New("the replica is not serving")
)

// findLocalPartition returns this node's replica of a partition.
func (n *node) findLocalPartition(id placement.PartitionID) (*partition.Partition, error) {
	local := n.getPartitions()[id]
	if local == nil {
		return nil, fmt.Errorf("partition %d is not placed on this node", id)
	}
	return local, nil
}

// listSites returns every site, starting at this node's.
func (n *node) listSites() []knowledge.Site {
	cluster := n.getCluster()
	sites := make([]knowledge.Site, len(cluster.Sites))
	for index := range sites {
		sites[index] = knowledge.Site((int(cluster.GetSite(n.self)) + index) % len(sites))
	}
	return sites
}

// listReplicaNodes returns the nodes of a partition's replicas, starting at this site, or nil if the
// cluster has no such partition.
func (n *node) listReplicaNodes(id placement.PartitionID) (nodes []config.NodeID) {
	if current := n.getPlacement(); current.HasPartition(id) {
		for _, site := range n.listSites() {
			nodes = append(nodes, current.GetNode(id, site))
		}
	}
	return nodes
}

// isPartitionDeleted reports whether a reconfiguration has deleted the partition id. Its replicas may know that before this node.
func (n *node) isPartitionDeleted(ctx context.Context, id placement.PartitionID) bool {
	if v := n.view.Load(); slices.Contains(v.membership.GetPartitionIDs(membership.StateRetiring), id) {
		n.exchangeWithNodes(ctx, v, v.placement.GetReplicaNodes(id))
	}
	return n.getMembership().FindPartition(id) == nil
}

// findReplicaNode returns the node of a partition's replica at site.
func (n *node) findReplicaNode(id placement.PartitionID, site knowledge.Site) (config.NodeID, error) {
	layout := n.getPlacement()
	if !layout.HasPartition(id) {
		return 0, fmt.Errorf("%w %d", errNoPartition, id)
	}
	return layout.GetNode(id, site), nil
}

// tryReplicas calls attempt for each of listReplicaNodes until it succeeds, or fails with admin.ErrInvalid.
// Any other error wraps admin.ErrUnavailable, and errNoPartition or the error of every attempt.
func tryReplicas[Result any](n *node, id placement.PartitionID, attempt func(config.NodeID) (Result, error)) (none Result, _ error) {
	targets := n.listReplicaNodes(id)
	if len(targets) == 0 {
		return none, fmt.Errorf("%w: %w %d", admin.ErrUnavailable, errNoPartition, id)
	}
	failure := fmt.Errorf("%w: the call failed at every replica of partition %d", admin.ErrUnavailable, id)
	for _, target := range targets {
		result, err := attempt(target)
		if err == nil || errors.Is(err, admin.ErrInvalid) {
			return result, err
		}
		failure = fmt.Errorf("%w; %s: %w", failure, n.getCluster().Nodes[target].Name, err)
	}
	return none, failure
}

// callPartition is tryReplicas for an idempotent method of addMethod.
func callPartition[Result any](ctx context.Context, n *node, id placement.PartitionID, name method, arguments any) (Result, error) {
	return tryReplicas(n, id, func(target config.NodeID) (Result, error) {
		defer getProgressCallback(ctx)()
		return callNode[Result](ctx, n, target, name, arguments)
	})
}
