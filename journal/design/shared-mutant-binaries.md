# One test binary for many mutants

## Problem

`make mutations` took about 6 minutes on 32 cores for 719 mutants, or 16 s of a core for each. Each mutant compiled its package,
the dependent packages and the tests, and linked a binary. The median test fails within 0.1 s.

## Options

| Option | Result |
| --- | --- |
| Cheaper compiler flags | Not tried. The cost would still be one build for each mutant |
| The mutated body in a nested block | Rejected. There, `:=` would shadow a named result instead of assigning it, and labels would repeat |
| The mutated body as a function literal | Chosen |

The overlay puts `if mutationselector.ID == "…" { return func(parameters) results { mutated body }(parameters) }` at the start of
the function. The ID comes from the environment, so a test's child processes run the same mutant. The test must first pass on the same
binary with no ID. A mutant that does not compile now fails the shared build, with an error that names it.

Three kinds of mutant keep a build of their own: a change outside a function body, a body that calls `recover`, and a function whose
parameter shadows a type of its signature. The first version missed the last kind, and failed to compile at a parameter `topic topic`.

Simulations and separate builds start first. A mutant no longer occupies a core while it waits for the run of the original.
At most one run for every 4 cores starts real processes; before, any number could.

## Measurements

On 5 cores of a busy machine, the shared build took about a minute. The 689 mutants outside `internal/backup` then took 6.5 minutes.
All 719 were caught, with 1,585 s of CPU. That took 824 s, since 5 cores run the mutants of `internal/backup` one at a time.
The runs of the mutants add up to 1,578 s. Seven of them take 60 s or more, mostly in a wait for their test's timeout, which bounds the time on a large machine.
The time on 32 cores was not measured here.

Two scenarios of the node simulator gave the same trace digest in the plain binary and in the one with all branches.
`TestBranchChangesOnlyTheMutatedCode` checks that equivalent mutants survive, so that a branch fails no test by itself.
