// Package placement maps hash slots to partitions, and partitions to one node at each site.
package placement

import (
	"slices"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
)

// PartitionID is the index of a partition, a contiguous range of hash slots.
type PartitionID uint16

// Map is the placement of a cluster. It is immutable, and safe for concurrent use.
// At a site with n nodes, partition p is on the node with index p mod n.
type Map struct {
	partitionCount int
	siteNodes      [][]config.NodeID // by site
	nodeSites      []knowledge.Site  // by node
}

// New returns the placement of a cluster in which every site has a node.
func New(cluster *config.Cluster) *Map {
	m := &Map{
		partitionCount: cluster.GetPartitionCount(),
		siteNodes:      make([][]config.NodeID, len(cluster.Sites)),
		nodeSites:      make([]knowledge.Site, len(cluster.Nodes)),
	}
	for index := range cluster.Nodes {
		node := config.NodeID(index)
		site := cluster.GetSite(node)
		m.nodeSites[node] = site
		m.siteNodes[site] = append(m.siteNodes[site], node)
	}
	return m
}

// GetPartitionCount returns the number of partitions.
func (m *Map) GetPartitionCount() int { return m.partitionCount }

// GetPartition returns the partition of a slot below config.SlotCount.
func (m *Map) GetPartition(slot uint16) PartitionID {
	return PartitionID(int(slot) * m.partitionCount / config.SlotCount)
}

// GetSlotRange returns the first and last slot of a partition, inclusive.
func (m *Map) GetSlotRange(partition PartitionID) (first, last uint16) {
	return m.getFirstSlot(partition), m.getFirstSlot(partition+1) - 1
}

func (m *Map) getFirstSlot(partition PartitionID) uint16 {
	return uint16((int(partition)*config.SlotCount + m.partitionCount - 1) / m.partitionCount)
}

// GetNode returns the node that holds a partition's replica at a site.
func (m *Map) GetNode(partition PartitionID, site knowledge.Site) config.NodeID {
	nodes := m.siteNodes[site]
	return nodes[int(partition)%len(nodes)]
}

// GetPartitions returns the partitions that have a replica on node, in ascending order.
func (m *Map) GetPartitions(node config.NodeID) []PartitionID {
	nodes := m.siteNodes[m.nodeSites[node]]
	var partitions []PartitionID
	for partition := slices.Index(nodes, node); partition < m.partitionCount; partition += len(nodes) {
		partitions = append(partitions, PartitionID(partition))
	}
	return partitions
}

// GetPeers returns the other nodes of node's site and the nodes that share a partition with it,
// in ascending order. The relation is symmetric.
func (m *Map) GetPeers(node config.NodeID) []config.NodeID {
	peers := slices.Clone(m.siteNodes[m.nodeSites[node]])
	for _, partition := range m.GetPartitions(node) {
		for site := range m.siteNodes {
			peers = append(peers, m.GetNode(partition, knowledge.Site(site)))
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer config.NodeID) bool { return peer == node })
}
