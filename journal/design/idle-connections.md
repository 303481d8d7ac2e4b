# Idle connections at the limit

## Problem

A node closed connections that never sent a request, or stalled inside one. A connection that had one request answered stayed open forever.
An application that leaked those filled the limit, and every new client was refused until one of the two restarted. TCP keep-alives do not help, since the leaking process is alive.

A leaked connection cannot be told from an idle one in a pool. Stock clients reconnect, and resend whatever had no reply, or the whole pipeline.

## Options

| Option | Verdict |
| --- | --- |
| An idle timeout | Not built. It disconnects every pool, although no limit is near |
| Keep a quarter of the limit free, as for stalled clients | Not built. A node with many legitimate pools would lose a quarter of its capacity |
| Keep a list in order of use | Not built. Each request would take a shared lock |
| A new connection replaces the longest idle one (chosen) | It closes a connection only where it would otherwise refuse one |

The cost for requests is one atomic store for each batch of replies. The accepting goroutine sorts the idle connections, at most four times a second and only at the limit.

The least idle time is the existing read timeout of 30 s. With 1 s, a pipeline whose second half waits for a retransmission could be closed after its first half
had run, and a resend would run that twice. After 30 s a stock client's own timeout has long passed.

A request can arrive between the scan and the close. So the input is stopped under the pipeline's mutex, and only if no request has entered since the scanned reply.

A client that reconnects by itself may send `MULTI` and `EXEC` without the `WATCH` of its old connection. Never closing such connections would leave
a leak after `WATCH` unsolved. They are replaced only while the idle ones hold more than half of the limit, so other leaks never cost a client its `WATCH`.

## Connections without a request

These first counted as stalled after 1 s, and were closed to keep a quarter of the limit free. A pool that opened 15,000 connections in advance lost 23% of them.
They hold no buffer, so closing them gains nothing below the limit. They are now replaced only at the limit, before any other, and after 1 s, since nothing can be resent.

## Counterexamples

- A leak that fills the whole limit within 30 s still causes refusals, for as long as it continues.
- Leaked clients that reconnect at once, or send a periodic `PING`, count as active.
- During a leak of connections inside `WATCH`, a legitimate one that is idle for 30 s can be closed, as in a restart of the node.
