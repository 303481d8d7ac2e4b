package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
)

// This file directs calls to the replicas of a partition.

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

// findReplicaNode returns the node of a partition's replica at site.
func (n *node) findReplicaNode(id placement.PartitionID, site knowledge.Site) (config.NodeID, error) {
	layout := n.getPlacement()
	if !layout.HasPartition(id) {
		return 0, fmt.Errorf("the cluster has no partition %d", id)
	}
	return layout.GetNode(id, site), nil
}

// callAnyReplica runs a method at each of listReplicaNodes until isAcceptable holds for its result. If it
// holds for none, callAnyReplica returns the first result, or else the first error.
func callAnyReplica[Result any](ctx context.Context, n *node, id placement.PartitionID, name method, arguments any, isAcceptable func(Result) bool) (Result, error) {
	var first Result
	firstErr := fmt.Errorf("the cluster has no partition %d", id)
	for index, target := range n.listReplicaNodes(id) {
		result, err := callNode[Result](ctx, n, target, name, arguments)
		if err != nil {
			err = fmt.Errorf("partition %d at %s: %w", id, n.getCluster().Nodes[target].Name, err)
		} else if isAcceptable(result) {
			return result, nil
		}
		if index == 0 || firstErr != nil && err == nil {
			first, firstErr = result, err
		}
	}
	return first, firstErr
}

// callPartition runs an idempotent method of addSlotMethod at this site's replica, or else at the first
// other one that succeeds. An error that wraps admin.ErrInvalid is final.
func callPartition[Result any](ctx context.Context, n *node, name method, arguments slotArguments) (result Result, firstErr error) {
	targets := n.listReplicaNodes(arguments.Partition)
	if len(targets) == 0 {
		return result, fmt.Errorf("%w: the cluster has no partition %d", admin.ErrInvalid, arguments.Partition)
	}
	for _, target := range targets {
		answer, err := callNode[Result](ctx, n, target, name, arguments)
		if err == nil || errors.Is(err, admin.ErrInvalid) {
			return answer, err
		}
		if firstErr == nil {
			firstErr = fmt.Errorf("%w: %s of partition %d at %s: %w", admin.ErrUnavailable, name, arguments.Partition, n.getCluster().Nodes[target].Name, err)
		}
	}
	return result, firstErr
}
