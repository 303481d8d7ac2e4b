// Package reconfiguration runs the steps of 'onetrip reconfigure' and of changes of the pins, one for each request.
package reconfiguration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/clockstep"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/admin/report"
	"github.com/vurelia/onetrip/internal/cluster/agreement"
	"github.com/vurelia/onetrip/internal/cluster/bootstrap"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/rebalance"
	"github.com/vurelia/onetrip/internal/cluster/redundancy"
	"github.com/vurelia/onetrip/internal/cluster/slotowner"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/network/transport"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/changestore"
	"github.com/vurelia/onetrip/internal/storage/logtransfer"
)

const (
	methodDrainReplica rpc.Method = "drain-replica"

	maxTargetBytes = 16 << 20
	// maxAbsentSites bounds the sites that do not serve a partition after a planned drain.
	maxAbsentSites = 2
	// moveDrainDuration ends the drain of a replica whose step has failed, or has lost to another one.
	moveDrainDuration = 30 * time.Second
)

// stepRun is one attempt at a step.
type stepRun struct {
	*Coordinator
	*agreement.BallotRun
	*membership.Step
	remainingSlotCount int // set by moveSlots
}

// Dependencies are the parts of a node that the Coordinator uses.
type Dependencies struct {
	Self         config.NodeID
	Logger       *slog.Logger
	Transport    *transport.Transport
	Monitor      *clock.Monitor
	Reporter     *report.Reporter
	Views        *view.Holder
	Calls        *rpc.Endpoint
	Agreement    *agreement.Service
	SlotOwners   *slotowner.Reader
	Rebalancer   *rebalance.Planner
	Bootstrapper *bootstrap.Service
	// Changes is nil without change_retention.
	Changes *changestore.Store
}

// Coordinator runs steps at one node.
type Coordinator struct {
	Dependencies
	stepMutex    timer.Mutex // held during a step
	changeCopies changeCopies
}

// New returns the Coordinator of a node, and registers its call methods.
func New(dependencies Dependencies) *Coordinator {
	c := &Coordinator{Dependencies: dependencies, changeCopies: changeCopies{byNode: map[string]chan struct{}{}}}
	c.registerMethods()
	return c
}

func (c *Coordinator) registerMethods() {
	rpc.AddMethod(c.Calls, methodCopyChanges, c.copyChanges)
	rpc.AddStreamMethod(c.Calls, methodSendChanges, c.sendChanges)
	rpc.AddMethod(c.Calls, methodDrainReplica, func(ctx context.Context, id placement.PartitionID) (struct{}, error) {
		if local := c.Views.GetPartitions()[id]; local != nil {
			// A blocked replica never finishes a drain, and its stop costs no more than its blockage.
			if err := local.DrainFor(ctx, moveDrainDuration); err != nil && !c.Reporter.IsBehind(local.GetStatus()) {
				return struct{}{}, err
			}
		}
		return struct{}{}, nil
	})
}

// ListRoutes returns the admin routes of this package.
func (c *Coordinator) ListRoutes() []admin.Route {
	route := admin.NewJSONRoute("POST /reconfigure", admin.AccessAdmin, c.serveStep)
	memberListRoute := admin.NewJSONRoute("POST /roster", admin.AccessAdmin, c.Agreement.ReceiveMemberList)
	route.MaxBodyBytes, memberListRoute.MaxBodyBytes = maxTargetBytes, maxTargetBytes
	return []admin.Route{route, memberListRoute, admin.NewJSONRoute("POST "+admin.PinPath, admin.AccessAdmin, c.servePinStep)}
}

