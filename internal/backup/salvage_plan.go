package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file chooses the snapshots of a salvage, and reports what they lack (rule X23).

const (
	// salvagePlanInterval exceeds the interval at which a suspended piece asks for its inputs, that of checkpoints, and the delay of a suspension.
	salvagePlanInterval = 1500 * time.Millisecond
	maxSalvagePlanCount = int(retryTimeout / salvagePlanInterval)
)

var errSplitTransactions = errors.New("the survivors may have only a part of some transactions; stop the clients and start every node that has its disk, " +
	"restore a backup instead, or add --split-transactions and repair the keys above")

// planSalvage pins the survivors again while those that lack something make progress. The caller calls releaseLease.
func planSalvage(ctx context.Context, c *cluster, options SalvageOptions) (s *salvage, keyCount int64, _ error) {
	var previous map[slotmap.PartitionID]survivorProgress
	var previousSlots slotmap.Table
	for planCount := 1; ; planCount++ {
		pinned, err := queryCluster(ctx, c, admin.Client.PinSurvivors)
		if err != nil {
			return nil, 0, err
		}
		s = newSalvage(options, pinned)
		s.bootstrap = c.Client.Bootstrap
		s.releaseLease = c.startLeaseRenewal(ctx, admin.CutLease{ID: pinned.ID, IsForSalvage: true}, leaseRenewalInterval)
		// A moving slot is missed if its destination is pinned before the copy, and its source after the deletion. The next plan then has it.
		mayMissMovingSlot := s.slots.CountSlots() < slotmap.SlotCount && (planCount == 1 || !slices.Equal(s.slots, previousSlots))
		current := s.measureProgress()
		// Until a piece without its inputs is suspended, a snapshot has none of the later writes, and does not show that.
		mayHaveWaitingPiece := planCount == 1 && len(s.Survivors) > 1
		if !mayMissMovingSlot && !mayHaveWaitingPiece && (len(current) == 0 || maps.Equal(current, previous)) || planCount == maxSalvagePlanCount {
			break
		}
		s.releaseLease()
		if previous, previousSlots = current, s.slots; len(current) > 0 || len(s.Survivors) > 1 {
			_ = timer.SleepFor(ctx, salvagePlanInterval) // The next request reports the end of ctx.
		}
	}
	for _, survivor := range s.Survivors {
		keyCount += survivor.KeyCount
		fmt.Fprintf(c.Progress, "partition %d: %s\n", survivor.Partition, describeSurvivor(survivor))
	}
	return s, keyCount, nil
}

type survivorProgress struct {
	complete       order.Position
	suspendedCount int
}

// measureProgress omits the survivors that lack no result which another survivor could supply or has.
func (s *salvage) measureProgress() map[slotmap.PartitionID]survivorProgress {
	isBehind := map[slotmap.PartitionID]bool{}
	for _, split := range s.Splits {
		isBehind[split.Partner] = true
	}
	measured := map[slotmap.PartitionID]survivorProgress{}
	for _, survivor := range s.Survivors {
		if survivor.Extent.SuspendedCount > 0 || isBehind[survivor.Partition] || s.countMovedSlots(survivor) > 0 {
			measured[survivor.Partition] = survivorProgress{survivor.Extent.Complete, survivor.Extent.SuspendedCount}
		}
	}
	return measured
}

// countMovedSlots counts the slots that survivor has not fenced, and that the salvage takes from a later owner. Those
// can have a part of a transaction that the survivor lacks.
func (s *salvage) countMovedSlots(survivor admin.Survivor) (movedCount int) {
	for slot := range survivor.SlotTable.IterateSlots() {
		if slot.Owner == survivor.Partition && s.slots.FindRun(slot.First).Version > slot.Version {
			movedCount++
		}
	}
	return movedCount
}

