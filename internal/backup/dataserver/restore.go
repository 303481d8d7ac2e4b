package dataserver

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file starts and ends the refusal of clients during a restore (rule 18).

const methodRaiseRestorePhase rpc.Method = "raise-restore-phase"

const firstRestoringPhase slotmap.RestorePhase = 1

func findHighestPhase(owners slotowner.Owners) (phase slotmap.RestorePhase) {
	for _, ownership := range owners {
		phase = max(phase, ownership.RestorePhase)
	}
	return phase
}

// InitializeForRestore implements admin.DataServer.
func (s *Server) InitializeForRestore(ctx context.Context, _ struct{}) (none struct{}, _ error) {
	if err := s.Bootstrapper.BootstrapCluster(ctx, firstRestoringPhase); err != nil {
		return none, err
	}
	owners, err := s.SlotOwners.GetSlotOwners(ctx)
	for id, ownership := range owners {
		if ownership.RestorePhase == 0 {
			return none, fmt.Errorf("%w: an earlier init has founded partition %d, which serves clients until the restore starts", admin.ErrInitialized, id)
		}
	}
	return none, err
}

// GetRestorePhase implements admin.DataServer.
func (s *Server) GetRestorePhase(ctx context.Context, _ struct{}) (slotmap.RestorePhase, error) {
	owners, err := s.SlotOwners.GetSlotOwners(ctx)
	return findHighestPhase(owners), err
}

// RaiseRestorePhase implements admin.DataServer. A restoring partition fences no slot, so once the
// owners of all slots are restoring, no slot can reach a partition that is not.
func (s *Server) RaiseRestorePhase(ctx context.Context, phase slotmap.RestorePhase) (slotmap.RestorePhase, error) {
	before, err := s.SlotOwners.GetSlotOwners(ctx)
	if err != nil {
		return 0, err
	}
	phase = max(phase, findHighestPhase(before))
	err = rpc.RunForPartitions(slices.Sorted(maps.Keys(before)), func(id placement.PartitionID) error {
		_, err := slotowner.CallMethod[struct{}](ctx, s.Calls, methodRaiseRestorePhase, slotowner.Arguments{Partition: id, RestorePhase: phase})
		return err
	})
	if err != nil {
		return 0, err
	}
	after, err := s.SlotOwners.GetSlotOwners(ctx)
	for _, run := range after.MergeTables() {
		if before[run.Owner] == nil {
			return 0, fmt.Errorf("%w: slot %d %w", admin.ErrUnavailable, run.First, rpc.ErrSlotMoving)
		}
	}
	return phase, err
}

func serveRaiseRestorePhase(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (struct{}, error) {
	return struct{}{}, slotowner.SettleOwnership(ctx, local, func(o *slotmap.Ownership) (isChanged bool, _ error) {
		isChanged = o.RestorePhase < arguments.RestorePhase || o.IsRestoreUnknown
		o.RestorePhase, o.IsRestoreUnknown = max(o.RestorePhase, arguments.RestorePhase), false
		return isChanged, nil
	})
}
