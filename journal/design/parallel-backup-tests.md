# Parallel backup tests

## Problem

`.ci/run` took 1,227 s on 32 idle cores. The tests of `internal/backup` ran one after another for about 495 s, and were the
critical path of `make test-all`. They use less than one core on average.

## Options

| Option | Result |
| --- | --- |
| `t.Parallel` alone | Not tried. It would start 32 or more clusters at once, beside the tests of other packages |
| Shorter waits | Not tried. Several waits are the check itself, such as 12 s of refusals |
| One test for every 8 cores | Chosen |

The five tests that saturate a cluster stay sequential, and take 56 s. The other 60 tests with clusters call `runInParallel`.

## Measurements

All runs used 5 cores of a busy machine. The parallel ones had `GOMAXPROCS=32`, and so four tests at a time, and smaller port blocks.

| Version | Wall time | Result |
| --- | --- | --- |
| Sequential | 518 s | Five Redis tests ended early, since that run had too few ports |
| Parallel | 197, 189, 207 and 185 s | Every test passed in every run |

## Related changes

- `t.Setenv` forbids `t.Parallel`. The Redis password is now in the environment of the child process only.
- After one failed request, a transfer continued at another node and bypassed the test's proxy, so the interception never ran.
  Only one test prevented that. Now the proxies do so by default. The five uses that stop or restart the proxy's node keep the failover.
- Each run of a command wrote a new copy of the binary. It now uses the copy of its cluster. This gain was not measured by itself.