func (c *Coordinator) serveStep(ctx context.Context, request admin.ReconfigurationRequest) (progress admin.ReconfigurationProgress, err error) {
	// A client that disconnects must not leave a replica drained and still placed.
	ctx = context.WithoutCancel(ctx)
	c.stepMutex.Lock()
	defer c.stepMutex.Unlock()
	run := c.startStepRun(ctx)
	current, target := run.View.Membership, &request.Target
	ctx, verifiedTarget, addressError := run.verifyAddresses(ctx, target)
	if err := run.checkCoordinator(target); err != nil {
		return progress, err
	}
	progress.Bootstrap = c.Views.FormatBootstrap()
	isReachable := func(name string) bool { return run.Failures[name] == nil }
	steps, last := current.PlanSteps(verifiedTarget, isReachable), current
	if len(steps) > 0 {
		last = steps[len(steps)-1].Next
	}
	for _, step := range slices.Concat(steps, last.PlanSteps(target, isReachable)) {
		progress.Steps = append(progress.Steps, step.Description)
	}
	for _, member := range current.Nodes {
		if member.IsLeaving {
			progress.LeavingNodes = append(progress.LeavingNodes, member.Name)
		}
	}
	if len(progress.Steps) == 0 || request.IsDryRun {
		return progress, nil
	} else if len(steps) == 0 {
		progress.WaitReason = addressError.Error()
		return progress, nil
	}
	run.Step = steps[0]
	if err := run.runStep(ctx, request); err != nil {
		run.reportWait(&progress, err)
		// A joining replica that is needed cannot stop, and no other site's replica can move before its move has ended.
		if continuation := current.PlanContinuation(verifiedTarget); continuation != nil && run.Action == membership.ActionDrain {
			run.Step = continuation
			_ = run.runStep(ctx, request) // The planned step remains, and so does its error.
		}
	}
	return progress, nil
}

// startStepRun gives this node and the members that it reaches their newest membership.
func (c *Coordinator) startStepRun(ctx context.Context) *stepRun {
	v, failures := c.Agreement.SynchronizeView(ctx, func(v *view.View) []config.NodeID { return v.Placement.GetNodes() })
	return &stepRun{Coordinator: c, BallotRun: c.Agreement.NewBallotRun(v, failures)}
}

// reportWait describes err, which has kept the step from ending, in progress.
func (r *stepRun) reportWait(progress *admin.ReconfigurationProgress, err error) {
	progress.WaitReason, progress.RemainingSlotCount = err.Error(), r.remainingSlotCount
	if _, isUnreachable := errors.AsType[agreement.UnreachableNodeError](err); isUnreachable {
		progress.UnreachableNodes = slices.Sorted(maps.Keys(r.Failures))
	}
}

// checkViewIsCurrent returns admin.ErrUnavailable if another node may be able to run the step.
func (r *stepRun) checkViewIsCurrent() error {
	current, name := r.View.Membership, r.View.Cluster.Nodes[r.Self].Name
	if current.Version == 0 || current.FindNode(name) == nil {
		return fmt.Errorf("%w: node %q is not a member of an initialized cluster", admin.ErrUnavailable, name)
	}
	return r.Agreement.CheckViewIsCurrent(r.View, r.Failures)
}

// checkCoordinator is checkViewIsCurrent, and returns admin.ErrInvalid if this node cannot lead the cluster to target.
func (r *stepRun) checkCoordinator(target *membership.Target) error {
	if err := r.checkViewIsCurrent(); err != nil {
		return err
	}
	name, err := r.View.Cluster.Nodes[r.Self].Name, r.View.Membership.CheckTarget(target)
	if err == nil && target.FindNode(name) == nil {
		err = fmt.Errorf("the file does not list node %q, which was asked to run the change", name)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", admin.ErrInvalid, err)
	}
	return nil
}

// isReplacingAcceptor reports whether target removes an unreachable acceptor or changes its peer address. Such a
// change must be possible with a bare majority, because it is how the quorum grows again.
func (r *stepRun) isReplacingAcceptor(target *membership.Target) bool {
	current := r.View.Membership
	return slices.ContainsFunc(current.Partitions[0].Nodes, func(name string) bool {
		kept := target.FindNode(name)
		return r.Failures[name] != nil && (kept == nil || kept.Addresses.Peer != current.FindNode(name).Addresses.Peer)
	})
}

// hasStoppedReplica reports whether a move has stopped a replica. Its partition may need it for a majority, and only further steps start it.
func (r *stepRun) hasStoppedReplica() bool {
	return slices.ContainsFunc(r.View.Membership.Partitions, func(p membership.Partition) bool { return p.IsStopped(p.MovingSite) })
}

func (r *stepRun) listAbandonedNodes(target *membership.Target) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.Failures)), func(name string) bool { return target.FindNode(name) != nil })
}

