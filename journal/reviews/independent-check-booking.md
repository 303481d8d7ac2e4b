# The independent check of the booking flow

## Problem

Release 358d835 passed [the first independent check](independent-check.md), and yet lost a sale after a rollback and ended
holds early after a restart with a wrong clock. That check drew no rollback and never confirmed a hold. Its outages were so
short that a clock two hours behind was provably wrong.

The booking scenarios of `test/promises` were written from the documents, before the fixes, by a model that wrote no product
code. It read product code afterwards, to diagnose failures.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged sale survives one rollback on any network, and any two faulty sites | Once a reply or any read shows a booking sold, no later operation finds it held or absent. Every node reads every sale at the end |
| No seat is granted twice | Of two placed bookings with a common seat, one can have ended before the other began |
| A hold is sold, released or expired, never two of these | At most one confirmation or release succeeds, and an ended hold never returns |
| A hold takes its seats, the quota and the allowance together | In each `MGET` of a sale, bookings are whole and every counter equals its seats |
| The quota and the customer limit hold | A placed hold and those that must overlap it stay within both |
| Each `-CHECKFAILED` is true | Some bookings can have made that check false. An overdue hold does not count for a seat |
| With up to three wrong clocks no hold ends early, and an extension never shortens one | No read, update, other hold or counter shows its end more than 12 ms before its sending plus its lifetime |
| Expiry is on time 2 s after four right clocks are connected | From then on no connected node shows a hold 250 ms after its deadline. Probes test absolute and relative deadlines in every partition |
| An abandoned hold is refunded exactly once, without a reader | A third of the sales get no `MGET` of their seats. Their counters lie between the seats that must and that can be occupied; the sweep has 2 s |
| `ONCE` takes stock exactly once, linearizably | The replies of the committed takes cover the stock without gap or overlap, in real-time order with the reads |
| A token has one outcome and one reply | Other sites resend and resolve, also concurrently. Every token that can have committed is resolved at the end, and none is forgotten |
| A refusal has no effect | Each visible hold and sale has an attempt that was not refused |
| A seat map has committed values, at most 6 s old | It shows each booking that has been held or sold for that long |
| Four sites resume after a kill of all, and five after a power-off | Each of their nodes commits in every partition within 10 s |
| Four rebooted sites refuse, until a fifth starts or `trust-disk` runs | For 5 s no linearizable command is answered, and from 1 s on no write is unknown. Then the same 10 s |
| Every replica returns, with the same data | After each round all are ready and vote. A node that exits is not restarted. `verify` passes at the end |
| A reply within 4 s, on an open connection | As in the first check |

