package node

import (
	"context"
	"fmt"
	"net/http"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/migration"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file registers the calls that concern a partition's slots.

// slotArguments are those of every call that concerns one partition's slots.
type slotArguments struct {
	Partition placement.PartitionID `json:"partition"`
	Slots     slotmap.Table         `json:"slots,omitempty"`
	// Revision and BatchSize belong to methodPlanDepartures, and IsImport to methodClearSlots.
	Revision  uint64 `json:"revision,omitempty"`
	BatchSize uint16 `json:"batch_size,omitempty"`
	IsImport  bool   `json:"is_import,omitempty"`
	// Summary belongs to methodClearSlots. It describes the final rows of fenced slots.
	Summary *migration.Summary `json:"summary,omitempty"`
	// RestorePhase belongs to methodRaiseRestorePhase.
	RestorePhase slotmap.RestorePhase `json:"restore_phase,omitempty"`
}

// setUpSlots registers the routes, call methods and tasks that concern slots.
func (n *node) setUpSlots() {
	addSlotMethod(n, methodReadOwnership, serveReadOwnership)
	addSlotMethod(n, methodPlanDepartures, servePlanDepartures)
	addSlotMethod(n, methodClose, serveClose)
	addSlotMethod(n, methodClearSlots, n.clearSlots)
	addSlotMethod(n, methodAdoptSlots, serveAdoptSlots)
	addSlotMethod(n, methodRaiseRestorePhase, serveRaiseRestorePhase)
	rpc.AddMethod(n.calls, methodExchangeHints, n.mergeHints)
	n.addRoutes(
		admin.NewJSONRoute(http.MethodGet+" "+admin.SlotsPath, admin.AccessReadOnly, n.describeSlots),
		admin.NewJSONRoute(http.MethodPost+" "+admin.RebalancePath, admin.AccessAdmin, n.startRebalancing))
	n.addTask(n.serveShardAddress)
}

// addSlotMethod registers a method that runs at this node's replica of a partition.
func addSlotMethod[Result any](n *node, name rpc.Method, serve func(context.Context, *partition.Partition, slotArguments) (Result, error)) {
	rpc.AddMethod(n.calls, name, func(ctx context.Context, arguments slotArguments) (result Result, err error) {
		if !arguments.Slots.IsValid() {
			return result, fmt.Errorf("%w: malformed slot table", admin.ErrInvalid)
		}
		local, err := n.views.FindLocalPartition(arguments.Partition)
		if err != nil {
			return result, err
		}
		return serve(ctx, local, arguments)
	})
}

// callSlotMethod is rpc.CallPartition for a method of addSlotMethod.
func callSlotMethod[Result any](ctx context.Context, n *node, name rpc.Method, arguments slotArguments) (Result, error) {
	return rpc.CallPartition[Result](ctx, n.calls, arguments.Partition, name, arguments)
}
