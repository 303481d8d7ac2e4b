# The independent check of the promises

## Problem

The benchmark, the simulator and the fault tests come from the models that wrote the product, and share their assumptions.
`test/promises` was written from the documents alone, by a model that wrote no product code. It has its own RESP
client, recorder and checkers, and uses only the binary and the local cluster's supervisor. Every review on this page is
by a model too; none is by a person.

## Promises

| Promise | Check |
| --- | --- |
| An acknowledged write survives crashes and two lost sites | Each acknowledged id is in its list, which every node reads at the end |
| Each key is linearizable | Append-only lists, exactly; `SET`, `IFEQ`, `GETDEL` and `MSET` with Porcupine |
| An unknown outcome resolves one way | Every read at every node is a prefix of one final value |
| A refusal never takes effect | Each visible id has an attempt that was not refused |
| A majority keeps committing | In each round, each node of four sites commits in every partition within 10 s |
| A minority refuses | No commit; from 1 s after the cut, no `-UNKNOWN` either |
| A write of several keys is atomic, and `MGET` of one slot sees it so | Pairs written by `EXEC` or `MSET` are always equal |
| A reply within 4 s, on an open connection, without a forbidden error | Every operation, unless its node was killed; a pause restarts the 4 s |
| One pipeline's commands on a key keep their order | List positions, unknown writes included |
| `ONCE`, `TOKEN`, `RESOLVE` | Other nodes repeat and resolve writes, also concurrently: one effect, the first reply, a final verdict |
| `WATCH`, `CHECK` | A conditional append directly follows the value that it read; a failed `CHECK` needs a change |
| Expiry is the same for all | A hold is visible for one period, which ends within 250 ms of its deadline |
| `ONEXPIRE` exactly once, without a reader | Stock plus holds is constant in every snapshot, and the sweep restores all stock |
| `STALEGET` | Committed prefixes only; `-NOQUORUM` 6 s into a cut; no null for an old key, even after a wipe |
| `SCAN`, `DBSIZE`, `verify` | Permanent keys exactly once during faults; the exact key set at every node at the end |
| Limits, error texts, the command line, a byte-order mark | At the command line, once |
| A backup or export holds every earlier write, and no half of a transaction | Each counts as one read of every key, lasting as long as the command; each backup is restored first |
| A restore resumes, and keeps tokens and refunds | The restore and a target node are killed; then `RESOLVE` agrees with the restored lists, and all stock returns |
| An import takes effect once | Imported keys are lists that clients append to afterwards |
| `SCAN` and `DBSIZE` see every earlier write, also while slots move | Each result lies between the keys that must and that can exist |
| `-OVERLOADED` has no effect, and keeps the order | Pipelines of cheap commands and 1,000-key transactions on one list, until the nodes shed |
| After SIGTERM, a command without a reply had no effect | It counts as refused |
| Growing, shrinking, replacing and a rolling restart fail no command | No refusal or unknown outcome at any earlier member, while no fault is in force |
| A `STALEGET` is no further behind than its limit | It has every append that was acknowledged 6 s before it was sent, also at a starved node and just after a pause of 10 s |
| A replica that keeps stalling stands by, and votes again | Its node logs the standby; after the overload it is ready within a minute, and `verify` passes |
| A node refuses commands of a shedding partition itself | Bursts of 256 commands on one list; a malformed write gets `-OVERLOADED` only on that path |
| All of this holds during changes, standby, dormancy and with TLS | Clients also use joining and leaving nodes, and keys of the slots that move next |

Not checked here: power loss and failed syncs (SIGKILL keeps the page cache), rolled-back disks, the end of the token
retention, the one-second bound of the sweep under faults, RESP3, the client libraries, equality with Redis, roles and
certificate reloads, `--salvage`, `--from-redis`, undoing a change, the thresholds and durations of a standby and of admission, the timeout of admin requests, data of more than a few thousand keys, and every latency and
cost figure.

## Design

A search alone was not used, because each unknown write stays concurrent with everything after it. Most writes append
a unique id, so the final value is the order and the checks are exact. The registers change every 2 s, and unknown
writes that nobody saw are omitted, which keeps the search short.

Each round overlaps a scheme switch, jitter, loss, scaled delays and wrong clocks with one of: kills, a kill of every
node, pauses, wipes, a long partition, one-way cuts, a lost majority, or four short partitions. The seed fixes the
schedule, but not the timing.

`TestCheckersReportEachViolation` has a counterexample for each checker of the history. A binary with three
deliberate faults (reads without a barrier, some tokens ignored, some refunds doubled) failed in an 11 s schedule, with 1, 2
and 35 violations of the matching promises. The first attempt at that exposed a fault of the test, which waited out one
timeout for each node and key before it checked the history. It now stops waiting after the first failure.

## Runs

On a shared 32-core virtual machine. No run was repeated on the same code.

| Code | Flags | Operations | Result |
| --- | --- | --- | --- |
| Working tree at 956e667 | None, on 2 cores | 20,132 | Passed in 57 s |
| Working tree near 956e667 | `-long -seed 1 -duration 150s` | 146,570 | **6 violations of pipeline order** |
| a4b16be | `-long -seed 2 -duration 180s` | 187,286 | Passed |
| a4b16be | `-long -seed 3 -duration 180s -nodes-per-site 3` | 328,991 | **5 violations of pipeline order** |
| 6c24a9f, after the fixes | `-long -seed 3 -duration 165s -nodes-per-site 3` | 318,870 | Passed |
| 6c24a9f | `-long -seed 4 -duration 60s -rounds flap` | 47,720 | Passed |
| 6c24a9f | None, on 2 cores | 20,888 | Passed in 60 s |
| a116575, clean clone | `-long -seed 3 -duration 165s -nodes-per-site 3`, with `GOMAXPROCS=8` | 310,522 | Passed |
| a116575, clean clone | `-long -seed 5 -duration 120s` | 167,167 | Passed |
| a116575, clean clone | Finding 2, once at each site of `onetrip local` | 280 transactions | Passed |

