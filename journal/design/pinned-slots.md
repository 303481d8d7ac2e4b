# Pinned slots

## Problem

An operator could find the busiest show with `slots top`, but could not give it a partition. The slots were always divided evenly.

## Where pins are stored

| Option | Verdict |
| --- | --- |
| In each partition's ownership | Rejected. "The last shared partition" and "do not retire a pinned partition" concern all partitions, whose ownerships are not read at one instant |
| In the configuration file | Rejected. A pin is an operation of the day, and an older file given to `reconfigure` would drop it silently |
| In the membership | Chosen. Its Paxos orders a pin against each step of `reconfigure`, and every node stores it |

A pin only changes the input of the planner. It clears `IsBalanced`, so `reconfigure` also finishes an interrupted one.

## Decisions

- **The unpinned slots are divided evenly**, and not all slots. Otherwise each pin would move a second slot.
- **A shrink that would retire a pinned partition is refused**, and does not retire another one instead, which would also move the pinned replicas at every site. Only among equal candidates does it prefer those without pins.
- **A command stores its pin once.** If it stored it at every poll, two commands on one tag would undo each other for ever. The earlier one now fails.
- **`unpin` of an unknown tag is an error**, unless a change is unfinished. A mistyped tag would otherwise leave a partition exclusive, with exit status 0.
- **A plan carries its membership version**, and a source that has a later one ignores it. A `slots rebalance` at an outdated node could otherwise move a pinned slot away.

## Tried

Three sites of three nodes with `shard_topology = "owners"`, the booking workload at 1,500 writes/s with a tenth of carts, on four busy cores.

| Run | Result |
| --- | --- |
| Pin the busiest show; pin it exclusively elsewhere; kill that command after 2 s and repeat it | No failed command. 1.21 / 1.78 floors |
| Unpin it, and kill the command's node and a node of the source meanwhile | The command finished at another node. No wrong answer; errors only at the killed nodes' sites |

## What remains

A plan that a source accepts just before it learns of a pin still runs. The pin's command waits for it and then corrects it, unless it has read that source's ownership first. `slots` shows such a slot, and repeating the command moves it.
