package dataserver

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/datadir"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

const methodInspectSurvivor rpc.Method = "inspect-survivor"

// FindSurvivors implements admin.DataServer.
func (s *Server) FindSurvivors(ctx context.Context, _ struct{}) ([]admin.Survivor, error) {
	if s.Views.GetMembership().Version == 0 { // The file's placement may omit replicas that have moved.
		return nil, fmt.Errorf("%w: the node has not learned the cluster's membership", admin.ErrUnavailable)
	}
	inspected := rpc.MapConcurrently(s.Views.GetPlacement().GetPartitionIDs(), rpc.MaxConcurrentPartitions, func(id placement.PartitionID) inspectedSurvivor {
		return s.findSurvivor(ctx, id)
	})
	var survivors []admin.Survivor
	for _, found := range inspected {
		if found.IsOpening {
			return nil, fmt.Errorf("%w: node %s is opening its data, and may have the most advanced replica of partition %d", admin.ErrUnavailable, found.Node, found.Partition)
		}
		survivors = append(survivors, found.Survivor)
	}
	return survivors, ctx.Err()
}

type inspectedSurvivor struct {
	admin.Survivor
	// IsOpening means that the node is opening its data, so only ReplicaName is set.
	IsOpening bool `json:"is_opening,omitempty"`
}

// findSurvivor prefers this site among equally advanced replicas. It returns any node that is still opening its data instead.
func (s *Server) findSurvivor(ctx context.Context, id placement.PartitionID) inspectedSurvivor {
	best, targets := inspectedSurvivor{Survivor: admin.Survivor{ReplicaName: admin.ReplicaName{Partition: id}}}, s.Views.ListReplicaNodes(id)
	v := s.Views.Load()
	if assignment := v.Membership.FindPartition(id); assignment != nil && assignment.IsMoving(assignment.MovingSite) {
		targets = append(targets, v.Placement.GetSiteNodes(assignment.MovingSite)...) // A redirected move leaves stores on several.
	}
	for _, outcome := range rpc.CallNodes[inspectedSurvivor](ctx, s.Calls, targets, methodInspectSurvivor, id) {
		if outcome.Err == nil {
			best = selectSurvivor(best, outcome.Result)
		}
	}
	return best
}

func selectSurvivor(best, found inspectedSurvivor) inspectedSurvivor {
	if !best.IsOpening && (found.IsOpening || compareSurvivors(best.Survivor, found.Survivor) < 0) {
		return found
	}
	return best
}

// compareSurvivors orders replicas by their progress. A checkpoint's position passes suspended proposals, so it only breaks ties.
func compareSurvivors(a, b admin.Survivor) int {
	return cmp.Or(cmp.Or(a.Extent.Complete, a.Position).Compare(cmp.Or(b.Extent.Complete, b.Position)), a.Position.Compare(b.Position))
}

func (s *Server) inspectSurvivor(ctx context.Context, id placement.PartitionID) (found inspectedSurvivor, err error) {
	if found.IsOpening = s.Replicas.IsOpeningReplicas(); found.IsOpening {
		s.RequestOpening()
	} else {
		found.Survivor, err = s.pinSurvivor(ctx, admin.CutSnapshot{Partition: id})
	}
	found.ReplicaName = s.getReplicaName(id)
	return found, err
}

func (s *Server) getReplicaName(id placement.PartitionID) admin.ReplicaName {
	return admin.ReplicaName{Partition: id, Node: s.Views.GetCluster().Nodes[s.Self].Name}
}

// useSalvagedSnapshot is useCurrentSnapshot without a quorum, so the snapshot may lack acknowledged writes.
func (s *Server) useSalvagedSnapshot(ctx context.Context, read replicaRowRead, use func(*statemachine.Snapshot, slotmap.Table) error) error {
	useSlots := func(snapshot *statemachine.Snapshot) error {
		survivor, err := s.describeCheckpoint(read.Partition, snapshot)
		if err != nil {
			return err
		}
		return use(snapshot, survivor.Slots.Merge(survivor.UnconfirmedSlots))
	}
	if read.Snapshot != nil {
		return s.usePinnedSurvivor(*read.Snapshot, useSlots)
	}
	return s.useLastCheckpoint(ctx, read.Partition, 0, useSlots)
}

// useLastCheckpoint also pins the snapshot, unless pinID is zero.
func (s *Server) useLastCheckpoint(ctx context.Context, id placement.PartitionID, pinID admin.CutID, use func(*statemachine.Snapshot) error) error {
	if local := s.Views.GetPartitions()[id]; local != nil {
		return local.UseSalvageSnapshot(ctx, partition.PinID(pinID), admin.CutLeaseDuration, use)
	}
	return s.Replicas.UseStoppedStore(id, use)
}

// describeSurvivor dates a snapshot no later than its suspended writes were proposed, since another replica may have acknowledged them.
func (s *Server) describeSurvivor(id placement.PartitionID, snapshot *statemachine.Snapshot) (admin.Survivor, error) {
	survivor, err := s.describeCheckpoint(id, snapshot)
	if err != nil {
		return survivor, err
	}
	survivor.ReplicaName = s.getReplicaName(id)
	survivor.MayPrecedeStepBack = !survivor.CompleteTime.IsZero() && s.Monitor.MayHaveSteppedBack(order.Timestamp(survivor.CompleteTime.UnixNano()))
	unixOffset := s.Monitor.ReadInterval().UnixOffset
	survivor.Extent, err = replica.ReadSnapshotExtent(snapshot.ScanExchangeRows, survivor.Position, len(s.Views.GetCluster().Sites), func(payload []byte) {
		earliest := command.DecodeEarliestTime(payload)
		if proposalTime := time.Unix(0, int64(earliest.Add(unixOffset))).UTC(); earliest == 0 {
			survivor.CompleteTime = time.Time{}
		} else if proposalTime.Before(survivor.CompleteTime) {
			survivor.CompleteTime = proposalTime
		}
	})
	return survivor, err
}

// describeCheckpoint ignores suspended proposals, and sets no ReplicaName. During a restore it lists no slot, since any may lack rows.
func (s *Server) describeCheckpoint(id placement.PartitionID, snapshot *statemachine.Snapshot) (admin.Survivor, error) {
	checkpoint := snapshot.GetCheckpoint()
	survivor := admin.Survivor{Position: checkpoint.Position, KeyCount: snapshot.GetKeyCount()}
	if checkpoint.Position == (order.Position{}) {
		return survivor, datadir.ErrNoData
	}
	summary, err := replica.DecodeCheckpointSummary(checkpoint.Metadata, len(s.Views.GetCluster().Sites))
	if err != nil {
		return survivor, err
	}
	if summary.CompleteTime != 0 {
		survivor.CompleteTime = time.Unix(0, int64(summary.CompleteTime)).UTC()
	}
	latest := &replica.Configuration{} // The log, if there is one, can be ahead of the checkpoint.
	if local := s.Views.GetPartitions()[id]; local != nil {
		latest = cmp.Or(local.GetStatus().Configuration, latest)
	}
	switch ownership := cmp.Or(summary.Ownership, latest.Ownership); {
	case ownership == nil:
		return survivor, datadir.ErrNoData
	case ownership.RestorePhase.IsRestoring() || latest.IsRestoring():
		survivor.IsRestoring = true
	case summary.Ownership == nil || ownership.IsRestoreUnknown:
		survivor.UnconfirmedSlots = command.SelectCompleteSlots(snapshot, ownership)
	default:
		survivor.Slots, survivor.SlotTable = command.SelectCompleteSlots(snapshot, ownership), ownership.Table
	}
	return survivor, nil
}
