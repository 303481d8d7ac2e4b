package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/command/script"
)

// maxTransactionSourceBytes bounds the payload, which has the source for each EVALSHA that MaxRequestBytes counts by its digest.
const maxTransactionSourceBytes = 16 << 20

var (
	errCompilationSize = registry.NewLimitError("transaction", 200_000, "tokens in the sources of its scripts")
	errSourceSize      = registry.NewLimitError("transaction", maxTransactionSourceBytes, "bytes (16 MiB) of scripts, counting the source of each EVALSHA")
)

// compilationBudget bounds what a replica receives and compiles for one transaction, whatever its cache holds. The client's node enforces it.
type compilationBudget struct {
	isCounted                             map[string]bool // by digest
	sourceBytes, distinctBytes, stepCount int
}

// addScript counts repeats only once the distinct scripts do not fit in a ScriptCache together.
func (b *compilationBudget) addScript(source []byte, compiled *script.Script) error {
	if b.sourceBytes += len(source); b.sourceBytes > maxTransactionSourceBytes {
		return errSourceSize
	}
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
