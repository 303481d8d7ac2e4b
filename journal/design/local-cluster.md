# The local cluster's supervisor

## Problem

Fault tests trust `onetrip fault` to return only once a fault is in force, and they restart a directory
immediately after SIGKILL. A race in the tool would look like a bug in the protocol.

## Decisions

The rejected options were reasoned about, not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who sends signals | `fault` reads PID files: a stale file names an unrelated process | The supervisor, to its own children only |
| Control channel | A Unix socket in the directory: its path is limited to 107 bytes | A loopback port, and a random token in a file of mode 0600. A stale file cannot reach the port's next owner |
| When a pause is in force | When `kill(2)` returns: other threads may still run | When `waitid(WSTOPPED, WNOWAIT)` reports the group stop |
| Restart after the supervisor is killed | A lock held by the supervisor alone: it is free while nodes still hold their ports and files | Nodes inherit the lock, and the successor waits for it |
| When to found | Whenever the nodes are empty: wiping every node would silently give a new, empty cluster | Only until the directory is first ready, which `local.json` records |

## Checks

Against fake nodes that serve only the admin API:

- `TestPauseStopsEveryThread` reads each thread's state from `/proc` right after the action returns. It passed
  80 pauses on 2 cores under the race detector.
- One `fault skew-clock` over 35 nodes took 20 ms, process start included (a single run).

## Wrong guess

go-toml's strict mode was expected to reject every misspelled key. It ignores case, so `NAME = 'other'` after
`name = "example"` loaded without an error. The loader now rejects keys with upper-case letters.