The shorter repeat of seed 3 still includes every round that had failed. One of three long runs missed the fault
before its fix, so the passes are evidence and not proof. The runs at a116575 and the last three reviews below are by a
second model, which wrote neither the product nor this test.

## Findings

1. **Pipelined commands overtook an unknown write.** After a link failed, the router answered a forwarded write with
   `-UNKNOWN`, and sent the read behind it to another replica. The read missed the write, which then committed.
   `safety.md` admitted this, but `clients.md` did not. 4bdf22c refuses such commands.
2. **Pipelined `WATCH`es broke the 4 s bound** on a healthy cluster: 40 transactions took 5.4 s. 39437ab bounds the wait.
   At a116575 all 160 replies took 0.78 to 0.93 s, and each counter, read at two sites, equalled the successful `EXEC`s.
   Those were only 4 to 6 of 40; the others got `-OVERLOADED` on an idle cluster.
3. **Resuming can take longer than the target of 2 s.** With every node killed and four sites started, all their nodes
   committed after 3.3 to 3.7 s in the first run. The longest wait with a majority, with jitter and loss, was 6.3 s.
   At a116575 the target is still missed beside the rounds' other faults: 2.8, 3.8 and 3.7 s after the kills of every node
   in seed 3, and 2.8 and 1.4 s in seed 5. No wait with a majority was longer than 3.8 s.
4. **False or missing statements**, corrected in 2adaf85: `SCAN` and `DBSIZE` take a round trip; nothing recovers
   a majority of lost disks; `PERSIST` differs from Redis on a key with only a refund.

## Review of changed tests

**Fault class 4, waiting for a flush: as strict as before.** To see whether damage can go unnoticed, a real store
of 11 tables was copied, and one bit flipped at about 250 evenly spaced offsets of each file, one at a time. Each file was also
removed. Every case gave `ErrDamaged` or exactly the original rows and header. The unnoticed flips in tables were about
4%, towards their ends, presumably in blocks that a full scan does not read. Byte 100, which the test flips, was detected
in all 11 tables. A garbage table that the manifest does not list is ignored, which fits the explanation
of an unfinished flush; the original incident remains unconfirmed. Nothing scrubs a running store, so damage stays latent
until a compaction, a restart or `verify` reads it.

**Fault class 15, waiting until three quarters are discarded: stricter than before.** The test still asserts that a
snapshot was installed. Its only replayed messages are those in the paused node's sockets.

**The exception in `auto_test.go`: too weak, and since narrowed.** It removed the bound on the mean from 80 comparisons,
of which 2 needed it, both on seed 20 at 5% conflicts: 112.0 ms against 95.3 for `witness` and 99.3 for `leaderless`.
Omitted collisions do not explain that: with half the conflicts at three times the cold mean, `witness` has 97.8 ms.
`auto` trades the mean for the tail, and the remaining assertion compared its own objective. The exception is now
limited to that case and bounded at 1.2, which is strict enough. The 2% criterion is still missed on that topology.

**The simulator's minimum `RetainedBytes`: acceptable.** Only 11 of the 36 failures had been examined, so the value 1
was restored for seeds `0:2000`. All 62 failures were timeouts of progress or convergence, and none was a wrong answer.
The change therefore hides no safety violation in those seeds, and the limit on catching up is documented.

**`sealEagerly` in fault classes 3, 8 and 16: as strict on the census, with a gap.** No assertion changed, and the
mutations that name these three tests are still caught, as are all 83 at a116575. With `sealEagerly` made empty in a build
overlay, only the counts of `Censuses`, `SealAborts` and `SealCommits` fail; every check of an answer passes. So it hides
no wrong answer. The gap is that no committed test runs these three scripts with the default timeout, where they end
without a census. The timing is also not exactly the old one: a failure that blocks a proposal now seals after 44 ms in them, and a
stall with no failure after 133 ms instead of 400.

**The router's expectations in 4bdf22c: stricter than before.** The old ones required the overtaking of finding 1. The new
ones require the exact refusal and the exact replicas reached, which are none for a refused write. Each test still
requires a write on another key to move within the same timeout, and one adds that the key accepts a later write. All three
fail on the previous `flow.go`. The refusal's text says that no majority is reachable, which need not be true in this case.

**`IsFounded` in the simulator's `Found`: acceptable, but it narrows the schedules.** Faults now start later, so no seed
interrupts a founding. That matches the product, whose `init` waits for the same flag, and no checker changed. Without the
condition, seeds 2358292 and 2724682 still fail at a116575, with sites that have no epoch and never serve; neither
reports a wrong answer. The change therefore moves the promise to the return of `init`, and does not repair an interrupted
founding. From the code, not from a run: a repeated `init` answers that the cluster exists without waiting for the flag.

## Changes of the nodes, overload and backups

A third model, which wrote no product code, extended the check. This repeats all of it, in about 5 minutes on 11 cores:

```sh
go test -count=1 -v ./test/promises -long -seed N -duration 4m
```

Four clusters run in parallel, each with a loop of backups, exports and imports.

| Scenario | Rounds |
| --- | --- |
| `faults` | The eight above |
| `slots`, with TLS | Growing from 2 to 3 nodes a site and back, under random rounds of faults |
| `replicas`, with TLS | Replacing and removing nodes and sites under faults; SIGTERM, stalls, overload, dormancy, a restart with late clocks |
| `maintenance` | Growing, a rolling restart, replacements and shrinking, with no fault |

Each round logs how late the test's own timers were. That shows whether the machine explains a missed time limit; it excuses none.

### Whether the new checks can fail

Each checker has a counterexample in `TestCheckersReportEachViolation`. Seven deliberate faults of the product were also run.

| Fault | Violations |
| --- | --- |
| A backup takes no barrier | 3 of linearizability |
| A backup omits the tokens | 81 of the tokens |
| A handover skips its last pass | 8 of durability, 97 of linearizability, 23 of `SCAN` |
| `DBSIZE` counts foreign slots | 151 of `DBSIZE` |
| A shed write also runs | 407 of "refusals have no effect" |
| A drain exits before it answers | 10 of "refusals have no effect" |
| A drain does not withdraw its routes | 52 of "no failure during maintenance"; none with one node a site, where nothing is forwarded |

