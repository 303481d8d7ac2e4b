package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/timer"
)

// This file runs the steps of 'onetrip reconfigure', one for each request.

const (
	methodIsServing    method = "is-serving"
	methodDrainReplica method = "drain-replica"

	maxTargetBytes = 16 << 20
	// maxAbsentSites bounds the sites that do not serve a partition after a planned drain.
	maxAbsentSites = 2
	// moveDrainDuration ends the drain of a replica whose step has failed, or has lost to another one.
	moveDrainDuration = 30 * time.Second
)

// coordinator runs steps at this node.
type coordinator struct {
	*node
	mutex timer.Mutex // held during a step
}

// stepRun is one attempt at a step.
type stepRun struct {
	*node
	*membership.Step
	view *view
	// failures has the members that are not known to have the membership of view.
	failures map[string]error
}

func (n *node) setUpReconfiguration() {
	addMethod(n, methodIsServing, func(_ context.Context, id placement.PartitionID) (bool, error) {
		local := n.getPartitions()[id]
		return local != nil && local.IsServing(), nil
	})
	addMethod(n, methodDrainReplica, func(ctx context.Context, id placement.PartitionID) (struct{}, error) {
		if local := n.getPartitions()[id]; local != nil {
			return struct{}{}, local.DrainFor(ctx, moveDrainDuration)
		}
		return struct{}{}, nil
	})
	route := admin.NewJSONRoute("POST /reconfigure", admin.AccessAdmin, (&coordinator{node: n}).serveStep)
	route.MaxBodyBytes = maxTargetBytes
	n.addRoutes(route)
}

func (c *coordinator) serveStep(ctx context.Context, request admin.ReconfigurationRequest) (progress admin.ReconfigurationProgress, err error) {
	// A client that disconnects must not leave a replica drained and still placed.
	ctx = context.WithoutCancel(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run := stepRun{node: c.node}
	for run.view != c.view.Load() {
		run.view = c.view.Load()
		run.failures = c.exchangeWithMembers(ctx, run.view)
	}
	current, target := run.view.membership, &request.Target
	if err := run.checkCoordinator(target); err != nil {
		return progress, err
	}
	steps := current.PlanSteps(target, func(name string) bool { return run.failures[name] == nil })
	for _, step := range steps {
		progress.Steps = append(progress.Steps, step.Description)
	}
	for _, member := range current.Nodes {
		if member.IsLeaving {
			progress.LeavingNodes = append(progress.LeavingNodes, member.Name)
		}
	}
	if len(steps) == 0 || request.IsDryRun {
		return progress, nil
	}
	run.Step = steps[0]
	if err := run.runStep(ctx, repairOptions{request.AreDisksTrusted && run.isReplacingAcceptor(target), run.listAbandonedNodes(target)}); err != nil {
		progress.WaitReason = err.Error()
	}
	return progress, nil
}

// checkCoordinator returns admin.ErrUnavailable if another node may be able to run the step.
func (r *stepRun) checkCoordinator(target *membership.Target) error {
	current, name := r.view.membership, r.view.cluster.Nodes[r.self].Name
	if current.Version == 0 || current.FindNode(name) == nil {
		return fmt.Errorf("%w: node %q is not a member of an initialized cluster", admin.ErrUnavailable, name)
	}
	for _, err := range r.failures {
		if errors.Is(err, errForked) {
			return err
		}
	}
	// A node that is cut off may have an old membership, which must not be reported as the result.
	acceptors := current.Partitions[0].Nodes
	if r.countConfirmedNodes(acceptors) < knowledge.GetMajority(len(acceptors)) {
		return fmt.Errorf("%w: node %q reaches no majority of the nodes %q", admin.ErrUnavailable, name, acceptors)
	}
	err := current.CheckTarget(target)
	if err == nil && target.FindNode(name) == nil {
		err = fmt.Errorf("the file does not list node %q, which was asked to run the change", name)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return nil
}

// countConfirmedNodes counts those of names that have the membership of the view.
func (r *stepRun) countConfirmedNodes(names []string) (count int) {
	for _, name := range names {
		if r.failures[name] == nil {
			count++
		}
	}
	return count
}

func (r *stepRun) requireNodes(names ...string) error {
	for _, name := range names {
		if err := r.failures[name]; err != nil {
			return fmt.Errorf("waiting for %w", err)
		}
	}
	return nil
}

// isReplacingAcceptor reports whether target removes an unreachable acceptor or changes its peer address. Such a
// change must be possible with a bare majority, because it is how the quorum grows again.
func (r *stepRun) isReplacingAcceptor(target *membership.Target) bool {
	current := r.view.membership
	return slices.ContainsFunc(current.Partitions[0].Nodes, func(name string) bool {
		kept := target.FindNode(name)
		return r.failures[name] != nil && (kept == nil || kept.Addresses.Peer != current.FindNode(name).Addresses.Peer)
	})
}

func (r *stepRun) listAbandonedNodes(target *membership.Target) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.failures)), func(name string) bool { return target.FindNode(name) != nil })
}

