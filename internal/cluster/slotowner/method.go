package slotowner

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/migration"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file registers the calls that concern a partition's slots.

// Arguments are those of every call that concerns one partition's slots.
type Arguments struct {
	Partition placement.PartitionID `json:"partition"`
	Slots     slotmap.Table         `json:"slots,omitempty"`
	// Membership, Revision and BatchSize belong to the method plan-departures, and IsImport to clear-slots.
	Membership membership.Version `json:"membership,omitempty"`
	Revision   uint64             `json:"revision,omitempty"`
	BatchSize  uint16             `json:"batch_size,omitempty"`
	IsImport   bool               `json:"is_import,omitempty"`
	// Summary belongs to clear-slots. It describes the final rows of fenced slots.
	Summary *migration.Summary `json:"summary,omitempty"`
	// Partner belongs to check-independence.
	Partner placement.PartitionID `json:"partner,omitempty"`
	// RestorePhase belongs to raise-restore-phase.
	RestorePhase slotmap.RestorePhase `json:"restore_phase,omitempty"`
	// PausePhase belongs to raise-pause-phase.
	PausePhase slotmap.PausePhase `json:"pause_phase,omitempty"`
}

// AddMethod registers a method that runs at this node's replica of a partition.
func AddMethod[Result any](calls *rpc.Endpoint, name rpc.Method, serve func(context.Context, *partition.Partition, Arguments) (Result, error)) {
	rpc.AddMethod(calls, name, func(ctx context.Context, arguments Arguments) (result Result, err error) {
		if !arguments.Slots.IsValid() {
			return result, fmt.Errorf("%w: malformed slot table", admin.ErrInvalid)
		}
		local, err := calls.Views.FindLocalPartition(arguments.Partition)
		if err != nil {
			return result, err
		}
		return serve(ctx, local, arguments)
	})
}

// CallMethod is rpc.CallPartition for a method of AddMethod.
func CallMethod[Result any](ctx context.Context, calls *rpc.Endpoint, name rpc.Method, arguments Arguments) (Result, error) {
	return rpc.CallPartition[Result](ctx, calls, arguments.Partition, name, arguments)
}
