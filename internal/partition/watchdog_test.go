package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/scheme"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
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
