package node

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// FindSurvivors implements admin.DataServer.
func (s *dataServer) FindSurvivors(ctx context.Context, _ struct{}) ([]admin.Survivor, error) {
	if s.node.getMembership().Version == 0 { // The file's placement may omit replicas that have moved.
		return nil, fmt.Errorf("%w: the node has not learned the cluster's membership", admin.ErrUnavailable)
	}
	survivors := mapConcurrently(s.node.getPlacement().GetPartitionIDs(), maxConcurrentPartitions, func(id placement.PartitionID) admin.Survivor {
		return s.findSurvivor(ctx, id)
	})
	return survivors, ctx.Err()
}

// findSurvivor prefers this site among equally advanced replicas.
func (s *dataServer) findSurvivor(ctx context.Context, id placement.PartitionID) admin.Survivor {
	best, targets := admin.Survivor{ReplicaName: admin.ReplicaName{Partition: id}}, s.node.listReplicaNodes(id)
	v := s.node.view.Load()
	if assignment := v.membership.FindPartition(id); assignment != nil && assignment.IsMoving(assignment.MovingSite) {
		targets = append(targets, v.placement.GetSiteNodes(assignment.MovingSite)...) // A redirected move leaves stores on several.
	}
	for index, outcome := range callNodes[snapshotSummary](ctx, s.node, targets, methodInspectSnapshot, snapshotQuery{Partition: id, IsSalvage: true}) {
		if summary := outcome.result; outcome.err == nil && best.Position.IsBefore(summary.Position) {
			best.Node, best.Position, best.KeyCount, best.Slots = s.node.getCluster().Nodes[targets[index]].Name, summary.Position, summary.KeyCount, summary.Slots
		}
	}
	return best
}

// selectSalvagedSlots returns none during a restore, since any slot may have only a part of its rows.
func selectSalvagedSlots(snapshot *machine.Snapshot, ownership *slotmap.Ownership) slotmap.Table {
	if ownership.RestorePhase.IsRestoring() {
		return nil
	}
	return command.SelectCompleteSlots(snapshot, ownership)
}
