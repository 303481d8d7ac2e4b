// Package disktrust takes an operator's statement that a disk was not rolled back, unless the data directory is
// known to be a copy.
package disktrust

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

// copyCheckInterval is the period at which a node on a copy checks whether it has caught up.
const copyCheckInterval = time.Second

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Self      config.NodeID
	Logger    *slog.Logger
	Storage   *datadir.Directory
	Views     *view.Holder
	Replicas  *replicaset.Set
	Agreement *agreement.Service
}

// Service is the node's side of 'onetrip trust-disk'.
type Service struct {
	Dependencies
}

// New returns the Service of a node.
func New(dependencies Dependencies) *Service {
	return &Service{Dependencies: dependencies}
}

// ListRoutes returns the admin routes of this package.
func (s *Service) ListRoutes() []admin.Route {
	return []admin.Route{
		admin.NewJSONRoute("POST /trust-disk", admin.AccessAdmin, func(ctx context.Context, _ struct{}) (struct{}, error) {
			return struct{}{}, s.trustDisk(ctx)
		}),
	}
}

func (s *Service) trustDisk(ctx context.Context) error {
	v, err := s.trustStoppedReplicas()
	if err != nil {
		return err
	}
	for _, local := range v.Partitions {
		if err := local.TrustDisk(ctx); err != nil {
			return err
		}
	}
	return s.checkNoSentLog(v)
}

// trustStoppedReplicas returns the view whose running replicas remain to be trusted.
func (s *Service) trustStoppedReplicas() (*view.View, error) {
	s.Replicas.LockView()
	defer s.Replicas.UnlockView()
	if s.Replicas.HasStopped() {
		return nil, replicaset.ErrStopping
	}
	if s.Storage.Log.IsCopy() {
		return nil, fmt.Errorf("the data in %s comes from a copy, which may lack acknowledged writes; "+
			`start more sites, or follow "After a reboot" in docs/operations.md`, s.Storage.Path)
	}
	s.Logger.Warn("an operator states that this disk was not rolled back")
	v := s.Views.Load()
	var err error
	for _, assignment := range v.Membership.Partitions {
		if v.Partitions[assignment.ID] == nil && assignment.IsMoving(v.Cluster.GetSite(s.Self)) {
			err = errors.Join(err, s.Storage.TrustStoppedLog(assignment.ID, len(v.Cluster.Sites)))
		}
	}
	return v, err
}

// checkNoSentLog returns an error if the log of a stopped replica may have reached its next node before the statement.
func (s *Service) checkNoSentLog(v *view.View) error {
	var ids []placement.PartitionID
	site := v.Cluster.GetSite(s.Self)
	for _, assignment := range v.Membership.Partitions {
		if assignment.Nodes[site] == v.Cluster.Nodes[s.Self].Name && s.Storage.HasCopyMarker(assignment.ID) {
			ids = append(ids, assignment.ID)
		}
	}
	if len(ids) > 0 {
		return fmt.Errorf("this disk is trusted, but 'onetrip reconfigure' has already sent the logs of the partitions %v to their next node; repeat this command there", ids)
	}
	return nil
}

// UnmarkCaughtUpCopy makes a copy an original once nothing that it may have lacked matters any more, until ctx ends.
func (s *Service) UnmarkCaughtUpCopy(ctx context.Context) {
	for timer.SleepFor(ctx, copyCheckInterval) == nil {
		v := s.Views.Load()
		if !s.Storage.Log.IsCopy() || !s.areReplicasVerified(v) || s.Agreement.MayHaveLostVote(ctx, v) {
			continue
		}
		s.Replicas.LockView()
		if !s.Replicas.HasStopped() && s.Views.Load() == v && s.areReplicasVerified(v) { // A stopped log may have arrived meanwhile.
			s.Logger.Info("the data directory was a copy, and has caught up")
			_ = s.Replicas.StopOnError(s.Storage.Log.SetCopy(false))
		}
		s.Replicas.UnlockView()
	}
}

// areReplicasVerified is false while this node has a stopped log.
func (s *Service) areReplicasVerified(v *view.View) bool {
	for _, assignment := range v.Membership.Partitions {
		if local := v.Partitions[assignment.ID]; local != nil {
			if status := local.GetStatus(); !status.IsServing || !status.IsVerified {
				return false
			}
		} else if s.Storage.HasStoppedLog(assignment.ID) {
			return false
		}
	}
	return true
}