The first version of the extension had three faults of its own. Its idle period of 14 s, with degraded links, never made a partition
dormant, as a build that logs dormancy showed; now all seven replicas are, in both kinds of round. Random keys rarely met a handover, so
seeds 1 and 2 missed finding 5. A client of the overload retried a killed node without a delay and exhausted the ids' digits, which
voided one run.

### Runs

The machine's load average was 25 to 145 on 32 cores. The four scenarios ran unless `-rounds` is given.

| Product | Flags after `-long` | Operations | Result |
| --- | --- | --- | --- |
| 1c713e7 | `-seed 1 -duration 150s` | 891,185 | Passed |
| 1c713e7 | `-seed 2 -duration 200s` | 939,700 | Passed |
| d130b20 | `-seed 3 -duration 4m` | 1,044,531 | **Findings 5 and 6** |
| 29b6987 | `-secure -rounds overload -nodes-per-site 3 -duration 60s` | 151,231 | **Finding 7** |
| 29b6987 | The same without TLS, for 70 s, with CPU profiles | | Finding 7 at 9.8 s, within the limit |
| e044b8f | `-seed 4 -duration 4m` | 1,139,962 | **Findings 5 and 8** |
| d90ae31 | `-secure -rounds overload -nodes-per-site 3 -duration 100s` | 301,769 | Passed |
| d90ae31 | `-seed 4 -duration 4m` | 1,206,826 | **Findings 8 and 10** |
| a937e1c | `-seed 5 -duration 4m`, which took 283 s | 1,122,756 | **Finding 8**; the other three scenarios passed |
| 02a8eac | `-seed 5 -duration 100s -run Promises/replicas` | 110,544 | Passed |
| 02a8eac | `-rounds skewed-restart -duration 60s`, 10 rounds | 40,965 | Passed |
| 02a8eac | Without `-long`, on 2 cores | 43,119 | Passed in 63 s |

### Findings

5. **A planned resize refused commands.** A pipeline with an `MGET` over a moving slot and another slot got `-NOQUORUM`, for
   the `MGET` or for a write beside it: 29 commands in seed 3, 5 of them writes. None took effect. d5e7390 fixed it: seed 4 had 17 before and none after.
6. **Ten replies took 4.08 s** in an overload. The replies to one pipeline were spread over 0.9 s, as if the node had read it that slowly, and the
   timeout starts when it does. The test's timers were up to 0.2 s late, so the machine explains a part, and finding 7 probably the
   rest. It has not recurred.
7. **A partition with all its nodes committed almost nothing for 18 s**, 13 s of them after an overload had ended. Timers were
   at most 26 ms late. The logs suggested the census, which was wrong: in a profile, 97% of the CPU decoded proposals for prefetching. A
   proposal of 1,000 keys was a candidate for execution once for each key. After 025f670, commits resumed within 0.9 s in 9 of 9 rounds.
