package node

import (
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
)

// getCluster returns the current configuration. It has every node of an earlier getPlacement.
func (n *node) getCluster() *config.Cluster { return n.cluster }

// getPlacement returns the current placement. Two calls may return different maps.
func (n *node) getPlacement() *placement.Map { return n.placement }

// getPartitions returns the replicas that run on this node now. The result must not be modified.
func (n *node) getPartitions() map[placement.PartitionID]*partition.Partition { return n.partitions }

// getMachine returns the state machine of a replica that runs on this node now, or nil.
func (n *node) getMachine(id placement.PartitionID) *machine.Machine {
	if opened := n.storage.partitions[id]; opened != nil {
		return opened.machine
	}
	return nil
}
