package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// An admitted piece cannot be refused, so writes behind more than operation.MinExecutionTime of them get -UNKNOWN.
// Admission times its samples by the real clock, so a preemption can hide the bug.
func TestScriptAcrossPartitionsThatBecomesLongStallsNoPartition(t *testing.T) {
	const source = "local sum = 0 for index = 1, tonumber(ARGV[1]) do sum = sum + index end return redis.call('MSET', KEYS[1], sum, KEYS[2], sum)"
	driver := newUnstartedPartition(t)
	driver.interval.Earliest = order.Timestamp(time.Hour)
	table := slotmap.DivideEvenly([]slotmap.PartitionID{0, 1})
	arrived := make([]submission, 2*operation.MinExecutionTime/longScriptDuration)
	for index := range arrived {
		script := compileOperation(t, "EVAL", source, "2", fmt.Sprint("{a}", index), fmt.Sprint("{b}", index), "90000")
		groups, err := command.GroupKeysBySlot(script.Payload)
		testutil.RequireNoError(t, err)
		pieces := command.SplitByOwner(groups, table)
		if len(pieces) != 2 {
			t.Fatalf("the script has %d pieces; expected 2", len(pieces))
		}
		command.ConvertToPieces(pieces, &script, uint64(index+1), false)
		arrived[index] = submission{session: operation.Session{Number: uint64(index)}, operation: pieces[0], done: func(operation.Reply) {}}
	}
	for range 100 {
		driver.admission.measuredCosts.recordExecution(arrived[0].operation.CostClass, costUnitDuration)
	}
	driver.admitOperations(arrived)
	knownissue.ExpectIntermittentFailure(t, func() error {
		admittedCount := len(arrived) - driver.admission.Queue.GetLength()
		if stall := time.Duration(admittedCount) * longScriptDuration; stall > operation.MinExecutionTime {
			return fmt.Errorf("the %d admitted pieces can take %v; expected at most %v", admittedCount, stall, operation.MinExecutionTime)
		}
		return nil
	})
}
