package view

import (
	"context"
	"errors"
	"sync"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// ReplicaProcess is an open replica.
type ReplicaProcess struct {
	Partition *partition.Partition
	Machine   *statemachine.Machine
	cancel    context.CancelFunc // nil until it is started
	running   sync.WaitGroup
}

// HostedReplica is a replica and its partition's entry in one membership.
type HostedReplica struct {
	*ReplicaProcess
	Assignment *membership.Partition
}

// StartReplicas gives those of v its site names, and starts those that are not running.
func StartReplicas(v *View) {
	for _, hosted := range v.Replicas {
		hosted.Partition.RenameSites(v.Cluster)
		if hosted.cancel == nil {
			var ctx context.Context
			ctx, hosted.cancel = context.WithCancel(context.Background())
			hosted.running.Go(func() { hosted.Partition.Run(ctx) })
		}
	}
}

// CloseReplicas stops replicas concurrently.
func CloseReplicas(replicas map[placement.PartitionID]HostedReplica) (err error) {
	for _, hosted := range replicas {
		hosted.cancel()
	}
	for _, hosted := range replicas {
		hosted.running.Wait()
		err = errors.Join(err, hosted.Machine.Close())
	}
	return err
}

// FindReceiver returns the replica that takes a partition's messages from a node with the given
// membership, and the site of the sender's replica. It returns nil for a sender that is fenced off.
func (v *View) FindReceiver(id placement.PartitionID, from config.NodeID, version membership.Version) (*partition.Partition, knowledge.Site) {
	hosted, isHosted := v.Replicas[id]
	// A provisional placement may be wrong, so it is never mixed with an agreed one.
	if !isHosted || version < hosted.Assignment.MinimumVersion || (version == 0) != (v.Membership.Version == 0) {
		return nil, 0
	}
	for site := range knowledge.Site(len(v.Cluster.Sites)) {
		if v.Placement.GetNode(id, site) == from && !hosted.Assignment.IsStopped(site) {
			return hosted.Partition, site
		}
	}
	return nil, 0
}
