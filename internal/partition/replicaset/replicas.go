package replicaset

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
	"github.com/vurelia/onetrip/internal/storage/store"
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

// OpenReplicas replays the log, opens the stores and starts the replicas. A large store takes many seconds, in which
// the node adopts memberships only to route by them.
func (s *Set) OpenReplicas() error {
	var opened *view.View
	err := s.Storage.OpenLog()
	if initial := s.Views.Load(); err == nil {
		opened, err = s.BuildView(initial, initial.Membership)
	}
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	defer close(s.replicasOpened)
	if err == nil {
		err = s.startOpenedReplicas(opened)
	}
	s.isStopped = s.isStopped || err != nil
	return err
}

// startOpenedReplicas runs the replicas of the current membership, and closes those of opened that it no longer has.
func (s *Set) startOpenedReplicas(opened *view.View) error {
	current := *s.Views.Load()
	current.Replicas = opened.Replicas
	v, err := s.BuildView(&current, current.Membership)
	if err != nil {
		return err
	}
	for id, hosted := range opened.Replicas {
		if v.Partitions[id] == nil {
			err = errors.Join(err, hosted.Machine.Close())
		}
	}
	if err := errors.Join(err, s.removeUnusedData(v)); err != nil {
		return err
	}
	s.Views.Store(v)
	view.StartReplicas(v)
	s.Router.Reconfigure(v.Cluster, v.Placement, v.GetLocals())
	return nil
}

// BuildView opens those replicas of next that previous lacks.
func (s *Set) BuildView(previous *view.View, next *membership.Membership) (*view.View, error) {
	v := &view.View{Membership: next, Replicas: map[placement.PartitionID]view.HostedReplica{}, Partitions: map[placement.PartitionID]*partition.Partition{}}
	v.Cluster, v.Placement = next.Resolve(previous.Cluster, previous.Membership)
	for _, id := range v.Placement.GetPartitions(s.Self) {
		hosted := view.HostedReplica{ReplicaProcess: previous.Replicas[id].ReplicaProcess, Assignment: next.FindPartition(id)}
		if hosted.Assignment.IsStopped(v.Cluster.GetSite(s.Self)) || s.malformedStores[id] != nil {
			continue
		}
		if hosted.ReplicaProcess == nil {
			var err error
			if hosted.ReplicaProcess, err = s.openReplica(v, id); errors.Is(err, store.ErrMalformedRow) {
				s.Logger.Error("the replica stays stopped until a majority serves without it; backup --salvage reads its store", "partition", id, "error", err)
				s.malformedStores[id] = err
				continue
			} else if err != nil {
				return nil, err
			}
		}
		v.Replicas[id], v.Partitions[id] = hosted, hosted.Partition
	}
	return v, nil
}

// CheckStoresUnlocked returns an error if BuildView would open a store of which an earlier replica still has a
// snapshot. The node then keeps its membership, as if it had not yet received next.
func (s *Set) CheckStoresUnlocked(previous *view.View, next *membership.Membership) error {
	if s.IsOpeningReplicas() {
		return nil
	}
	name, site := previous.Cluster.Nodes[s.Self].Name, previous.Cluster.GetSite(s.Self)
	for _, assignment := range next.Partitions {
		if assignment.Nodes[site] != name || assignment.IsStopped(site) || previous.Partitions[assignment.ID] != nil {
			continue
		}
		if err := s.Storage.CheckUnlocked(assignment.ID); err != nil {
			return fmt.Errorf("membership %d is deferred, because the store of partition %d is still being read: %w", next.Version, assignment.ID, err)
		}
	}
	return nil
}

func (s *Set) openReplica(v *view.View, id placement.PartitionID) (*view.ReplicaProcess, error) {
	proofFile, err := s.Storage.Memory.Open(s.Storage.GetStoreDirectory(id))
	if err != nil {
		return nil, err
	}
	if err := s.Storage.QuarantineWrongRows(id); err != nil {
		return nil, err
	}
	opened, checkpoint, err := s.Storage.OpenMachine(id)
	if err != nil {
		return nil, err
	}
	if assignment := v.Membership.FindPartition(id); assignment != nil && assignment.State == membership.StateBootstrap {
		opened.GetChangeHistory().SetInitialLease()
	}
	if err := s.Storage.ResolveLogCopy(v.Membership.FindPartition(id), v.Cluster.GetSite(s.Self), v.Cluster.Nodes[s.Self].Name); err != nil {
		return nil, err
	}
	hasMoved, err := s.Storage.RestoreStoppedLog(id)
	if err != nil {
		return nil, err
	}
	options := s.buildPartitionOptions(v.Cluster, id, opened, proofFile)
	driver, err := partition.New(options, checkpoint, s.Storage.TakeRecords(id))
	if hasMoved && err == nil && driver.GetStatus().IsHalted {
		// A halt ends only with a new incarnation, which the replacement of its node must therefore give.
		if err := s.Storage.DropRecords(id); err != nil {
			return nil, err
		}
		driver, err = partition.New(options, checkpoint, s.Storage.TakeRecords(id))
	}
	if err == nil && driver.GetStatus().HasWrongRows { // Earlier releases wrote no marker.
		err = s.Storage.MarkWrongRows(id)
	}
	if errors.Is(err, replica.ErrIncompleteLog) {
		return nil, errors.Join(datadir.ErrRepairable, s.Storage.DiscardLog(err))
	}
	return &view.ReplicaProcess{Partition: driver, Machine: opened}, err
}

