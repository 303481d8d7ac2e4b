package dataserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// This file compares the clocks of partitions for a following backup. Nodes that share no partition exchange no probes.

const methodReadUnixTime rpc.Method = "read-unix-time"

var errUnknownTime = errors.New("the node cannot tell the time")

// ReadPartitionClocks implements admin.DataServer.
func (s *Server) ReadPartitionClocks(ctx context.Context, ids []placement.PartitionID) (admin.PartitionClocks, error) {
	if s.Views.ClusterVersion.Get() < 2 { // A simulated node of release 0.4.0 lacks this route, like a real one.
		return nil, fmt.Errorf("%w: the comparison of clocks needs cluster version 2", admin.ErrInvalid)
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	return s.readClockBounds(ids, time.Now(), func(target config.NodeID) (admin.ClockBounds, error) {
		unixTime, err := rpc.CallNode[time.Time](ctx, s.Calls, target, methodReadUnixTime, struct{}{})
		return admin.ClockBounds{Earliest: unixTime, Latest: unixTime}, err
	})
}

// readClockBounds calls readClock for a replica of each of ids, and converts the results to the instant startTime.
func (s *Server) readClockBounds(ids []placement.PartitionID, startTime time.Time, readClock func(config.NodeID) (admin.ClockBounds, error)) (admin.PartitionClocks, error) {
	return mapPartitions(slices.Compact(slices.Sorted(slices.Values(ids))), func(id placement.PartitionID) (admin.ClockBounds, error) {
		return rpc.TryReplicas(s.Calls, id, func(target config.NodeID) (admin.ClockBounds, error) {
			requestDelay := time.Since(startTime)
			bounds, err := readClock(target)
			return admin.ClockBounds{Earliest: bounds.Earliest.Add(-time.Since(startTime)), Latest: bounds.Latest.Add(-requestDelay)}, err
		})
	})
}

func (s *Server) readUnixTime(context.Context, struct{}) (time.Time, error) {
	_, unixTime, _ := s.Monitor.ReadProtocolAndUnixTime()
	if unixTime == 0 {
		return time.Time{}, errUnknownTime
	}
	return time.Unix(0, int64(unixTime)).UTC(), nil
}
