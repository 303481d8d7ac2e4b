// Package schemeswitch sets the scheme policy of every partition.
package schemeswitch

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/partition"
)

const methodSetPolicy rpc.Method = "set-policy"

type policyArguments struct {
	Partition placement.PartitionID `json:"partition"`
	Policy    string                `json:"policy"`
}

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Views     *view.Holder
	Calls     *rpc.Endpoint
	Agreement *agreement.Service
}

// Service starts and serves changes of the policy at one node.
type Service struct {
	Dependencies
}

// New returns the Service of a node, and registers its call method.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	rpc.AddMethod(s.Calls, methodSetPolicy, s.serveSetPolicy)
	return s
}

// SetScheme switches every partition to the named policy.
func (s *Service) SetScheme(ctx context.Context, name string) error {
	if err := synthesis.ValidateName(name); err != nil {
		return fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	setPolicy := func(id placement.PartitionID) error {
		_, err := rpc.CallPartition[struct{}](ctx, s.Calls, id, methodSetPolicy, policyArguments{id, name})
		if err != nil && s.Agreement.IsPartitionDeleted(ctx, id) {
			return nil
		}
		return err
	}
	ids := s.Views.GetPlacement().GetPartitionIDs()
	if err := rpc.RunForPartitions(ids, setPolicy); err != nil {
		return err
	}
	// A partition that is being added may have copied the earlier policy. One that is added later copies this one.
	addedIDs := slices.DeleteFunc(s.Views.GetMembership().GetPartitionIDs(membership.StateBootstrap, membership.StateActive), func(id placement.PartitionID) bool {
		return slices.Contains(ids, id)
	})
	if err := rpc.RunForPartitions(addedIDs, setPolicy); err != nil {
		return fmt.Errorf("only the partitions %v run %s; repeat this command once 'onetrip reconfigure' has added the partitions %v: %w", ids, name, addedIDs, err)
	}
	return nil
}

func (s *Service) serveSetPolicy(ctx context.Context, arguments policyArguments) (struct{}, error) {
	local, err := s.Views.FindLocalPartition(arguments.Partition)
	if err != nil {
		return struct{}{}, err
	}
	if err = local.SetPolicy(ctx, arguments.Policy); errors.Is(err, partition.ErrSuperseded) {
		err = fmt.Errorf("%w: %w", admin.ErrInvalid, err) // No other replica repeats the request.
	}
	return struct{}{}, err
}