func (s *Set) buildPartitionOptions(cluster *config.Cluster, id placement.PartitionID, opened *statemachine.Machine, proofFile *diskproof.File) partition.Options {
	return partition.Options{
		ClusterVersion: s.Views.ClusterVersion,
		ID:             id,
		Site:           cluster.GetSite(s.Self),
		Cluster:        cluster,
		Machine:        opened,
		Log:            s.Storage.Log,
		ProofFile:      proofFile,
		Monitor:        siteMonitor{s.Monitor, s, new(uptimeSearch)},
		Logger:         s.Logger.With("partition", id),
		Metrics:        s.Metrics.Partitions,
		OnFailure:      s.ReportFailure,
		OnSilence:      func(site knowledge.Site) { s.suspectReplicaNode(id, site) },
		WrapMachine:    s.WrapMachine,
		Send:           s.newFrameSender(id),
		GetSendBudget:  func(to knowledge.Site) int { return s.getSendBudget(id, to) },
		HasSlowMessage: func(from knowledge.Site, period time.Duration) bool { return s.hasSlowFrame(id, from, period) },
		FetchSnapshot: func(ctx context.Context, source knowledge.Site) (*statemachine.Staged, error) {
			return s.fetchSnapshot(ctx, id, source)
		},
		SendExchange: func(receiver placement.PartitionID, site knowledge.Site, message []byte) bool {
			return s.sendExchange(exchangeHeader{id, receiver}, site, message)
		},
		IsRetired:       s.isRetired,
		StepClock:       s.Monitor.StepToPartner,
		ReadClockBounds: s.ReadClockBounds,
	}
}

// suspectReplicaNode keeps a fallback route from the silent replica, whose failure may be the reason for that fallback route.
func (s *Set) suspectReplicaNode(id placement.PartitionID, site knowledge.Site) {
	v := s.Views.Load()
	if _, isHosted := v.Replicas[id]; isHosted {
		s.Router.SuspectPeer(v.Placement.GetNode(id, site))
	}
}

// RemoveReplicas closes the replicas of previous that current lacks, once they have answered their requests.
func (s *Set) RemoveReplicas(previous, current *view.View) error {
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
	return errors.Join(view.CloseReplicas(removed), s.removeUnusedData(current))
}

// RetryDeletions deletes the stores that had open snapshots at earlier attempts, until ctx ends.
func (s *Set) RetryDeletions(ctx context.Context) {
	for timer.SleepFor(ctx, deletionRetryInterval) == nil {
		s.viewMutex.Lock()
		if !s.isStopped {
			if err := s.removeUnusedData(s.Views.Load()); err != nil {
				s.Logger.Error("the deletion of a store failed", "error", err)
			}
		}
		s.viewMutex.Unlock()
	}
}

// removeUnusedData drops the log records of each replica that does not run here. While it moves, or its store is malformed,
// it keeps its store and a stopped log. Those are deleted once its successor votes, or its partition is retired.
func (s *Set) removeUnusedData(v *view.View) error {
	if v.Membership.Version == 0 {
		return nil
	}
	ids, err := s.Storage.ListPartitions()
	for _, id := range ids {
		if v.Partitions[id] != nil {
			continue
		}
		assignment := v.Membership.FindPartition(id)
		isKept := assignment != nil && assignment.IsMoving(v.Cluster.GetSite(s.Self)) || s.isMalformedStoreKept(v, id)
		if isKept {
			if err := s.Storage.ResolveLogCopy(assignment, v.Cluster.GetSite(s.Self), v.Cluster.Nodes[s.Self].Name); err != nil {
				return err
			}
			if err := s.Storage.SaveStoppedLog(id); err != nil {
				return err
			}
		}
		if err := s.Storage.DropRecords(id); err != nil {
			return err
		}
		if !isKept {
			delete(s.malformedStores, id)
			err = errors.Join(err, s.Storage.DeleteStore(id))
		}
	}
	return errors.Join(err, s.Storage.EraseUnusedLog())
}
