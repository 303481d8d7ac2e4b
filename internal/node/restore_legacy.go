package node

import (
	"context"
	"encoding/json"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/timer"
)

// Release 358d835 had no restore phase. This file raises it for a restore that that release left unfinished.

const legacyRestorePollInterval = 100 * time.Millisecond

// isUnfinishedJob reads one field of a job's record, which may be nil.
func isUnfinishedJob(state []byte) bool {
	var job struct {
		IsFinished bool `json:"is_finished"`
	}
	return json.Unmarshal(state, &job) == nil && !job.IsFinished
}

// storesUnfinishedRestore reads the last checkpoint of local, so it needs no quorum.
func storesUnfinishedRestore(ctx context.Context, local *partition.Partition) bool {
	var state []byte
	err := local.UseSnapshot(ctx, order.Position{}, func(snapshot *machine.Snapshot) (err error) {
		state, err = command.FindJobState(snapshot, admin.RestoreJobName)
		return err
	})
	return err == nil && isUnfinishedJob(state)
}

// adoptLegacyRestore runs once after a start, at each node that has a replica of the job rows.
func (s *dataServer) adoptLegacyRestore(ctx context.Context) {
	for _, local := range s.node.getPartitions() {
		configuration := local.GetStatus().Configuration
		if configuration == nil || configuration.Ownership.RestorePhase != 0 || checkOwnership(configuration.Ownership.GetOwnedSlots(), command.JobSlot) != nil {
			continue
		}
		if !storesUnfinishedRestore(ctx, local) { // After a crash, the record may be only in the log.
			err := timer.PollUntil(ctx, legacyRestorePollInterval, func() (bool, error) { return local.IsServing(), nil })
			if err != nil || !storesUnfinishedRestore(ctx, local) {
				continue
			}
		}
		s.node.isAdoptingRestore.Store(true)
		_ = timer.PollUntil(ctx, legacyRestorePollInterval, func() (bool, error) { return s.refuseClientsIfRestoring(ctx) == nil, nil }) // It fails only when the node stops.
		s.node.isAdoptingRestore.Store(false)
	}
}

// refuseClientsIfRestoring has no effect after the restore has finished, which takes a higher phase.
func (s *dataServer) refuseClientsIfRestoring(ctx context.Context) error {
	state, err := s.GetJobState(ctx, admin.RestoreJobName)
	if err == nil && isUnfinishedJob(state) {
		_, err = s.RaiseRestorePhase(ctx, firstRestoringPhase)
	}
	return err
}
