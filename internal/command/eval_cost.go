package command

import (
	"errors"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
)

const (
	// scriptStepsPerCostUnit steps take about as long as a small command.
	scriptStepsPerCostUnit = 1024
	maxScriptCost          = maxScriptSteps / scriptStepsPerCostUnit
)

// recordSteps stores only a changed cost, since all partitions share the entry.
func (s *cachedScript) recordSteps(stepCount int) {
	if cost := int32(min(stepCount, maxScriptSteps) / scriptStepsPerCostUnit); !s.hasCost.Load() || s.cost.Load() != cost {
		s.cost.Store(cost)
		s.hasCost.Store(true)
	}
}

// chargeScript adds the cost of the latest run of an instruction's script in this process, or else that of a probe.
// Only admission depends on it.
func (p *program) chargeScript(i *registry.Instruction) {
	if i.Invocation != nil && isScriptCommand(i.Invocation.Spec) && p.scriptCost < maxScriptCost { // That bounds the probes.
		p.scriptCost = min(p.scriptCost+estimateScriptCost(i.Invocation.Arguments), maxScriptCost)
	}
}

func estimateScriptCost(arguments [][]byte) uint16 {
	cached, err := executedScripts.loadEntry(arguments[1])
	if err != nil {
		return 0
	}
	if !cached.hasCost.Load() {
		if probe, err := probeScript(cached.compiled, arguments); errors.Is(err, script.ErrStepLimit) {
			cached.recordSteps(maxScriptSteps)
		} else {
			cached.recordSteps(probe.stepCount)
		}
	}
	return uint16(cached.cost.Load())
}
