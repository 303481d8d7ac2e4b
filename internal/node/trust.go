package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file takes an operator's statement that a disk was not rolled back, unless the data directory is known to be a copy.

// copyCheckInterval is the period at which a node on a copy checks whether it has caught up.
const copyCheckInterval = time.Second

func (n *node) setUpDiskTrust() {
	n.addRoutes(admin.NewJSONRoute("POST /trust-disk", admin.AccessAdmin, func(ctx context.Context, _ struct{}) (struct{}, error) {
		return struct{}{}, n.trustDisk(ctx)
	}))
	n.addTask(n.unmarkCaughtUpCopy)
}

func (n *node) trustDisk(ctx context.Context) error {
	v, err := n.trustStoppedReplicas()
	if err != nil {
		return err
	}
	for _, local := range v.Partitions {
		if err := local.TrustDisk(ctx); err != nil {
			return err
		}
	}
	return n.checkNoSentLog(v)
}

// trustStoppedReplicas returns the view whose running replicas remain to be trusted.
func (n *node) trustStoppedReplicas() (*view.View, error) {
	n.replicas.LockView()
	defer n.replicas.UnlockView()
	if n.replicas.HasStopped() {
		return nil, replicaset.ErrStopping
	}
	if n.storage.Log.IsCopy() {
		return nil, fmt.Errorf("the data in %s comes from a copy, which may lack acknowledged writes; "+
			`start more sites, or follow "After a reboot" in docs/operations.md`, n.storage.Path)
	}
	n.logger.Warn("an operator states that this disk was not rolled back")
	v := n.views.Load()
	var err error
	for _, assignment := range v.Membership.Partitions {
		if v.Partitions[assignment.ID] == nil && assignment.IsMoving(v.Cluster.GetSite(n.self)) {
			err = errors.Join(err, n.storage.TrustStoppedLog(assignment.ID, len(v.Cluster.Sites)))
		}
	}
	return v, err
}

// checkNoSentLog returns an error if the log of a stopped replica may have reached its next node before the statement.
func (n *node) checkNoSentLog(v *view.View) error {
	var ids []placement.PartitionID
	site := v.Cluster.GetSite(n.self)
	for _, assignment := range v.Membership.Partitions {
		if assignment.Nodes[site] == v.Cluster.Nodes[n.self].Name && n.storage.HasCopyMarker(assignment.ID) {
			ids = append(ids, assignment.ID)
		}
	}
	if len(ids) > 0 {
		return fmt.Errorf("this disk is trusted, but 'onetrip reconfigure' has already sent the logs of the partitions %v to their next node; repeat this command there", ids)
	}
	return nil
}

// unmarkCaughtUpCopy makes a copy an original once nothing that it may have lacked matters any more, until ctx ends.
func (n *node) unmarkCaughtUpCopy(ctx context.Context) {
	for timer.SleepFor(ctx, copyCheckInterval) == nil {
		v := n.views.Load()
		if !n.storage.Log.IsCopy() || !n.areReplicasVerified(v) || n.agreement.MayHaveLostVote(ctx, v) {
			continue
		}
		n.replicas.LockView()
		if !n.replicas.HasStopped() && n.views.Load() == v && n.areReplicasVerified(v) { // A stopped log may have arrived meanwhile.
			n.logger.Info("the data directory was a copy, and has caught up")
			_ = n.replicas.StopOnError(n.storage.Log.SetCopy(false))
		}
		n.replicas.UnlockView()
	}
}

// areReplicasVerified is false while this node has a stopped log.
func (n *node) areReplicasVerified(v *view.View) bool {
	for _, assignment := range v.Membership.Partitions {
		if local := v.Partitions[assignment.ID]; local != nil {
			if status := local.GetStatus(); !status.IsServing || !status.IsVerified {
				return false
			}
		} else if n.storage.HasStoppedLog(assignment.ID) {
			return false
		}
	}
	return true
}
