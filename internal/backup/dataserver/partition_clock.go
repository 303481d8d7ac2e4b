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

// ReadPartitionClocks implements admin.DataServer.
func (s *Server) ReadPartitionClocks(ctx context.Context, ids []placement.PartitionID) (admin.PartitionClocks, error) {
	if s.Views.ClusterVersion.Get() < 2 { // A simulated node of release 0.4.0 lacks this route, like a real one.
		return nil, fmt.Errorf("%w: the comparison of clocks needs cluster version 2", admin.ErrInvalid)
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	startTime := time.Now()
	return mapPartitions(slices.Compact(slices.Sorted(slices.Values(ids))), func(id placement.PartitionID) (admin.ClockBounds, error) {
		return rpc.TryReplicas(s.Calls, id, func(target config.NodeID) (admin.ClockBounds, error) {
			requestDelay := time.Since(startTime)
			unixTime, err := rpc.CallNode[time.Time](ctx, s.Calls, target, methodReadUnixTime, struct{}{})
			return admin.ClockBounds{Earliest: unixTime.Add(-time.Since(startTime)), Latest: unixTime.Add(-requestDelay)}, err
		})
	})
}

func (s *Server) readUnixTime(context.Context, struct{}) (time.Time, error) {
	_, unixTime, _ := s.Monitor.ReadProtocolAndUnixTime()
	if unixTime == 0 {
		return time.Time{}, errors.New("the node cannot tell the time")
	}
	return time.Unix(0, int64(unixTime)).UTC(), nil
}
