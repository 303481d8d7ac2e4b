package dataserver

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/pacing"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

const (
	methodInspectSnapshot rpc.Method = "inspect-snapshot"
	methodReadRows        rpc.Method = "read-rows"
)

type snapshotQuery struct {
	Partition placement.PartitionID `json:"partition"`
	JobName   string                `json:"job_name,omitempty"`
	// IsJobPrefix selects every job row whose name starts with JobName.
	IsJobPrefix bool `json:"is_job_prefix,omitempty"`
}

type snapshotSummary struct {
	KeyCount  int64    `json:"key_count"`
	JobState  []byte   `json:"job_state,omitempty"`
	JobStates [][]byte `json:"job_states,omitempty"`
}

type replicaRowRead struct {
	admin.RowRead
	Partition placement.PartitionID `json:"partition"`
}

// useCurrentSnapshot calls use with a snapshot of a local replica, and the slots for which it has every write that
// was acknowledged before this call.
func (s *Server) useCurrentSnapshot(ctx context.Context, id placement.PartitionID, use func(*statemachine.Snapshot, slotmap.Table) error) error {
	local, err := s.findServingReplica(id)
	if err != nil {
		return err
	}
	return local.UseOwnedSnapshot(ctx, use)
}

func (s *Server) findServingReplica(id placement.PartitionID) (*partition.Partition, error) {
	local := s.Views.GetPartitions()[id]
	if local == nil || !local.IsServing() {
		return nil, view.ErrNotServing
	}
	return local, nil
}

// useRequestedSnapshot calls use with the snapshot that read selects, and the slots that may be read from it.
func (s *Server) useRequestedSnapshot(ctx context.Context, read replicaRowRead, use func(*statemachine.Snapshot, slotmap.Table) error) error {
	switch {
	case read.Survivor != nil:
		return s.useSalvagedSnapshot(ctx, read, use)
	case read.Snapshot != nil:
		return s.usePinnedSnapshot(*read.Snapshot, use)
	}
	return s.useCurrentSnapshot(ctx, read.Partition, use)
}

func checkOwnership(owned slotmap.Table, slot uint16) error {
	if owned.FindRun(slot).Version == 0 {
		return fmt.Errorf("slot %d %w", slot, rpc.ErrSlotMoving)
	}
	return nil
}

func (s *Server) inspectSnapshot(ctx context.Context, query snapshotQuery) (summary snapshotSummary, err error) {
	err = s.useCurrentSnapshot(ctx, query.Partition, func(snapshot *statemachine.Snapshot, owned slotmap.Table) (err error) {
		if summary.KeyCount = snapshot.GetKeyCount(); query.JobName == "" {
			return nil
		}
		if query.IsJobPrefix {
			summary.JobStates, err = rowformat.ListJobStates(snapshot, query.JobName)
		} else {
			summary.JobState, err = rowformat.FindJobState(snapshot, query.JobName)
		}
		return cmp.Or(checkOwnership(owned, rowformat.JobSlot), err)
	})
	return summary, err
}

// CountKeys implements admin.DataServer.
func (s *Server) CountKeys(ctx context.Context, _ struct{}) (int64, error) {
	var keyCount atomic.Int64
	err := s.Calls.ForEachPartition(func(id placement.PartitionID) error {
		summary, err := rpc.CallPartition[snapshotSummary](ctx, s.Calls, id, methodInspectSnapshot, snapshotQuery{Partition: id})
		keyCount.Add(summary.KeyCount)
		return err
	})
	return keyCount.Load(), err
}

func (s *Server) inspectJobSlot(ctx context.Context, query snapshotQuery) (snapshotSummary, error) {
	return trySlotOwner(ctx, s, rowformat.JobSlot, func(id placement.PartitionID) (snapshotSummary, error) {
		query.Partition = id
		return rpc.CallPartition[snapshotSummary](ctx, s.Calls, id, methodInspectSnapshot, query)
	})
}

// GetJobState implements admin.DataServer.
func (s *Server) GetJobState(ctx context.Context, name string) ([]byte, error) {
	summary, err := s.inspectJobSlot(ctx, snapshotQuery{JobName: name})
	return summary.JobState, err
}

// ListJobStates implements admin.DataServer.
func (s *Server) ListJobStates(ctx context.Context, prefix string) ([][]byte, error) {
	summary, err := s.inspectJobSlot(ctx, snapshotQuery{JobName: prefix, IsJobPrefix: true})
	return summary.JobStates, err
}

// OpenRows implements admin.DataServer. The result can be read until ctx ends.
func (s *Server) OpenRows(ctx context.Context, read admin.RowRead) (io.Reader, error) {
	if read.FirstSlot > read.LastSlot || read.LastSlot >= slotmap.SlotCount {
		return nil, fmt.Errorf("%w: slots %d to %d are not a range below %d", admin.ErrInvalid, read.FirstSlot, read.LastSlot, slotmap.SlotCount)
	}
	if err := admin.ValidateSpeed(read.Speed); err != nil {
		return nil, err
	}
	openAtReplica := func(id placement.PartitionID, target config.NodeID) (io.Reader, error) {
		_, stream, err := rpc.StartCall[struct{}](ctx, s.Calls, target, methodReadRows, replicaRowRead{read, id})
		return stream, err
	}
	if read.Survivor != nil {
		target, err := s.Views.GetCluster().FindNode(read.Survivor.Node)
		if err != nil {
			return nil, err
		}
		return openAtReplica(read.Survivor.Partition, target)
	}
	if read.Snapshot != nil {
		return s.openPinnedRows(read.Snapshot.Partition, openAtReplica)
	}
	return trySlotOwner(ctx, s, read.FirstSlot, func(id placement.PartitionID) (io.Reader, error) {
		return rpc.TryReplicas(s.Calls, id, func(target config.NodeID) (io.Reader, error) { return openAtReplica(id, target) })
	})
}

