// Package placement maps each partition to one node at each site.
package placement

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// PartitionID identifies a partition.
type PartitionID = slotmap.PartitionID

// Assignment places the replicas of one partition.
type Assignment struct {
	ID PartitionID
	// Nodes holds the node of each site's replica.
	Nodes []config.NodeID
	// IsBootstrap marks a partition that is being added to a running cluster, and owns no slot yet.
	IsBootstrap bool
	// Forwarders hold no replica of the partition, but are peers of its replicas at other sites.
	Forwarders []config.NodeID
}

// Map is the placement of a cluster. It is immutable, and safe for concurrent use.
type Map struct {
	partitionIDs   []PartitionID
	replicaNodes   [][]config.NodeID // by partition and site; nil for an ID that is not in use
	nodePartitions [][]PartitionID   // by node
	extraPeers     [][]config.NodeID // by node: the links that addForwarders adds
	siteNodes      [][]config.NodeID // by site
	nodeSites      []knowledge.Site  // by node
}

// New returns the placement of a new cluster in which every site has a node. At a site with n nodes,
// partition p is on the node with index p mod n.
func New(cluster *config.Cluster) *Map {
	var members []config.NodeID
	assignments := make([]Assignment, cluster.GetPartitionCount())
	for site := range knowledge.NewFullSiteSet(len(cluster.Sites)).All() {
		nodes := cluster.GetSiteNodes(site)
		members = append(members, nodes...)
		for index := range assignments {
			assignments[index].ID = PartitionID(index)
			assignments[index].Nodes = append(assignments[index].Nodes, nodes[index%len(nodes)])
		}
	}
	return Build(cluster, members, assignments)
}

// Build returns the placement of assignments, which are in ascending order of ID, on members, which
// are some of cluster.Nodes.
func Build(cluster *config.Cluster, members []config.NodeID, assignments []Assignment) *Map {
	m := &Map{
		replicaNodes:   make([][]config.NodeID, int(assignments[len(assignments)-1].ID)+1),
		nodePartitions: make([][]PartitionID, len(cluster.Nodes)),
		siteNodes:      make([][]config.NodeID, len(cluster.Sites)),
	}
	for node := range config.NodeID(len(cluster.Nodes)) {
		m.nodeSites = append(m.nodeSites, cluster.GetSite(node))
	}
	for _, node := range slices.Sorted(slices.Values(members)) {
		m.siteNodes[m.nodeSites[node]] = append(m.siteNodes[m.nodeSites[node]], node)
	}
	for _, assignment := range assignments {
		m.replicaNodes[assignment.ID] = assignment.Nodes
		for _, node := range assignment.Nodes {
			m.nodePartitions[node] = append(m.nodePartitions[node], assignment.ID)
		}
		if !assignment.IsBootstrap {
			m.partitionIDs = append(m.partitionIDs, assignment.ID)
		}
	}
	m.addForwarders(assignments)
	return m
}

// addForwarders links the forwarders of assignments, and makes each other member without a replica a
// forwarder of some partition. It needs remote peers for its clock, and to reach a partition that does not
// serve at its site.
func (m *Map) addForwarders(assignments []Assignment) {
	m.extraPeers = make([][]config.NodeID, len(m.nodeSites))
	isForwarder := make([]bool, len(m.nodeSites))
	addForwarder := func(forwarder config.NodeID, replicaNodes []config.NodeID) {
		isForwarder[forwarder] = true
		for _, replicaNode := range replicaNodes {
			if m.nodeSites[replicaNode] != m.nodeSites[forwarder] {
				m.extraPeers[forwarder], m.extraPeers[replicaNode] = append(m.extraPeers[forwarder], replicaNode), append(m.extraPeers[replicaNode], forwarder)
			}
		}
	}
	for _, assignment := range assignments {
		for _, forwarder := range assignment.Forwarders {
			addForwarder(forwarder, assignment.Nodes)
		}
	}
	for site, nodes := range m.siteNodes {
		for _, node := range nodes {
			if len(m.nodePartitions[node]) == 0 && !isForwarder[node] {
				// Node indexes differ between processes, so the partition depends on the site alone.
				addForwarder(node, assignments[site%len(assignments)].Nodes)
			}
		}
	}
}

// GetPartitionIDs returns, in ascending order, the partitions that may own slots: all but those that
// are being bootstrapped. The result must not be modified.
func (m *Map) GetPartitionIDs() []PartitionID { return m.partitionIDs }

// GetPartitionLimit returns the highest ID in use plus 1: the length of a slice that is indexed by ID.
func (m *Map) GetPartitionLimit() int { return len(m.replicaNodes) }

// HasPartition reports whether the partition has replicas, so that GetNode may be called for it.
func (m *Map) HasPartition(partition PartitionID) bool {
	return int(partition) < len(m.replicaNodes) && m.replicaNodes[partition] != nil
}

// GetNode returns the node that holds the replica at a site of a partition that the map has.
func (m *Map) GetNode(partition PartitionID, site knowledge.Site) config.NodeID {
	return m.replicaNodes[partition][site]
}

// GetReplicaNodes returns the node of each site's replica of a partition, or nil if the map has no such
// partition. The result must not be modified.
func (m *Map) GetReplicaNodes(partition PartitionID) []config.NodeID {
	if !m.HasPartition(partition) {
		return nil
	}
	return m.replicaNodes[partition]
}

// GetPartitions returns the partitions that have a replica on node, in ascending order. The result
// must not be modified.
func (m *Map) GetPartitions(node config.NodeID) []PartitionID { return m.nodePartitions[node] }

// GetSiteNodes returns the members at a site in ascending order. Unlike the cluster's list, it omits
// nodes that were removed or are not yet added. The result must not be modified.
func (m *Map) GetSiteNodes(site knowledge.Site) []config.NodeID { return m.siteNodes[site] }

// GetNodes returns the members of all sites, site by site.
func (m *Map) GetNodes() []config.NodeID { return slices.Concat(m.siteNodes...) }

// GetPeers returns the other members at node's site, the nodes that share a partition with it and those
// of addForwarders, in ascending order. The relation is symmetric: a node that is not a member has no peers.
func (m *Map) GetPeers(node config.NodeID) []config.NodeID {
	peers := slices.Clone(m.siteNodes[m.nodeSites[node]])
	if !slices.Contains(peers, node) {
		return nil
	}
	peers = append(peers, m.extraPeers[node]...)
	for _, partition := range m.GetPartitions(node) {
		peers = append(peers, m.replicaNodes[partition]...)
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer config.NodeID) bool { return peer == node })
}
