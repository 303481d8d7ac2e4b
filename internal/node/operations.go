package node

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/synthesis"
)

// This file implements the operations of admin.Node that change the cluster.

const methodSetPolicy method = "set-policy"

type policyArguments struct {
	Partition placement.PartitionID `json:"partition"`
	Policy    string                `json:"policy"`
}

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

// SetScheme switches every partition to the named policy.
func (n *node) SetScheme(ctx context.Context, name string) error {
	if err := synthesis.ValidateName(name); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return n.forEachPartition(func(id placement.PartitionID) error {
		_, err := callPartition[struct{}](ctx, n, id, methodSetPolicy, policyArguments{id, name})
		return err
	})
}

func (n *node) serveSetPolicy(ctx context.Context, arguments policyArguments) (struct{}, error) {
	local, err := n.findLocalPartition(arguments.Partition)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, local.SetPolicy(ctx, arguments.Policy)
}

// ReloadFaults reads the fault file again.
func (n *node) ReloadFaults() error {
	if n.injector == nil {
		return fmt.Errorf("%w: fault injection is off in the configuration", admin.ErrInvalid)
	}
	return n.injector.Reload()
}
