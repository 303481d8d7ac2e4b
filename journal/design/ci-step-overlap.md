# Which steps of CI overlap

## Problem

`.ci/run` ran every step after the other. The installation waits for the network with idle cores, and the linter's build came last.
With an empty build cache, `test/packages` compiled the product for four platforms while the tests of real processes ran.

## Choice

1. The installation runs beside the builds of the binary, the linter and the packages.
2. The simulation runs beside the linter. Its results do not depend on the speed of the machine.
3. `make test`, the rest of `make test-all`, and the mutations each run alone.

On up to 8 cores the targets of a step still run one at a time, since a seed of the simulation has a limit of five minutes of real time.
In a fresh clone, step 1 took about 1,070 s of CPU, without the build of the linter. The gain in wall time was not measured.

## Rejected

| Option | Why not |
| --- | --- |
| The simulation or the mutations beside `make test-all` | They use every core, and tests of real processes can fail under contention |
| The linter beside the installation | `./...` walks `node_modules` and `bin` while the installers rename directories there |
| The longest packages first | It changes which packages run together, and so needs many runs on a large idle machine |
