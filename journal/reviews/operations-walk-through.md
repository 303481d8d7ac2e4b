# Following the operations guide

`scripts/walk-operations.sh` extracts the shell blocks of `docs/operations.md` and runs them unchanged, so the guide cannot
rely on anything that it does not say. Seven nodes and a workstation each had a network namespace and their own `/etc`,
`/usr/local/bin` and `/var/lib`. Nodes ran as the user that the guide creates, on a read-only file system, with TLS, users and
host names. The model that wrote the guide also ran it.

## What this does not show

- The kernel had no `netem`, so round trips were under a millisecond.
- The machine does not run systemd. The script stands in for `systemctl`, `ssh` and `sudo`. The unit passes `systemd-analyze
  verify` and has an exposure of 1.5 in `systemd-analyze security`. Under `strace`, a node that repaired a store, served a load and drained
  used 66 system calls, all within the unit's filter. Its other restrictions were never in force.

## Steps beyond the guide's blocks

| Step | Result |
| --- | --- |
| Renew all certificates, then restart all nodes, under a checked load | No error reply or wrong answer; slowest write 76 ms |
| SIGKILL | Restarted after 5 s; `safe-to-stop --min-margin 2` named the node meanwhile |
| A route removed between two sites | 7 of 7 live. `status` kept showing the link's last round trip |
| An unknown key in the configuration | `reload failed` with the line; the node kept serving |
| A certificate from another CA | Both sides and `safe-to-stop` named the cause |
| A flipped table block | Set aside, and copied from a peer |
| A full disk | See below |
| Grow to 14 nodes with `install_node` and `reconfigure`; restart all; back up; wipe all; `init`; restore | Worked as documented; all 501 keys, and equal digests |
| `init` with a node down, or a route missing | The error names that node |
| Stop and start all nodes | Stopped in 0.4 s; digests agree; a second `init` is refused |

## What was wrong

| Finding | Change |
| --- | --- |
| **On a full disk, the restarted node hung for good**, even after the disk had room. Pebble's flush failed inside `Open`, the store reported that and blocked, and nothing read the report before serving began. | The start is abandoned on a reported failure. On a full tmpfs the old binary hangs, and the new one exits with the cause. |
| The restart loop returned before the last node was back, so `verify` compared six replicas. With several nodes at a site it would also have gone on after a node that failed to start. | It waits for `/readyz` after each node. |
| A runbook's `CLIENT LIST` got `NOPERM` with the application's login. | It says to use an admin. |
| The unit's growing restart delay needs systemd 254; Debian 12 has 252. | A fixed 5 s. |

## Unknown formats

Listing every format and giving the real binary a later version of each found three more defects.

- A store with a later Pebble format version was taken for damage and set aside. A downgrade of all nodes would have
  emptied them. The version is now read before Pebble opens it.
- A committed payload of a later version got an error reply and had no effect, so that replica would have diverged. The node now stops.
- Router messages and clock probes of a later version were dropped without a log line.
