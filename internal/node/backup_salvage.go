package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// FindSurvivors implements admin.DataServer.
func (s *dataServer) FindSurvivors(ctx context.Context, _ struct{}) ([]admin.Survivor, error) {
	if s.node.getMembership().Version == 0 { // The file's placement may omit replicas that have moved.
		return nil, fmt.Errorf("%w: the node has not learned the cluster's membership", admin.ErrUnavailable)
	}
	inspected := mapConcurrently(s.node.getPlacement().GetPartitionIDs(), maxConcurrentPartitions, func(id placement.PartitionID) inspectedSurvivor {
		return s.findSurvivor(ctx, id)
	})
	// Release 358d835 recorded a restore only in its job.
	hasUnfinishedJob := slices.ContainsFunc(inspected, func(found inspectedSurvivor) bool { return isUnfinishedLegacyJob(found.JobState) })
	var survivors []admin.Survivor
	for _, found := range inspected {
		if found.IsOpening {
			return nil, fmt.Errorf("%w: node %s is opening its data, and may have the most advanced replica of partition %d", admin.ErrUnavailable, found.Node, found.Partition)
		} else if hasUnfinishedJob && found.IsRestoreUnchecked {
			found.Slots = nil
		}
		survivors = append(survivors, admin.Survivor{ReplicaName: found.ReplicaName, Position: found.Position, KeyCount: found.KeyCount, Slots: found.Slots, CompleteTime: found.CompleteTime})
	}
	return survivors, ctx.Err()
}

type inspectedSurvivor struct {
	admin.ReplicaName
	snapshotSummary
}

// findSurvivor prefers this site among equally advanced replicas. It returns any node that is still opening its data instead.
func (s *dataServer) findSurvivor(ctx context.Context, id placement.PartitionID) inspectedSurvivor {
	best, targets := inspectedSurvivor{ReplicaName: admin.ReplicaName{Partition: id}}, s.node.listReplicaNodes(id)
	v := s.node.view.Load()
	if assignment := v.membership.FindPartition(id); assignment != nil && assignment.IsMoving(assignment.MovingSite) {
		targets = append(targets, v.placement.GetSiteNodes(assignment.MovingSite)...) // A redirected move leaves stores on several.
	}
	query := snapshotQuery{Partition: id, IsSalvage: true, JobName: admin.RestoreJobName}
	for index, outcome := range callNodes[snapshotSummary](ctx, s.node, targets, methodInspectSnapshot, query) {
		if summary := outcome.result; outcome.err == nil && !best.IsOpening && (summary.IsOpening || best.Position.IsBefore(summary.Position)) {
			best.Node, best.snapshotSummary = s.node.getCluster().Nodes[targets[index]].Name, summary
		}
	}
	return best
}

// selectSalvagedSlots returns none during a restore, since any slot may have only a part of its rows.
func selectSalvagedSlots(snapshot *statemachine.Snapshot, ownership *slotmap.Ownership) slotmap.Table {
	if ownership.RestorePhase.IsRestoring() {
		return nil
	}
	return command.SelectCompleteSlots(snapshot, ownership)
}
