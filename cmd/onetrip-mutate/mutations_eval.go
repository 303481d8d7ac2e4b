package main

// evalMutations breaks each rule for the execution of a script.
var evalMutations = []mutation{
	{"eval: an aborted script keeps its writes", "command/execute.go",
		"case x.scripts.abortError != nil:", "case false:",
		"command.TestEvalAbortHasNoEffect"},
	{"eval: written bytes are unlimited", "command/eval_host.go",
		"x.scripts.writtenBytes > maxScriptWrittenBytes", "false",
		"command.TestEvalAbortHasNoEffect"},
	{"eval: a key outside KEYS is accessible", "command/eval_host.go",
		"; !isDeclared {", "; !isDeclared && false {",
		"command.TestEval"},
	{"eval: admission ignores steps", "command/cost.go",
		" + int(o.scriptCost)", "",
		"command.TestScriptCostCountsSteps"},
	{"eval: a run does not update the cost", "command/eval_host.go",
		"cached.recordSteps(x.scripts.usage.Steps - earlierSteps)", "_ = earlierSteps",
		"command.TestScriptCostFollowsTheLatestRun"},
	{"eval: TOKEN is not verified", "command/eval_token.go",
		"err = errScriptToken", "err = nil",
		"command.TestEvalRefusesATokenThatDependsOnKeys"},
	{"eval: a token does not record an abort", "command/token.go",
		" || hasTrait(&x.program.instructions[0], registry.TraitScript)", "",
		"command.TestEval"},
}
