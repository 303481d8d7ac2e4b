package dataserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/execution/transaction"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// This file creates and reads the consistent cuts of backups and exports. See journal/design/backup-cut.md.

const (
	methodFindPosition   rpc.Method = "find-position"
	methodPinSnapshot    rpc.Method = "pin-snapshot"
	methodPinBarrier     rpc.Method = "pin-barrier-snapshot"
	methodUpdateCutLease rpc.Method = "update-cut-lease"
)

// CreateCut implements admin.DataServer. It replaces a cut for which a replica has released replies early by one at a barrier.
// Cluster version 2 repeats it only once, because that happens to every cut while a partition executes late.
func (s *Server) CreateCut(ctx context.Context, _ struct{}) (admin.PinnedCut, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	first, hasHoldTimedOut, err := s.pinConsistentCut(ctx)
	if err != nil || len(first.Positions) == 1 || !hasHoldTimedOut() {
		return first, err
	}
	s.Logger.Info("choosing another cut for a backup or an export", "cause", "a replica released its replies before every partition had its snapshot")
	if s.Views.ClusterVersion.Get() >= formats.Cluster3 {
		go s.broadcastLease(ctx, admin.CutLease{ID: first.ID, IsReleased: true})
		return s.pinBarrierCut(ctx)
	}
	second, _, err := s.pinConsistentCut(ctx)
	if err != nil {
		s.Logger.Warn("keeping a cut that may order unrelated writes by their partitions' clocks", "error", err)
		return first, nil
	}
	go s.broadcastLease(ctx, admin.CutLease{ID: first.ID, IsReleased: true})
	return second, nil
}

// pinConsistentCut also returns the result of releaseReplies for its cut.
func (s *Server) pinConsistentCut(ctx context.Context) (_ admin.PinnedCut, hasHoldTimedOut func() bool, _ error) {
	var relays relayTable
	var partners []cut.Partners
	for {
		id := admin.CutID(rand.Uint64())
		created, neededRelays, err := s.pinCut(ctx, id, &partners, relays)
		if err == nil && len(relays) == 0 && len(neededRelays) > 0 { // Further repetitions would starve a backup during packet loss.
			err = errRelayNeeded
		}
		if hasHoldTimedOut = s.releaseReplies(ctx, relays, admin.CutLease{ID: id, IsReleased: err != nil}); err == nil {
			return created, hasHoldTimedOut, nil
		}
		if !errors.Is(err, cut.ErrInconsistent) && !errors.Is(err, errRelayNeeded) {
			return admin.PinnedCut{}, nil, err
		}
		relays = neededRelays
		s.Logger.Info("choosing another cut for a backup or an export", "cause", err)
	}
}

// mapPartitions runs query concurrently for each of ids.
func mapPartitions[Result any](ids []placement.PartitionID, query func(placement.PartitionID) (Result, error)) (map[placement.PartitionID]Result, error) {
	var mutex sync.Mutex
	results := map[placement.PartitionID]Result{}
	return results, rpc.RunForPartitions(ids, func(id placement.PartitionID) error {
		result, err := query(id)
		mutex.Lock()
		defer mutex.Unlock()
		results[id] = result
		return err
	})
}

// pinCut sends its requests through relays, and also returns the relays that were needed at that time. It aligns the positions
// of partners, and appends the partitions whose transactions its snapshots split.
func (s *Server) pinCut(ctx context.Context, cutID admin.CutID, partners *[]cut.Partners, relays relayTable) (pinned admin.PinnedCut, _ relayTable, _ error) {
	isRetired, ids := s.Views.GetMembership().IsRetired, s.Views.GetPlacement().GetPartitionIDs()
	lead := s.Calls.GetDialTimeout()
	if len(relays) > 0 {
		lead *= 2
	}
	positions, err := s.chooseFuturePositions(ctx, ids, lead)
	if err != nil {
		return pinned, nil, err
	}
	neededRelays := make(chan relayTable, 1)
	go func() { neededRelays <- s.findRelays(ctx, ids) }()
	pinned, err = s.pinPositions(cut.AlignPartners(positions, *partners), lead, isRetired, partners, func(request admin.CutSnapshot) (cut.Snapshot, error) {
		request.ID = cutID
		return s.pinAtReplicas(ctx, relays, methodPinSnapshot, request)
	})
	if pinned.ID = cutID; err != nil && !errors.Is(err, cut.ErrInconsistent) {
		return pinned, nil, err
	}
	return pinned, <-neededRelays, err
}

