package dataserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file streams a partition's changes to a backup that follows them. See journal/design/point-in-time-recovery.md.

const (
	methodReadChanges rpc.Method = "read-changes"
	// maxHistoryBytes bounds the changes that a replica retains. A node's replicas share a sixteenth of the heap limit.
	maxHistoryBytes = 128 << 20
	// A stream has one batch for each batchInterval, unless they are cut at targetBatchBytes.
	batchInterval    = 200 * time.Millisecond
	targetBatchBytes = 1 << 20
)

func (s *Server) getHistoryOptions(local *partition.Partition) changehistory.Options {
	maxBytes := min(maxHistoryBytes, limits.GetHeapLimit()/16/max(len(s.Views.GetPartitions()), 1))
	return changehistory.Options{MaxBytes: maxBytes, ReadClock: func() changehistory.ClockReading {
		return s.readHistoryClock(local.GetStatus().Configuration)
	}}
}

// readHistoryClock dates a proposal by the median protocol clock, but not before its origin's wall clock had issued it. configuration may be nil.
func (s *Server) readHistoryClock(configuration *replica.Configuration) changehistory.ClockReading {
	protocolTime, unixTime, lags := s.Monitor.ReadProtocolAndUnixTime()
	reading := changehistory.ClockReading{Protocol: protocolTime, Unix: unixTime, MinLag: lags.Median, MaxLag: lags.Median}
	if configuration == nil {
		return reading
	}
	var clientLags [knowledge.MaxSites]time.Duration
	for site, role := range configuration.Scheme.Roles {
		clientLags[site] = max(lags.Median, lags.BySite[role.Origin]-role.Offset)
		reading.MaxLag = max(reading.MaxLag, clientLags[site])
	}
	reading.GetLag = func(timestamp order.Timestamp) time.Duration { return clientLags[replica.GetClientSite(timestamp)] }
	return reading
}

// OpenChanges implements admin.DataServer. The result can be read until ctx ends, or its replica stops advancing.
func (s *Server) OpenChanges(ctx context.Context, read admin.ChangeRead) (io.Reader, error) {
	return s.openPinnedRows(read.Partition, func(_ placement.PartitionID, target config.NodeID) (io.Reader, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(3*s.Calls.GetDialTimeout(), cancel).Stop()
		_, stream, err := rpc.StartCall[struct{}](ctx, s.Calls, target, methodReadChanges, read)
		return stream, err
	})
}

// sendChanges writes a callResponse and, unless that is a refusal, a stream of batches.
func (s *Server) sendChanges(ctx context.Context, read admin.ChangeRead, output io.ReadWriter) error {
	batch, err := s.waitForBatch(ctx, read)
	if responseErr := rpc.WriteResponse(output, struct{}{}, err); responseErr != nil {
		return responseErr
	}
	for ; err == nil; batch, err = s.waitForBatch(ctx, read) {
		if err := changestream.WriteBatch(output, batch); err != nil {
			return err
		}
		if read.After = batch.Through; !batch.IsTruncated {
			_ = timer.SleepFor(ctx, batchInterval) // waitForBatch reports the end of ctx.
		}
	}
	return nil // The client's next request gets the cause, unless another replica continues.
}

// waitForBatch returns the next batch of a serving replica, or an error if that does not advance.
func (s *Server) waitForBatch(ctx context.Context, read admin.ChangeRead) (*changestream.Batch, error) {
	local, err := s.findServingReplica(read.Partition)
	if err != nil {
		return nil, err
	}
	batch := &changestream.Batch{Partition: read.Partition}
	var changes []changehistory.Change
	pollContext, cancel := context.WithTimeout(ctx, s.Calls.GetDialTimeout())
	defer cancel()
	err = timer.PollUntil(pollContext, batchInterval/4, func() (_ bool, err error) {
		batch.Range, changes, err = local.GetChangeHistory().ReadChanges(read.After, targetBatchBytes)
		return batch.Through != read.After, err
	})
	if errors.Is(err, changehistory.ErrNotRetained) {
		return nil, admin.ErrCutLost
	} else if err != nil {
		return nil, fmt.Errorf("the replica has not advanced beyond position %v: %w", read.After, err)
	}
	ownership, err := local.GetStableOwnership(ctx)
	if err == nil {
		err = checkFollowedSlots(read.Slots, ownership)
	}
	if err != nil {
		return nil, err
	}
	batch.UnixOffset, batch.LegacyDelay = s.Monitor.GetMaxUnixOffset(), s.Monitor.ReadInterval().LegacyDelay
	batch.Proposals = groupChanges(changes, len(read.Slots) == 0)
	return batch, nil
}

// checkFollowedSlots fails if another partition may have written a slot that followed assigns to this one (rule X21).
func checkFollowedSlots(followed slotmap.Table, ownership *slotmap.Ownership) error {
	if ownership.RestorePhase.IsRestoring() {
		return fmt.Errorf("%w: a restore into this cluster has started", admin.ErrInvalid)
	}
	for _, run := range followed {
		for slot := int(run.First); run.Owner == ownership.Self && slot <= min(int(run.Last), slotmap.SlotCount-1); slot++ {
			current := ownership.Table.FindRun(uint16(slot))
			if current.Version > run.Version {
				return fmt.Errorf("%w: slot %d has moved out of partition %d since the snapshot", admin.ErrInvalid, slot, run.Owner)
			}
			slot = max(slot, int(current.Last))
		}
	}
	return nil
}

// groupChanges replaces exchange rows by their requirements, and omits the other rows that no restore needs.
// If followsMigrations, it reduces each step of a slot migration to its markers.
func groupChanges(changes []changehistory.Change, followsMigrations bool) (proposals []changestream.Proposal) {
	rows, isStep := make([]changehistory.RowChange, 0, len(changes)), map[order.Position]bool{}
	for index := 0; followsMigrations && index < len(changes); index++ {
		if changes[index].StorageKey[0] == rowformat.RowMarker {
			isStep[changes[index].Position] = true
		}
	}
	for index := range changes {
		change := &changes[index]
		if (change.StorageKey[0] == rowformat.RowMarker) != isStep[change.Position] || rowformat.IsInternalToken(change.StorageKey) && !change.IsNotificationSetting() {
			continue
		}
		if len(proposals) == 0 || proposals[len(proposals)-1].Position != change.Position {
			proposals = append(proposals, changestream.Proposal{Position: change.Position, Time: change.Time})
		}
		proposal := &proposals[len(proposals)-1]
		if change.StorageKey[0] != rowformat.RowExchange {
			rows = append(rows, change.RowChange)
			proposal.Changes = rows[len(rows)-len(proposal.Changes)-1:]
			continue
		}
		transaction.VisitSubtransactionPositions(change.StorageKey[1:], change.Value, func(id slotmap.PartitionID, position order.Position) {
			proposal.Requirements = append(proposal.Requirements, changestream.Requirement{Partition: id, Position: position})
		})
	}
	return proposals
}
