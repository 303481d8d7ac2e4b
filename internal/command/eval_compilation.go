package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
)

var errCompilationSize = registry.NewLimitError("transaction", 200_000, "tokens in the sources of its scripts")

// compilationBudget bounds what a replica compiles for one transaction, whatever its cache holds. The client's node enforces it.
type compilationBudget struct {
	isCounted                map[string]bool // by digest
	distinctBytes, stepCount int
}

// addScript counts repeats only once the distinct scripts do not fit in a ScriptCache together.
func (b *compilationBudget) addScript(compiled *script.Script) error {
	if b.stepCount += compiled.CompileSteps; !b.isCounted[compiled.Digest] {
		if b.isCounted == nil {
			b.isCounted = map[string]bool{}
		}
		b.isCounted[compiled.Digest], b.distinctBytes = true, b.distinctBytes+compiled.EstimateBytes()
	}
	if len(b.isCounted) > 1 && b.distinctBytes > maxCompiledScriptBytes && b.stepCount > script.CompileStepLimit {
		return errCompilationSize
	}
	return nil
}
