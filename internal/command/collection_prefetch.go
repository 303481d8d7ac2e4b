package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// discardingState ignores the writes of sweepStagedPages, which do not wait for commitEntries.
type discardingState struct{ State }

func (discardingState) Set(_, _ []byte) {}
func (discardingState) Delete([]byte)   {}

// LoadPages gets from state the pages that payload would access, and calls no other method of it.
// The rows of state may be outdated or inconsistent.
func LoadPages(state State, payload []byte) {
	x, err := acquireExecutor(discardingState{state}, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil || !x.program.isPiece && x.program.validateProgram(payload) != nil {
		return
	}
	if x.program.hasInvocation {
		x.fetchProgramEntries()
	}
	hasPages := slices.ContainsFunc(x.collections.tracked, func(t *trackedCollection) bool { return t.decodeSummary().PageCount > 0 })
	if hasPages || x.program.isSingle(registry.OpcodeSweepPages) {
		x.runDiscardingReply()
	}
}
