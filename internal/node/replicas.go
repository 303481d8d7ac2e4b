package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/transport"
)

// This file opens, runs and removes the replicas that a membership places on this node.

const (
	// requestPollInterval exceeds the age of a replica's status.
	requestPollInterval = 150 * time.Millisecond
	// answerTimeout exceeds the time in which a replica answers a request. A write that it answered with
	// -UNKNOWN may stay unfinished for good.
	answerTimeout = 3 * time.Second

	deletionRetryInterval = 5 * time.Second
)

// replicaProcess is an open replica.
type replicaProcess struct {
	partition *partition.Partition
	machine   *machine.Machine
	cancel    context.CancelFunc // nil until it is started
	running   sync.WaitGroup
}

// hostedReplica is a replica and its partition's entry in one membership.
type hostedReplica struct {
	*replicaProcess
	assignment *membership.Partition
}

// buildView opens those replicas of next that previous lacks.
func (n *node) buildView(previous *view, next *membership.Membership) (*view, error) {
	v := &view{membership: next, replicas: map[placement.PartitionID]hostedReplica{}, partitions: map[placement.PartitionID]*partition.Partition{}}
	v.cluster, v.placement = next.Resolve(previous.cluster, previous.membership)
	for _, id := range v.placement.GetPartitions(n.self) {
		hosted := hostedReplica{previous.replicas[id].replicaProcess, next.FindPartition(id)}
		if hosted.assignment.IsStopped(v.cluster.GetSite(n.self)) {
			continue
		}
		if hosted.replicaProcess == nil {
			var err error
			if hosted.replicaProcess, err = n.openReplica(v, id); err != nil {
				return nil, err
			}
		}
		v.replicas[id], v.partitions[id] = hosted, hosted.partition
	}
	return v, nil
}

// checkStoresUnlocked returns an error if buildView would open a store of which an earlier replica still has a
// snapshot. The node then keeps its membership, as if it had not yet heard of next.
func (n *node) checkStoresUnlocked(previous *view, next *membership.Membership) error {
	name, site := previous.cluster.Nodes[n.self].Name, previous.cluster.GetSite(n.self)
	for _, assignment := range next.Partitions {
		if assignment.Nodes[site] != name || assignment.IsStopped(site) || previous.partitions[assignment.ID] != nil {
			continue
		}
		if err := n.storage.checkUnlocked(assignment.ID); err != nil {
			return fmt.Errorf("membership %d is deferred, because the store of partition %d is still being read: %w", next.Version, assignment.ID, err)
		}
	}
	return nil
}

func (n *node) openReplica(v *view, id placement.PartitionID) (*replicaProcess, error) {
	opened, checkpoint, err := n.storage.openMachine(id)
	if err != nil {
		return nil, err
	}
	driver, err := partition.New(n.buildPartitionOptions(v.cluster, id, opened), checkpoint, n.storage.takeRecords(id))
	if errors.Is(err, replica.ErrIncompleteLog) {
		return nil, errors.Join(ErrRepairable, n.storage.discardLog(err))
	}
	return &replicaProcess{partition: driver, machine: opened}, err
}

func (n *node) buildPartitionOptions(cluster *config.Cluster, id placement.PartitionID, opened *machine.Machine) partition.Options {
	var frame []byte // Only the log's writer sends.
	return partition.Options{
		ID:        id,
		Site:      cluster.GetSite(n.self),
		Cluster:   cluster,
		Machine:   opened,
		Log:       n.storage.log,
		Monitor:   n.monitor,
		Logger:    n.logger.With("partition", id),
		Metrics:   n.metrics.answers,
		OnFailure: n.reportFailure,
		Send: func(to knowledge.Site, message []byte) {
			v := n.view.Load()
			if _, isHosted := v.replicas[id]; !isHosted {
				return
			}
			frame = binary.AppendUvarint(binary.AppendUvarint(frame[:0], uint64(id)), uint64(v.membership.Version))
			frame = append(frame, message...)
			n.metrics.sentBytes.Add(float64(len(frame)))
			n.transport.Send(v.placement.GetNode(id, to), transport.ChannelReplica, frame)
		},
		FetchSnapshot: func(ctx context.Context, source knowledge.Site) (*machine.Staged, error) {
			return n.fetchSnapshot(ctx, id, source)
		},
	}
}

