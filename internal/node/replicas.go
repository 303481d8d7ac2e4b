package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// This file opens, runs and removes the replicas that a membership places on this node.

const (
	// requestPollInterval exceeds the age of a replica's status.
	requestPollInterval = 150 * time.Millisecond
	// answerTimeout exceeds the time in which a replica answers a request. A write that it answered with
	// -UNKNOWN may stay unfinished permanently.
	answerTimeout = 3 * time.Second

	deletionRetryInterval = 5 * time.Second
)

// openReplicas replays the log, opens the stores and starts the replicas. A large store takes many seconds, in which
// the node adopts memberships only to route by them.
func (n *node) openReplicas() error {
	var opened *view.View
	err := n.storage.OpenLog()
	if initial := n.views.Load(); err == nil {
		opened, err = n.buildView(initial, initial.Membership)
	}
	n.viewMutex.Lock()
	defer n.viewMutex.Unlock()
	defer close(n.replicasOpened)
	if err == nil {
		err = n.startOpenedReplicas(opened)
	}
	n.isStopped = n.isStopped || err != nil
	return err
}

// startOpenedReplicas runs the replicas of the current membership, and closes those of opened that it no longer has.
func (n *node) startOpenedReplicas(opened *view.View) error {
	current := *n.views.Load()
	current.Replicas = opened.Replicas
	v, err := n.buildView(&current, current.Membership)
	if err != nil {
		return err
	}
	for id, hosted := range opened.Replicas {
		if v.Partitions[id] == nil {
			err = errors.Join(err, hosted.Machine.Close())
		}
	}
	if err := errors.Join(err, n.removeUnusedData(v)); err != nil {
		return err
	}
	n.views.Store(v)
	view.StartReplicas(v)
	n.router.Reconfigure(v.Cluster, v.Placement, v.GetLocals())
	return nil
}

func (n *node) isOpeningReplicas() bool {
	select {
	case <-n.replicasOpened:
		return false
	default:
		return true
	}
}

// buildView opens those replicas of next that previous lacks.
func (n *node) buildView(previous *view.View, next *membership.Membership) (*view.View, error) {
	v := &view.View{Membership: next, Replicas: map[placement.PartitionID]view.HostedReplica{}, Partitions: map[placement.PartitionID]*partition.Partition{}}
	v.Cluster, v.Placement = next.Resolve(previous.Cluster, previous.Membership)
	for _, id := range v.Placement.GetPartitions(n.self) {
		hosted := view.HostedReplica{ReplicaProcess: previous.Replicas[id].ReplicaProcess, Assignment: next.FindPartition(id)}
		if hosted.Assignment.IsStopped(v.Cluster.GetSite(n.self)) {
			continue
		}
		if hosted.ReplicaProcess == nil {
			var err error
			if hosted.ReplicaProcess, err = n.openReplica(v, id); err != nil {
				return nil, err
			}
		}
		v.Replicas[id], v.Partitions[id] = hosted, hosted.Partition
	}
	return v, nil
}

// checkStoresUnlocked returns an error if buildView would open a store of which an earlier replica still has a
// snapshot. The node then keeps its membership, as if it had not yet received next.
func (n *node) checkStoresUnlocked(previous *view.View, next *membership.Membership) error {
	if n.isOpeningReplicas() {
		return nil
	}
	name, site := previous.Cluster.Nodes[n.self].Name, previous.Cluster.GetSite(n.self)
	for _, assignment := range next.Partitions {
		if assignment.Nodes[site] != name || assignment.IsStopped(site) || previous.Partitions[assignment.ID] != nil {
			continue
		}
		if err := n.storage.CheckUnlocked(assignment.ID); err != nil {
			return fmt.Errorf("membership %d is deferred, because the store of partition %d is still being read: %w", next.Version, assignment.ID, err)
		}
	}
	return nil
}

func (n *node) openReplica(v *view.View, id placement.PartitionID) (*view.ReplicaProcess, error) {
	proofFile, err := n.host.Memory.Open(n.storage.GetStoreDirectory(id))
	if err != nil {
		return nil, err
	}
	if err := n.storage.QuarantineWrongRows(id); err != nil {
		return nil, err
	}
	opened, checkpoint, err := n.storage.OpenMachine(id)
	if err != nil {
		return nil, err
	}
	if err := n.storage.ResolveLogCopy(v.Membership.FindPartition(id), v.Cluster.GetSite(n.self), v.Cluster.Nodes[n.self].Name); err != nil {
		return nil, err
	}
	hasMoved, err := n.storage.RestoreStoppedLog(id)
	if err != nil {
		return nil, err
	}
	options := n.buildPartitionOptions(v.Cluster, id, opened, proofFile)
	driver, err := partition.New(options, checkpoint, n.storage.TakeRecords(id))
	if hasMoved && err == nil && driver.GetStatus().IsHalted {
		// A halt ends only with a new incarnation, which the replacement of its node must therefore give.
		if err := n.storage.DropRecords(id); err != nil {
			return nil, err
		}
		driver, err = partition.New(options, checkpoint, n.storage.TakeRecords(id))
	}
	if err == nil && driver.GetStatus().HasWrongRows { // Earlier releases wrote no marker.
		err = n.storage.MarkWrongRows(id)
	}
	if errors.Is(err, replica.ErrIncompleteLog) {
		return nil, errors.Join(datadir.ErrRepairable, n.storage.DiscardLog(err))
	}
	return &view.ReplicaProcess{Partition: driver, Machine: opened}, err
}

