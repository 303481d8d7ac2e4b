package node

import (
	"context"
	"path/filepath"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// A position is on the protocol clock, which keeps the error of the wall clocks that started it. A salvage dates a position
// without a majority, perhaps after a restart. So a store has a file with the offset of that clock from the true time,
// as of the last time that its replica served. Without the file the offset is zero.

const (
	clockOffsetFormatVersion = 1
	// clockOffsetResolution is both the interval between two measurements, and the largest change that is not stored.
	clockOffsetResolution = time.Second
)

func (s *storage) getClockOffsetPath(id placement.PartitionID) string {
	return filepath.Join(s.getStoreDirectory(id), "clock-offset")
}

func (s *storage) readClockOffset(id placement.PartitionID) (offset time.Duration, err error) {
	_, err = diskfile.Read(s.host.getFileSystem(), s.getClockOffsetPath(id), clockOffsetFormatVersion, func(c *codec.Coder) { codec.Signed(c, &offset, 0) })
	return offset, err
}

// estimateClockOffset returns the offset of protocolTime from the middle of now, which must have both bounds. If now is open,
// it returns the offset within those bounds that is nearest to stored: a restart may have started another protocol clock.
func estimateClockOffset(protocolTime order.Timestamp, now order.Interval, stored time.Duration) time.Duration {
	if now.IsClosed() {
		return protocolTime.Sub(now.Earliest) - now.Latest.Sub(now.Earliest)/2
	}
	return min(max(stored, protocolTime.Sub(now.Latest)), protocolTime.Sub(now.Earliest))
}

// updateClockOffset returns the offset that is stored afterwards. It replaces a file that cannot be read.
func (s *storage) updateClockOffset(id placement.PartitionID, protocolTime order.Timestamp, now order.Interval) (time.Duration, error) {
	stored, err := s.readClockOffset(id)
	offset := estimateClockOffset(protocolTime, now, stored)
	if err == nil && (offset-stored).Abs() <= clockOffsetResolution {
		return stored, nil
	}
	return offset, diskfile.Write(s.host.getFileSystem(), s.getClockOffsetPath(id), clockOffsetFormatVersion, func(c *codec.Coder) { codec.Signed(c, &offset, 0) })
}

// recordClockOffsets keeps the stored offset of each serving replica current, until ctx ends.
func (n *node) recordClockOffsets(ctx context.Context) {
	var storedOffsets map[*partition.Partition]time.Duration
	for timer.SleepFor(ctx, clockOffsetResolution) == nil {
		now, protocolTime, previous := n.monitor.ReadInterval(), n.monitor.Now(), storedOffsets
		storedOffsets = map[*partition.Partition]time.Duration{}
		for id, local := range n.getPartitions() {
			if now.Earliest == 0 || now.Latest == 0 || !local.IsServing() {
				continue
			}
			stored, isKnown := previous[local]
			if !isKnown || (estimateClockOffset(protocolTime, now, stored)-stored).Abs() > clockOffsetResolution {
				var err error
				if stored, err = n.storage.updateClockOffset(id, protocolTime, now); err != nil {
					n.logger.Warn("cannot store the offset of the protocol clock", "partition", id, "error", err)
					continue
				}
			}
			storedOffsets[local] = stored
		}
	}
}
