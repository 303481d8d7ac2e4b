package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// The mean cost of a class follows a change only after a round trip, and a proposal cannot be refused. So some operations
// are timed before they are proposed. See journal/design/measured-costs.md.
const (
	// samplingInterval operations of maxSampleCost take well under operation.MinExecutionTime. It is prime, so that a workload's
	// period rarely hides a command.
	samplingInterval = 13
	// A sample above underestimateFactor times its reserved cost is charged. Smaller errors cannot make the limit outlast a timeout.
	underestimateFactor = 8
	// maxSampleCost is about that of a script at the step limit. It bounds the effect of a preemption.
	maxSampleCost = flowcontrol.InitialSize
)

// costSampler times one in samplingInterval of the admitted operations that have a command.CostClass. After an underestimate
// it times each of the next samplingInterval. So about that many costly operations pass untimed, whatever their share.
type costSampler struct {
	skippedCount, remainingCount int
}

// sampleCost returns what admitted costs beyond admitted.cost, or 0 if that is unknown or small.
func (s *costSampler) sampleCost(admitted *submission, measureDuration func(*command.Operation) time.Duration) int {
	if admitted.operation.CostClass == 0 {
		return 0
	}
	if s.skippedCount++; s.remainingCount == 0 && s.skippedCount < samplingInterval {
		return 0
	}
	s.skippedCount, s.remainingCount = 0, max(s.remainingCount-1, 0)
	if underestimateFactor*admitted.cost >= maxSampleCost {
		return 0
	}
	cost := min(int(measureDuration(&admitted.operation)/costUnitDuration), maxSampleCost)
	if cost <= underestimateFactor*admitted.cost {
		return 0
	}
	s.remainingCount = samplingInterval
	return cost - admitted.cost
}

func (p *Partition) measureDuration(operation *command.Operation) time.Duration {
	start := time.Now()
	p.options.Machine.RunWithoutEffect(p.interval.Earliest, operation.Payload)
	return time.Since(start)
}
