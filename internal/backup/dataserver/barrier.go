package dataserver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// This file creates barriers (rule X26). Each node withholds the replies above a barrier until it has seen every partition
// pass it, which takes a call within its site. See journal/design/restore-barriers.md.

const (
	methodPassBarrier     rpc.Method = "pass-barrier"
	methodRelayBarrier    rpc.Method = "relay-pass-barrier"
	methodWaitForFrontier rpc.Method = "wait-for-frontier"
	methodReadInterval    rpc.Method = "read-interval"
)

type barrierCall struct {
	admin.BarrierRequest
	Positions cut.Positions `json:"positions"`
}

type barrierResult struct {
	cut.BarrierReport
	// ConnectedNodes has the results of listConnectedReplicas at the start and the end of the call.
	ConnectedNodes []string `json:"connected_nodes"`
}

type frontierCall struct {
	Partition placement.PartitionID `json:"partition"`
	Position  order.Position        `json:"position"`
}

// CreateBarrier implements admin.DataServer.
func (s *Server) CreateBarrier(ctx context.Context, request admin.BarrierRequest) (created admin.Barrier, _ error) {
	if s.Views.ClusterVersion.Get() < formats.Cluster3 || request.MaxReplyDelay < admin.MinBarrierReplyDelay || request.MaxReplyDelay > admin.MaxBarrierReplyDelay {
		return created, fmt.Errorf("%w: a barrier needs cluster version 3, and a max_reply_delay_ns from %v to %v", admin.ErrInvalid, admin.MinBarrierReplyDelay, admin.MaxBarrierReplyDelay)
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	status, err := s.GetFeedStatus(ctx, struct{}{})
	if err != nil {
		return created, err
	}
	ids, lead := status.Partitions, s.getBarrierLead()
	created.NextPartition = status.NextPartition
	positions, err := s.chooseFuturePositions(ctx, ids, lead)
	if err != nil {
		return created, err
	}
	var passTime time.Time
	created.Positions, passTime, err = s.passBarrier(ctx, barrierCall{request, cut.AlignNearTimestamps(positions)}, lead)
	if errors.Is(err, cut.ErrEarlyReply) {
		return admin.Barrier{IsLate: true}, nil
	} else if err != nil {
		return created, err
	}
	clockTime := time.Now()
	created.Clocks, err = s.readClockBounds(ids, clockTime, func(target config.NodeID) (admin.ClockBounds, error) {
		return rpc.CallNode[admin.ClockBounds](ctx, s.Calls, target, methodReadInterval, struct{}{})
	})
	elapsed := time.Since(clockTime)
	for id, bounds := range created.Clocks {
		created.Clocks[id] = admin.ClockBounds{Earliest: bounds.Earliest.Add(elapsed), Latest: bounds.Latest.Add(elapsed)}
	}
	created.Age = time.Since(passTime)
	return created, err
}

// getBarrierLead returns the time in which a call reaches every node.
func (s *Server) getBarrierLead() time.Duration {
	if relays := s.barrierRelays.Load(); relays != nil && len(*relays) > 0 {
		return 2 * s.Calls.GetDialTimeout()
	}
	return s.Calls.GetDialTimeout()
}

// passBarrier returns the result of cut.CheckBarrier, and a time at which every partition had passed it. The partitions' clocks
// reach call.Positions after lead.
func (s *Server) passBarrier(ctx context.Context, call barrierCall, lead time.Duration) (_ cut.Positions, passTime time.Time, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lead+call.MaxReplyDelay+2*s.Calls.GetDialTimeout())
	defer cancel()
	nodes := s.Views.GetPlacement().GetNodes()
	var routes []route
	if relays := s.barrierRelays.Load(); relays != nil {
		routes = relays.listRoutes(nodes)
	}
	for _, target := range nodes {
		routes = append(routes, route{target, target})
	}
	type response struct {
		rpc.Outcome[barrierResult]
		receiveTime time.Time
	}
	responses := rpc.MapConcurrently(routes, len(routes), func(selected route) (r response) {
		r.Result, r.Err = callOverRoute[barrierResult](ctx, s, selected, methodRelayBarrier, methodPassBarrier, call)
		return response{r.Outcome, time.Now()}
	})
	var reports []cut.BarrierReport
	hasReported, connectedNodes := map[config.NodeID]bool{}, map[config.NodeID][]string{}
	for index, r := range responses {
		if r.Err != nil {
			continue
		}
		if routes[index].relay == routes[index].target {
			connectedNodes[routes[index].target] = r.Result.ConnectedNodes
		}
		if !hasReported[routes[index].target] {
			reports, hasReported[routes[index].target] = append(reports, r.Result.BarrierReport), true
			if passTime.IsZero() || r.receiveTime.Before(passTime) {
				passTime = r.receiveTime
			}
		}
	}
	if _, hasOwnReport := connectedNodes[s.Self]; !hasOwnReport {
		return nil, passTime, fmt.Errorf("%w: a partition has not passed the barrier", admin.ErrUnavailable)
	}
	relays := s.listBarrierRelays(nodes, connectedNodes)
	s.barrierRelays.Store(&relays)
	for _, target := range nodes {
		if len(relays[target]) > 0 && !hasReported[target] {
			return nil, passTime, fmt.Errorf("%w: node %s runs, but has not confirmed the barrier", admin.ErrUnavailable, s.Views.GetCluster().Nodes[target].Name)
		}
	}
	positions, err := cut.CheckBarrier(call.Positions, reports)
	return positions, passTime, err
}

