# A returning replica took a snapshot although its peers had the log

## Symptom

After outages of 30 and 90 s, the peers retained 215 and 573 MiB, well within their limit. The returning replica took a snapshot anyway.
In the first case it executed for 3 s and then nothing, while its log grew by 20 MB/s to 640 MB. A replica that makes no progress for 8 s fetches a snapshot.

My first guess had been that the retention alone was too short. It [was too](../design/restart-time.md#retention).

## Cause

A sender filled each message from its streams in index order. So the main lane's whole backlog preceded the first proposal of the retry lane.
A vote log entry counts only once every proposal that it covers is held, so the receiver could decide nothing after the outage's first retry.
It was then idle, and so its receive window acknowledged everything.

## Fix

For a site that is no voter, the sender takes archived proposals from all its streams together, 100 ms of timestamps at a time. The encoding is unchanged.
Test: `TestBacklogAdvancesAllStreamsTogether`.

Three nodes with 12 million keys and the generator shared four cores, at 22,500 booking writes/s. One site was down for 30 s, and its files left the page cache. One run each:

| | Before | After |
| --- | --- | --- |
| Snapshot | Yes | No |
| Most log at the returning replica | 640 MB | 78 MB |
| From the open store until it is ready | 41 s | 25 s |

The load ended 33 s after the restart in both runs, so neither time is that of a sustained load.

## What remains

- A voter's backlog keeps the index order. With the new order for voters too, the replica of `TestReplicaThatStaysBehindBecomesLearner` fell behind half as fast,
  but became a learner a second later, which misses that test's limit.
- Relayed streams still get only what the sender's own leave of a message. If a second site stops during the outage, its last proposals can therefore be late in the same way. I did not run that.
