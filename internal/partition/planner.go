package partition

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/replica"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/synthesis"
)

const (
	// plannerInterval is the period at which traffic is sampled and the scheme is reconsidered.
	plannerInterval = time.Second
	// confirmationCount is how many evaluations in a row must favour a switch, so that a transient
	// delay causes none.
	confirmationCount = 2
	// pollInterval is how often an administrative request checks for its effect.
	pollInterval = 50 * time.Millisecond
)

// plannerState is shared by the planner's goroutine and administrative requests.
type plannerState struct {
	mutex   sync.Mutex
	traffic trafficEstimator
}

// runPlanner has the coordinator replace the scheme when a clearly better one exists.
func (p *Partition) runPlanner(ctx context.Context) {
	ticker := time.NewTicker(plannerInterval)
	defer ticker.Stop()
	favourableCount := 0
	var kept keptScheme
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		status := p.GetStatus()
		p.planner.mutex.Lock()
		p.planner.traffic.addSample(status, p.answeredWrites.Swap(0), time.Duration(p.totalWriteLatency.Swap(0)))
		p.planner.mutex.Unlock()
		plan, shouldSwitch := p.reconsiderScheme(status, &kept)
		if !shouldSwitch {
			favourableCount = 0
			continue
		}
		if favourableCount++; favourableCount < confirmationCount && !status.Configuration.IsFallback {
			continue
		}
		favourableCount = 0
		if err := p.requestSwitch(ctx, status.Configuration, plan); err != nil && !errors.Is(err, replica.ErrNotReady) && ctx.Err() == nil {
			p.options.Logger.Error("scheme switch refused", "error", err)
		}
	}
}

// keptScheme is the last configuration that the planner decided to keep, and the input of that decision.
type keptScheme struct {
	configuration *replica.Configuration
	input         synthesis.Input
}

// reconsiderScheme skips the search, which can take 50 ms, while kept still applies.
func (p *Partition) reconsiderScheme(status *replica.Status, kept *keptScheme) (plan replica.Plan, shouldSwitch bool) {
	if !status.IsCoordinator {
		return plan, false
	}
	current := status.Configuration
	input, err := p.GetSynthesisInput(current.Scheme.Live)
	if err != nil || kept.configuration == current && input.IsCloseTo(&kept.input) {
		return plan, false
	}
	plan.Policy = current.Policy
	plan.Scheme, plan.Reason, shouldSwitch = synthesis.Reconsider(current.Policy, &current.Scheme, input)
	if !shouldSwitch {
		*kept = keptScheme{current, input}
	}
	return plan, shouldSwitch
}

func (p *Partition) requestSwitch(ctx context.Context, current *replica.Configuration, plan replica.Plan) error {
	plan.Ownership = current.Ownership
	return p.callOnLoop(ctx, func() error { return p.replica.RequestSwitch(current.Epoch, plan) })
}

// GetSynthesisInput returns the measured delays and traffic. Its error wraps replica.ErrNotReady if a
// delay between live sites is unknown.
func (p *Partition) GetSynthesisInput(live knowledge.SiteSet) (synthesis.Input, error) {
	roundTrips, jitter, measured := p.options.Monitor.GetRoundTrips()
	if !measured.HasAll(live) {
		return synthesis.Input{}, fmt.Errorf("%w: delays to %v are not measured yet",
			replica.ErrNotReady, p.options.Cluster.GetSiteNames(live&^measured))
	}
	p.planner.mutex.Lock()
	defer p.planner.mutex.Unlock()
	return synthesis.Input{
		RoundTrips:   roundTrips,
		Jitter:       jitter,
		Weights:      p.planner.traffic.getWeights(p.options.Cluster.Sites),
		Live:         live,
		ConflictRate: p.planner.traffic.getConflictRate(),
	}, nil
}

// GetWriteLatency returns the mean latency of the writes that this replica answered recently, or zero.
func (p *Partition) GetWriteLatency() time.Duration {
	p.planner.mutex.Lock()
	defer p.planner.mutex.Unlock()
	return p.planner.traffic.getWriteLatency()
}

func (p *Partition) buildPlan(policy, reason string, live knowledge.SiteSet) (replica.Plan, error) {
	input, err := p.GetSynthesisInput(live)
	if err != nil {
		return replica.Plan{}, err
	}
	built, err := synthesis.Build(policy, input)
	return replica.Plan{Policy: policy, Reason: reason, Scheme: built}, err
}

// Found creates the partition's first epoch with the configured policy and the slots that table gives it,
// and returns once every site has it on disk. It can return the errors of replica.Found.
func (p *Partition) Found(ctx context.Context, table slotmap.Table) error {
	if p.GetStatus().Configuration != nil {
		return replica.ErrFounded
	}
	cluster := p.options.Cluster
	plan, err := p.buildPlan(cluster.Scheme, "built for the delays measured at initialization", knowledge.NewFullSiteSet(len(cluster.Sites)))
	if err != nil {
		return err
	}
	plan.Ownership = &slotmap.Ownership{Self: p.options.ID, Table: table}
	if err := p.callOnLoop(ctx, func() error { return p.replica.Found(plan) }); err != nil {
		return err
	}
	for !p.GetStatus().IsFounded {
		if err := waitForPoll(ctx); err != nil {
			return fmt.Errorf("partition %d was founded, but not every site has confirmed that: %w", p.options.ID, err)
		}
	}
	return nil
}

// SetPolicy switches the partition to the named policy, and returns once that is in force.
func (p *Partition) SetPolicy(ctx context.Context, policy string) error {
	var requestedFor *replica.Configuration
	for {
		status := p.GetStatus()
		current := status.Configuration
		switch {
		case !status.IsServing:
			return fmt.Errorf("%w: partition %d is not serving at this node", replica.ErrNotReady, p.options.ID)
		case current.Policy == policy:
			if status.Stable.Epoch == current.Epoch {
				return nil
			}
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
		if err := waitForPoll(ctx); err != nil {
			return fmt.Errorf("partition %d has not switched to %s: %w", p.options.ID, policy, err)
		}
	}
}

func waitForPoll(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(pollInterval):
		return nil
	}
}
