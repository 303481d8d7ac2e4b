package partition

import (
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// timeSource implements replica.TimeSource.
type timeSource struct{ partition *Partition }

func (s timeSource) BoundPresentTime() order.Timestamp {
	return convertToUnixTime(s.partition.interval.Earliest, s.partition.interval)
}

// BoundProposalTime reads the monitor, because the replay of the log precedes the loop's first interval.
func (s timeSource) BoundProposalTime(payload []byte) order.Timestamp {
	return convertToUnixTime(command.DecodeEarliestTime(payload), s.partition.options.Monitor.ReadInterval())
}

// convertToUnixTime keeps zero, which stands for an unknown time.
func convertToUnixTime(clusterTime order.Timestamp, now order.Interval) order.Timestamp {
	if clusterTime == 0 {
		return 0
	}
	return clusterTime.Add(now.UnixOffset)
}
