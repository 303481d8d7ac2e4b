package dataserver

import (
	"context"
	"encoding/json"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file resolves slotmap.Ownership.IsRestoreUnknown, once in the life of each partition.

const restoreCheckInterval = 100 * time.Millisecond

func isRestoreUnknown(local *partition.Partition) bool {
	configuration := local.GetStatus().Configuration
	return configuration == nil || configuration.IsRestoreUnknown()
}

// CheckUnknownRestores returns once the restore phase of every local replica is known, or ctx has ended.
func (s *Server) CheckUnknownRestores(ctx context.Context) {
	_ = timer.PollUntil(ctx, restoreCheckInterval, func() (isDone bool, _ error) {
		isDone = s.Views.GetMembership().Version > 0 && !s.Replicas.IsOpeningReplicas()
		for id, local := range s.Views.GetPartitions() {
			if isRestoreUnknown(local) && (!local.IsServing() || s.resolveUnknownRestore(ctx, id) != nil) {
				isDone = false
			}
		}
		return isDone, nil
	})
}

// resolveUnknownRestore sets the restore phase of a partition from the record of the cluster's last restore.
func (s *Server) resolveUnknownRestore(ctx context.Context, id placement.PartitionID) error {
	var job struct {
		IsFinished bool `json:"is_finished"`
		Progress   struct {
			IsLoaded bool `json:"is_loaded"`
		} `json:"progress"`
	}
	state, err := s.GetJobState(ctx, admin.RestoreJobName)
	if err == nil && state != nil {
		err = json.Unmarshal(state, &job)
	}
	if err != nil {
		return err
	}
	if state == nil || job.IsFinished || job.Progress.IsLoaded {
		_, err = slotowner.CallMethod[struct{}](ctx, s.Calls, methodRaiseRestorePhase, slotowner.Arguments{Partition: id})
		return err
	}
	phase, err := s.RaiseRestorePhase(ctx, firstRestoringPhase)
	if err == nil && phase.IsRestoring() {
		s.Logger.Error("clients are refused, because an earlier release left a restore unfinished; " + admin.AbandonedRestoreRemedy)
	}
	return err
}
