package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// policyPollInterval is how often Bootstrap and SetPolicy check GetStatus for their effect.
const policyPollInterval = maintenanceInterval / 2

// Bootstrap has the parameters of Bootstrap.
type Bootstrap struct {
	// Policy defaults to the configured one.
	Policy string
	// Table divides the slots of a new cluster. It is nil for a partition that is added later, and owns none.
	Table slotmap.Table
	// BootstrapMembers is the argument of replica.CheckBootstrapMembers, which a partition must pass to get slots.
	BootstrapMembers []replica.IncarnationID
	// RestorePhase and PausePhase are those of the first epoch.
	RestorePhase slotmap.RestorePhase
	PausePhase   slotmap.PausePhase
}

// Bootstrap creates the partition's first epoch, and returns once every site has it on disk. It can return the errors
// of replica.CheckBootstrapMembers and replica.Bootstrap.
func (p *Partition) Bootstrap(ctx context.Context, bootstrap Bootstrap) error {
	if p.GetStatus().Configuration != nil {
		return replica.ErrBootstrapped
	}
	cluster := p.options.Cluster
	plan, err := p.buildPlan(cmp.Or(bootstrap.Policy, cluster.Scheme), "built for the delays measured at initialization", knowledge.NewFullSiteSet(len(cluster.Sites)))
	if err != nil {
		return err
	}
	plan.Ownership = &slotmap.Ownership{Self: p.options.ID, Table: bootstrap.Table, RestorePhase: bootstrap.RestorePhase, PausePhase: bootstrap.PausePhase}
	err = p.callOnLoop(ctx, func() error {
		if err := p.replica.CheckBootstrapMembers(bootstrap.BootstrapMembers); err != nil && bootstrap.Table != nil {
			return err
		}
		return p.replica.Bootstrap(plan)
	})
	if err != nil {
		return err
	}
	for !p.GetStatus().IsBootstrapped {
		if err := timer.SleepFor(ctx, policyPollInterval); err != nil {
			return fmt.Errorf("partition %d was founded, but not every site has confirmed that: %w", p.options.ID, err)
		}
	}
	return nil
}

// ErrSuperseded is wrapped by the error of a SetPolicy whose policy another call has replaced.
var ErrSuperseded = errors.New("a concurrent request selected another scheme")

// SetPolicy switches the partition to the named policy, and returns once that is in force. It does not restore a policy that
// was replaced meanwhile, so that concurrent calls end.
func (p *Partition) SetPolicy(ctx context.Context, policy string) error {
	var requestedFor *replica.Configuration
	for wasSelected := false; ; {
		status := p.GetStatus()
		current := status.Configuration
		switch {
		case !status.IsServing:
			return fmt.Errorf("%w: partition %d is not serving at this node", replica.ErrNotReady, p.options.ID)
		case current.Policy == policy:
			if status.Stable.Epoch == current.Epoch {
				return nil
			}
			wasSelected = true
		case wasSelected:
			return fmt.Errorf("%w: partition %d has switched from %s to %s", ErrSuperseded, p.options.ID, policy, current.Policy)
		case current != requestedFor:
			plan, err := p.buildPlan(policy, "selected by the operator", current.Scheme.Live)
			if err == nil {
				err = p.requestSwitch(ctx, current, plan)
			}
			if err == nil {
				requestedFor = current
			} else if !errors.Is(err, replica.ErrNotReady) {
				return err
			}
		}
		if err := timer.SleepFor(ctx, policyPollInterval); err != nil {
			return fmt.Errorf("partition %d has not switched to %s: %w", p.options.ID, policy, err)
		}
	}
}

func (p *Partition) buildPlan(policy, reason string, live knowledge.SiteSet) (replica.Plan, error) {
	input, err := p.GetSynthesisInput(live)
	if err != nil {
		return replica.Plan{}, err
	}
	built, err := synthesis.Build(policy, input)
	return replica.Plan{Policy: policy, Reason: reason, Scheme: built}, err
}
