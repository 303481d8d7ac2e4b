# Draining a node

## Problem

SIGTERM closed the client connections with their replies unsent, and the peers saw a crash: forwarded writes in flight got
`-UNKNOWN`, and the partition waited for a failure epoch. A rolling restart must fail no write sent to a running node.

## Design

The order is: readiness, routes, clients, replicas, stores. Each step needs the later ones still running. In particular the
replica votes until no request can arrive, so the drain needs no new refusal and no new message. The router withdraws by
advertising an empty set of partitions.

The node waits one round trip plus 200 ms for its peers to hear that. An acknowledgement would be exact, since each
router header echoes the peer's lease, but an idle link has a heartbeat only every 500 ms or more, and a late request is
served anyway during the 500 ms of the planned switch. I did not build it.

A fiber's blocked read cannot be interrupted, and `shutdown(SHUT_RD)` does not work through TLS. So the input has a
three-state atomic: a reader that was stopped while waiting drops what it reads, and the writer half-closes after the last reply.
That gives the rule that a request without a reply had no effect, which the test checks key by key.

## Measurements

`go test ./test/faults -run Of35 -v -restart-scale S`: 35 nodes on ring7 under the on-sale, on 32 cores that other
work shared. Besides the benchmark, the test writes 80 keys a second through every node. One run each; no run had an error
reply, a wrong answer, or an unanswered write at a running node.

| Version | Scale | All 35 took | A stop | Cold writes, mean / p99 / max | Unanswered at the stopping node |
| --- | --- | --- | --- | --- | --- |
| First | 0.02 | 102 s of a 150 s load | 1.6 to 1.8 s | 134.6 / 200 / 1,325 ms | 1,321 in 35 restarts |
| Start-up grace, and closing at an idle moment | 0.02 | 130 s; the load covered 105 s | 1.6 to 2.8 s | 133.3 / 214 / 318 ms | 1,085 in about 28 restarts |
| Final, at a load average of 40 | 0.02 | 106 s of a 140 s load | 1.6 to 1.8 s | 138.0 / 223 / 358 ms | 1,430 in 35 restarts |
| Final, at a load average of 150 | 0.05 | 129 s; the load covered 110 s | 1.7 to 2.8 s | 209 / 436 / 1,058 ms | 4,270 in about 30 restarts |

**The slow writes came from the start, not from the stop.** Every restart had one second with a write of 1.1 to 1.3 s, at that
site only. The new process had no open link yet, so it gave its clients' commands to its own replica, which holds them until
it votes. The router now waits up to 700 ms after its start for a detour.

**Closing each connection at an idle moment gained nothing, and I removed it.** The benchmark keeps pipelining into a connection
that has stopped reading, for the one round trip until the last reply. I expected an idle moment to come within a second.
But as connections close, the client moves their load to the others, which then never idle: 38 requests a restart before,
and 38 after, for one more second of each stop. A client that waits for its reply loses nothing in either version. An
open-loop client must leave by `/readyz` and `drain_delay`, or resend, which is safe here.

Answering those requests with a refusal was the other option. Stock clients resend after a disconnect but pass an error to
the application, so the silent close serves them better.

A go-redis cluster client failed every write to a stopped node's slots, because `CLUSTER SLOTS` never changed. Nodes now show those
slots elsewhere, and with a reload each second it failed none of 2,455 writes. The five presets with early votes or a leader also
passed a rolling restart of five sites, with a slowest write of 157 to 553 ms.

A whole cluster stops in 1.0 s (14 nodes on ring7), because a replica whose peers are draining too skips the switch.
