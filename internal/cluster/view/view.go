// Package view holds what a node derives from its current membership: the addresses, the placement and its running replicas.
package view

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/partition"
)

// View is what a node derives from one membership. It is immutable.
type View struct {
	Membership *membership.Membership
	Cluster    *config.Cluster
	Placement  *placement.Map
	// MemberList is the last one that 'onetrip reconfigure' sent while Membership is provisional, or nil.
	MemberList *membership.MemberList
	// Replicas are those that run on this node, and Partitions their drivers.
	Replicas   map[placement.PartitionID]HostedReplica
	Partitions map[placement.PartitionID]*partition.Partition
}

// GetLocals returns the running replicas in the form that the router takes.
func (v *View) GetLocals() map[placement.PartitionID]router.Local {
	locals := map[placement.PartitionID]router.Local{}
	for id, local := range v.Partitions {
		locals[id] = local
	}
	return locals
}

// GetAcceptors returns, by site, the nodes that vote on the next membership.
func (v *View) GetAcceptors() []config.NodeID {
	return v.Placement.GetReplicaNodes(v.Membership.Partitions[0].ID)
}

// UpdateStaleAddresses returns a copy of v, which has a member list, for the adoption of first. A node keeps its
// addresses of the starting file, which may be newer than first, unless the member list confirms those in first.
func (v *View) UpdateStaleAddresses(first *membership.Membership) *View {
	updated := *v
	updated.Cluster = membership.UpdateNodes(v.Cluster, slices.DeleteFunc(slices.Clone(first.Nodes), func(member membership.Node) bool {
		listed := v.MemberList.FindNode(member.Name)
		return v.Membership.FindNode(member.Name) != nil && (listed == nil || listed.Addresses != member.Addresses)
	}))
	return &updated
}
