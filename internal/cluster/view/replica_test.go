package view

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/config/configtest"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/partition"
)

// The receiver is tokyo-0, while milan-1 replaces milan-0.
func TestFenceIgnoresOldReplicaAndThoseThatMayHearIt(t *testing.T) {
	const oldNode, otherNode, newNode config.NodeID = 1, 2, 3
	cluster := configtest.NewCluster(t)
	versions := []*membership.Membership{membership.New(cluster, 0), membership.New(cluster, 1)}
	cluster.Nodes = append(cluster.Nodes, config.Node{Name: "milan-1", Site: "milan"})
	target := membership.NewTarget(cluster)
	target.Nodes = append(target.Nodes[:oldNode], target.Nodes[oldNode+1:]...)
	for _, step := range versions[1].PlanSteps(target, func(string) bool { return true }) {
		versions = append(versions, step.Next)
	}
	const added, stopped, fenced, joining = 2, 3, 4, 5
	for _, test := range []struct {
		ownVersion, senderVersion membership.Version
		sender                    config.NodeID
		expectedSite              knowledge.Site // 0 if the message is dropped
	}{
		{0, 0, otherNode, 2}, {0, 1, otherNode, 0}, {1, 0, otherNode, 0},
		{added, 1, oldNode, 1}, {added, joining, newNode, 0},
		{stopped, stopped, oldNode, 0}, {stopped, added, otherNode, 2},
		{fenced, added, otherNode, 0}, {fenced, stopped, otherNode, 2}, {fenced, joining, newNode, 0},
		{joining, joining, newNode, 1}, {joining, joining, oldNode, 0}, {joining + 2, added, otherNode, 0},
	} {
		v := &View{Membership: versions[test.ownVersion]}
		v.Cluster, v.Placement = v.Membership.Resolve(cluster, v.Membership)
		v.Replicas = map[placement.PartitionID]HostedReplica{0: {&ReplicaProcess{Partition: &partition.Partition{}}, v.Membership.FindPartition(0)}}
		if receiver, site := v.FindReceiver(0, test.sender, test.senderVersion); site != test.expectedSite || (receiver != nil) != (site != 0) {
			t.Errorf("%+v: the message counts for site %d", test, site)
		}
	}
}
