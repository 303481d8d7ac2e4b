package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// This file stores, reports and accepts a step of most wall clocks. Package clock detects it.

const (
	methodReportClockStep rpc.Method = "report-clock-step"
	methodStoreAcceptance rpc.Method = "store-acceptance"

	// clockStepPollInterval adds to the time after a step in which a power loss erases the evidence of it.
	clockStepPollInterval = 250 * time.Millisecond
)

var errPendingClockStep = errors.New("most wall clocks have stepped; repair them, or run 'onetrip accept-time'")

func (n *node) setUpClockSteps() {
	rpc.AddMethod(n.calls, methodReportClockStep, func(context.Context, struct{}) (clock.StepReport, error) {
		report := n.monitor.ReportStep()
		if report.WallTime == 0 {
			return report, errors.New("the node hears no majority of sites whose clocks agree")
		}
		return report, nil
	})
	rpc.AddMethod(n.calls, methodStoreAcceptance, func(_ context.Context, acceptance clock.Acceptance) (struct{}, error) {
		n.monitor.AdoptAcceptance(acceptance)
		return struct{}{}, n.saveClockSteps()
	})
	n.addRoutes(admin.NewJSONRoute("POST "+admin.AcceptTimePath, admin.AccessAdmin, n.acceptTime))
	n.addTask(n.recordClockSteps)
}

func (n *node) getClockStepPath() string { return filepath.Join(n.storage.Path, "clock-steps") }

func (n *node) saveClockSteps() error {
	return n.monitor.SaveStepState(n.host.getFileSystem(), n.getClockStepPath())
}

// recordClockSteps stores and then logs each change of the step state, until ctx ends or a write fails.
func (n *node) recordClockSteps(ctx context.Context) {
	previous := clock.StepReport{Acceptance: n.monitor.GetAcceptance()}
	for timer.SleepFor(ctx, clockStepPollInterval) == nil {
		current := clock.StepReport{PendingStep: n.monitor.GetPendingStep(), Acceptance: n.monitor.GetAcceptance()}
		switch err := n.saveClockSteps(); {
		case err != nil:
			n.reportFailure(err)
			return
		case current.Acceptance != previous.Acceptance:
			n.logger.Info("an operator has accepted a step of the wall clocks", "step", current.Acceptance.UnixOffset-previous.Acceptance.UnixOffset)
		case current.PendingStep != 0 && previous.PendingStep == 0:
			n.logger.Warn(errPendingClockStep.Error(), "step", current.PendingStep)
		case current.PendingStep == 0 && previous.PendingStep != 0:
			n.logger.Info("most wall clocks have returned from their step")
		}
		previous = current
	}
}

// acceptTime returns once a majority of each partition's nodes have stored the latest acceptance (rule S4).
func (n *node) acceptTime(ctx context.Context, _ struct{}) (admin.AcceptedTime, error) {
	layout, startTime := n.views.GetPlacement(), time.Now()
	reportsByNode, err := callMajorities[clock.StepReport](ctx, n, layout, methodReportClockStep, struct{}{})
	if err != nil {
		return admin.AcceptedTime{}, err
	}
	var reports, ownerReports []clock.StepReport
	slots := n.router.GetSlotTable()
	for id, report := range reportsByNode {
		reports = append(reports, report)
		if slices.ContainsFunc(slots, func(run slotmap.Run) bool { return slices.Contains(layout.GetPartitions(id), run.Owner) }) {
			ownerReports = append(ownerReports, report)
		}
	}
	acceptance, step, err := clock.PlanAcceptance(reports, ownerReports, time.Since(startTime))
	if err != nil {
		return admin.AcceptedTime{}, fmt.Errorf("%w: %w", admin.ErrUnavailable, err)
	}
	if _, err := callMajorities[struct{}](ctx, n, layout, methodStoreAcceptance, acceptance); err != nil {
		return admin.AcceptedTime{}, fmt.Errorf("the acceptance may take effect, but is not durable yet; repeat the command: %w", err)
	}
	return admin.AcceptedTime{Step: admin.ClockStep(step.Milliseconds()), WallTime: time.Unix(0, int64(reports[0].WallTime)).UTC()}, nil
}

// callMajorities calls every node of layout, and returns the results unless most nodes of a partition fail.
func callMajorities[Result any](ctx context.Context, n *node, layout *placement.Map, name rpc.Method, arguments any) (map[config.NodeID]Result, error) {
	nodes, results, failures := layout.GetNodes(), map[config.NodeID]Result{}, map[config.NodeID]error{}
	for index, outcome := range rpc.CallNodes[Result](ctx, n.calls, nodes, name, arguments) {
		if failures[nodes[index]] = outcome.Err; outcome.Err == nil {
			results[nodes[index]] = outcome.Result
		}
	}
	for _, id := range layout.GetPartitionIDs() {
		replicaNodes := layout.GetReplicaNodes(id)
		failedNodes := slices.DeleteFunc(slices.Clone(replicaNodes), func(node config.NodeID) bool { return failures[node] == nil })
		if len(replicaNodes)-len(failedNodes) < knowledge.GetMajority(len(replicaNodes)) {
			return nil, fmt.Errorf("%w: %d of the %d nodes of partition %d failed, such as %s: %s", admin.ErrUnavailable,
				len(failedNodes), len(replicaNodes), id, n.views.GetCluster().Nodes[failedNodes[0]].Name, failures[failedNodes[0]].Error())
		}
	}
	return results, nil
}