func (n *node) buildPartitionOptions(cluster *config.Cluster, id placement.PartitionID, opened *statemachine.Machine, proofFile *diskproof.File) partition.Options {
	return partition.Options{
		ID:             id,
		Site:           cluster.GetSite(n.self),
		Cluster:        cluster,
		Machine:        opened,
		Log:            n.storage.Log,
		ProofFile:      proofFile,
		Monitor:        n.monitor,
		Logger:         n.logger.With("partition", id),
		Metrics:        n.metrics.Partitions,
		OnFailure:      n.reportFailure,
		OnSilence:      func(site knowledge.Site) { n.suspectReplicaNode(id, site) },
		WrapMachine:    n.host.WrapMachine,
		Send:           n.newFrameSender(id),
		GetSendBudget:  func(to knowledge.Site) int { return n.getSendBudget(id, to) },
		HasSlowMessage: func(from knowledge.Site, period time.Duration) bool { return n.hasSlowFrame(id, from, period) },
		FetchSnapshot: func(ctx context.Context, source knowledge.Site) (*statemachine.Staged, error) {
			return n.fetchSnapshot(ctx, id, source)
		},
	}
}

// suspectReplicaNode keeps a fallback route from the silent replica, whose failure may be the reason for that fallback route.
func (n *node) suspectReplicaNode(id placement.PartitionID, site knowledge.Site) {
	v := n.views.Load()
	if _, isHosted := v.Replicas[id]; isHosted {
		n.router.SuspectPeer(v.Placement.GetNode(id, site))
	}
}

// removeReplicas closes the replicas of previous that current lacks, once they have answered their requests.
func (n *node) removeReplicas(previous, current *view.View) error {
	removed := map[placement.PartitionID]view.HostedReplica{}
	for id, hosted := range previous.Replicas {
		if current.Partitions[id] == nil {
			removed[id] = hosted
		}
	}
	deadline := time.Now().Add(answerTimeout)
	for isPending := len(removed) > 0; isPending && time.Now().Before(deadline); {
		time.Sleep(requestPollInterval)
		isPending = false
		for _, hosted := range removed {
			isPending = isPending || hosted.Partition.GetStatus().RequestCount > 0
		}
	}
	return errors.Join(view.CloseReplicas(removed), n.removeUnusedData(current))
}

// retryDeletions deletes the stores that had open snapshots at earlier attempts, until ctx ends.
func (n *node) retryDeletions(ctx context.Context) {
	for timer.SleepFor(ctx, deletionRetryInterval) == nil {
		n.viewMutex.Lock()
		if !n.isStopped {
			if err := n.removeUnusedData(n.views.Load()); err != nil {
				n.logger.Error("the deletion of a store failed", "error", err)
			}
		}
		n.viewMutex.Unlock()
	}
}

// removeUnusedData drops the log records of each replica that does not run here. While it moves, it keeps its store and
// a stopped log. Those are deleted once its successor votes, or its partition is retired.
func (n *node) removeUnusedData(v *view.View) error {
	if v.Membership.Version == 0 {
		return nil
	}
	ids, err := n.storage.ListPartitions()
	for _, id := range ids {
		if v.Partitions[id] != nil {
			continue
		}
		assignment := v.Membership.FindPartition(id)
		isMoving := assignment != nil && assignment.IsMoving(v.Cluster.GetSite(n.self))
		if isMoving {
			if err := n.storage.ResolveLogCopy(assignment, v.Cluster.GetSite(n.self), v.Cluster.Nodes[n.self].Name); err != nil {
				return err
			}
			if err := n.storage.SaveStoppedLog(id); err != nil {
				return err
			}
		}
		if err := n.storage.DropRecords(id); err != nil {
			return err
		}
		if !isMoving {
			err = errors.Join(err, n.storage.DeleteStore(id))
		}
	}
	return err
}