// receiveReplicaFrame takes a partition's ID, the version of the sender's membership, and a message.
func (n *node) receiveReplicaFrame(from config.NodeID, frame []byte) {
	v := n.view.Load()
	id, idSize := binary.Uvarint(frame)
	version, versionSize := binary.Uvarint(frame[max(idSize, 0):])
	var err error
	if idSize <= 0 || versionSize <= 0 {
		err = errors.New("the frame has an invalid header")
	} else if target, site := v.findReceiver(placement.PartitionID(id), from, membership.Version(version)); target != nil {
		err = target.Receive(site, frame[idSize+versionSize:])
	}
	if err != nil {
		n.logger.Error("dropped a replica message", "from", v.cluster.Nodes[from].Name, "error", err)
	}
	if membership.Version(version) > v.membership.Version {
		n.requestMembership(from)
	}
}

// findReceiver returns the replica that takes a partition's messages from a node with the given
// membership, and the site that the node speaks for. It returns nil for a sender that is fenced off.
func (v *view) findReceiver(id placement.PartitionID, from config.NodeID, version membership.Version) (*partition.Partition, knowledge.Site) {
	hosted, isHosted := v.replicas[id]
	// A provisional placement may be wrong, so it is never mixed with an agreed one.
	if !isHosted || version < hosted.assignment.MinimumVersion || (version == 0) != (v.membership.Version == 0) {
		return nil, 0
	}
	for site := range knowledge.Site(len(v.cluster.Sites)) {
		if v.placement.GetNode(id, site) == from && !hosted.assignment.IsStopped(site) {
			return hosted.partition, site
		}
	}
	return nil, 0
}

// startReplicas starts those of v that are not running.
func startReplicas(v *view) {
	for _, hosted := range v.replicas {
		if hosted.cancel == nil {
			var ctx context.Context
			ctx, hosted.cancel = context.WithCancel(context.Background())
			hosted.running.Go(func() { hosted.partition.Run(ctx) })
		}
	}
}

// closeReplicas stops replicas concurrently.
func closeReplicas(replicas map[placement.PartitionID]hostedReplica) (err error) {
	for _, hosted := range replicas {
		hosted.cancel()
	}
	for _, hosted := range replicas {
		hosted.running.Wait()
		err = errors.Join(err, hosted.machine.Close())
	}
	return err
}

// removeReplicas closes the replicas of previous that current lacks, once they have answered their requests.
func (n *node) removeReplicas(previous, current *view) error {
	removed := map[placement.PartitionID]hostedReplica{}
	for id, hosted := range previous.replicas {
		if current.partitions[id] == nil {
			removed[id] = hosted
		}
	}
	deadline := time.Now().Add(answerTimeout)
	for isPending := len(removed) > 0; isPending && time.Now().Before(deadline); {
		time.Sleep(requestPollInterval)
		isPending = false
		for _, hosted := range removed {
			isPending = isPending || hosted.partition.GetStatus().RequestCount > 0
		}
	}
	return errors.Join(closeReplicas(removed), n.removeUnusedData(current))
}

// retryDeletions deletes the stores that had open snapshots at earlier attempts, until ctx ends.
func (n *node) retryDeletions(ctx context.Context) {
	for sleepFor(ctx, deletionRetryInterval) {
		n.viewMutex.Lock()
		if !n.isStopped {
			if err := n.removeUnusedData(n.view.Load()); err != nil {
				n.logger.Error("the deletion of a store failed", "error", err)
			}
		}
		n.viewMutex.Unlock()
	}
}

// removeUnusedData drops the log records of each replica that does not run here, so that it can return
// only as a new incarnation. Its store is deleted once its successor votes, or its partition is retired.
func (n *node) removeUnusedData(v *view) error {
	if v.membership.Version == 0 {
		return nil
	}
	ids, err := n.storage.listPartitions()
	for _, id := range ids {
		if v.partitions[id] != nil {
			continue
		}
		if err := n.storage.dropRecords(id); err != nil {
			return err
		}
		if assignment := v.membership.FindPartition(id); assignment == nil || !assignment.IsMoving(v.cluster.GetSite(n.self)) {
			err = errors.Join(err, n.storage.deleteStore(id))
		}
	}
	return err
}
