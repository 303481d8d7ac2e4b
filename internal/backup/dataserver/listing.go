package dataserver

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition"
)

// A listing, which is a KEYS or DBSIZE of several partitions, reads a cut (rule X18) that only one replica of each pins.

const (
	methodStartListing   rpc.Method = "start-listing"
	methodPinListing     rpc.Method = "pin-listing"
	methodListPinnedKeys rpc.Method = "list-pinned-keys"
	// firstListingLead is the time for a call to reach a replica of this site. It grows with each failed attempt.
	firstListingLead = 10 * time.Millisecond
	// retirementPollInterval is small against the deadline of a listing.
	retirementPollInterval = 100 * time.Millisecond
)

// listingCut is a cut whose snapshots are at nodes.
type listingCut struct {
	cut.Cut
	id    admin.CutID
	nodes map[placement.PartitionID]config.NodeID
	// expiryTime judges the keys' deadlines. It precedes the cut, which lacks the later renewals.
	expiryTime order.Timestamp
}

type listingStart struct {
	Position order.Position `json:"position"`
	// Earliest is the lower end of the replica's interval before its barrier.
	Earliest order.Timestamp `json:"earliest"`
}

type pinnedListing struct {
	Snapshot   admin.CutSnapshot  `json:"snapshot"`
	Payload    []byte             `json:"payload"`
	Timeout    time.Duration      `json:"timeout"`
	ExpiryTime order.Timestamp    `json:"expiry_time"`
	Tombstone  order.Milliseconds `json:"tombstone"`
}

// pinListingCut returns a cut with every write that was acknowledged before the call. The caller must release it.
func (s *Server) pinListingCut(ctx context.Context) (*listingCut, error) {
	for lead, align := firstListingLead, cut.AlignNearTimestamps; ; lead, align = min(3*lead, s.Calls.GetDialTimeout()), cut.AlignTimestamps {
		isRetired, ids := s.Views.GetMembership().IsRetired, s.Views.GetPlacement().GetPartitionIDs()
		attemptContext, cancel := context.WithCancel(ctx)
		go s.cancelOnRetirement(attemptContext, cancel, ids)
		nodes := map[placement.PartitionID]config.NodeID{}
		pinned := &listingCut{id: admin.CutID(rand.Uint64()), nodes: nodes, expiryTime: math.MaxInt64}
		positions, err := s.chooseListingPositions(attemptContext, ids, lead, pinned)
		if err != nil {
			if cancel(); ctx.Err() == nil && s.hasRetiredPartition(ids) {
				continue
			}
			return nil, err
		}
		var delay time.Duration // It is common to all positions, or align would take it for a difference between clocks.
		for _, node := range nodes {
			delay = max(delay, s.estimateCallDelay(node))
		}
		for id, position := range align(positions) {
			positions[id] = order.Position{Epoch: position.Epoch, Timestamp: position.Timestamp.Add(delay)}
		}
		snapshots, err := mapPartitions(ids, func(id placement.PartitionID) (cut.Snapshot, error) {
			return rpc.CallNode[cut.Snapshot](attemptContext, s.Calls, nodes[id], methodPinListing, admin.CutSnapshot{ID: pinned.id, Partition: id, Position: positions[id]})
		})
		if cancel(); err == nil {
			if pinned.Cut, err = cut.CheckSnapshots(snapshots, isRetired); err == nil {
				return pinned, nil
			}
		}
		go s.releaseListingCut(pinned)
		s.Logger.Debug("choosing another cut for KEYS or DBSIZE", "cause", err)
	}
}

// cancelOnRetirement calls cancel once one of ids is retired, unless ctx ends first. A replica whose peers have stopped answers no call.
func (s *Server) cancelOnRetirement(ctx context.Context, cancel context.CancelFunc, ids []placement.PartitionID) {
	for !s.hasRetiredPartition(ids) {
		select {
		case <-ctx.Done():
			return
		case <-time.After(retirementPollInterval):
		}
	}
	cancel()
}

func (s *Server) hasRetiredPartition(ids []placement.PartitionID) bool {
	current := s.Views.GetPlacement()
	return slices.ContainsFunc(ids, func(id placement.PartitionID) bool { return !current.HasPartition(id) })
}