Not checked: the loss of unsynced writes (`power-off` keeps the page cache), a rollback during a change of nodes or a backup,
a suspend of the machine, a wrong `trust-disk` and the halt that follows, the end of the token retention, the sweep's
documented bound of 1 s, and the text of refusals. [Testing](../../docs/testing.md#booking-flow) lists the rounds.

## Method

A search for a linearization was not used: expiry is a transition at an unknown time, and a round leaves many unknown outcomes.
A booking only moves forward, from absent to held to sold or absent. So each reply bounds the times of its transitions, and the
checks compare those bounds. They are necessary conditions, not a proof of linearizability; the stock's check is exact.

The clients move to a new sale after 40 answered holds, not by time, so both sides of a partition compete for the same seats.
Each placed hold schedules updates and reads around its deadline, for a client at any site. Lifetimes run from 0.3 to 20 s.
A disk is copied while its nodes are paused or down.

Four cases are left out or bounded, because the design cannot do better:

- **Two rollbacks after a power-off, with both other informed sites unreachable.** The five that return look like five
  intact sites, which must resume. After a `kill` the case is drawn, and passes.
- **Five rebooted sites under `witness`.** They run for 5 s with their answers checked, and then a sixth starts. See finding 3.
- **A hold placed without four right clocks** may be late by the largest offset ahead. It must still end within its lifetime
  plus 2 s of the moment at which four right clocks commit again. Lateness below that is not detected.
- **The first check's bound on late expiry** demanded 250 ms at all times. At 1fec775 it failed 28 times in two scenarios,
  in the printed cases because a bare majority with a clock two hours behind expired nothing. 358d835 discarded a clock that was
  before its stored time, and so did better here. The bound is now suspended from a kill of all nodes whose first majority has a
  wrong clock until 2 s after that round, and is unchanged elsewhere. This is weaker than before, and equals the new promise.

## The check can fail

These runs use `-long -nodes-per-site 1`. On 358d835, each had two rounds of one kind, with the seeds 1 to 3.

| Binary | Round | Failed runs | Violations |
| --- | --- | --- | --- |
| 358d835 | `kill-rollback-one` | 3 of 3 | 7 to 15 lost sales, 9 to 11 seats granted twice |
| 358d835 | `kill-rollback-two` | 3 of 3 | 12 to 14 lost sales |
| 358d835 | `kill-rollback-unseen` | 1 of 4, with an earlier run of one round | 6 tokens with two outcomes, a seat granted twice |
| 358d835 | `kill-clocks-survivor` | 3 of 3 | 8 to 45 holds ended early |
| 358d835 | `kill-clocks-behind` | 3 of 3 | 2 to 11 observations of an overdue hold |
| 358d835 | `kill-clocks-ahead` | 2 of 3 | Probes not on time |
| 358d835 | `kill-four`, `kill-clocks-split` | 0 of 6 | |
| eaaf688, mutated so that a disk without a proof is verified | `power-off-rollback-one` | 1 of 1 | 9 lost sales |
| The same | `power-off-four` | 1 of 1 | 813 answers where a refusal was due |

The window of `rollback-unseen` ends when the others notice the cut, so most such rounds miss it.
The present supervisor writes a configuration that 358d835 rejects. To repeat those runs, copy `test/promises` into a checkout of it.

## Findings

| # | At | Observation | Cause | State |
| --- | --- | --- | --- | --- |
| 1 | a8586ef | Holds ended up to 4.8 s early, in 3 of 10 runs | With a clock ahead, a short `PEXPIRE GT` won by the interval's upper end. The sweep then settled it before the old deadline | Not seen since 8ed5d18 |
| 2 | a8586ef, 8ed5d18 | An extended hold of 1 s was still held 17 s later, with seven right clocks | `GT` stored the upper end as a lower bound of the deadline; after the first fix, only if two nodes were involved | Fixed in 364d6a6 |
| 3 | 8ed5d18 | Five intact sites refused for 18 s after a power-off, until the others returned, in 1 of 4 rounds under `witness` | The census had no verdict | Narrowed in 58e3e0b to writes that collide at the power-off. It remains a limit. `auto` can select witnesses too; the check requires five there |
| 4 | 6342183 | Partitions halted for different digests, one after 10 s without a fault, in all four earlier scenarios | Snapshots omitted long values that had just changed. Its author found that first | Fixed in 528c20d |
| 5 | 688779d | A site rebooted and became ready; 0.3 s later three others were partitioned. The four committed nothing for over 10 s, and logged no cause | By the logs: the epoch before its return had not ended, and it is unverified for that one | Fixed in f473071 |
| 6 | 688779d | 74 replies took over 4 s; those printed were in overload pipelines | Probably the machine, whose load average reached 180. Side by side afterwards, the slowest reply took 2.49 s on 358d835 and 2.45 s on 44805b4 | Not reproduced then; finding 9 is a probable cause |

With finding 4, `slots` also reported 1,801 violations on lists. Failed final reads at a halted partition would cause those; that was
[confirmed later](suspected-wrong-answers.md). The same seed showed none at 688779d.

Two failures were faults of the check. It first required the seats of a hold to expire in one instant, but a command that names one
seat removes only that seat, and a node whose clock is slightly behind still shows the others. A partial hold now counts as
ended, and is accepted only between its earliest and latest deadline. The check also required a refused hold in every run,
which `rollback-unseen` alone does not produce.

## Runs

On a shared 32-core virtual machine with a load average of 20 to 180. No run was repeated on the same code.

| Code | Scenario or rounds | Flags | Rounds | Operations | Result |
| --- | --- | --- | --- | --- | --- |
| 4b73640 | `booking-disks` | `-long -seed 1` | 10 | 225,782 | Passed |
| 4b73640 | `booking-clocks` | `-long -seed 1` | 8 | 209,716 | **Finding 2** |
| 4b73640 | `booking-disks` | `-long -seed 2`, one node a site | 10 | 122,889 | **Finding 2** |
| 8ed5d18 | `power-off-five` | `-long -seed 3 -schemes witness`, one node | 4 | 40,528 | **Finding 3** |
| 8ed5d18 | `five`, `four`, `rollback-two`, `rollback-unseen` | `-long`, seeds 4 to 6, one node | 33 | 380,026 | Passed |
| 8ed5d18 | `rollback-one`, `four-trusted` | `-long -seed 7`, one node | 9 | 117,290 | **Finding 2** |
| 1fec775 | `booking` | Seeds 1 to 3; the first on 2 cores, in 109 s | 15 | 41,969 | Passed |
| 364d6a6 | The three runs with finding 2 | As above | 28 | 466,327 | Passed |
| 364d6a6 | `booking-clocks` | `-long -seed 8`, one node | 8 | 100,211 | Passed |
| 6342183 | All six | `-long -seed 11 -duration 4m`, one node | | | **Finding 4**; no violation in the booking scenarios |
| 688779d | All six | The same | 106 | 1,505,589 | **Findings 5 and 6**; no wrong answer |
| 44805b4 | Both booking scenarios | `-long -seed 13` | 18 | 435,690 | Passed in 232 s |
| 44805b4 | Both booking scenarios | `-long -seed 14`, one node | 18 | 207,547 | Passed in 213 s |
| 3ed3169 | All six | `-long -seed 11 -duration 4m`, one node | 117 | 1,625,065 | **Finding 7**; no violation |
| 3ed3169 | All six | `-long -seed 21 -duration 4m` | 97 | 2,145,543 | **Findings 8 and 9**; the other four scenarios passed |
| 3ed3169, with counters in the router | `starved-overload` | `-long -seed 11 -schemes witness -secure`, one node | 3 | 211,187 | Passed; the diagnosis of finding 7 |
| b031a93 | All six | `-long -seed 22 -duration 4m`, one node | | | Stopped after 20 s, to test the fix of finding 7 |
| bddfbff | All six | `-long -seed 11 -duration 4m`, one node | 116 | 1,637,476 | Passed in 306 s |

## Findings after the changes to storage, execution and admission

A second model, which had written no product code, ran the last five rows. It then wrote the fix of finding 7.
No check was changed. [The third check](#the-third-check) reviewed that fix and ran seed 21 on later code.

### 7. No command was refused before compilation: fixed in bddfbff

None of 1,014 malformed writes in `starved-overload` got `-OVERLOADED`, although their node refused 9,060 commands.
The router's throttle derives a quota for each session from the previous tick. After a tick with at most 100 commands that quota was
infinite, so a whole burst passed. Release 358d835 has the same code.

The first guess was that the bursts had merely missed the throttle. Counters at the starved nodes showed 51 throttled ticks with over 100 commands.
46 had an infinite quota, and 22 of those had a passed share below 1. The quota is now 100 after such a tick. The regression test passed 2,000 of 2,000
commands at a share of 0.25 on the old code. With the fix, 21 of 1,132 malformed writes were refused. That count still depends on timing,
and the effect on throughput was not measured.

### 8. Late expiry when a site with a wrong clock restarts into a bare majority: fixed in f662df8

`faults` reported 22 violations of "no late expiry", by up to 2.27 s, in two `no-majority` rounds. In both, a site whose clock was two hours
ahead restarted and became the fourth site. A restart discards a clock's known error, and fewer than four right clocks give an open interval, so new deadlines
were provisional. The last overdue read was sent 0.3 s and 2.0 s after the paused sites resumed; in the second case a fourth right clock had returned
2.03 s earlier, and the hold was placed after that return. That one hold is at the edge of the documented 2 s, and was not examined further.

The other 21 are within the documented promise, which needs four right clocks. The check suspends its bound of 250 ms only after a kill of all nodes,
so here it demands more than the documents. Either a known error must survive a restart, or the check must be replaced and reviewed.

### 9. The tail of a pipeline waited 4.33 s: see the fourth check

18 replies, the last of one pipeline of 48 commands, took 4.33 s in `starved-overload`, at a node that was not the paused one.
Since 28625a6 a node stops reading a connection that has writes of 16,384 keys in flight. Command 29 was the 17th transaction of 1,000 keys, and
reached that limit. The replies up to it arrived by 2.9 s, the next at 3.4 s, and the rest at 4.33 s. The test's timers were up to 438 ms late in that round.

The documents count 4 s from the reading, which a client cannot observe; the check counts from the sending. Removing the limit would again shed
such a pipeline on an idle cluster. A timeout on each wait would not bound a longer pipeline. Neither was tried.

## The third check

A third model, which wrote no product code and changed no check, ran all six scenarios at fde8b5c, once for each seed, with `-long -duration 4m`.
The load average reached 147 during seed 21, with 25% steal in one sample. **Both runs failed.** They reported only the violations below.

| Scenario | `-seed 21` | Operations | `-seed 31 -nodes-per-site 1` | Operations |
| --- | --- | --- | --- | --- |
| `faults` | **23 late expiries** | 364,478 | **4 late expiries** | 218,606 |
| `replicas` | **2 replies after over 4 s** | 542,212 | Passed | 319,605 |
| `slots` | Passed | 385,842 | Passed | 373,540 |
| `maintenance` | Passed | 492,607 | Passed | 483,191 |
| `booking-disks` | Passed | 264,410 | Passed | 136,155 |
| `booking-clocks` | Passed | 210,197 | Passed | 119,042 |

### Finding 8 recurred, and is wider

Seed 21 failed in the same two rounds, by up to 1.79 s. Seed 31 failed in one `no-majority` round, by up to 0.81 s. There the restarted site had a
right clock; the site that was two hours ahead kept running, and its clock had stepped 1.6 s before the majority was lost. So a restart of the
wrong site is not necessary, and persisting its known error may not suffice. The common condition is a bare majority with three right clocks.
Every overdue read was sent at most 0.86 s after a fourth right clock resumed, so all 27 are within the documented 2 s. The check still fails.

### Finding 9 recurred, smaller: no fix is confirmed

1a56527 suspends the limit on write cost after a wait of 750 ms. The last two replies of one pipeline of 48 still took 4.04 and 4.08 s, in
`starved-overload`, at a node that was not stalled. Its 14th command got `-NOQUORUM` at 3.08 s, and the 13 commands after the 17th transaction
then succeeded from 3.45 s on. The test's timers were up to 183 ms late. The probable cause is that the router's 3.1 s count from the submission and
are checked every 100 ms, which left 50 ms for reading and replying. The history has no times of reading, so that is not confirmed.
02a04e2 then lowered the wait to 500 ms. The whole check has not run on it. `replicas` alone passed there with `-long -seed 21 -duration 100s`
(11 rounds, that one included; 370,388 operations). Its timers were at most 19 ms late, so it did not reproduce the saturation.

### Review

- **1a56527:** no safety fault was found; the limits on count, bytes and memory still apply. The timeout starts again at each wait, and the suspension
  ends once the cost is below the limit, so a longer pipeline can still exceed 4 s from the sending. docs/clients.md says so; the comment on
  `waitForCapacity` promises more. The commit tests neither the default timeout nor the end of the suspension.
- **bddfbff:** no fault was found. The quota changes only where it was infinite, and at a passed share of 1 every command still passes.
- **The two tests changed with 0133e43 and 57203d6** have the same assertions, and detect the same mutations. The second allows the 30 s for which a
  record now outlasts its token. Between those commits the first missed the third mutation, by the message of 57203d6.

| Test | Mutation | Before 0133e43 | At fde8b5c |
| --- | --- | --- | --- |
| `command.TestTokenBoundGivesOneResultInEveryAllowedOrder` | The bound holds at once | 30 of 30 seeds fail | 30 |
| | It is raised before the previous one holds | 28 | 30 |
| | A store discards by the next bound | 30 | 29 |
| `machine.TestTokenFilesAreLevelAndNeedFewProposals` | A store discards 10 or 20 s late | Passes | Passes |
| | 30, 240 or 1,000 s late | Fails | Fails |

At ba56d28, with the wait of 500 ms, the whole check with seed 21 passed five scenarios, `replicas` included. `faults` again failed only on failure 8, with 20 late expiries.

## The fourth check

A fourth model reviewed the commits from 387382e to f662df8, none of which it wrote, and fixed findings 10 and 11. It then ran all six scenarios
at 7f629de, once for each seed, with `-long -duration 4m`. **Two runs passed. The third missed time limits in every scenario.** None had a wrong answer, or an early or late expiry.

The check was stricter than before. Late expiry has no exemption after a kill of all nodes. A starved node had 4 s from the sending for the first 512 KiB of a pipeline, instead of 32 KiB.
Outside the booking scenarios, a further client at each node requires one master in `CLUSTER SLOTS`, and an error for a write behind a `CHECK` without `MULTI`.
These new promises have only their own tests: idle connections, the exit after a crash, frozen clocks, a running copy of a disk, and shard addresses.

| Scenario | Operations, `-seed 21` | `-seed 31 -nodes-per-site 1` | `-seed 47` | Failures with seed 47 |
| --- | --- | --- | --- | --- |
| `faults` | 377,454 | 223,185 | 288,982 | 6 final scans took over 10 s |
| `replicas` | 516,370 | 340,988 | 266,734 | 41 replies after over 4 s |
| `slots` | 439,130 | 426,478 | 486,230 | 12 final scans |
| `maintenance` | 514,303 | 544,126 | 567,427 | 345 failed commands, 30 late replies, 1 final scan |
| `booking-disks` | 259,006 | 131,181 | 188,431 | 218 late replies, after up to 4.73 s |
| `booking-clocks` | 208,804 | 114,255 | 153,618 | 37 late replies |
| Load average of the last 5 minutes, on 32 cores | 107 | 102 | 193 | |
| Latest timer of the test | 211 ms | 111 ms | 691 ms | |

Before that, `replicas` alone passed at b3d8d81 with `-long -seed 21 -duration 100s`. A first attempt at that ended in a panic of the new client, which took an unsent command for a success.

### 10. A suspended node's forwarded requests were all refused: fixed

The next hop kept the clock offset from before a suspend of 3 s, and so took each deadline for passed. See [the request deadline](../design/request-deadline.md#forwarding).

### 11. Repeated pauses could end a healthy node: fixed

Each pause counted as a missed heartbeat of the runtime. See [process limits](../design/process-limits.md).

### 12. Time limits with seed 47: open

The probable cause is other work on the machine. That is not confirmed, since the seed has not run on an idle one.
In `maintenance`, `CLUSTER SLOTS`, which needs no peer and no disk, took up to 1.4 s. That was at the node and time of all 30 late replies; the deadline of 3.1 s leaves 0.9 s for such delays.
In the period with failures, the median write took 0.31 s instead of 0.18 s. I suspected the retries of rule T9, but writes with and without a token failed alike: 15 of 2,616 and 10 of 1,736
that were first in their pipeline. Their p99 was 1.71 and 1.41 s.

The late scans had the right keys at the first attempt. They took 31 to 71 pages of one round trip each. The check allows 10 s whatever the number of keys, which grows with the run's length,
so it demands more than the documents. It was not changed.

### Changed tests

| Test | As strict as before? |
| --- | --- |
| `TestAutoIsWithinTwoPercentOfEveryPreset` | No. Against `witness`, the cost could be 5% higher instead of 1%, and the mean had no bound. 7f629de restores both in 88 of 90 cases; the other two allow 4% and 5% |
| `TestReconsiderReportsCause` | Yes. The case of the cost starts from `leaderless`, and `witness` has a case for its new cause |
| `TestReadCeilingAppliesOnlyWhileStreamIsOpen` | Yes. The assertions are the same, and every mutation of the ceiling is caught |
| `TestWatchdogResignsOnlyAfterUninterruptedFailures` | Yes, with the six old cases and three more. It now counts the decisions to resign instead of the calls |
| The router's `checkCall` | It now accepts `-OVERLOADED` from 1.5 s on, if the write never ran. That was `-NOQUORUM` |
| `TestUnansweredWritesDoNotDelayTheRestOfTheirPipeline` | Replaced: the rest must now be refused at its deadline instead of being submitted |
| `TestBurstsOnManyEvictedValues` | No. It accepted no error, and now resends what is refused after 1.8 s. A slow pipeline on an idle cluster used to succeed |
| `TestFault14RestartedMajorityIgnoresWrongWallClocks` | Stricter |

### No fault found

Robust exclusion, the disk proof, barriers and idle connections were reviewed by reading. Rule T9 lets a replica reject a proposal over which it has not closed, which no simulator seed did.
Seeds from 250,000,000 now do. 1,400 such seeds passed, 200 of them with disk copies and 200 with handovers. [One early deadline](../../docs/safety.md#expiry-time) remains possible by design, after a freeze and a census.

## After the changes for speed

Each scenario ran by itself on an idle machine of eight cores.

| Commit | Seed | Result |
| --- | --- | --- |
| 2945f7e | 47 | Three scenarios pass. In three, a restarted node could not bind its port, because those machines' ephemeral range overlaps the tests' |
| ef4c582 | 47 | Those three pass, with `ONETRIP_TEST_PORTS` below that range. The earlier failure of this seed on a starved machine did not recur |
| bbda0ef | 31 | `faults` fails: a cut-off site proposed a write 1.14 s after the cut. Fixed in 791299e; see peer-delay.md |
| f50fe19 | 21 and 31 | All six pass |

Of 48,000 simulator seeds at f50fe19, one fails, for progress: 520001656, with three sites. In its trace, site 0's rollback is proved only after the site has rejoined,
by a peer whose link had been stalled, so it becomes a new incarnation. The simulator already counted it as repaired, and has rolled back site 1. Then all sites
lose power. Two of three disks are thus faulty at once, and rule 15 would refuse until site 1 is trusted. That reading is not confirmed by an experiment, and the simulator is unchanged.
