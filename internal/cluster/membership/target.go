package membership

import (
	"fmt"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// Target is the state of a cluster that a configuration file asks for.
type Target struct {
	MemberList
	PartitionCount int `json:"partition_count"`
}

// NewTarget returns the target that cluster describes.
func NewTarget(cluster *config.Cluster) *Target {
	target := &Target{PartitionCount: cluster.GetPartitionCount()}
	target.Cluster, target.Sites = cluster.Name, cluster.GetSiteNames(knowledge.NewFullSiteSet(len(cluster.Sites)))
	for index, node := range cluster.Nodes {
		target.Nodes = append(target.Nodes, Node{
			Name: node.Name, Site: cluster.GetSite(config.NodeID(index)), SiteName: node.Site,
			Addresses: Addresses{Client: node.ClientAddress, Peer: node.PeerAddress, Admin: node.AdminAddress, Shard: node.ShardAddress},
		})
	}
	return target
}

// CheckTarget returns an error that names the reason if no steps may lead from m to target.
func (m *Membership) CheckTarget(target *Target) error {
	if err := m.CheckMemberList(target); err != nil {
		return err
	}
	if err := m.checkPeerAddresses(target); err != nil {
		return err
	}
	return m.checkPinsSurvive(target)
}

// CheckMemberList is the part of CheckTarget that does not depend on the placement of replicas.
func (m *Membership) CheckMemberList(target *Target) error {
	switch {
	case target.Cluster != m.Cluster:
		return fmt.Errorf("the file describes cluster %q, but the nodes belong to cluster %q", target.Cluster, m.Cluster)
	case len(target.Sites) != len(m.Sites):
		return fmt.Errorf("the file has %d sites and the cluster has %d; the site count cannot change", len(target.Sites), len(m.Sites))
	case target.PartitionCount < 1 || target.PartitionCount > slotmap.SlotCount:
		return fmt.Errorf("partition_count %d is outside the range 1 to %d", target.PartitionCount, slotmap.SlotCount)
	case int(m.NextPartition)+target.PartitionCount >= math.MaxUint16:
		return fmt.Errorf("the cluster has used %d of %d partition IDs, which leaves too few", m.NextPartition, math.MaxUint16)
	}
	for site, name := range target.Sites {
		if index := slices.Index(m.Sites, name); index >= 0 && index != site {
			return fmt.Errorf("site %q has index %d in the file and %d in the cluster; the order of sites cannot change", name, site, index)
		}
		if len(target.getSiteNodes(knowledge.Site(site))) == 0 {
			return fmt.Errorf("site %q has no nodes", name)
		}
	}
	for index, node := range target.Nodes {
		if int(node.Site) >= len(target.Sites) || node.IsLeaving || target.FindNode(node.Name) != &target.Nodes[index] {
			return fmt.Errorf("node %q is listed twice, is marked as leaving, or has a site index out of range", node.Name)
		}
		if member := m.FindNode(node.Name); member != nil && (member.Site != node.Site || member.SiteName != node.SiteName) {
			return fmt.Errorf("node %q is at site %q in the file and at %q in the cluster; a node at another site needs a new name",
				node.Name, node.SiteName, member.SiteName)
		}
	}
	return nil
}

// checkPeerAddresses refuses a node at the peer address of one that must still hand over its replicas.
// That is what a renamed node looks like.
func (m *Membership) checkPeerAddresses(target *Target) error {
	for _, member := range m.Nodes {
		holdsReplica := slices.ContainsFunc(m.Partitions, func(p Partition) bool { return p.Nodes[member.Site] == member.Name })
		if !holdsReplica || target.FindNode(member.Name) != nil {
			continue
		}
		for _, node := range target.Nodes {
			if node.Addresses.Peer == member.Addresses.Peer && m.FindNode(node.Name) == nil {
				return fmt.Errorf("new node %q has the peer address %s of node %q; keep that name, or use another address",
					node.Name, node.Addresses.Peer, member.Name)
			}
		}
	}
	return nil
}

// getSiteNodes returns the names of the nodes at site, in the order of the file.
func (t *Target) getSiteNodes(site knowledge.Site) []string {
	var names []string
	for _, node := range t.Nodes {
		if node.Site == site {
			names = append(names, node.Name)
		}
	}
	return names
}
