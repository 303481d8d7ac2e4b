package node

import (
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// view is what a node derives from one membership. It is immutable.
type view struct {
	membership *membership.Membership
	cluster    *config.Cluster
	placement  *placement.Map
	// memberList is the last one of receiveMemberList while membership is provisional, or nil.
	memberList *membership.MemberList
	// replicas are those that run on this node, and partitions their drivers.
	replicas   map[placement.PartitionID]hostedReplica
	partitions map[placement.PartitionID]*partition.Partition
}

func (v *view) getLocals() map[placement.PartitionID]router.Local {
	locals := map[placement.PartitionID]router.Local{}
	for id, local := range v.partitions {
		locals[id] = local
	}
	return locals
}

func (n *node) getMembership() *membership.Membership { return n.view.Load().membership }

// getCluster returns the current configuration. It has every node of an earlier getPlacement.
func (n *node) getCluster() *config.Cluster { return n.view.Load().cluster }

// getPlacement returns the current placement. Two calls may return different maps.
func (n *node) getPlacement() *placement.Map { return n.view.Load().placement }

// getPartitions returns the replicas that run on this node now. The result must not be modified.
func (n *node) getPartitions() map[placement.PartitionID]*partition.Partition {
	return n.view.Load().partitions
}

// getMachine returns the state machine of a replica that runs on this node now, or nil.
func (n *node) getMachine(id placement.PartitionID) *statemachine.Machine {
	if hosted, exists := n.view.Load().replicas[id]; exists {
		return hosted.machine
	}
	return nil
}
