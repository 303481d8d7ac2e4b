// Package clockstep stores, reports and accepts a step of most wall clocks. Package clock detects it.
package clockstep

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/cluster/view"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/network/clock"
	"github.com/vurelia/onetrip/internal/network/rpc"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

const (
	methodReportClockStep rpc.Method = "report-clock-step"
	methodStoreAcceptance rpc.Method = "store-acceptance"

	// clockStepPollInterval adds to the time after a step in which a power loss erases the evidence of it.
	clockStepPollInterval = 250 * time.Millisecond
)

// ErrPending describes a step that no operator has accepted.
var ErrPending = errors.New("most wall clocks have stepped; repair them, or run 'onetrip accept-time'")

// Dependencies are the parts of a node that the Service uses.
type Dependencies struct {
	Logger        *slog.Logger
	Monitor       *clock.Monitor
	Router        *router.Router
	Storage       *datadir.Directory
	Views         *view.Holder
	Calls         *rpc.Endpoint
	ReportFailure func(err error)
}

// Service is the node's side of 'onetrip accept-time'.
type Service struct {
	Dependencies
}

// New returns the Service of a node, and registers its call methods.
func New(dependencies Dependencies) *Service {
	s := &Service{Dependencies: dependencies}
	s.registerMethods()
	return s
}

func (s *Service) registerMethods() {
	rpc.AddMethod(s.Calls, methodReportClockStep, func(context.Context, struct{}) (clock.StepReport, error) {
		report := s.Monitor.ReportStep()
		if report.WallTime == 0 {
			return report, errors.New("the node hears no majority of sites whose clocks agree")
		}
		return report, nil
	})
	rpc.AddMethod(s.Calls, methodStoreAcceptance, func(_ context.Context, acceptance clock.Acceptance) (struct{}, error) {
		s.Monitor.AdoptAcceptance(acceptance)
		return struct{}{}, s.saveClockSteps()
	})
}

// ListRoutes returns the admin routes of this package.
func (s *Service) ListRoutes() []admin.Route {
	return []admin.Route{admin.NewJSONRoute("POST "+admin.AcceptTimePath, admin.AccessAdmin, s.acceptTime)}
}

// GetStatePath returns the file for clock.Monitor.LoadStepState.
func GetStatePath(directory *datadir.Directory) string {
	return filepath.Join(directory.Path, "clock-steps")
}

func (s *Service) saveClockSteps() error {
	return s.Monitor.SaveStepState(s.Storage.GetFileSystem(), GetStatePath(s.Storage))
}

// RecordClockSteps stores and then logs each change of the step state, until ctx ends or a write fails.
func (s *Service) RecordClockSteps(ctx context.Context) {
	previous := clock.StepReport{Acceptance: s.Monitor.GetAcceptance()}
	for timer.SleepFor(ctx, clockStepPollInterval) == nil {
		current := clock.StepReport{PendingStep: s.Monitor.GetPendingStep(), Acceptance: s.Monitor.GetAcceptance()}
		switch err := s.saveClockSteps(); {
		case err != nil:
			s.ReportFailure(err)
			return
		case current.Acceptance != previous.Acceptance:
			s.Logger.Info("an operator has accepted a step of the wall clocks", "step", current.Acceptance.UnixOffset-previous.Acceptance.UnixOffset)
		case current.PendingStep != 0 && previous.PendingStep == 0:
			s.Logger.Warn(ErrPending.Error(), "step", current.PendingStep)
		case current.PendingStep == 0 && previous.PendingStep != 0:
			s.Logger.Info("most wall clocks have returned from their step")
		}
		previous = current
	}
}

// acceptTime returns once a majority of each partition's nodes have stored the latest acceptance (rule S4).
func (s *Service) acceptTime(ctx context.Context, _ struct{}) (admin.AcceptedTime, error) {
	layout, startTime := s.Views.GetPlacement(), time.Now()
	reportsByNode, err := callMajorities[clock.StepReport](ctx, s, layout, methodReportClockStep, struct{}{})
	if err != nil {
		return admin.AcceptedTime{}, err
	}
	var reports, ownerReports []clock.StepReport
	slots := s.Router.GetSlotTable()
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
	if _, err := callMajorities[struct{}](ctx, s, layout, methodStoreAcceptance, acceptance); err != nil {
		return admin.AcceptedTime{}, fmt.Errorf("the acceptance may take effect, but is not durable yet; repeat the command: %w", err)
	}
	return admin.AcceptedTime{Step: admin.ClockStep(step.Milliseconds()), WallTime: time.Unix(0, int64(reports[0].WallTime)).UTC()}, nil
}

// callMajorities calls every node of layout, and returns the results unless most nodes of a partition fail.
func callMajorities[Result any](ctx context.Context, s *Service, layout *placement.Map, name rpc.Method, arguments any) (map[config.NodeID]Result, error) {
	nodes, results, failures := layout.GetNodes(), map[config.NodeID]Result{}, map[config.NodeID]error{}
	for index, outcome := range rpc.CallNodes[Result](ctx, s.Calls, nodes, name, arguments) {
		if failures[nodes[index]] = outcome.Err; outcome.Err == nil {
			results[nodes[index]] = outcome.Result
		}
	}
	for _, id := range layout.GetPartitionIDs() {
		replicaNodes := layout.GetReplicaNodes(id)
		failedNodes := slices.DeleteFunc(slices.Clone(replicaNodes), func(node config.NodeID) bool { return failures[node] == nil })
		if len(replicaNodes)-len(failedNodes) < knowledge.GetMajority(len(replicaNodes)) {
			return nil, fmt.Errorf("%w: %d of the %d nodes of partition %d failed, such as %s: %s", admin.ErrUnavailable,
				len(failedNodes), len(replicaNodes), id, s.Views.GetCluster().Nodes[failedNodes[0]].Name, failures[failedNodes[0]].Error())
		}
	}
	return results, nil
}
