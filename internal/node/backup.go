package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/migrator"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// slotMoveTimeout bounds the wait for a slot that no partition reports as its own.
const slotMoveTimeout = 10 * time.Second

// dataServer implements admin.DataServer: the node's side of backup, restore, export and import.
type dataServer struct {
	node *node
	// scanLimiter paces all scans of this node's replicas together.
	scanLimiter *rate.Limiter
	// writePacers maps each placement.PartitionID to the *writePacer of this node's row writes to it.
	writePacers sync.Map
}

// setUpBackup registers the routes, call methods and tasks of data transfers and digest comparisons.
func (n *node) setUpBackup() {
	server := &dataServer{node: n, scanLimiter: rate.NewLimiter(scanCostPerSecond, scanSliceCost)}
	n.addRoutes(admin.NewDataRoutes(server)...)
	rpc.AddMethod(n.calls, methodInspectSnapshot, server.inspectSnapshot)
	rpc.AddMethod(n.calls, methodInspectSurvivor, server.inspectSurvivor)
	rpc.AddStreamMethod(n.calls, methodReadRows, server.sendRows)
	rpc.AddStreamMethod(n.calls, methodWriteRows, server.receiveChunk)
	slotowner.AddMethod(n.calls, methodRaiseRestorePhase, serveRaiseRestorePhase)
	n.setUpComparison(server.scanLimiter)
	n.addTask(server.checkUnknownRestores)
}

// GetTarget implements admin.DataServer.
func (s *dataServer) GetTarget(context.Context, struct{}) (admin.DataTarget, error) {
	current, cluster := s.node.views.GetPlacement(), s.node.views.GetCluster()
	now := s.node.monitor.ReadInterval()
	target := admin.DataTarget{
		Version: admin.DataAPIVersion, Name: cluster.Name, Bootstrap: s.node.views.FormatBootstrap(),
		IsClockRunning: now.Latest != 0, PartitionCount: len(current.GetPartitionIDs()),
	}
	target.Time, target.Uncertainty = time.Unix(0, int64(cmp.Or(now.Earliest, s.node.monitor.Now()).Add(now.UnixOffset))), max(now.Latest.Sub(now.Earliest), 0)
	for index := 0; len(target.AdminAddresses) < len(current.GetNodes()); index++ {
		for _, site := range s.node.views.ListSites() {
			if members := current.GetSiteNodes(site); index < len(members) {
				target.AdminAddresses = append(target.AdminAddresses, cluster.Nodes[members[index]].AdminAddress)
			}
		}
	}
	return target, nil
}

// findSlotOwner returns the partition that owns slot as far as this node knows.
func (n *node) findSlotOwner(slot uint16) placement.PartitionID {
	return n.router.GetSlotTable().FindRun(slot).Owner
}

// trySlotOwner calls attempt with the owner of slot. While that fails because the slot is moving or the hint
// is outdated, it reads the owners and repeats the call, for up to slotMoveTimeout.
func trySlotOwner[Result any](ctx context.Context, n *node, slot uint16, attempt func(placement.PartitionID) (Result, error)) (Result, error) {
	for deadline := time.Now().Add(slotMoveTimeout); ; {
		id := n.findSlotOwner(slot)
		result, err := attempt(id)
		isMoving := errors.Is(err, rpc.ErrSlotMoving) || err != nil && !n.views.GetPlacement().HasPartition(id)
		if !isMoving || time.Now().After(deadline) || timer.SleepFor(ctx, migrator.RetryDelay) != nil {
			return result, err
		}
		owners, _ := n.slotOwners.GetSlotOwners(ctx) // After a failure, hints still arrive from other nodes.
		n.router.LearnSlots(owners.MergeTables())
	}
}
