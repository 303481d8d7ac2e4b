package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const longScriptDuration = 5 * time.Millisecond

// countAdmittedScripts returns how many scripts of as many sessions an idle partition starts, after executions of these durations.
func countAdmittedScripts(t *testing.T, durations ...time.Duration) int {
	driver, script := newUnstartedPartition(t), compileOperation(t, "EVAL", "return 1", "1", "a")
	a := &driver.admission
	for _, duration := range durations {
		a.measuredCosts.recordExecution(script.CostClass, duration)
		a.measuredCosts.recordExecution(compileOperation(t, "EVAL", "return 2", "1", "a").CostClass, longScriptDuration)
	}
	arrived := make([]submission, flowcontrol.InitialSize)
	for index := range arrived {
		arrived[index] = submission{session: operation.Session{Number: uint64(index)}, operation: script, done: func(operation.Reply) {}}
	}
	a.costSampler.skippedCount = -len(arrived) // A sample would depend on the real clock.
	driver.admitOperations(arrived)
	return len(arrived) - a.Queue.GetLength()
}

func TestAdmissionReservesTheMeasuredCostOfAScript(t *testing.T) {
	const short, long = costUnitDuration, longScriptDuration
	for name, test := range map[string]struct {
		durations                []time.Duration
		minExpected, maxExpected int
	}{
		"unmeasured": {nil, operation.InitialCreditCount, 2 * operation.InitialCreditCount},
		"short":      {[]time.Duration{short, short}, flowcontrol.InitialSize / 2, flowcontrol.InitialSize},
		"preempted":  {[]time.Duration{short, time.Second}, flowcontrol.InitialSize / 8, flowcontrol.InitialSize},
		"long":       {[]time.Duration{long, long, long, long, long}, 1, 10},
	} {
		if count := countAdmittedScripts(t, test.durations...); count < test.minExpected || count > test.maxExpected {
			t.Errorf("%s: %d scripts start; expected %d to %d", name, count, test.minExpected, test.maxExpected)
		}
	}
}

func TestScriptThatBecomesLongStallsNoPartition(t *testing.T) {
	const source = "local sum = 0 for index = 1, tonumber(ARGV[1]) do sum = sum + index end return redis.call('SET', KEYS[1], sum)"
	long, short := compileOperation(t, "EVAL", source, "1", "a", "90000"), compileOperation(t, "EVAL", source, "1", "a", "1")
	for _, period := range []int{1, 2, 5} {
		driver := newUnstartedPartition(t)
		driver.interval.Earliest = order.Timestamp(time.Hour)
		for range 100 {
			driver.admission.measuredCosts.recordExecution(short.CostClass, costUnitDuration)
		}
		arrived := make([]submission, flowcontrol.InitialSize)
		for index := range arrived {
			arrived[index] = submission{session: operation.Session{Number: uint64(index)}, operation: short, done: func(operation.Reply) {}}
			if index%period == 0 {
				arrived[index].operation = long
			}
		}
		driver.admitOperations(arrived)
		longCount := (len(arrived) - driver.admission.Queue.GetLength() + period - 1) / period
		if stall := time.Duration(longCount) * longScriptDuration; stall > operation.MinExecutionTime {
			t.Errorf("if 1 of %d scripts is long, the admitted ones can take %v; expected at most %v", period, stall, operation.MinExecutionTime)
		}
		if reply, _ := driver.options.Machine.Read(order.NewInstant(1), compileOperation(t, "EXISTS", "a").Payload); string(reply) != ":0\r\n" {
			t.Errorf("EXISTS replies %q before any execution; expected 0", reply)
		}
	}
}

func TestSamplingReturnsToItsIntervalAfterAnUnderestimate(t *testing.T) {
	var sampler costSampler
	sampleCount, excessCost, duration := 0, 0, time.Second
	for range 12 * samplingInterval {
		excessCost += sampler.sampleCost(&submission{operation: command.Operation{CostClass: 1}, cost: 1}, func(*command.Operation) time.Duration {
			defer func() { sampleCount, duration = sampleCount+1, costUnitDuration }()
			return duration
		})
	}
	if expected := 1 + samplingInterval + 10; sampleCount != expected || excessCost != maxSampleCost-1 {
		t.Errorf("%d samples added the cost %d; expected %d and %d", sampleCount, excessCost, expected, maxSampleCost-1)
	}
}

func TestReplyHasTheMeasuredCost(t *testing.T) {
	const valueCost = operation.MaxCreditCost / 32
	driver := newUnstartedPartition(t)
	for index, test := range []struct {
		result   replica.Result
		expected uint16
	}{
		{replica.Result{}, 1},
		{replica.Result{Usage: replica.Usage{Duration: 100 * creditUnitDuration}}, 100},
		{replica.Result{Usage: replica.Usage{Duration: time.Minute}}, operation.MaxCreditCost},
		{replica.Result{Usage: replica.Usage{WrittenBytes: rowformat.MaxValueBytes}}, 1 + valueCost},
		{replica.Result{Reply: make([]byte, rowformat.MaxValueBytes)}, 1 + valueCost},
	} {
		var cost uint16
		driver.finishOperation(&startedOperation{costClass: 1, done: func(reply operation.Reply) { cost = reply.Cost }}, test.result)
		if cost != test.expected {
			t.Errorf("result %d has the cost %d; expected %d", index, cost, test.expected)
		}
	}
}