func (r *stepRun) runStep(ctx context.Context, request admin.ReconfigurationRequest) error {
	// The nodes of a new partition may exchange probes with none that has seen the step (rule S5).
	if len(r.Next.Partitions) > len(r.View.Membership.Partitions) && r.Monitor.GetPendingStep() != 0 {
		return clockstep.ErrPending
	}
	quorum := r.ReadAcceptors(ctx)
	r.AreDisksTrusted, r.AbandonedNodes = request.AreDisksTrusted && (r.isReplacingAcceptor(&request.Target) || r.hasStoppedReplica()), r.listAbandonedNodes(&request.Target)
	if err := r.CheckQuorum(quorum); err != nil {
		return err
	}
	if err := r.RequireNodes(r.RequiredNodes...); err != nil {
		return err
	}
	if err := r.runAction(ctx); err != nil {
		return err
	}
	if err := r.handOverChanges(ctx); err != nil {
		return err
	}
	if err := r.ProposeMembership(ctx, r.Next); err != nil {
		return err
	}
	r.Logger.Info("completed a step of a reconfiguration", "step", r.Description, "version", r.Next.Version)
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
	case membership.ActionBootstrap:
		return r.forEachStepPartition(ctx, r.bootstrapEmptyPartition)
	case membership.ActionRebalance:
		return r.moveSlots(ctx)
	case membership.ActionClose:
		if err := r.moveSlots(ctx); err != nil {
			return err
		}
		return r.forEachStepPartition(ctx, func(ctx context.Context, p *membership.Partition) error {
			return r.Rebalancer.ClosePartition(ctx, p.ID)
		})
	default:
		return fmt.Errorf("unknown action %d", r.Action)
	}
}

// RepeatDrain runs ActionDrain for the replicas that next, the step of an earlier ballot, stops. The other actions
// establish facts that stay true, but the redundancy that this one checked may be gone. It cannot return to a partition with
// another replica on one of AbandonedNodes, whose replacement has to follow next. That partition pauses until the
// stopped replica continues from its log.
func (c *Coordinator) RepeatDrain(ctx context.Context, ballot *agreement.BallotRun, next *membership.Membership) error {
	step := &membership.Step{Action: membership.ActionDrain}
	run := stepRun{Coordinator: c, BallotRun: c.Agreement.NewBallotRun(ballot.View, c.Agreement.ExchangeWithMembers(ctx, ballot.View)), Step: step}
	for _, assignment := range next.Partitions {
		if assignment.State != membership.StateStopped || ballot.View.Membership.FindPartition(assignment.ID).IsStopped(assignment.MovingSite) {
			continue
		}
		isAbandoned := slices.ContainsFunc(assignment.Nodes, func(name string) bool { return slices.Contains(ballot.AbandonedNodes, name) })
		if !isAbandoned || run.Failures[assignment.Nodes[assignment.MovingSite]] != nil {
			step.Site, step.Partitions = assignment.MovingSite, append(step.Partitions, assignment.ID)
		}
	}
	return run.runAction(ctx)
}

func (r *stepRun) forEachStepPartition(ctx context.Context, operation func(context.Context, *membership.Partition) error) error {
	return rpc.RunForPartitions(r.Partitions, func(id placement.PartitionID) error {
		if err := operation(ctx, r.View.Membership.FindPartition(id)); err != nil {
			return fmt.Errorf("partition %d: %w", id, err)
		}
		return nil
	})
}

// describeReplicas returns the state of the partition's replica at each site.
func (r *stepRun) describeReplicas(ctx context.Context, p *membership.Partition) []health.Voter {
	return redundancy.CollectVoters(ctx, r.Calls, r.View, []placement.PartitionID{p.ID}, r.Failures)[0]
}

// checkRedundancy lets a replica that does not serve move whenever the others are a connected majority.
func (r *stepRun) checkRedundancy(ctx context.Context, p *membership.Partition) error {
	replicas, majority := r.describeReplicas(ctx, p), knowledge.GetMajority(len(p.Nodes))
	requiredCount := majority
	if replicas[r.Site].IsServing {
		requiredCount = max(requiredCount, len(p.Nodes)-maxAbsentSites)
	}
	margin := health.ComputeMargin(int(p.ID), slices.Delete(replicas, int(r.Site), int(r.Site)+1), majority)
	if len(margin.Voters) < requiredCount {
		return fmt.Errorf("%d other sites must serve it, but only the nodes %q do: %s", requiredCount, margin.Voters, margin.DescribeUnusable())
	} else if margin.Margin < 0 {
		return fmt.Errorf("cut links leave no fully connected majority among the nodes %q", margin.Voters)
	}
	return nil
}

