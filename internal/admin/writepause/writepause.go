// Package writepause is the node's side of 'onetrip writes pause' and 'onetrip writes resume'.
package writepause

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const methodRaisePausePhase rpc.Method = "raise-pause-phase"

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Views      *view.Holder
	Calls      *rpc.Endpoint
	SlotOwners *slotowner.Reader
}

// Service pauses and resumes the writes of clients.
type Service struct{ Dependencies }

// New returns the Service of a node, and registers its call method.
func New(dependencies Dependencies) *Service {
	slotowner.AddMethod(dependencies.Calls, methodRaisePausePhase, raisePausePhase)
	return &Service{dependencies}
}

// ListRoutes returns the admin routes of this package.
func (s *Service) ListRoutes() []admin.Route {
	return []admin.Route{admin.NewJSONRoute("POST "+admin.WritePausePath, admin.AccessAdmin, s.setPaused)}
}

// setPaused returns once every partition has settled an epoch with that state. A partition that is added later takes the
// phase of the first one, and is in the membership before it does so.
func (s *Service) setPaused(ctx context.Context, request admin.WritePause) (none struct{}, _ error) {
	if s.Views.ClusterVersion.Get() < formats.Cluster3 {
		return none, fmt.Errorf("%w: a pause of writes needs cluster version 3; run onetrip upgrade finalize", admin.ErrInvalid)
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.CallTimeout)
	defer cancel()
	owners, err := s.SlotOwners.GetSlotOwners(ctx)
	if err != nil {
		return none, err
	}
	var phase slotmap.PausePhase
	for ownership := range maps.Values(owners) {
		phase = max(phase, ownership.PausePhase)
	}
	if phase.IsPaused() != request.IsPaused {
		phase++
	}
	for settled := []placement.PartitionID(nil); ; {
		var ids []placement.PartitionID
		current := s.Views.GetMembership()
		for id := range current.NextPartition {
			if !current.IsRetired(id) && !slices.Contains(settled, id) {
				ids = append(ids, id)
			}
		}
		if len(ids) == 0 {
			return none, nil
		}
		if err := rpc.RunForPartitions(ids, func(id placement.PartitionID) error {
			_, err := slotowner.CallMethod[struct{}](ctx, s.Calls, methodRaisePausePhase, slotowner.Arguments{Partition: id, PausePhase: phase})
			return err
		}); err != nil {
			return none, err
		}
		settled = append(settled, ids...)
	}
}

var errSuperseded = errors.New("another command has paused or resumed the writes meanwhile")

func raisePausePhase(ctx context.Context, local *partition.Partition, arguments slotowner.Arguments) (struct{}, error) {
	return struct{}{}, slotowner.SettleOwnership(ctx, local, func(o *slotmap.Ownership) (isChanged bool, _ error) {
		if o.PausePhase > arguments.PausePhase {
			return false, fmt.Errorf("%w: %w", admin.ErrInvalid, errSuperseded)
		}
		isChanged, o.PausePhase = o.PausePhase < arguments.PausePhase, arguments.PausePhase
		return isChanged, nil
	})
}