// listBarrierRelays returns the peers of each of nodes that has not answered directly. One without any cannot serve.
func (s *Server) listBarrierRelays(nodes []config.NodeID, connectedNodes map[config.NodeID][]string) relayTable {
	relays := relayTable{}
	for _, target := range nodes {
		if _, hasAnswered := connectedNodes[target]; hasAnswered {
			continue
		}
		for _, relay := range nodes {
			if slices.Contains(connectedNodes[relay], s.Views.GetCluster().Nodes[target].Name) {
				relays[target] = append(relays[target], relay)
			}
		}
	}
	return relays
}

func (s *Server) passLocalBarrier(ctx context.Context, call barrierCall) (result barrierResult, err error) {
	holdID := partition.PinID(rand.Uint64())
	result.ConnectedNodes, _ = s.listConnectedReplicas(ctx, struct{}{})
	for id, local := range s.Views.GetPartitions() {
		if position, isListed := call.Positions[id]; isListed {
			local.StartBarrier(holdID, position, call.MaxReplyDelay)
			defer local.ReleaseReplies(holdID)
		}
	}
	if result.Frontiers, err = mapPartitions(slices.Sorted(maps.Keys(call.Positions)), func(id placement.PartitionID) (order.Position, error) {
		return s.fetchFrontier(ctx, frontierCall{id, call.Positions[id]})
	}); err != nil {
		return result, err
	}
	replicas := s.Views.GetPartitions()
	result.Revealed, err = mapPartitions(slices.Sorted(maps.Keys(replicas)), func(id placement.PartitionID) (order.Position, error) {
		return replicas[id].FinishBarrier(ctx, holdID)
	})
	connectedNodes, _ := s.listConnectedReplicas(ctx, struct{}{})
	result.ConnectedNodes = append(result.ConnectedNodes, connectedNodes...)
	return result, err
}

// fetchFrontier asks the replica of this site and the nearest other one at once, so that one slow replica withholds no reply for long.
func (s *Server) fetchFrontier(ctx context.Context, call frontierCall) (order.Position, error) {
	deadline, _ := ctx.Deadline()
	outcomes := make(chan rpc.Outcome[order.Position], 2)
	cluster := s.Views.GetCluster()
	for _, isSameSite := range []bool{true, false} {
		go func() {
			ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline) // A cancellation would log a failure at the slower replica.
			defer cancel()
			frontier, err := rpc.TryNearestReplicas(s.Calls, call.Partition, func(target config.NodeID) (order.Position, error) {
				if (cluster.GetSite(target) == cluster.GetSite(s.Self)) != isSameSite {
					return order.Position{}, errors.ErrUnsupported
				}
				return rpc.CallNode[order.Position](ctx, s.Calls, target, methodWaitForFrontier, call)
			})
			outcomes <- rpc.Outcome[order.Position]{Result: frontier, Err: err}
		}()
	}
	outcome := <-outcomes
	if outcome.Err != nil {
		outcome = <-outcomes
	}
	return outcome.Result, outcome.Err
}

func (s *Server) waitForFrontier(ctx context.Context, call frontierCall) (order.Position, error) {
	local := s.Views.GetPartitions()[call.Partition]
	if local == nil || !local.GetStatus().IsServing {
		return order.Position{}, view.ErrNotServing
	}
	return local.WaitForFrontier(ctx, call.Position)
}

func (s *Server) readInterval(context.Context, struct{}) (admin.ClockBounds, error) {
	now := s.Monitor.ReadInterval()
	if !now.IsClosed() {
		return admin.ClockBounds{}, errUnknownTime
	}
	return admin.ClockBounds{Earliest: time.Unix(0, int64(now.Earliest.Add(now.UnixOffset))).UTC(), Latest: time.Unix(0, int64(now.Latest.Add(now.UnixOffset))).UTC()}, nil
}

// pinBarrierCut returns a cut at a barrier. It repeats an attempt that splits a transaction or reveals a write early, until ctx ends.
func (s *Server) pinBarrierCut(ctx context.Context) (admin.PinnedCut, error) {
	var partners []cut.Partners
	for {
		ids, lead, id := s.Views.GetPlacement().GetPartitionIDs(), s.getBarrierLead(), admin.CutID(rand.Uint64())
		isRetired := s.Views.GetMembership().IsRetired
		positions, err := s.chooseFuturePositions(ctx, ids, lead)
		if err != nil {
			return admin.PinnedCut{}, err
		}
		positions = cut.AlignPartners(positions, partners)
		passed := make(chan rpc.Outcome[cut.Positions], 1)
		go func() {
			checked, _, err := s.passBarrier(ctx, barrierCall{admin.BarrierRequest{MaxReplyDelay: admin.MaxBarrierReplyDelay}, positions}, lead)
			passed <- rpc.Outcome[cut.Positions]{Result: checked, Err: err}
		}()
		pinned, err := s.pinPositions(positions, lead, isRetired, &partners, func(request admin.CutSnapshot) (cut.Snapshot, error) {
			request.ID = id
			return s.pinAtReplicas(ctx, nil, methodPinBarrier, request)
		})
		barrier := <-passed
		if err == nil && barrier.Err == nil && maps.Equal(barrier.Result, pinned.Positions) {
			pinned.ID = id
			return pinned, nil
		}
		go s.broadcastLease(ctx, admin.CutLease{ID: id, IsReleased: true})
		if err != nil && !errors.Is(err, cut.ErrInconsistent) {
			return admin.PinnedCut{}, err
		}
		s.Logger.Info("choosing another cut for a backup or an export", "cause", errors.Join(err, barrier.Err))
	}
}
