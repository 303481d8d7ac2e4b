package replicaset

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file keeps a node running without a replica whose store lacks a page that a committed write needs. That store may be
// the only copy of the other keys, so it stays, with a stopped log, until a majority serves without it.

const redundancyPollInterval = 5 * time.Second

// isMalformedStoreKept reports whether v places a replica on this node that does not run because of its store.
func (s *Set) isMalformedStoreKept(v *view.View, id placement.PartitionID) bool {
	return s.malformedStores[id] != nil && slices.Contains(v.Placement.GetPartitions(s.Self), id)
}

// RepairMalformedStores quarantines a malformed store and restarts the node once a majority serves its partition. It runs until ctx ends.
func (s *Set) RepairMalformedStores(ctx context.Context) {
	for timer.SleepFor(ctx, redundancyPollInterval) == nil {
		s.viewMutex.Lock()
		ids := slices.Sorted(maps.Keys(s.malformedStores))
		s.viewMutex.Unlock()
		for _, id := range ids {
			if s.Storage.CheckRedundancy([]placement.PartitionID{id}) == nil { // A failing check must not hold viewMutex.
				s.quarantineMalformedStore(id)
			}
		}
	}
}

func (s *Set) quarantineMalformedStore(id placement.PartitionID) {
	s.viewMutex.Lock()
	defer s.viewMutex.Unlock()
	cause := s.malformedStores[id]
	if s.isStopped || cause == nil {
		return
	}
	if err := s.Storage.QuarantineMalformedStore(id, cause); err != nil {
		s.Logger.Warn("cannot quarantine a malformed store", "partition", id, "error", err)
		return
	}
	_ = s.StopOnError(cause) // The restarted node copies the store from its peers.
}
