// Package rebalance decides which slots move, and records that in each source partition, which then moves them by
// itself. It also closes a partition whose slots have all moved.
package rebalance

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/migration"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slothints"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

const methodPlanDepartures rpc.Method = "plan-departures"

// Dependencies are the parts of a node that the Planner uses.
type Dependencies struct {
	Router     *router.Router
	Views      *view.Holder
	Calls      *rpc.Endpoint
	SlotOwners *slotowner.Reader
	SlotHints  *slothints.Service
}

// Planner keeps no state, so any node can continue the work of another.
type Planner struct {
	Dependencies
}

// New returns the Planner of a node, and registers its call methods.
func New(dependencies Dependencies) *Planner {
	p := &Planner{Dependencies: dependencies}
	p.registerMethods()
	return p
}

func (p *Planner) registerMethods() {
	slotowner.AddMethod(p.Calls, methodPlanDepartures, p.servePlanDepartures)
	slotowner.AddMethod(p.Calls, methodClose, serveClose)
	slotowner.AddMethod(p.Calls, methodCheckIndependence, serveCheckIndependence)
}

// ListRoutes returns the admin routes of this package.
func (p *Planner) ListRoutes() []admin.Route {
	return []admin.Route{
		admin.NewJSONRoute(http.MethodGet+" "+admin.SlotsPath, admin.AccessReadOnly, p.describeSlots),
		admin.NewJSONRoute(http.MethodPost+" "+admin.RebalancePath, admin.AccessAdmin, p.startRebalancing),
	}
}

// AdvanceRebalancing plans the slot migrations after which the slots that current pins are in their partitions, and partitions
// own equal shares of the others, unless some are unfinished. It returns the number of slots that have yet to move, and is repeated, at
// any node, until that is zero. Then it sends the result to all members.
func (p *Planner) AdvanceRebalancing(ctx context.Context, current *membership.Membership, partitions []placement.PartitionID) (remaining int, err error) {
	owners, err := p.SlotOwners.GetSlotOwners(ctx)
	if err != nil {
		return 0, err
	}
	if len(partitions) == 0 || len(slices.Compact(slices.Sorted(slices.Values(partitions)))) != len(partitions) {
		return 0, fmt.Errorf("%w: the partitions %v are none, or not distinct", admin.ErrInvalid, partitions)
	}
	for _, id := range partitions {
		if owners[id] == nil || owners[id].IsClosed {
			return 0, fmt.Errorf("%w: partition %d does not exist, or is being retired", admin.ErrInvalid, id)
		} else if current.IsExclusive(id) {
			return 0, fmt.Errorf("%w: partition %d has an exclusive pin, and takes no other slots", admin.ErrInvalid, id)
		}
	}
	if remaining = owners.CountDepartingSlots(); remaining > 0 {
		return remaining, nil
	}
	table := owners.MergeTables()
	departures := slotmap.PlanDepartures(table, partitions, current.GetPinnedSlots())
	for source, slots := range departures {
		if owners[source] == nil {
			return 0, fmt.Errorf("%w: slots are in partition %d, which this node does not know yet", admin.ErrUnavailable, source)
		}
		remaining += slots.CountSlots()
	}
	p.Router.LearnSlots(table)
	if remaining == 0 {
		rpc.MapConcurrently(p.Views.GetPlacement().GetNodes(), rpc.MaxConcurrentNodes, func(member config.NodeID) error { return p.SlotHints.ExchangeHintsWith(ctx, member) })
	}
	return remaining, rpc.RunForPartitions(slices.Sorted(maps.Keys(departures)), func(source placement.PartitionID) error {
		_, err := slotowner.CallMethod[struct{}](ctx, p.Calls, methodPlanDepartures, slotowner.Arguments{
			Partition: source, Slots: departures[source], Membership: current.Version, Revision: owners[source].Revision,
			BatchSize: uint16(max(1, migration.GetLimits(p.Views.ClusterVersion.Get()).FencedSlotCount/len(departures))),
		})
		return err
	})
}

// servePlanDepartures does nothing if the Ownership has changed since the plan was made, or if the pins may have.
func (p *Planner) servePlanDepartures(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (struct{}, error) {
	_, err := local.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) {
		isOwned := func(slot slotmap.Run) bool {
			current := o.Table.FindRun(slot.First)
			return current.Owner == o.Self && current.Version+1 == slot.Version && slot.Owner != o.Self
		}
		isOutdated := arguments.Membership != 0 && arguments.Membership < p.Views.GetMembership().Version // 0.5.0 sends no version.
		if isOutdated || o.Revision != arguments.Revision || len(o.Departing) > 0 {
			return false, nil
		}
		// The plan may include slots that the partition has imported, but not adopted yet.
		o.Departing, o.BatchSize = arguments.Slots.SelectSlots(isOwned), max(1, arguments.BatchSize)
		return len(o.Departing) > 0, nil
	})
	return struct{}{}, err
}

func (p *Planner) startRebalancing(ctx context.Context, request admin.RebalanceRequest) (admin.RebalanceProgress, error) {
	v := p.Views.Load()
	if request.Partitions == nil {
		request.Partitions = slices.DeleteFunc(slices.Clone(v.Placement.GetPartitionIDs()), v.Membership.IsExclusive)
	}
	remaining, err := p.AdvanceRebalancing(ctx, v.Membership, request.Partitions)
	return admin.RebalanceProgress{RemainingSlots: remaining}, err
}

func (p *Planner) describeSlots(ctx context.Context, _ struct{}) (slots admin.Slots, _ error) {
	owners, err := p.SlotOwners.GetSlotOwners(ctx)
	table := owners.MergeTables()
	for _, id := range slices.Sorted(maps.Keys(owners)) {
		slots.Partitions = append(slots.Partitions, admin.PartitionSlots{ID: id, Owned: table.SelectOwner(id), Departing: owners[id].Departing})
	}
	for _, pin := range p.Views.GetMembership().Pins {
		slots.Pins = append(slots.Pins, admin.PinnedSlot{Pin: pin, Slot: pin.GetSlot(), Owner: table.FindRun(pin.GetSlot()).Owner})
	}
	return slots, err
}
