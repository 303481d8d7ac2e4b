package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// importedMachine has executed the last step of the slot migration of imported at position.
type importedMachine struct {
	*logMachine
	imported slotmap.Table
	position order.Position
}

func (m importedMachine) HasImported(slots slotmap.Run, through order.Position) bool {
	return m.imported.HasRun(slots) && !through.IsBefore(m.position)
}

// The stable epoch does not own the claimed slots, so a checkpoint may lack their rows.
func TestRule10KeylessReadWaitsUntilImportIsStable(t *testing.T) {
	a, _, _ := startNodes(t, buildTestPlan(false))
	read := &request{Request: Request{IsRead: true, Claims: slotmap.Table{{Version: 2}}}}
	a.executor.machine = importedMachine{a.state, read.Claims, order.Position{Epoch: a.positions.stable.Epoch, Timestamp: a.positions.stable.Timestamp + 1}}
	requireCondition(t, a.checkRequest(read) == ClaimPending, "a read without keys waits")
	read.Keys = []order.KeyHash{1}
	requireCondition(t, a.checkRequest(read) == ClaimValid, "a read of one key runs")
}

// The claim merges the adopted slots 0 to 9 with the slots 10 to 19, which the source still owns in the stable epoch.
func TestRule10KeylessReadDoesNotWaitForAdoption(t *testing.T) {
	for _, lastImported := range []uint16{18, 19} {
		a, _, _ := startNodes(t, buildTestPlan(false))
		a.epochs.getLatest().configuration.Ownership = &slotmap.Ownership{Table: slotmap.Table{{Last: 9, Version: 2}, {First: 10, Last: 99, Owner: 1, Version: 1}}}
		a.executor.machine = importedMachine{a.state, slotmap.Table{{First: 10, Last: lastImported, Version: 2}}, a.positions.stable}
		read := &request{Request: Request{IsRead: true, Claims: slotmap.Table{{Last: 19, Version: 2}}}}
		requireCondition(t, (a.checkRequest(read) == ClaimValid) == (lastImported == 19), "the read runs exactly if all its slots are adopted or imported")
	}
}
