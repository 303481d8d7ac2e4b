package placement

import (
	"slices"
	"strconv"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func buildCluster(partitionCount int, nodeCounts ...int) *config.Cluster {
	cluster := &config.Cluster{PartitionCount: partitionCount}
	for site, nodeCount := range nodeCounts {
		name := strconv.Itoa(site)
		cluster.Sites = append(cluster.Sites, config.Site{Name: name})
		for range nodeCount {
			cluster.Nodes = append(cluster.Nodes, config.Node{Site: name})
		}
	}
	return cluster
}

func TestReplicasAndPeersAreConsistent(t *testing.T) {
	for _, partitionCount := range []int{0, 1, 7} {
		cluster := buildCluster(partitionCount, 3, 1, 2)
		m := New(cluster)
		replicaCount := 0
		for node := range config.NodeID(len(cluster.Nodes)) {
			for _, partition := range m.GetPartitions(node) {
				replicaCount++
				if actual := m.GetNode(partition, cluster.GetSite(node)); actual != node {
					t.Errorf("partition %d is on node %d, expected %d", partition, actual, node)
				}
			}
			for _, peer := range m.GetPeers(node) {
				if peer == node || !slices.Contains(m.GetPeers(peer), node) {
					t.Errorf("peer %d of node %d is the node itself or not mutual", peer, node)
				}
			}
		}
		if expected := len(m.GetPartitionIDs()) * len(cluster.Sites); replicaCount != expected {
			t.Errorf("%d replicas, expected %d", replicaCount, expected)
		}
	}
}

func TestPeersAreOwnSiteAndReplicas(t *testing.T) {
	m := New(buildCluster(0, 3, 3, 3))
	node := m.GetNode(1, knowledge.Site(1))
	if actual, expected := m.GetPeers(node), []config.NodeID{1, 3, 5, 7}; !slices.Equal(actual, expected) {
		t.Errorf("GetPeers(%d) = %v, expected %v", node, actual, expected)
	}
}

func TestBuildOmitsRetiredPartitionsAndRemovedNodes(t *testing.T) {
	m := Build(buildCluster(0, 3, 1, 1), []config.NodeID{0, 2, 3, 4}, []Assignment{
		{ID: 0, Nodes: []config.NodeID{0, 3, 4}},
		{ID: 2, Nodes: []config.NodeID{2, 3, 4}},
		{ID: 3, Nodes: []config.NodeID{2, 3, 4}, IsBootstrap: true},
	})
	if actual := m.GetPartitionIDs(); !slices.Equal(actual, []PartitionID{0, 2}) || m.GetPartitionLimit() != 4 {
		t.Errorf("GetPartitionIDs() = %v with limit %d, expected [0 2] with limit 4", actual, m.GetPartitionLimit())
	}
	for partition, expected := range []bool{true, false, true, true, false} {
		if actual := m.HasPartition(PartitionID(partition)); actual != expected {
			t.Errorf("HasPartition(%d) = %t, expected %t", partition, actual, expected)
		}
	}
	if removed, member := m.GetPeers(1), m.GetPeers(0); removed != nil || !slices.Equal(member, []config.NodeID{2, 3, 4}) {
		t.Errorf("the removed node has peers %v and node 0 has %v, expected none and [2 3 4]", removed, member)
	}
}

func TestMemberWithoutReplicaHasPeerAtEachSite(t *testing.T) {
	if actual, expected := New(buildCluster(1, 2, 1, 1)).GetPeers(1), []config.NodeID{0, 2, 3}; !slices.Equal(actual, expected) {
		t.Errorf("GetPeers(1) = %v, expected %v", actual, expected)
	}
}