// chooseListingPositions is choosePositions that skips this site's interrupted replicas. It sets the nodes and the expiryTime of pinned.
func (s *Server) chooseListingPositions(ctx context.Context, ids []placement.PartitionID, lead time.Duration, pinned *listingCut) (cut.Positions, error) {
	var mutex sync.Mutex
	interruptedIDs := s.Router.ListInterruptedPartitions()
	return choosePositions(ids, lead, func(id placement.PartitionID) (order.Position, error) {
		return rpc.TryNearestReplicas(s.Calls, id, func(target config.NodeID) (order.Position, error) {
			if cluster := s.Views.GetCluster(); cluster.GetSite(target) == cluster.GetSite(s.Self) && slices.Contains(interruptedIDs, id) {
				return order.Position{}, view.ErrNotServing
			}
			start, err := rpc.CallNode[listingStart](ctx, s.Calls, target, methodStartListing, id)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				pinned.nodes[id], pinned.expiryTime = target, min(pinned.expiryTime, start.Earliest)
			}
			return start.Position, err
		})
	})
}

func (s *Server) startListing(ctx context.Context, id placement.PartitionID) (start listingStart, err error) {
	if _, err = s.findServingReplica(id); err != nil {
		return start, err
	}
	if start.Earliest, err = s.Monitor.WaitForLowerEnd(ctx); err == nil {
		start.Position, err = s.findPosition(ctx, id)
	}
	return start, err
}

// estimateCallDelay returns the wide-area time from the start of a call to its handler, and from a handler to its result.
func (s *Server) estimateCallDelay(node config.NodeID) time.Duration {
	const roundTripCount = 4 // TCP, TLS, the handshake and the call
	cluster := s.Views.GetCluster()
	roundTrips, _, _ := s.Monitor.GetRoundTrips()
	return roundTripCount * roundTrips[cluster.GetSite(s.Self)][cluster.GetSite(node)]
}

// pinListing omits rule X24, by which a client that polls DBSIZE would delay every write.
func (s *Server) pinListing(ctx context.Context, request admin.CutSnapshot) (cut.Snapshot, error) {
	return s.pinLocalSnapshot(ctx, request, false)
}

// releaseListingCut leaves the snapshot of an unreachable node to its lease.
func (s *Server) releaseListingCut(pinned *listingCut) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*s.Calls.GetDialTimeout())
	defer cancel()
	nodes := slices.Compact(slices.Sorted(maps.Values(pinned.nodes)))
	rpc.CallNodes[struct{}](ctx, s.Calls, nodes, methodUpdateCutLease, admin.CutLease{ID: pinned.id, IsReleased: true})
}

// readListing returns the reply to operation in RESP.
func (s *Server) readListing(ctx context.Context, pinned *listingCut, operation command.Operation) []byte {
	parts, _, err := command.SplitRead(operation, pinned.Slots)
	if err != nil {
		return resp.AppendError(nil, "ERR "+err.Error())
	}
	return command.ApplyExpiryBounds(func(tombstone order.Milliseconds) ([]byte, command.ExpiryBounds) {
		return s.readListingParts(ctx, pinned, parts, tombstone, operation.Deadline)
	})
}

func (s *Server) readListingParts(
	ctx context.Context, pinned *listingCut, parts []command.Operation, tombstone order.Milliseconds, deadline time.Time,
) (reply []byte, bounds command.ExpiryBounds) {
	replies := make([][]byte, len(parts))
	var calls sync.WaitGroup
	for index, part := range parts {
		calls.Go(func() {
			name := admin.CutSnapshot{ID: pinned.id, Partition: part.Partition, Position: pinned.Positions[part.Partition]}
			request := pinnedListing{name, part.Payload, time.Until(deadline), pinned.expiryTime, tombstone}
			var err error
			if replies[index], err = rpc.CallNode[[]byte](ctx, s.Calls, pinned.nodes[part.Partition], methodListPinnedKeys, request); err != nil {
				replies[index] = operation.ReplyNoQuorum.Data
			}
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				replies[index] = operation.ReplyOverloaded.Data
			}
		})
	}
	calls.Wait()
	for index := range replies {
		var partBounds command.ExpiryBounds
		replies[index], partBounds = command.CutExpiryBounds(replies[index])
		bounds.MergeBounds(partBounds)
	}
	return router.MergeListings(replies), bounds
}

func (s *Server) listPinnedKeys(ctx context.Context, request pinnedListing) (reply []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	local := s.Views.GetPartitions()[request.Snapshot.Partition]
	if local == nil {
		return nil, admin.ErrCutLost
	}
	err = local.UsePin(partition.PinID(request.Snapshot.ID), request.Snapshot.Position, func(pin *partition.Pin) error {
		reply = local.ListPinnedKeys(ctx, pin, request.ExpiryTime, request.Tombstone, request.Payload).Data
		return nil
	})
	return reply, err
}
