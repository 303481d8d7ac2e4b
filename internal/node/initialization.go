package node

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// This file founds partitions.

const methodFound method = "found"

// Initialize founds each partition that does not exist yet, at the first site.
func (n *node) Initialize(ctx context.Context) error {
	if err := n.foundMembership(ctx); err != nil {
		return err
	}
	var hasFoundedAny atomic.Bool
	table := slotmap.DivideEvenly(n.getPlacement().GetPartitionIDs())
	err := n.forEachPartition(func(id placement.PartitionID) error {
		isNew, err := n.foundPartition(ctx, id, table)
		if isNew {
			hasFoundedAny.Store(true)
		}
		return err
	})
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	case !hasFoundedAny.Load():
		return admin.ErrInitialized
	}
	return nil
}

// foundPartition creates a partition at the first site, and reports false if it exists already. table is the
// division of the slots in a new cluster, and nil for a partition that is added later and owns none.
func (n *node) foundPartition(ctx context.Context, id placement.PartitionID, table slotmap.Table) (isNew bool, err error) {
	target, err := n.findReplicaNode(id, 0)
	if err != nil {
		return false, err
	}
	if isNew, err = callNode[bool](ctx, n, target, methodFound, slotArguments{Partition: id, Slots: table}); err != nil {
		err = fmt.Errorf("partition %d at %s: %w", id, n.getCluster().Nodes[target].Name, err)
	}
	return isNew, err
}

func serveFound(ctx context.Context, local *partition.Partition, arguments slotArguments) (isNew bool, err error) {
	if err = local.Found(ctx, arguments.Slots); errors.Is(err, replica.ErrFounded) {
		return false, nil
	}
	return err == nil, err
}
