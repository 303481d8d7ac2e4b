package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/placement"
)

// FindSurvivors implements admin.DataServer.
func (s *dataServer) FindSurvivors(ctx context.Context, _ struct{}) ([]admin.Survivor, error) {
	if s.node.getMembership().Version == 0 { // The file's placement may omit replicas that have moved.
		return nil, fmt.Errorf("%w: the node has not learned the cluster's membership", admin.ErrUnavailable)
	}
	ids := s.node.getPlacement().GetPartitionIDs()
	survivors := make([]admin.Survivor, len(ids))
	var mutex sync.Mutex
	err := runForPartitions(ids, func(index int, id placement.PartitionID) error {
		best := &survivors[index]
		best.Partition = id
		s.node.forEachReplicaNode(id, func(_ knowledge.Site, target config.NodeID) {
			summary, err := callNode[snapshotSummary](ctx, s.node, target, methodInspectSnapshot, snapshotQuery{Partition: id, IsSalvage: true})
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil && best.Position.IsBefore(summary.Position) {
				best.Node, best.Position, best.KeyCount, best.Slots = s.node.getCluster().Nodes[target].Name, summary.Position, summary.KeyCount, summary.Slots
			}
		})
		return ctx.Err()
	})
	return survivors, err
}
