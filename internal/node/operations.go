package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

// This file implements the operations of admin.Node that change a setting.

const methodSetPolicy rpc.Method = "set-policy"

type policyArguments struct {
	Partition placement.PartitionID `json:"partition"`
	Policy    string                `json:"policy"`
}

// SetScheme switches every partition to the named policy.
func (n *node) SetScheme(ctx context.Context, name string) error {
	if err := synthesis.ValidateName(name); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	setPolicy := func(id placement.PartitionID) error {
		_, err := rpc.CallPartition[struct{}](ctx, n.calls, id, methodSetPolicy, policyArguments{id, name})
		if err != nil && n.agreement.IsPartitionDeleted(ctx, id) {
			return nil
		}
		return err
	}
	ids := n.views.GetPlacement().GetPartitionIDs()
	if err := rpc.RunForPartitions(ids, setPolicy); err != nil {
		return err
	}
	// A partition that is being added may have copied the earlier policy. One that is added later copies this one.
	addedIDs := slices.DeleteFunc(n.views.GetMembership().GetPartitionIDs(membership.StateBootstrap, membership.StateActive), func(id placement.PartitionID) bool {
		return slices.Contains(ids, id)
	})
	if err := rpc.RunForPartitions(addedIDs, setPolicy); err != nil {
		return fmt.Errorf("only the partitions %v run %s; repeat this command once 'onetrip reconfigure' has added the partitions %v: %w", ids, name, addedIDs, err)
	}
	return nil
}

func (n *node) serveSetPolicy(ctx context.Context, arguments policyArguments) (struct{}, error) {
	local, err := n.views.FindLocalPartition(arguments.Partition)
	if err != nil {
		return struct{}{}, err
	}
	if err = local.SetPolicy(ctx, arguments.Policy); errors.Is(err, partition.ErrSuperseded) {
		err = fmt.Errorf("%w: %w", admin.ErrInvalid, err) // No other replica repeats the request.
	}
	return struct{}{}, err
}

// ReloadFaults reads the fault file again.
func (n *node) ReloadFaults() error {
	if n.injector == nil {
		return fmt.Errorf("%w: fault injection is off in the configuration", admin.ErrInvalid)
	}
	return n.injector.Reload()
}