func (r *stepRun) drainReplica(ctx context.Context, p *membership.Partition) error {
	if r.Failures[p.Nodes[r.Site]] != nil {
		return nil
	}
	_, err := rpc.CallNode[struct{}](ctx, r.Calls, r.View.Placement.GetNode(p.ID, r.Site), methodDrainReplica, p.ID)
	return err
}

// confirmFence ensures that the old replica, and those that may still accept its messages, are no majority. The old
// replica's own node counts, since it has then stopped that replica.
func (r *stepRun) confirmFence(_ context.Context, p *membership.Partition) error {
	if !agreement.HasConfirmedMajority(p.Nodes, r.Failures) {
		return fmt.Errorf("no majority of its replicas has confirmed the fence: %w", r.RequireNodes(p.Nodes...))
	}
	return nil
}

// transferStoppedLog has the replica's next node fetch its log, and names that copy in the next membership. An interrupted
// step may have left the log at any node of the site.
func (r *stepRun) transferStoppedLog(ctx context.Context, p *membership.Partition) (err error) {
	next := r.Next.FindPartition(p.ID)
	destination := next.Nodes[r.Site]
	sources := []string{p.Nodes[r.Site], destination}
	for _, member := range r.View.Membership.Nodes {
		if member.Site == r.Site && !slices.Contains(sources, member.Name) {
			sources = append(sources, member.Name)
		}
	}
	sources = slices.DeleteFunc(sources, func(name string) bool { return r.Failures[name] != nil })
	next.LogCopy, err = logtransfer.RequestLogCopy(ctx, r.Calls, destination, logtransfer.Request{Partition: p.ID, Version: r.View.Membership.Version, Sources: sources})
	return err
}

// checkReplicaServes succeeds once the new replica votes, which it does only with a durable store.
func (r *stepRun) checkReplicaServes(ctx context.Context, p *membership.Partition) error {
	if err := r.RequireNodes(p.Nodes[r.Site]); err != nil {
		return err
	}
	if r.describeReplicas(ctx, p)[r.Site].UnusableReason != "" {
		return fmt.Errorf("the replica on %s is catching up", p.Nodes[r.Site])
	}
	return nil
}

// bootstrapEmptyPartition succeeds once a majority serves the partition, so that its bootstrap cannot be lost.
func (r *stepRun) bootstrapEmptyPartition(ctx context.Context, p *membership.Partition) error {
	if health.ComputeMargin(int(p.ID), r.describeReplicas(ctx, p), knowledge.GetMajority(len(p.Nodes))).Margin >= 0 {
		return nil
	}
	if err := r.RequireNodes(p.Nodes...); err != nil {
		return err
	}
	firstID := r.View.Membership.Partitions[0].ID
	first := r.Reporter.GetPartitionStatus(ctx, firstID)
	if !first.IsServing {
		return fmt.Errorf("it takes the scheme of partition %d, which does not serve", firstID)
	}
	ownership, err := r.SlotOwners.ReadOwnership(ctx, firstID)
	if err != nil {
		return err
	}
	// The phase must outlive the partitions that a restore saw. A running restore might not end the new partition's refusals.
	phase := ownership.RestorePhase
	if phase.IsRestoring() {
		phase--
	}
	if _, err := r.Bootstrapper.BootstrapPartition(ctx, bootstrap.Request{Partition: p.ID, Policy: first.Policy, RestorePhase: phase, PausePhase: ownership.PausePhase}); err != nil {
		return err
	}
	return errors.New("no majority serves it yet")
}

// moveSlots succeeds once the pinned slots are in their partitions, and the shared partitions own equal shares of the others.
func (r *stepRun) moveSlots(ctx context.Context) error {
	remainingCount, err := r.Rebalancer.AdvanceRebalancing(ctx, r.View.Membership, r.View.Membership.ListSharedPartitions())
	if err == nil && remainingCount > 0 {
		r.remainingSlotCount = remainingCount
		err = fmt.Errorf("%d slots have yet to move", remainingCount)
	}
	return err
}
