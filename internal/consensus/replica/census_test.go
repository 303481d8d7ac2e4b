package replica

import (
	"slices"
	"testing"
)

// Decoding an archived proposal allocates, so the allocations count the work that depends on the retained log.
func TestCensusDecodesNoStableProposal(t *testing.T) {
	const writeCount = 20_000
	a, b, c := startNodes(t, buildTestPlan(true))
	c.submitRequest("y")
	c.sendTo()
	passCloseDeadline(a, b)
	c.sendTo(a, b)
	for range writeCount {
		a.submitRequest("x")
	}
	passCloseDeadline(a, b)
	passCloseDeadline(a, b)
	a.writeCheckpoint()
	a.sendTo()
	restarted, err := New(buildTestOptions(a.site, &logMachine{}, &a.network.lastID), a.getClock(), a.state.checkpoint, a.records)
	if err != nil {
		t.Fatal(err)
	}
	restarted.ExecuteLog(a.getClock())
	for name, r := range map[string]*Replica{"running": a.Replica, "restarted": restarted} {
		r.epochs.archiveProposals(r.positions.stable, nil)
		e := r.epochs.getEpoch(1)
		var sealed *seal
		allocationCount := testing.AllocsPerRun(1, func() {
			sealed = r.takeCensus(e, a.getConnectedAcceptors(e))
			requireCondition(t, !r.isContradictedBySeal(sealed), "the seal agrees with the replica's history")
		})
		if allocationCount > writeCount/20 {
			t.Errorf("%s: the census of %d stable proposals takes %.0f allocations", name, writeCount, allocationCount)
		}
		committed, excluded := e.getStream(a.site, mainLane), e.getStream(c.site, mainLane)
		requireCondition(t, committed.archivedCount == writeCount-1 && excluded.getCount() == 1, "every x but the last is archived, and y is held")
		counts := []sequence{sealed.streams[committed.id].count, sealed.streams[excluded.id].count}
		if !slices.Equal(counts, []sequence{writeCount, 0}) || len(sealed.streams[committed.id].aborted) > 0 {
			t.Errorf("%s: the seal is %+v; expected that it commits every x and aborts y", name, sealed)
		}
	}
}
