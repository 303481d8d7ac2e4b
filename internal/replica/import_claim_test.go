package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// importedMachine has executed the last step of every handover.
type importedMachine struct{ *logMachine }

func (importedMachine) HasImported(slotmap.Run) bool { return true }

// The stable epoch does not own the claimed slots, so a checkpoint may lack their rows.
func TestRule10KeylessReadWaitsUntilImportIsStable(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	a.executor.machine = importedMachine{a.state}
	read := &request{Request: Request{IsRead: true, Claims: slotmap.Table{{Version: 2}}}}
	requireCondition(t, a.checkRequest(read) == ClaimPending, "a read without keys waits")
	read.Keys = []order.KeyHash{1}
	requireCondition(t, a.checkRequest(read) == ClaimValid, "a read of one key runs")
}