// countSlotsMovedSinceBackup counts the slots that the survivors know under another owner or version than the backup of --fill-from.
// A filled slot may then have shared a partition with a surviving one, and a transaction within one partition leaves no input row.
func (s *salvage) countSlotsMovedSinceBackup() (movedCount int) {
	if s.earlier == nil {
		return 0
	}
	known := s.slots
	for _, survivor := range s.Survivors {
		known = known.Merge(survivor.SlotTable)
	}
	backupSlots := cmp.Or(s.earlier.Cut, &cut.Cut{}).Slots
	for slot := range known.IterateSlots() {
		if inBackup := backupSlots.FindRun(slot.First); slot.Version > 1 && (slot.Version != inBackup.Version || slot.Owner != inBackup.Owner) {
			movedCount++
		}
	}
	return movedCount
}

func describeSurvivor(survivor admin.Survivor) string {
	switch {
	case survivor.Node == "":
		return "no reachable replica has data"
	case len(survivor.Slots)+len(survivor.UnconfirmedSlots) == 0:
		return survivor.Node + " has no complete slot, as during an unfinished restore"
	case len(survivor.UnconfirmedSlots) > 0:
		return survivor.Node + " has the data of an earlier release, up to an unknown time"
	}
	state := fmt.Sprintf("%s is complete up to %s", survivor.Node, survivor.CompleteTime.Format(time.RFC3339Nano))
	if survivor.CompleteTime.IsZero() {
		state = fmt.Sprintf("%s is complete up to an unknown time in epoch %d", survivor.Node, survivor.Position.Epoch)
	} else if survivor.MayPrecedeStepBack {
		state = fmt.Sprintf("%s is complete up to an unknown time (%s, but the wall clocks may have stepped back since)", survivor.Node, survivor.CompleteTime.Format(time.RFC3339Nano))
	}
	if count := survivor.Extent.SuspendedCount; count > 0 {
		state += fmt.Sprintf(" and has later writes too, but not %d that wait for another partition", count)
	}
	return state
}

// listSplits returns a line for each cause of a partial transaction, and for each key that is known to be affected.
func (s *salvage) listSplits() (lines []string) {
	if s.IsUnchecked {
		lines = append(lines, "the comparison of the survivors' transactions has timed out")
	}
	for _, split := range s.Splits {
		if split.TransactionCount > 0 {
			lines = append(lines, fmt.Sprintf("partition %d has %d transactions that partition %d may lack, on these keys:", split.Partition, split.TransactionCount, split.Partner))
		}
		for _, key := range split.Keys {
			lines = append(lines, fmt.Sprintf("  %q", key))
		}
		if split.IsIncomplete {
			lines = append(lines, fmt.Sprintf("partition %d may have transactions on unlisted keys that partition %d lacks", split.Partition, split.Partner))
		}
	}
	required := s.earlier.findRequiredPositions()
	for _, survivor := range s.Survivors {
		if count := s.countMovedSlots(survivor); count > 0 {
			lines = append(lines, fmt.Sprintf("%d hash slots have left partition %d after the state of %s, and may have transactions that it lacks", count, survivor.Partition, survivor.Node))
		}
		if len(survivor.Slots) > 0 && survivor.Extent.Complete.IsBefore(required[survivor.Partition]) {
			lines = append(lines, fmt.Sprintf("the backup of --fill-from is later than partition %d, and may have transactions that it lacks", survivor.Partition))
		}
	}
	// A restore copies no input row, so the survivors record no transaction of an earlier cluster.
	if s.earlier != nil && s.earlier.KeyCount > 0 && s.slots.CountSlots() > 0 && s.earlier.Bootstrap != s.bootstrap {
		lines = append(lines, "the backup of --fill-from is from another cluster or an earlier release, so transactions on unlisted keys may be split")
	}
	if count := s.countSlotsMovedSinceBackup(); count > 0 {
		lines = append(lines, fmt.Sprintf("%d hash slots have moved since the backup of --fill-from, so transactions on unlisted keys may be split", count))
	}
	return lines
}
