package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// costUnitDuration is about a replica's CPU time for one key of a small write.
	costUnitDuration = 10 * time.Microsecond
	// A connection's credits cover 200 ms of execution. With less than a round trip, the replicas would idle between its windows.
	creditUnitDuration = 200 * time.Millisecond / operation.MaxCreditCost
	// longValueCreditCost is the Reply.Cost of rowformat.LongValueBytes, so that the credits cover 32 MiB.
	longValueCreditCost = operation.MaxCreditCost * rowformat.LongValueBytes / (32 << 20)
	// unmeasuredScriptCost lets an idle partition start the operation.InitialCreditCount scripts of about one connection.
	unmeasuredScriptCost = 24
	// A sample has the weight costSmoothing in the mean of its class. It counts as at most maxCostGrowth times that mean,
	// since it includes any preemption.
	costSmoothing, maxCostGrowth = 0.25, 16
)

// measuredCosts has the mean cost of the recent executions of each command.CostClass, or 0 before the first.
type measuredCosts [command.CostClassCount]float32

// getCost returns what operation reserves in addition to its GetCost, which covers the first unit of the execution.
func (m *measuredCosts) getCost(operation *command.Operation) int {
	if operation.HasScript && m[operation.CostClass] == 0 {
		m[operation.CostClass] = unmeasuredScriptCost
	}
	return max(int(m[operation.CostClass])-1, 0)
}

// recordExecution returns the operation.Reply.Cost of an execution of this duration, which is at least 1.
func (m *measuredCosts) recordExecution(class command.CostClass, duration time.Duration) int {
	cost := max(float32(duration)/float32(costUnitDuration), 1)
	m[class] += costSmoothing * (min(cost, maxCostGrowth*max(m[class], 1)) - m[class])
	return max(int(duration/creditUnitDuration), 1)
}
