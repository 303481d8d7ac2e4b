// Package dataserver is the node's side of backup, salvage, restore, export and import.
package dataserver

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/bootstrap"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/migrator"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition/replicaset"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/changestore"
)

// slotMoveTimeout bounds the wait for a slot that no partition reports as its own.
const slotMoveTimeout = 10 * time.Second

// Dependencies are the parts of a node that the Server uses.
type Dependencies struct {
	Self        config.NodeID
	Logger      *slog.Logger
	Monitor     *clock.Monitor
	Router      *router.Router
	ScanLimiter *rate.Limiter
	Views       *view.Holder
	Calls       *rpc.Endpoint
	Replicas    *replicaset.Set
	// Changes is nil without change_retention.
	Changes      *changestore.Store
	SlotOwners   *slotowner.Reader
	Bootstrapper *bootstrap.Service
	// RequestOpening makes a node open the data of an earlier release without a majority.
	RequestOpening func()
}

// Server implements admin.DataServer.
type Server struct {
	Dependencies
	// writePacers maps each placement.PartitionID to the *writePacer of this node's row writes to it.
	writePacers sync.Map
	listings    listingQueue
	// barrierRelays has the nodes that the last barrier could reach only through others.
	barrierRelays atomic.Pointer[relayTable]
}

// New returns the Server of a node, and registers its call methods.
func New(dependencies Dependencies) *Server {
	s := &Server{Dependencies: dependencies}
	s.registerMethods()
	return s
}

func (s *Server) registerMethods() {
	rpc.AddMethod(s.Calls, methodInspectSnapshot, s.inspectSnapshot)
	rpc.AddMethod(s.Calls, methodInspectSurvivor, s.inspectSurvivor)
	rpc.AddMethod(s.Calls, methodPinSurvivor, s.pinSurvivor)
	rpc.AddMethod(s.Calls, methodFindSplits, s.findSplits)
	rpc.AddMethod(s.Calls, methodFindPosition, s.findPosition)
	rpc.AddMethod(s.Calls, methodPinSnapshot, s.pinSnapshot)
	rpc.AddMethod(s.Calls, methodPinBarrier, s.pinBarrierSnapshot)
	rpc.AddMethod(s.Calls, methodPassBarrier, s.passLocalBarrier)
	rpc.AddMethod(s.Calls, methodWaitForFrontier, s.waitForFrontier)
	rpc.AddMethod(s.Calls, methodReadInterval, s.readInterval)
	addRelayMethod[barrierCall, barrierResult](s.Calls, methodRelayBarrier, methodPassBarrier)
	rpc.AddMethod(s.Calls, methodStartListing, s.startListing)
	rpc.AddMethod(s.Calls, methodPinListing, s.pinListing)
	rpc.AddMethod(s.Calls, methodListPinnedKeys, s.listPinnedKeys)
	rpc.AddMethod(s.Calls, methodUpdateCutLease, s.applyCutLease)
	rpc.AddMethod(s.Calls, methodReadUnixTime, s.readUnixTime)
	rpc.AddMethod(s.Calls, methodListConnectedReplicas, s.listConnectedReplicas)
	addRelayMethod[admin.CutSnapshot, cut.Snapshot](s.Calls, methodRelayPin, methodPinSnapshot)
	addRelayMethod[admin.CutLease, leaseResult](s.Calls, methodRelayCutLease, methodUpdateCutLease)
	rpc.AddStreamMethod(s.Calls, methodReadRows, s.sendRows)
	rpc.AddStreamMethod(s.Calls, methodReadChanges, s.sendChanges)
	rpc.AddStreamMethod(s.Calls, methodReadFeed, s.sendFeed)
	rpc.AddMethod(s.Calls, methodProbeFeed, s.probeFeed)
	rpc.AddStreamMethod(s.Calls, methodWriteRows, s.receiveChunk)
	slotowner.AddMethod(s.Calls, methodRaiseRestorePhase, serveRaiseRestorePhase)
}

// GetTarget implements admin.DataServer.
func (s *Server) GetTarget(context.Context, struct{}) (admin.DataTarget, error) {
	current, cluster := s.Views.GetPlacement(), s.Views.GetCluster()
	now := s.Monitor.ReadInterval()
	target := admin.DataTarget{
		Version: admin.DataAPIVersion, Name: cluster.Name, Bootstrap: s.Views.FormatBootstrap(), ClusterVersion: s.Views.GetClusterVersion(s.Views.GetMembership()),
		IsClockRunning: now.Latest != 0, UnixOffset: now.UnixOffset, PartitionCount: len(current.GetPartitionIDs()),
	}
	target.Time, target.Uncertainty = time.Unix(0, int64(cmp.Or(now.Earliest, s.Monitor.Now()).Add(now.UnixOffset))), max(now.Latest.Sub(now.Earliest), 0)
	for index := 0; len(target.AdminAddresses) < len(current.GetNodes()); index++ {
		for _, site := range s.Views.ListSites() {
			if members := current.GetSiteNodes(site); index < len(members) {
				target.AdminAddresses = append(target.AdminAddresses, cluster.Nodes[members[index]].AdminAddress)
			}
		}
	}
	return target, nil
}

// findSlotOwner returns the partition that owns slot as far as this node knows.
func (s *Server) findSlotOwner(slot uint16) placement.PartitionID {
	return s.Router.GetSlotTable().FindRun(slot).Owner
}

// trySlotOwner calls attempt with the owner of slot. While that fails because the slot is moving or the hint
// is outdated, it reads the owners and repeats the call, for up to slotMoveTimeout.
func trySlotOwner[Result any](ctx context.Context, s *Server, slot uint16, attempt func(placement.PartitionID) (Result, error)) (Result, error) {
	for deadline := time.Now().Add(slotMoveTimeout); ; {
		id := s.findSlotOwner(slot)
		result, err := attempt(id)
		isMoving := errors.Is(err, rpc.ErrSlotMoving) || err != nil && !s.Views.GetPlacement().HasPartition(id)
		if !isMoving || time.Now().After(deadline) || timer.SleepFor(ctx, migrator.RetryDelay) != nil {
			return result, err
		}
		owners, _ := s.SlotOwners.GetSlotOwners(ctx) // After a failure, hints still arrive from other nodes.
		s.Router.LearnSlots(owners.MergeTables())
	}
}
