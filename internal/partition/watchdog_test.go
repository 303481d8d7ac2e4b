package partition

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkResignationCounts takes strings with one character for each half of a timeout: a success (+), a failure (-),
// progress (p), no call (.), or no call while another site coordinates (o).
func checkResignationCounts(t *testing.T, expectedCounts map[string]int) {
	for events, expected := range expectedCounts {
		resignationCount, watchdog := 0, newWatchdog("test", jobFailureTimeout)
		for _, event := range events {
			switch event {
			case '+', '-':
				watchdog.RecordAttempt(event == '+')
			case 'p':
				watchdog.RecordProgress()
			}
			for range jobFailureTimeout / maintenanceInterval / 2 {
				if watchdog.countInterval(event != 'o') {
					resignationCount++
				}
			}
		}
		if resignationCount != expected {
			t.Errorf("the events %s cause %d resignations; expected %d", events, resignationCount, expected)
		}
	}
}

func TestWatchdogResignsOnlyAfterUninterruptedFailures(t *testing.T) {
	checkResignationCounts(t, map[string]int{"++++": 0, "--": 0, "--+--+--": 0, "---": 1, "-----": 1, "------": 2, "-p-": 1, "-pppp": 0, "--o--": 0})
}

func TestWatchdogResignsOnlyWhileCoordinatorIsBlocked(t *testing.T) {
	checkResignationCounts(t, map[string]int{"..": 0, "...": 1, "......": 2, "p.p.p.": 0, "+.+.": 0, "oooo..": 0})
}

// fixedMonitor has a constant interval, and no delays.
type fixedMonitor struct {
	Monitor
	interval order.Interval
}

func (m fixedMonitor) ReadInterval() order.Interval { return m.interval }

func (fixedMonitor) GetRoundTrips() (roundTrips, jitter [][]time.Duration, measured knowledge.SiteSet) {
	return nil, nil, 0
}

// isResignationRequested runs job at a coordinator without a replica for a minute of simulated time, and counts the
// maintenance intervals as the loop does. Among real replicas a stall of the test's process also changes the coordinator.
func isResignationRequested(t *testing.T, monitor Monitor, job func(*Partition, context.Context)) (isRequested bool) {
	synctest.Test(t, func(t *testing.T) {
		p := &Partition{options: Options{Cluster: transporttest.NewConfig(3, 1), Monitor: monitor}}
		p.status.Store(&replica.Status{IsCoordinator: true, Configuration: &replica.Configuration{}})
		go job(p, t.Context())
		for range time.Minute / maintenanceInterval {
			time.Sleep(maintenanceInterval)
			synctest.Wait()
			for key := range p.watchdogs.Range {
				isRequested = key.(*Watchdog).countInterval(true) || isRequested
			}
		}
	})
	return isRequested
}

func TestOnlyBlockedPlannerRequestsResignation(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		isRequested := isResignationRequested(t, fixedMonitor{}, func(p *Partition, ctx context.Context) {
			p.planner.searchScheme = func(string, *scheme.Scheme, synthesis.Input) (scheme.Scheme, string, bool) {
				if isBlocked {
					<-ctx.Done()
				}
				return scheme.Scheme{}, "", false
			}
			p.runPlanner(ctx)
		})
		if isRequested != isBlocked {
			t.Errorf("with isBlocked=%t, isRequested is %t", isBlocked, isRequested)
		}
	}
}

func TestCoordinatorWithFaultyPlannerIsReplaced(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, isBlocked := range map[string]bool{"blocked search": true, "invalid scheme": false} {
		t.Run(name, func(t *testing.T) {
			replicas := newReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))
			replicas[0].planner.searchScheme = func(string, *scheme.Scheme, synthesis.Input) (scheme.Scheme, string, bool) {
				if isBlocked {
					<-t.Context().Done()
				}
				return scheme.Scheme{}, "", true
			}
			runReplicas(t, replicas)
			testutil.WaitUntil(t, "another site coordinates while site 0 is live", func() bool {
				latest := replicas[1].GetStatus().Configuration
				return latest != nil && latest.Coordinator != 0 && latest.Scheme.Live.Has(0)
			})
		})
	}
}
