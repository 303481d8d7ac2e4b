package partition

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

func TestPageSweepFollowsItsExecutionTime(t *testing.T) {
	const searchCount, stepCount = 50, 16
	for _, test := range []struct {
		result           replica.Result
		expectedStepTime time.Duration
	}{
		{replica.Result{Outcome: replica.OutcomeExecuted, Usage: replica.Usage{Duration: 500 * time.Microsecond}}, sweepInterval / stepCount},
		{replica.Result{Outcome: replica.OutcomeExecuted, Usage: replica.Usage{Duration: 30 * time.Millisecond}}, 240 * time.Millisecond},
		{replica.Result{Outcome: replica.OutcomeExecuted, Usage: replica.Usage{Duration: time.Hour}}, 2 * time.Second},
		{replica.Result{Outcome: replica.OutcomeUnknown}, 2 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			searches := make(chan []command.Operation, searchCount)
			for range searchCount {
				searches <- make([]command.Operation, stepCount)
			}
			close(searches)
			start := time.Now()
			proposePageSweeps(t.Context(), searches, func(_ command.Operation, done func(replica.Result)) { done(test.result) })
			if stepTime := time.Since(start) / (searchCount * stepCount); (stepTime - test.expectedStepTime).Abs() > test.expectedStepTime/50 {
				t.Errorf("steps with the result %+v are %v apart, expected %v", test.result, stepTime, test.expectedStepTime)
			}
		})
	}
}