func (r *stepRun) runStep(ctx context.Context, repair repairOptions) error {
	ballot, err := r.readAcceptors(ctx, r.view, repair)
	if err != nil {
		return err
	}
	if err := r.requireNodes(r.RequiredNodes...); err != nil {
		return err
	}
	if err := r.runAction(ctx); err != nil {
		return err
	}
	if err := r.proposeMembership(ctx, r.view, ballot, r.Next, repair); err != nil {
		return err
	}
	r.logger.Info("completed a step of a reconfiguration", "step", r.Description, "version", r.Next.Version)
	return nil
}

func (r *stepRun) runAction(ctx context.Context) error {
	switch r.Action {
	case membership.ActionNone:
		return nil
	case membership.ActionDrain:
		if err := r.forEachStepPartition(ctx, r.checkRedundancy); err != nil {
			return err
		}
		return r.forEachStepPartition(ctx, r.drainReplica)
	case membership.ActionConfirmFence:
		if err := r.forEachStepPartition(ctx, r.confirmFence); err != nil {
			return err
		}
		return r.forEachStepPartition(ctx, r.transferStoppedLog)
	case membership.ActionAwaitReplicas:
		return r.forEachStepPartition(ctx, r.checkReplicaServes)
	case membership.ActionFound:
		return r.forEachStepPartition(ctx, r.foundEmptyPartition)
	case membership.ActionRebalance:
		return r.moveSlots(ctx)
	case membership.ActionClose:
		if err := r.moveSlots(ctx); err != nil {
			return err
		}
		return r.forEachStepPartition(ctx, func(ctx context.Context, p *membership.Partition) error { return r.closePartition(ctx, p.ID) })
	default:
		return fmt.Errorf("unknown action %d", r.Action)
	}
}

// repeatDrain runs ActionDrain for the replicas that next, the step of an earlier ballot, stops. The other actions
// establish facts that stay true, but the redundancy that this one checked may be gone. It cannot return to a partition with
// another replica on one of abandonedNodes, whose replacement has to follow next. That partition pauses until the
// stopped replica continues from its log.
func (n *node) repeatDrain(ctx context.Context, v *view, next *membership.Membership, abandonedNodes []string) error {
	step := &membership.Step{Action: membership.ActionDrain}
	run := stepRun{node: n, Step: step, view: v, failures: n.exchangeWithMembers(ctx, v)}
	for _, assignment := range next.Partitions {
		if assignment.State != membership.StateStopped || v.membership.FindPartition(assignment.ID).IsStopped(assignment.MovingSite) {
			continue
		}
		isAbandoned := slices.ContainsFunc(assignment.Nodes, func(name string) bool { return slices.Contains(abandonedNodes, name) })
		if !isAbandoned || run.failures[assignment.Nodes[assignment.MovingSite]] != nil {
			step.Site, step.Partitions = assignment.MovingSite, append(step.Partitions, assignment.ID)
		}
	}
	return run.runAction(ctx)
}

func (r *stepRun) forEachStepPartition(ctx context.Context, operation func(context.Context, *membership.Partition) error) error {
	return runForPartitions(r.Partitions, func(id placement.PartitionID) error {
		if err := operation(ctx, r.view.membership.FindPartition(id)); err != nil {
			return fmt.Errorf("partition %d: %w", id, err)
		}
		return nil
	})
}