// pinPositions returns the cut, without its ID, of the snapshots that pin creates. The partitions reach positions after lead.
func (s *Server) pinPositions(positions cut.Positions, lead time.Duration, isRetired func(placement.PartitionID) bool, partners *[]cut.Partners,
	pin func(admin.CutSnapshot) (cut.Snapshot, error),
) (pinned admin.PinnedCut, _ error) {
	now := s.Monitor.ReadInterval()
	snapshots, err := mapPartitions(slices.Sorted(maps.Keys(positions)), func(id placement.PartitionID) (cut.Snapshot, error) {
		return pin(admin.CutSnapshot{Partition: id, Position: positions[id]})
	})
	if err != nil {
		return pinned, err
	}
	*partners = append(*partners, cut.ListSplitPartners(snapshots)...)
	if pinned.Cut, err = cut.CheckSnapshots(snapshots, isRetired); now.Earliest != 0 {
		pinned.Time = time.Unix(0, int64(now.Earliest.Add(now.UnixOffset+lead))).UTC()
	}
	for _, snapshot := range snapshots {
		pinned.KeyCount += snapshot.KeyCount
	}
	return pinned, err
}

// chooseFuturePositions is choosePositions at any replicas.
func (s *Server) chooseFuturePositions(ctx context.Context, ids []placement.PartitionID, lead time.Duration) (cut.Positions, error) {
	return choosePositions(ids, lead, func(id placement.PartitionID) (order.Position, error) {
		return rpc.CallPartition[order.Position](ctx, s.Calls, id, methodFindPosition, id)
	})
}

// choosePositions returns positions above every acknowledged write, which the partitions' clocks reach after about lead.
// callReplica returns the result of findPosition at a replica of a partition.
func choosePositions(ids []placement.PartitionID, lead time.Duration, callReplica func(placement.PartitionID) (order.Position, error)) (cut.Positions, error) {
	type sample struct {
		order.Position
		receiveTime time.Time
	}
	samples, err := mapPartitions(ids, func(id placement.PartitionID) (sample, error) {
		position, err := callReplica(id)
		return sample{position, time.Now()}, err
	})
	positions := cut.Positions{}
	for id, sampled := range samples {
		positions[id] = order.Position{Epoch: sampled.Epoch, Timestamp: sampled.Timestamp.Add(time.Since(sampled.receiveTime) + lead)}
	}
	return positions, err
}

func (s *Server) findPosition(ctx context.Context, id placement.PartitionID) (order.Position, error) {
	local, err := s.findServingReplica(id)
	if err != nil {
		return order.Position{}, err
	}
	return local.FindCurrentPosition(ctx)
}

// pinAtReplicas sends request to every replica, so that the cut survives the loss of any, and returns the first snapshot.
// The other calls continue until the deadline of ctx.
func (s *Server) pinAtReplicas(ctx context.Context, relays relayTable, method rpc.Method, request admin.CutSnapshot) (cut.Snapshot, error) {
	targets := s.Views.ListReplicaNodes(request.Partition)
	routes := relays.listRoutes(targets)
	for _, target := range targets {
		routes = append(routes, route{target, target})
	}
	deadline, _ := ctx.Deadline()
	outcomes := make(chan rpc.Outcome[cut.Snapshot], len(routes))
	for _, selected := range routes {
		go func() {
			ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline)
			defer cancel()
			snapshot, err := callOverRoute[cut.Snapshot](ctx, s, selected, methodRelayPin, method, request)
			outcomes <- rpc.Outcome[cut.Snapshot]{Result: snapshot, Err: err}
		}()
	}
	failure := fmt.Errorf("%w: no replica of partition %d has a snapshot at %v", admin.ErrUnavailable, request.Partition, request.Position)
	for range routes {
		outcome := <-outcomes
		if outcome.Err == nil {
			return outcome.Result, nil
		}
		if cause := outcome.Err.Error(); !strings.Contains(failure.Error(), cause) {
			failure = fmt.Errorf("%w; %s", failure, cause) // A wrapped admin.ErrCutLost would end the client's retries.
		}
	}
	return cut.Snapshot{}, failure
}

func (s *Server) pinSnapshot(ctx context.Context, request admin.CutSnapshot) (cut.Snapshot, error) {
	return s.pinLocalSnapshot(ctx, request, true)
}

func (s *Server) pinBarrierSnapshot(ctx context.Context, request admin.CutSnapshot) (cut.Snapshot, error) {
	return s.pinLocalSnapshot(ctx, request, false)
}

func (s *Server) pinLocalSnapshot(ctx context.Context, request admin.CutSnapshot, shouldHoldReplies bool) (snapshot cut.Snapshot, err error) {
	local := s.Views.GetPartitions()[request.Partition]
	if local == nil || local.GetStatus().IsHalted {
		return snapshot, view.ErrNotServing
	}
	if shouldHoldReplies {
		if err := local.HoldReplies(ctx, partition.PinID(request.ID), request.Position); err != nil {
			return snapshot, err
		}
	}
	if request.Position, err = local.PinSnapshot(ctx, partition.PinID(request.ID), request.Position, admin.CutLeaseDuration); err != nil {
		return snapshot, err
	}
	err = s.usePin(request, func(pin *partition.Pin) (err error) {
		snapshot = cut.Snapshot{Position: request.Position, KeyCount: pin.GetKeyCount(), SlotTable: pin.Ownership.Table, CompleteSlots: command.SelectCompleteSlots(pin, pin.Ownership)}
		snapshot.RequiredPositions, err = transaction.FindRequiredPositions(pin.ScanExchangeRows)
		return err
	})
	return snapshot, err
}

