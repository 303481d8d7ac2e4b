package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/router"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

const longScriptDuration = 5 * time.Millisecond

// countAdmittedScripts returns how many scripts of as many sessions an idle partition starts, after executions of these durations.
func countAdmittedScripts(t *testing.T, durations ...time.Duration) int {
	d := admissionDriver{operation: compileOperation(t, "EVAL", "return 1", "1", "a")}
	for _, duration := range durations {
		d.measuredCosts.recordExecution(d.operation.CostClass, duration)
		d.measuredCosts.recordExecution(compileOperation(t, "EVAL", "return 2", "1", "a").CostClass, longScriptDuration)
	}
	d.runSteps(time.Millisecond, 0, initialLimit)
	return len(d.started)
}

func TestAdmissionReservesTheMeasuredCostOfAScript(t *testing.T) {
	const short, long = costUnitDuration, longScriptDuration
	for name, test := range map[string]struct {
		durations                []time.Duration
		minExpected, maxExpected int
	}{
		"unmeasured": {nil, router.InitialCreditCount, 2 * router.InitialCreditCount},
		"short":      {[]time.Duration{short, short}, initialLimit / 2, initialLimit},
		"preempted":  {[]time.Duration{short, time.Second}, initialLimit / 8, initialLimit},
		"long":       {[]time.Duration{long, long, long, long, long}, 1, 10},
	} {
		if count := countAdmittedScripts(t, test.durations...); count < test.minExpected || count > test.maxExpected {
			t.Errorf("%s: %d scripts start; expected %d to %d", name, count, test.minExpected, test.maxExpected)
		}
	}
}

func TestScriptThatBecomesLongStallsNoPartition(t *testing.T) {
	knownissue.ExpectFailure(t, func() error {
		if stall := time.Duration(countAdmittedScripts(t, slices.Repeat([]time.Duration{costUnitDuration}, 100)...)) * longScriptDuration; stall > router.MinExecutionTime {
			return fmt.Errorf("the admitted scripts can take %v; expected at most %v", stall, router.MinExecutionTime)
		}
		return nil
	})
}

func TestReplyHasTheMeasuredCost(t *testing.T) {
	const valueCost = router.MaxCreditCost / 32
	driver := newUnstartedPartition(t)
	for index, test := range []struct {
		result   replica.Result
		expected uint16
	}{
		{replica.Result{}, 1},
		{replica.Result{Usage: replica.Usage{Duration: 100 * creditUnitDuration}}, 100},
		{replica.Result{Usage: replica.Usage{Duration: time.Minute}}, router.MaxCreditCost},
		{replica.Result{Usage: replica.Usage{WrittenBytes: rowformat.MaxValueBytes}}, 1 + valueCost},
		{replica.Result{Reply: make([]byte, rowformat.MaxValueBytes)}, 1 + valueCost},
	} {
		var cost uint16
		driver.finishOperation(&startedOperation{costClass: 1, done: func(reply router.Reply) { cost = reply.Cost }}, test.result)
		if cost != test.expected {
			t.Errorf("result %d has the cost %d; expected %d", index, cost, test.expected)
		}
	}
}