func (r *stepRun) getServingSites(ctx context.Context, p *membership.Partition) (serving knowledge.SiteSet) {
	for site := range knowledge.Site(len(p.Nodes)) {
		if r.failures[p.Nodes[site]] != nil {
			continue
		}
		if isServing, _ := callNode[bool](ctx, r.node, r.view.placement.GetNode(p.ID, site), methodIsServing, p.ID); isServing {
			serving = serving.With(site)
		}
	}
	return serving
}

// checkRedundancy lets a replica that does not serve move whenever the others are a majority.
func (r *stepRun) checkRedundancy(ctx context.Context, p *membership.Partition) error {
	serving, requiredCount := r.getServingSites(ctx, p), knowledge.GetMajority(len(p.Nodes))
	if serving.Has(r.Site) {
		requiredCount = max(requiredCount, len(p.Nodes)-maxAbsentSites)
	}
	if others := serving.Without(r.Site); others.Count() < requiredCount {
		return fmt.Errorf("%d other sites must serve it, but only %q do", requiredCount, r.view.cluster.GetSiteNames(others))
	}
	return nil
}

func (r *stepRun) drainReplica(ctx context.Context, p *membership.Partition) error {
	if r.failures[p.Nodes[r.Site]] != nil {
		return nil
	}
	_, err := callNode[struct{}](ctx, r.node, r.view.placement.GetNode(p.ID, r.Site), methodDrainReplica, p.ID)
	return err
}

// confirmFence ensures that the old replica, and those that may still accept its messages, are no majority. The old
// replica's own node counts, since it has then stopped that replica.
func (r *stepRun) confirmFence(_ context.Context, p *membership.Partition) error {
	if r.countConfirmedNodes(p.Nodes) < knowledge.GetMajority(len(p.Nodes)) {
		return fmt.Errorf("no majority of its replicas has confirmed the fence: %w", r.requireNodes(p.Nodes...))
	}
	return nil
}

// transferStoppedLog has the replica's next node fetch its log. An interrupted step may have left that at any node of the site.
func (r *stepRun) transferStoppedLog(ctx context.Context, p *membership.Partition) error {
	destination := r.Next.FindPartition(p.ID).Nodes[r.Site]
	sources := []string{p.Nodes[r.Site], destination}
	for _, member := range r.view.membership.Nodes {
		if member.Site == r.Site && !slices.Contains(sources, member.Name) {
			sources = append(sources, member.Name)
		}
	}
	sources = slices.DeleteFunc(sources, func(name string) bool { return r.failures[name] != nil })
	_, err := callNamedNode[struct{}](ctx, r.node, destination, methodFetchStoppedLog, logTransfer{p.ID, r.view.membership.Version, sources})
	return err
}

// checkReplicaServes succeeds once the new replica votes, which it does only with a durable store.
func (r *stepRun) checkReplicaServes(ctx context.Context, p *membership.Partition) error {
	if err := r.requireNodes(p.Nodes[r.Site]); err != nil {
		return err
	}
	if !r.getServingSites(ctx, p).Has(r.Site) {
		return fmt.Errorf("the replica on %s is catching up", p.Nodes[r.Site])
	}
	return nil
}

// foundEmptyPartition succeeds once a majority serves the partition, so that its founding cannot be lost.
func (r *stepRun) foundEmptyPartition(ctx context.Context, p *membership.Partition) error {
	if r.getServingSites(ctx, p).Count() >= knowledge.GetMajority(len(p.Nodes)) {
		return nil
	}
	if err := r.requireNodes(p.Nodes...); err != nil {
		return err
	}
	firstID := r.view.membership.Partitions[0].ID
	first := r.getPartitionStatus(ctx, firstID)
	if !first.IsServing {
		return fmt.Errorf("it takes the scheme of partition %d, which does not serve", firstID)
	}
	if _, err := r.foundPartition(ctx, foundingArguments{p.ID, first.Policy}); err != nil {
		return err
	}
	return errors.New("no majority serves it yet")
}

// moveSlots succeeds once the active partitions own all slots, in equal shares.
func (r *stepRun) moveSlots(ctx context.Context) error {
	remainingCount, err := r.advanceRebalancing(ctx, r.view.membership.GetPartitionIDs(membership.StateActive))
	if err == nil && remainingCount > 0 {
		err = fmt.Errorf("%d slots have yet to move", remainingCount)
	}
	return err
}
