# One deadline for each request

## Problem

Stock clients resend after 5 s, and a resent write without a token runs twice. The promises check's `replicas` scenario (`-long -seed 21`) had replies 4.04 and 4.08 s after their sending.
Each layer started its own timer: 500 ms for each wait at the limit on write cost, 650 ms for `WATCH`, none at the limits on count and bytes, 2.5 and 3.1 s in each router on the way, and 2.5 s at the partition.

## What "arrival" can mean

A pipeline of 10,000 `MSET`s of 100 keys takes over 4 s on an idle cluster, and must not be refused. So 4 s from the client's first byte cannot hold for every pipeline.

| Option | Verdict, by reasoning; only the last was built |
| --- | --- |
| The reading of the command | The old rule. A blocked reader hides any wait |
| The last time at which the socket was empty | A bulk load never empties it, so it is refused after 2 s |
| The kernel's receive timestamps, or `SIOCINQ` | Exact, but an autotuned buffer holds megabytes, which is seconds of a bulk load. The part in the client's buffer gets a new deadline under overload |
| The last reply that succeeded | A pipeline of ten slow windows takes ten times as long, and is never refused |
| The last time at which the socket was empty, or the reader was 512 KiB before the command (chosen) | With a receive buffer of that size it is never later than the true arrival, and needs no system call |

Input that is refused for its age does not advance the estimate, so the whole backlog behind it is refused at once, whatever its length.
The start of a backlog is the time of the poll that found it, so the wait for a thread counts too.

## Forwarding

The deadline crosses a link in the sender's clock, which each header already has for the lease. The receiver converts it by the offset of the fastest message, and subtracts the round trip.
So the time that a request spends in a link's queue counts. I first converted at the sender, by the last header. The fault simulation showed that one late header then refuses fresh requests.
A review found that a suspend of the sender, which stops its clock, left that offset too low: after 3 s the next hop refused every request, and the allowance for drift
would have needed over 20 minutes. Each header now echoes the receiver's latest time of sending, which bounds the offset from below. An error of up to one round trip remains, and decays with that allowance.
Each hop subtracts one tick, so a definite refusal arrives before the origin's `-UNKNOWN`.

## Slow pipelines on an idle cluster

The first version (8ef8396) refused a pipeline that is slow for each byte, such as `EXPIRE` of 384 values of 1 MiB, eight a round trip. I accepted that, and made the fault test resend. That was wrong:
`redis-cli --pipe` times out only without any reply, so such loads had worked. go-redis 9.24 sets one read deadline for a whole pipeline, but the rule did not protect its pipelines of many megabytes either.

A waiting command now counts as having arrived up to 400 ms after the last one that succeeded. A pipeline therefore ages only by the latency above 400 ms in each round, and by all of it after refusals. The test is restored.
Its transactions on 16 MiB took over 500 ms a round on a busy machine, and some were still refused. So the allowance doubles from the third round.
Restarting the timer at each success was rejected: under overload, slow successes would take even a pipeline of two rounds past 4 s.

## Costs

- A pipeline that keeps succeeding can take over 4 s from its first byte, as it can in Redis. Its deadline is 3.5 s after one round of successes, 3.9 s after two, and later after more.
- A receive buffer of fixed size limits a distant client to a few hundred KiB a round trip.
- Admission's wait of 1 s and the replica's 2.5 s remain, each cut short by the deadline. The first detects overload, and the second starts a seal.

`replicas` with `-long -seed 21 -duration 100s` passed on the first version, with the check's exemption for starved nodes removed.
Later, at a load average of 157, `-rounds overload,starved-overload` with that seed failed: the starved node refused the last five commands of one pipeline after 4.1 to 4.4 s.
It still compiled each transaction of 1,000 keys before refusing it. Expired input is now only parsed. Two runs then passed, at load averages of 93 and 70, so they do not confirm the fix.