8. **Two late clocks of seven set the cluster's clock back by two hours, for good.** Every node was killed, and four sites were
   started, two of them late. The protocol clock took the earlier pair, and corrects by only 0.05%. 19 holds of under 2 s outlived
   their deadlines, some until the end of the run. Later backups lost their tokens when restored, so `RESOLVE` replied `aborted` 11,910 times for writes that
   they held. The round `skewed-restart` now causes this in every long run. 2236d7f and 02a8eac fixed it.
   By reasoning, not by a run, a clock that is late by less than the outage plus 10 s still delays the cluster's. A restore
   elsewhere then drops tokens early, so `RESOLVE` can be wrong if that lag exceeds 30 s. No round has an outage that long.
   e8a515c then reproduced and fixed that; see [the clock](../design/protocol-clock.md#leaving-a-late-clock).
9. **`clients.md` gave 32,768 as the admission queue's length**, which was 16,384. It is corrected.
10. **Two `STALEGET`s got `-NOQUORUM` in a rolling restart**, in one of the six long runs. They were sent within 20 ms of a SIGTERM at another site, and
    1.2 s after their site's other node had restarted. A restarted replica served before it was fresh enough for a stale read;
    since ec44faf it runs such a read as a linearizable one.

### Review of changed tests since c89c766

| Change | Verdict |
| --- | --- |
| The simulator allowed every replica a deadline 200 ms ahead, instead of 25 ms | **Less strict.** Only a dormant one needs it. Restored in 29b6987 |
| Admission must shed by 1.9 s, instead of 1.5 s | **Less strict** without need. Restored in 29b6987 |
| The admission limit must recover within 2 s, instead of 1 s | **Less strict**, and needed: after 1 s it is at 66 to 74%. It equals the target for latency after an overload |
| `TestAdmissionBoundsItsQueue` was removed | As strict: `TestInboxRefusesOperationsBeyondAdmission` asserts the exact bound where it now applies |
| Handovers in the simulator | Stricter: two more checks, and new draws only from seed 1,000,000,000 on |
| The other changes to `internal/sim` and `test/faults` | Renames, shared functions and new fields. No limit, workload or seed changed |

`test/promises` had no other change. Its extension keeps every earlier check and limit, but adds operations, so a seed's history differs.

### Review of three later changes

A fourth model, which wrote no product code, reviewed these at 5e08661.

**Fault class 15 with a cache of 512 MiB (0a1572f): as strict as before.** An eighth of that cache is below the minimum, so the
replicas retain 96 MiB, as they did before. The writes, the timing and the assertions are unchanged, and the test still requires a snapshot.
No committed test reaches the default limit of 380 MiB. With the default cache and 600 MiB of writes in a build overlay, the test passed once, in 31 s.

**Fault class 14 in `internal/clock`, from stored records (2236d7f): less strict on availability at a first start.** No assertion, tolerance or
duration changed, but all six cases now follow an earlier run of the cluster. The old test was run on the new code in a build overlay. Its two cases
with seven sites pass. Its four cases with a bare majority fail, all because no clock starts, and none with a wrong time. That is the
documented rule, and it costs nothing, since founding needs every node. The change also dropped the check of a first start with three wrong clocks, which
it did not need to. `TestFaultRow14FirstStartIgnoresWrongMinority` now checks the first start with each of the old skews. 02a8eac only adds tests.

**The case "client connections" of `TestLimitFollowsEachDelay` (5166e60): no remaining behaviour lost a check.** The case set an input that the
limiter no longer has. The other cases and their bounds are unchanged. The limit no longer reacts to a queue of client connections, so
overload was checked from outside: `-long -secure -rounds overload -nodes-per-site 3 -duration 60s` passed once, with 194,526 operations.

## The repeat after the last fixes

Seed 6 for 4 minutes, with each of the four scenarios on an 8-core machine of its own, on the code of 77000f8. All four passed, with every restore. The simulator passed
900,000 ordinary seeds and 99,000 with moving slots on the same code.

## A starved node and a long pause

Another model, which had written no product code, repeated the check after 3027e55 and the refactoring of the calls between nodes. It added two rounds and
a checker of staleness. They found two wrong answers, both older than those changes. The same model wrote the two fixes.

### Runs

On 18 cores of a shared 32-core virtual machine, whose load average was 12 to 49. The four scenarios ran unless `-rounds` is given.

| Product | Flags after `-long` | Operations | Result |
| --- | --- | --- | --- |
| 53e842e | `-seed 7 -rounds starved-overload` | 147,885 | **70 replies later than 4 s** after the sending; see finding 13 |
| 2945f92, before 3027e55 | The same | 139,348 | **Finding 11**, 3 times; 70 late replies; no refusal before compilation, as expected |
| cacb9f4, with logging in a build overlay | The same for 70 s, with the limit of finding 13 | 437,296 | Passed |
| 72269cd | `-seed 7 -duration 4m`, without `long-pause` | 1,736,714 | Passed |
| 72269cd | `-seed 7 -duration 40s -rounds long-pause` | 72,559 | **Finding 12**, 501 times |
| b26f247 | The same | 70,389 | Passed |
| b26f247 | `-seed 8 -duration 4m` | 1,800,876 | Passed |
| b26f247 | `-seed 9 -duration 4m` | 1,711,237 | Passed |
| 09c4467 | `-seed 10 -duration 4m` | 1,715,087 | **Finding 16**, which ended `faults` early; no wrong answer, and the other three scenarios passed |

The simulator passed seeds `710000000:710090000` and `1710000000:1710010000` at 53e842e, and `720000000:720090000` and `1720000000:1720010000` at b26f247.

The starved replica stood by in every round, and was ready 2 to 9 s after the overload. With the overlay, it left messages for a later step 330 to 424
times in each of three rounds, and its staleness reached 23 s. About a fifth of the malformed writes got `-OVERLOADED`.

### Findings

11. **Unread pipelined commands overtook an unknown write.** The fix of finding 1 covered only the commands that the router already had. A starved node
    answered the first writes of a 400 kB pipeline with `-UNKNOWN`, then read the rest and sent it to another replica, where it took effect first.
    cacb9f4 blocks the write's keys on that connection until the reply is sent and the node has no unread input from it. A command that is still in
    the network at that moment is indistinguishable from one sent after the reply, and is not refused. The run at 53e842e did not hit the race,
    so later passes are weak evidence; the tests of `router` and `server` are deterministic.
12. **`STALEGET` returned values older than its limit after a pause.** A node that resumed after 10 s executed the old messages in its sockets, and any progress
    made a replica count as current. It then answered without writes that had been acknowledged almost 7 s earlier. c06e07a deducts the age
    of the stable position, less 500 ms, so the bound is the limit plus that much. No earlier pause was long enough, and no checker compared a stale read with the time.
13. **A starved node reads a long pipeline slowly, and the 4 s count from the reading.** Replies to 400 kB pipelines came up to 6.2 s after the sending. The overlay showed
    at most 3.4 s from a command's submission to its reply, so the documented promise held and the round's first limit was not the documented one. At a starved
    node, a command beyond the first 32 KiB of its pipeline now counts from the previous reply. Every other command counts from the sending, as before.
    With that limit the round is not known to detect the delay that 3027e55 fixed, which appeared at 60,000 commands a second.
14. **A starved node still causes many `-UNKNOWN`s**: 6,000 in the first run, all in the 3 s after the starvation began, which is before the standby.
    They are allowed, and each resolved one way.
15. **`STALEGET` is not always exempt from admission.** Two got `-OVERLOADED` after 1 s, both while slots moved. From the code, a stale read of a moving slot,
    or at a serving replica that is too far behind, runs as an ordinary read.
16. **A bare majority on lossy links missed the 10 s limit on progress.** Every node was killed, and Tokyo, Singapore, Canada and Milan were started with `fast-quorum`,
    2% loss at the first two and 1.5 times the delays at Singapore. Singapore's nodes needed 10.8 s to commit all four writes of one probe. Other commands there succeeded from
    about 3 s on, beside `-UNKNOWN`s and `-NOQUORUM`s. Timers were at most 28 ms late. Each partition started an epoch about every 1.5 s, and partition 0 took a census in each of five in a row, while
    the close slack rose from 52 to 360 ms. At singapore-0, each of the first four probes committed in one partition and failed in the other. A retransmission between Singapore and Canada took
    336 ms, against a silence timeout of 200 ms and a stall timeout of 400 ms, and a bare majority needs every site.
    The simulator confirmed two causes, both now fixed (`failure-policy.md`): the 133 ms timeout sealed epochs that had no viable successor, and requests that
    timed out during one seal caused the next. With the same flags, that round took 5.3 s with the first fix and 3.1 s with both. The slowest round,
    another bare majority with loss and jitter, took 7.8 s and 6.8 s. The run with the first fix passed; the run with both had finding 17 in `slots`, and passed the other scenarios.
17. **A restored cluster did not apply its refunds within 15 s.** The backup began after every node was killed and four sites were started, two of them with
    clocks 2 h ahead. The clock's lag bound was then 2 h, and a backup added that bound to each deadline. That backup was not kept, but
    `TestLagBoundDelaysNoRefundBeyondItsRemainingTime` reproduces the state with three sites: a restored hold of 1 h had a `PTTL` of 2h59m58s, and one of 5 s
    was not refunded within a minute. Fixed: a restore now adds no more than the age of the backup (`protocol-clock.md`). An export still adds the whole bound.

### Review of changed tests since aa00293

| Change | Verdict |
| --- | --- |
| `ReservePorts` probes its whole block (803f299) | Stricter. No assertion, limit, workload or seed changed |
| `TestLockBlockRefusesBlockWithPortInUse` (cfe556f) | A new test |
| The reply limit at a starved node (72269cd) | No older round is weaker: only `starved-overload` records a starvation. The first 32 KiB, one read buffer, still count from the sending. Beyond them the check is necessary but not sufficient: a command that was read early may wait more than 4 s unnoticed, if each reply follows the previous one within 4 s |

## After the last fix

At 629e0be, `-long -duration 4m` passed with seeds 10, 11 and 12, on 1,746,962, 1,723,840 and 1,667,004 operations. The simulator passed seeds `730000000:730040000`. A seed does not fix
the timing, so the pass of seed 10 says nothing about finding 17, which was fixed after these runs.

## Links that carry less than the load

Another model, which had written no product code, reviewed `64e049c..058babb` and repeated the check at 058babb, on 16 cores of a shared 32-core virtual machine.
It added the rounds `limit-LINKS` and `limit-LINKS-FAULT`, for the links `all`, `link`, `outbound` or `inbound` and the faults `kill` or `wipe`. It stopped at the outage of finding 18.

### Method

Eight connections at each node pipeline 48 commands, half of them transactions of about 1 kB, beside the usual clients. They retry 100 ms after a pipeline without a success.
After 1 s the links are limited to 125, 250 or 500 kB/s, or to `-link-rate`. Each node must commit within 10 s, three or four times during the limit, except at a site whose own links
are the limited ones. Afterwards every node must become ready, no command may fail from 4 to 6 s later, and `verify` must pass. The round's scheme, jitter, loss and wrong clocks are drawn as usual.

The rounds limit the links with a TCP proxy, which needs no privileges and does not support TLS. Its queue is in the sender's socket, so it does not exercise the detection of queues in the network.
For that, a build overlay replaced the proxy with `tc` in a private network namespace: an MTU of 1,500, one `htb` class with a `bfifo` of 30 kB for each link, and a filter on the ports of each
peer connection, refreshed every 150 ms. A new connection is unlimited until then.

### Runs

The runs with limited links had `-long -nodes-per-site 1`, and two or three ran at a time. A failed round ends its schedule.

| Flags | Rounds that ran | Operations | Result |
| --- | --- | --- | --- |
| `-long -seed 13 -duration 4m` | The four scenarios | 1,754,454 | Passed |
| `-long -seed 14 -duration 4m` | The four scenarios | 1,745,746 | Passed |
| Proxy, seed 15 | `limit-outbound` with `witness` at 250 kB/s; `limit-all-wipe` with `leader` at 125 kB/s | 318,286 | The second round had **finding 18**: no append succeeded for 8.2 s. **Finding 19** |
| The same, after the test's fix for finding 19 | The same | 262,378 | **Finding 18**: 5.6 s |
| `tc`, seed 16 | `limit-outbound` with `leader` at 250 kB/s; `limit-all` with `leaderless` at 125 kB/s | 265,794 | The second round had **finding 18**: 13.3 s |
| `tc`, seed 17 | `limit-all-kill` with `fast-quorum` at 500 kB/s | 258,601 | **Finding 18**: 28.9 s of 34.3 |
| `tc`, seed 18 | `limit-all` with `fast-quorum` at 250 kB/s, without injected loss or jitter | 202,998 | **Finding 18**: 24.6 s of 27.3 |

In the three `limit-outbound` rounds, the longest time without a successful append was 0.76 s. After every round each node was ready at once, no command failed and `verify` passed.
`limit-link`, `limit-inbound`, `auto`, TLS, several partitions and clusters of three sites were not run with limited links.

### Findings

18. **With every link limited, writes stop committing.** Not fixed at 058babb. In each of five such rounds a node missed the 10 s limit on progress. With `tc` the outage lasted until the limit was
    removed, and most replies were `-NOQUORUM` or `-UNKNOWN`. In seed 16 the nodes logged 79 disconnections, 38 of them after the silence timeout, and an epoch began about every 3 s, mostly with four live sites.
    Through the proxy some writes committed in most seconds, but `-UNKNOWN`s outnumbered successful appends three to five times. The cause was not isolated.
    The `tc` rig itself was faulty, and 40180ee is a partial fix: see [below](#finding-18-at-40180ee).
19. **A restored backup had a stock plus holds of 9 instead of 10, probably by a fault of the test.** The check of progress failed during that restore. After a failure, the wait for the refunds
    polled once, and `SCAN` omits an expired seat whose refund is still due. The wait logged no timeout, so it either ended early in this way or had seen a stock of 10. The backup was not kept.
    The restore now waits after a failure too. The 15 s now cover the three stocks together, which is stricter.

### Review

The review found no wrong answer, lost write or reordering. `GetSlot` equalled a bitwise CRC on a million random keys. No assertion or limit of an existing test was loosened, with two reservations.
The architecture test now allows `unsafe` in every core package, though only `cacheline` needs it. The simulator's new kind of fault changes the schedules of existing seeds, on which five
mutations rely through `TestHandoverSeeds`; they were not run again.

### Finding 18 at 40180ee

A third model, which had written no product code, reviewed 40180ee and repeated the check on 20 cores of the same machine, whose load average reached 95.
No run had a wrong answer or a lost write. Finding 18 is not closed: see findings 20 and 21.

| Flags after `-long` | Rounds that ran | Operations | Result |
| --- | --- | --- | --- |
| `-seed 19 -duration 4m` | The four scenarios | 1,718,922 | Passed |
| `-seed 20 -duration 4m` | The four scenarios | 1,594,339 | Passed |
| Proxy, seed 15 | `limit-outbound` with `leader` at 250 kB/s; `limit-all-wipe` with `witness` at 125 kB/s | 354,708 | Passed. The slowest probe took 7.3 s, and no append succeeded for 2.0 s |
| Proxy, seed 21 | `limit-all` with `leader` at 125 kB/s | 84,341 | **Finding 20**: six nodes missed the 10 s limit |
| Proxy, seed 22 | `limit-all` with `fast-quorum` and `limit-link` with `fixed-quorum` at 250 kB/s; `limit-inbound` with `witness` at 500 kB/s | 429,284 | Passed. No append succeeded for 0.32 s |

Seed 15 drew another scheme for its second round than at 058babb. In the short mode on 2 cores, `limit-link` passed with seed 23 in 45 s, so the default tests include no such round.

#### The author's runs, and the `tc` rig

The author of the fix ran 40180ee on the unchanged rig, suspected that loopback's 64 kB segments never fit the queue of 30 kB, and ran it again with `gso_max_segs 1` on loopback.
The round lists differed from those at 058babb, so the drawn schemes did too. The author reports that two intermediate versions of the fix failed 1 of 4 and 3 of 4 such runs.
The last column is the checker's: the parent commit with the same flags.

| Run | Author: unchanged rig | Author: `gso_max_segs 1` | Checker: 1e4eb18, `gso_max_segs 1` |
| --- | --- | --- | --- |
| Proxy, seed 15, `limit-all-wipe`, 125 kB/s | Passed | Passed; the setting does not apply | |
| `tc`, seed 16, `limit-all`, 125 kB/s | **Failed** the 10 s limit at three nodes; 12 silence timeouts | **Failed** it at one node, with 10.09 s, while others committed; 217 `-UNKNOWN` appends | Passed, on 172,796 operations; 2,904 `-UNKNOWN` appends |
| `tc`, seed 17, `limit-link` and `limit-all-kill`, 500 kB/s | **Failed** it at one node; 38 silence timeouts | Passed | |
| `tc`, seed 18, `limit-all` and `limit-inbound`, 250 kB/s | Passed | Passed | Passed, on 216,317 operations |
| Longest time without a successful append under `tc` | 4.8 s | 0.64 s, and no silence timeout | 2.8 s, and no silence timeout |

The checker agrees that the setting is a correction and no loosening. It changes no rate, queue, load or time limit, and a router's queue holds packets of one MTU. Without the product,
one bulk TCP connection through the unchanged rig delivered 7 kB/s at limits of both 125 and 500 kB/s, with gaps of up to 212 ms, above the silence timeout. With the setting it delivered 120 and 478 kB/s, with gaps of at most 21 ms.

The long outages under `tc` in finding 18 were therefore mostly the rig's. The parent commit also passes on the corrected rig, as it did with seed 18 and `limit-all` alone (`auto`, 133,887 operations),
so passes there do not demonstrate the fix. Its evidence is the shorter gaps and fewer `-UNKNOWN`s at 125 kB/s, in single runs.

#### Findings

20. **With `leader` and every link limited, only the leader's site commits.** Not fixed at 40180ee. In the first 10 s of seed 21, the leader answered 66 appends with success and 2,673 with `-OVERLOADED`.
    The other six sites had 2 successes, 1 `-OVERLOADED` and 2,382 `-UNKNOWN`s, and each of their probes got `-UNKNOWN` after 2.5 s. Three of them had no success in the next 15 s either, and an epoch began every 2 to 4 s.
    Timers were at most 9 ms late. From the code, `getSendDelay` counts only streams whose origin is the replica itself, so proposals that wait to be forwarded to a delegate raise no link delay, and the site admits everything.
    In the simulator, `leader` at 250 kB/s fails as many writes before 40180ee as after it.
21. **Slow links suppress the seal that ends a clock error.** New in 40180ee, and seen only in the simulator. `expireRequests` sets no `hasTimedOutRequest` while the links are slow, and a steady overload keeps them slow.
    On ring7 with every link at 250 kB/s, each site submitted a write of 10 kB every 20 ms while its link delay was below 100 ms. The fault began after 2 s. The table has the acknowledged writes of the next 25 s.

    | Fault at site 3 | Scheme | Sites | 1e4eb18 | 40180ee | 40180ee without that condition |
    | --- | --- | --- | --- | --- | --- |
    | Protocol clock 5 s behind | `advance-close` | Each other site | 319 to 341 | **0** | 259 to 300 |
    | The same | `leaderless` | Each other site | 220 to 280 | 35 to 70 | 304 to 376 |
    | Protocol clock 5 s ahead | `advance-close` | Site 3 | 235 | **0** | 220 |
    | The same | `leaderless` | Each site | 66 to 165 | **0** at four sites | 0 at one site, else 34 to 75 |
    | Link to site 5 cut | `leaderless` | Site 3 | 14 | **0** | 4 |

    The first row also needs the allowance in `chooseClose`: without that, the other sites had 446 to 478. With a clock 400 ms behind, 40180ee failed no write, and its parent 138 to 227.
    The simulator steps the protocol clock directly. How a real node's protocol clock would reach such an error was not examined.

#### Review of 40180ee

The allowance changes only when closes and seals happen, on which safety does not depend. In the same simulation, the time from one or two crashes to a commit at every surviving site was unchanged on unlimited links, for every scheme.
On limited links it was 0.5 to 1.8 s, against 0.9 to 1.8 s before, apart from `leader`. With `leader` on unlimited links, a cut between sites 3 and 5 left a site without a commit for the 7 s of the run, at both commits.
The simulator has no planner or router, and this case was not run on real processes.

No test was weakened without cause. Two tests of `transport` expected an unlimited budget, which no longer exists. One still requires every byte to be sent, and the other now accepts any positive budget;
a new test requires the budget to grow. The architecture test again allows `unsafe` only in `cacheline`. TLS, several partitions and three sites, which the new rule for a single peer concerns, were not run with limited links.

### After d88dcea

The author ran these, so they are no independent check. No run had a wrong answer or a lost write.

| Flags | Operations | Result |
| --- | --- | --- |
| `-long -seed 23 -duration 4m` | 1,796,309 | Passed |
| Proxy, seed 21, stopped after 60 s | | `limit-all` with `leader` met the limit of 10 s; the slowest probe took 6.1 s |
| Proxy, seed 21 again, beside other runs | 177,289 | **Failed** that limit at four nodes. Some append succeeded at least every 1.5 s, and most replies were `-OVERLOADED` |
| Proxy, seed 24, `limit-all,limit-outbound` | 313,842 | Passed |

Findings 18 and 20 therefore stay open. The condition of finding 21 is removed, but its reproduction was not run again.

## Fair admission and pacing

Another model, which had written no product code, reviewed `7d41f70..7db4e18` and repeated the check at 7db4e18, on 22 cores of a shared 32-core virtual machine.
No run had a wrong answer, a lost write or a reordering. Findings 19 and 21 are settled in [the liveness findings](liveness-findings.md).

### Runs

Several runs shared the cores, and the load average reached 153 during seed 50. The runs with `limit-` rounds had `-nodes-per-site 1`, except seed 54 with 2.
All of them but seed 21 had `-link-rate 125000`. The slowest probe is that of the 10 s limit on progress.

| Flags after `-long` | Rounds that ran | Operations | Result |
| --- | --- | --- | --- |
| `-seed 50 -duration 4m` | The four scenarios | 1,535,520 | **Finding 22** in `maintenance`; the other three passed |
| The same with `-run Promises/maintenance`, on mostly idle cores | `maintenance` | 447,125 | Passed, as did 7d41f70 beside it. This was one attempt to reproduce finding 22 |
| `-seed 51 -duration 4m` | The four scenarios | 1,733,225 | Passed |
| `-seed 55 -duration 4m` | The four scenarios | 1,739,052 | Passed |
| `-seed 21 -rounds limit-all,limit-link,limit-inbound` | `limit-all` with `leader` at 125 kB/s, and the other two | 212,415 | Passed; slowest probe 4.5 s |
| `-seed 35 -rounds limit-all-kill,limit-all-wipe` | With `fast-quorum` and `leaderless` | 164,164 | Passed; 2.0 s |
| `-seed 52` | `limit-all` with each of the seven schemes | 420,966 | Passed; 2.6 s |
| `-seed 53` | Three of `limit-all`, two of `limit-all-kill` and two of `limit-all-wipe` | 507,947 | Passed; 3.2 s |
| `-seed 54 -rounds limit-all,limit-all-kill` | With `fixed-quorum` and `advance-close` | 295,033 | Passed; 4.5 s |
| `-seed 56` | `limit-all-kill` with each of the seven schemes | 636,761 | Passed; 5.6 s, with `leader` |
| `-seed 57` | Two each of `limit-outbound` and `limit-inbound`; `limit-link`, `limit-link-kill`, `limit-all-wipe` | 1,125,979 | **Finding 27**; no violation, slowest probe 5.3 s |

The simulator passed seeds `790000000:790046000`.

**Findings 18 and 20 are closed for these rounds.** Every probe of 35 rounds met the limit, and some append succeeded at least every 0.85 s. Four rounds had `leader` with every link limited.
It remains the worst scheme there: 362 to 3,407 appends of a round got `-UNKNOWN`, against 2,549 to 7,768 successes. Only the proxy was used, so queues in the network and TLS were not run.

### A light connection beside heavy ones

No committed test checks this on real processes. One connection at each site wrote a small value, and paused for 50 ms after each reply, beside the test's overload. Each row is one run.

| Overload | Light writes | Heavy appends refused |
| --- | --- | --- |
| Transactions of 1,000 keys at three sites, on unlimited links | All 628 succeeded, the slowest in 0.31 s | 1,818 |
| Transactions of 1 kB at every site, with `leader` and every link at 125 kB/s | In the first 5 s, 31 succeeded, five got `-UNKNOWN` and one `-OVERLOADED`. In the next 15 s all 166 succeeded, the slowest in 1.2 s | 28,185 |

Large values are an exception; see finding 26.

### Findings

22. **A planned shrink refused 14 commands on oversubscribed cores.** Timers were up to 93 ms late, and the cluster excluded a site several times without an injected fault. Both groups of `-NOQUORUM` followed such an exclusion, and no refused write took effect.
    Four were `DBSIZE`s, while a handover failed with "another attempt has taken over" and was repeated; which node made the other attempt is not known. Ten were at one site, whose replica was excluded for 2.2 s and held them until their timeout.
    It did not recur in three later runs of the scenario.
23. **The fair queue breaks the order of a replica's timeouts.** `expireRequests` examines only the first entry of `timeouts`, and assumes that deadlines rise. A deadline counts from the arrival, and operations no longer start in that order.
    In a test of `partition`, one session queued ten writes, another queued one 900 ms later, and then all started without a majority. Two of the ten were answered after 3.4 s instead of 2.5 s; at 7d41f70 none was.
    By the code, the router answers at 3.1 s, so the 4 s bound holds, but a write that was never proposed then gets `-UNKNOWN` instead of a refusal. Not fixed at 7db4e18.
24. **Two replaced tests are less strict.** Each of these deliberate faults fails the removed test at 7d41f70, and passes every test of its package at 7db4e18.

    | Removed test | Fault | Missing assertion |
    | --- | --- | --- |
    | `TestSaturatedLinkRefusesRequestsAtEitherEnd` | The receiving end refuses a forwarded write and also runs it | A refused write reaches no replica |
    | `TestInboxRefusesOperationsBeyondAdmission` | The long admission queue has no bound | Exactly `baselineLimit + maxWaitingCount` operations are accepted |

25. **One slow frame can stop the other sites' commits for 4.5 s.** Tokyo's outbound links were limited to 40 kB/s, and a client there wrote one value of 900 kB, with `auto` and only the light connections.
    In two of three runs Tokyo stayed a voter throughout. Each of the other six sites then had one failed write, mostly `-UNKNOWN`, and 2.6 to 4.5 s without a commit. In the third, and in both runs at 7d41f70, no write failed there, and the gaps were below 1 s.
    The probable cause is that a site is no longer silent while its frame arrives; it was not isolated. That rule gains more elsewhere: with every link at 125 kB/s, the same write stopped the other sites for 16 s at 7d41f70, and for 0.8 s at 7db4e18.
26. **A large value does not commit on limited links, and blocks its site while it is sent.** With every link at 250 kB/s on an otherwise idle cluster, all seven writes of 200 kB got `-OVERLOADED`, as did seven light writes at that site. At 7d41f70 none of five committed either.
    With 900 kB values in a loop on outbound links of 125 kB/s, the light connection at that site had no success for 26 s. Of the large values that were read back, no refused one existed.
27. **The test could not read one restored backup, probably because of its size.** It reads all keys with one `MGET`, which failed for a minute; that reply is not recorded. The history's appends amount to about 4.5 MB at that backup,
    and 3.9 MB at the previous one, and a reply is limited to 4 MiB. That backup is therefore unchecked.

### Review

The review found no way to reorder a connection's commands: a session's queue is first in, first out, and an arrival bypasses it only while nothing waits. The new refusals apply only to a request without an attempt that can still take effect.
The bound on staleness uses none of the changed code. Standby, rejoin, the lateness cap and pacing change only when replicas vote, close and propose.

| Change of a test | Verdict |
| --- | --- |
| The two replaced tests | **Less strict**; see finding 24 |
| `TestHandoverStepBypassesFullAdmissionQueue` | As strict. It fills the real queue instead of setting a capacity |
| `TestAdmissionDelaysThenShedsWhileSaturated` | As strict. It observes a refusal instead of a capacity, with the same times |
| The simulator's links report slow messages | No checker or limit changed. Schedules with limited links differ |
| The other changes to existing tests, `test/promises` included | Renames, shared functions and new parameters. No limit, workload or seed changed |

## The fixes of findings 23 to 27

Another model, which had written no product code, reviewed `7db4e18..77a0986` and repeated the check at 77a0986, on a 32-core virtual machine with no other work.
No run had a wrong answer, a lost write or a reordering, and none was repeated. The fix of finding 25 causes a longer outage elsewhere; see finding 28.

### Runs

The two full runs ran together, and the others up to four at a time, beside the experiments below. The runs with `limit-` rounds had `-nodes-per-site 1`, and all but seed 21 had `-link-rate 125000`.

| Flags after `-long` | Rounds that ran | Operations | Result | Slowest probe |
| --- | --- | --- | --- | --- |
| `-seed 50 -duration 4m` | The four scenarios | 1,668,039 | Passed; finding 22 did not recur, with timers up to 85 ms late | 3.8 s |
| `-seed 60 -duration 4m` | The four scenarios | 1,712,468 | Passed | 4.6 s |
| `-seed 21 -rounds limit-all,limit-link,limit-inbound` | With `leader`, `advance-close` and `fixed-quorum` | 341,062 | Passed | 3.7 s |
| `-seed 35 -rounds limit-all-kill,limit-all-wipe` | With `fast-quorum` and `leaderless` | 181,881 | Passed | 3.4 s |
| `-seed 57` | As at 7db4e18 | 1,147,615 | Passed | 5.6 s |
| `-seed 61` | `limit-all` with each of the seven schemes | 498,464 | Passed | 3.5 s |
| `-seed 62` | The same | 488,027 | Passed | 3.4 s |

The simulator passed seeds `800000000:800040000`.

### Status

| Finding | Status | Evidence |
| --- | --- | --- |
| 23 | Fixed | The new test fails with the previous `request.go`, with a reply after 3.4 s. Equal deadlines keep their order |
| 24 | Fixed, apart from finding 29 | Each of the two deliberate faults now fails a test |
| 25 | Fixed for one slow site, but see finding 28 | In two runs of its reproduction no write failed at the other sites, and their longest gap was 0.5 s. The new test fails with the previous `peer.go` |
| 26 | Improved, and documented | In one run at 250 kB/s, two of five writes of 200 kB committed, and no refused one existed. The other sites' longest gap rose from 0.4 s to 1.1 s. The fix came with no test |
| 27 | Fixed, and as strict | Seed 57 restored and read all 12 backups. Every scanned key is still read, after the refunds, and a failed read still fails the run |

The review found no way to a wrong answer. The changes affect only when a request times out, whether one without a live attempt is repeated, and when a site counts as silent.

### Findings

28. **With every link limited, one large write stops every site, which can exceed the 10 s limit on progress.** New in 77a0986. A client in Tokyo wrote one value of 900 kB, with `auto`, one node a site, and one light connection at each site.
    The table has the longest time without a commit at each of the other six sites. In the single writes' runs, the large value never took effect.

    | Every link | 77a0986 | 77a0986 with `peer.go` of 7db4e18 |
    | --- | --- | --- |
    | 500 kB/s, one run each | 1.1 to 2.1 s | 1.3 to 1.9 s |
    | 125 kB/s, three runs and two | **6.8 to 8.9 s**, and 41 to 70 `-NOQUORUM`s a site | 0.5 to 0.8 s, and no failed write |
    | 62.5 kB/s, one run each | **11.4 to 11.6 s**, and 123 to 175 `-NOQUORUM`s a site | 1.9 to 2.2 s, and no failed write |
    | 125 kB/s with such writes in a loop, one run each | 7.1 to 9.0 s | 4.6 to 7.4 s |

    The cause is the bound in `isSilent`. Without the fix of finding 26 instead, the gaps at 125 kB/s stayed at 6.8 to 9.0 s in two runs. The outage began about when Tokyo's frame had arrived, 7 s after the write.
    Probably the other sites then relay that frame to each other, and count each other as silent; this was not traced. `docs/operations.md` mentions only an effect at the value's own site. No committed round writes large values.
29. **No test of `partition` checks that a stale read bypasses admission.** The removed `TestInboxRefusesOperationsBeyondAdmission` asserted that for the inbox. A deliberate fault that sends a stale read through admission
    while no cost is available passes every test of the package. Other packages were not run with it. By the code, the product is correct.