// sendRows writes a callResponse and, unless that is a refusal, a row stream.
func (s *Server) sendRows(ctx context.Context, read replicaRowRead, output io.ReadWriter) error {
	var streamErr error
	refusal := s.useRequestedSnapshot(ctx, read, func(snapshot *statemachine.Snapshot, slots slotmap.Table) error {
		if err := checkOwnership(slots, read.FirstSlot); err != nil {
			return err
		}
		owned := rowstream.SlotRange{FirstSlot: read.FirstSlot, LastSlot: read.FirstSlot}
		for owned.LastSlot < read.LastSlot && checkOwnership(slots, owned.LastSlot+1) == nil {
			owned.LastSlot++
		}
		read.SlotRange = owned
		if streamErr = rpc.WriteResponse(output, struct{}{}, nil); streamErr == nil {
			streamErr = s.streamRows(ctx, snapshot, read.RowRead, output)
		}
		return nil
	})
	if refusal != nil {
		return rpc.WriteResponse(output, nil, refusal)
	}
	return streamErr
}

func (s *Server) streamRows(ctx context.Context, snapshot *statemachine.Snapshot, read admin.RowRead, output io.Writer) (err error) {
	if read.Survivor == nil { // A salvage has no majority that could confirm the lower end.
		if _, err = s.Monitor.WaitForLowerEnd(ctx); err != nil {
			return err
		}
	}
	now, measureAge, unixOffset := s.Monitor.ReadInterval(), s.Monitor.SnapshotAges(), s.Monitor.GetMaxUnixOffset()
	if now.IsEarliestUnconfirmed {
		now.Earliest = 0
	}
	header := rowstream.Header{SlotRange: read.SlotRange}
	if now.Earliest != 0 {
		header.ClockMilliseconds = time.Duration(now.Earliest.Add(unixOffset)).Milliseconds()
	}
	if read.Survivor != nil {
		survivor, err := s.describeCheckpoint(read.Survivor.Partition, snapshot)
		if err != nil {
			return err
		}
		header.ClockMilliseconds = max(header.ClockMilliseconds, survivor.CompleteTime.UnixMilli())
	}
	writer := rowstream.NewWriter(output, header)
	pacer := pacing.ScanPacer{Limiter: s.ScanLimiter, Speed: read.Speed, SendKeepAlive: writer.SendKeepAlive}
	rebased := rowformat.RebaseDeadlines(snapshot, now)
	rowformat.ScanRows(command.ApplyTombstones(rebased, now.LegacyDelay, read.KeepsVoidRefunds), read.FirstSlot, read.LastSlot, func(row rowformat.Row) bool {
		if read.IsKeysOnly {
			row = row.OmitEndedRefunds(rebased, now.Earliest).KeepDeadlineAfter(order.ConvertTimestamp(now.Earliest), order.ConvertDuration(unixOffset))
		}
		if !row.IsTransient() && (!read.IsRefundsOnly || row.HasRefunds() || read.WholeSlots.HasSlot(row.GetSlot())) && (!read.IsKeysOnly || row.IsKey() && bytes.HasPrefix(row.GetKeyName(), read.Prefix)) {
			if read.IsKeysOnly && row.IsCollection() {
				if err = streamPages(ctx, snapshot, row, writer, &pacer); err != nil {
					return false
				}
			}
			err = writer.WriteRow(row.DelayLegacyDeadline(now.LegacyDelay.Milliseconds()).AdvanceProvisionalStarts(measureAge).ConvertToUnixTime(unixOffset).LimitRecordedReply(rowstream.MaxRowBytes))
		}
		if err == nil {
			err = pacer.ChargeRow(ctx, row.GetSize())
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	return writer.Close()
}

// streamPages writes the pages of the collection in record.
func streamPages(ctx context.Context, snapshot rowformat.RowScanner, record rowformat.Row, writer *rowstream.Writer, pacer *pacing.ScanPacer) error {
	key, err := record.DecodeKey()
	if summary := btree.DecodeSummary(key.Value); err == nil && summary.PageCount > 0 {
		from := rowformat.BuildPageKey(record.GetSlot(), summary.Generation.EncodeBytes(), 0)
		to := rowformat.BuildPageKey(record.GetSlot(), summary.Generation.EncodeBytes(), summary.LastNumber+1)
		snapshot.Scan(from[:], to[:], func(storageKey, value []byte) bool {
			page := rowformat.Row{StorageKey: storageKey, Value: value}
			err = cmp.Or(writer.WriteRow(page), pacer.ChargeRow(ctx, page.GetSize()))
			return err == nil
		})
	}
	return err
}