// usePin returns admin.ErrCutLost unless the local replica has the snapshot, with the result of every proposal at or below its position.
func (s *Server) usePin(name admin.CutSnapshot, use func(*partition.Pin) error) error {
	local := s.Views.GetPartitions()[name.Partition]
	if local == nil || local.GetStatus().IsHalted {
		return admin.ErrCutLost
	}
	err := local.UsePin(partition.PinID(name.ID), name.Position, func(pin *partition.Pin) error {
		if pin.Ownership == nil { // The pin is that of a salvage.
			return admin.ErrCutLost
		}
		if transaction.HasSuspendedProposals(pin.ScanExchangeRows) { // Rule X14.
			return fmt.Errorf("%w: transactions at or below %v were waiting for another partition", admin.ErrCutLost, name.Position)
		}
		return use(pin)
	})
	if errors.Is(err, partition.ErrNoPin) {
		return admin.ErrCutLost
	}
	return err
}

// usePinnedSnapshot is useCurrentSnapshot for a read of a cut.
func (s *Server) usePinnedSnapshot(name admin.CutSnapshot, use func(*statemachine.Snapshot, slotmap.Table) error) error {
	return s.usePin(name, func(pin *partition.Pin) error {
		return use(pin.Snapshot, command.SelectCompleteSlots(pin, pin.Ownership))
	})
}

// openPinnedRows calls open for each replica of a partition until it succeeds. The cut is lost if a majority lacks the snapshot, and the others fail too.
func (s *Server) openPinnedRows(id placement.PartitionID, open func(placement.PartitionID, config.NodeID) (io.Reader, error)) (io.Reader, error) {
	lostCount := 0
	stream, err := rpc.TryReplicas(s.Calls, id, func(target config.NodeID) (io.Reader, error) {
		stream, err := open(id, target)
		if errors.Is(err, admin.ErrCutLost) {
			lostCount, err = lostCount+1, partition.ErrNoPin
		}
		return stream, err
	})
	if err != nil && (2*lostCount > len(s.Views.ListSites()) || s.Views.GetMembership().IsRetired(id)) {
		return nil, fmt.Errorf("%w in partition %d", admin.ErrCutLost, id)
	}
	return stream, err
}

// UpdateCutLease implements admin.DataServer.
func (s *Server) UpdateCutLease(ctx context.Context, lease admin.CutLease) (struct{}, error) {
	if lease.IsReleased {
		go s.broadcastLease(ctx, lease)
	} else if !s.broadcastLease(ctx, lease) && !lease.IsForSalvage {
		return struct{}{}, fmt.Errorf("%w: the node does not reach a majority of the nodes, or of each partition's replicas", admin.ErrUnavailable)
	}
	return struct{}{}, nil
}

// broadcastLease outlives ctx. A node that misses the call keeps its previous lease.
// hasMajority means that most replicas of each partition have the lease, or most nodes, as during the outage of one partition.
func (s *Server) broadcastLease(ctx context.Context, lease admin.CutLease) (hasMajority bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*s.Calls.GetDialTimeout())
	defer cancel()
	layout := s.Views.GetPlacement()
	nodes, hasConfirmed := layout.GetNodes(), map[config.NodeID]bool{}
	for index, outcome := range rpc.CallNodes[struct{}](ctx, s.Calls, nodes, methodUpdateCutLease, lease) {
		hasConfirmed[nodes[index]] = outcome.Err == nil
	}
	lacksMajority := func(group []config.NodeID) bool {
		confirmed := slices.DeleteFunc(slices.Clone(group), func(node config.NodeID) bool { return !hasConfirmed[node] })
		return 2*len(confirmed) <= len(group)
	}
	return !lacksMajority(nodes) || !slices.ContainsFunc(layout.GetPartitionIDs(), func(id placement.PartitionID) bool {
		return lacksMajority(layout.GetReplicaNodes(id))
	})
}

// leaseResult is the result of methodUpdateCutLease.
type leaseResult struct {
	// HasHoldTimedOut means that a replica of the node has released the replies of the lease's cut at their timeout.
	HasHoldTimedOut bool `json:"has_hold_timed_out,omitempty"`
}

func (s *Server) applyCutLease(_ context.Context, lease admin.CutLease) (result leaseResult, _ error) {
	duration := admin.CutLeaseDuration
	if lease.IsReleased {
		duration = 0
	}
	for _, local := range s.Views.GetPartitions() {
		if lease.IsForChanges {
			local.GetChangeHistory().SetLease(uint64(lease.ID), duration, s.getHistoryOptions(local))
		} else {
			local.SetPinLease(partition.PinID(lease.ID), duration)
			local.ReleaseReplies(partition.PinID(lease.ID))
			result.HasHoldTimedOut = result.HasHoldTimedOut || local.HasHoldTimedOut(partition.PinID(lease.ID))
		}
	}
	return result, nil
}
