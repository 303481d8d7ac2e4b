# A site that returns, and a sale that opens

## Problem

At 358d835, on 35 machines at the full load, a site that had been down for 15 s was ready after 23 to 36 s. Its clients got 206,000 refusals over 25 s, and one other site stalled for 3.7 s.

## Method

The node simulation got a model of BBR's startup phase and a store that opens slowly. Its processors take no time in these scenarios, because one simulated core cannot run a share, so they test only links and routing.
The site is down for 3 s, and its store takes 3 s to open. Each figure is one run:

```
go test ./internal/nodesim -v -run 'ReturningSite|StepFrom' -seed 3 [-share 1]
```

## Causes

| Cause | Change | Without it | With it |
| --- | --- | --- | --- |
| The node read no client until its log was replayed and its stores were warm, for up to 20 s | The router and the server start first. Admin requests, background tasks and the adoption of a membership still wait | A local node with a million keys listened after 2.6 s | Writes of the first second take at most 0.3 to 1.3 s, depending on the site |
| The catch-up uses a link's whole budget. After 1 s the link counted as saturated, and the router refused what it would have forwarded | Forwarding may always use half of the link's rate | 18 and 520 refusals at a twentieth of a share, on two seeds | None, on seven |
| The commands of the first half second reach a connection in slow start at once, which also looked like saturation | A connection is not saturated in its first 2 s | 6,495 refusals at a share | None |
| The nearest site took all clients of the returning one | A flow takes the link with the lowest round trip plus 0.2 ms for each outstanding request | See below | |

With all four, at a share, no command is refused, and the slowest write after the start takes 1.2 s at the site and 351 ms elsewhere.

## The stall at another site

I had no logs of that run, so its cause is not proven. My first guesses were a seal of an old epoch by the returning replica, and relays of the whole backlog through one peer. In the protocol simulator, a catch-up of 8 s had no census
and about 480 relayed runs, and no write elsewhere took over 168 ms.

Local clusters on a busy machine showed another cause. In both runs that forwarded only to the nearest site, that site, Mumbai, stood by 9 to 10 s after Singapore's start, for 4 s, and commands were refused meanwhile.
It had twice the clients of any other site. In one run with the spread, no other site stood by, and from 2 s after the start nothing was refused and no write elsewhere took over 403 ms.
That is weak evidence: in one of the first two runs Tokyo also stood by, before any detour.

The spread was [undone](../bugs/detour-takes-three-round-trips.md) later. It costs the site's own clients latency: their slowest write of a second takes 340 to 540 ms at a share, against 245 to 290 at a twentieth, where they stay with the nearest sites.
A pipelined flow never drains by itself, and would stay on the first link that opened. So each tick lets an eighth of the flows of a clearly costlier link drain and choose again.
The margin was first a quarter of the link's whole cost. In the router's simulation the spread then stopped below a third of the flows in 9 of 40 runs.
It is now the load that moves in a tick, after which the difference is within the margin in the other direction, and at least a quarter of the round trip.

A run with 6 million keys, on a machine with a load average of 112, answered 29,249 of about 30,000 writes in the first second. It then refused commands on and off at several sites, with writes of up to 1.3 s elsewhere, so it does not show that the target is met with real processors.

## A sale opens

A step from a twentieth of a share to a whole one needed no change. With slow start at an MTU of 1,500, the writes of the first second take 1.08 / 1.43 mean floors, and none is refused.
The likely reason is that TCP counts its window in packets, and a lightly loaded link already sends a small one every few milliseconds.

I had expected the send budget to be the limit, since it follows acknowledged bytes, a round trip late. Deriving it from transmitted bytes gave 1.085 / 1.42 against 1.084 / 1.43, and was not kept.
With the simulated core's costs the step gave 1.79 / 2.82, and was still rising, so processors are the limit. Two local runs at a load average of 50 gave 175 / 290 and 165 / 242 ms, or 1.41 / 2.3 and 1.33 / 1.9 mean floors, with no refusal.

`scripts/booking_cases.py site-returns sale-opens` measures both cases on a local cluster.

## Not solved

- A replica that catches up stands by, because its inbound data is late. That can delay its vote by 2 s or more, and so lengthens the detour.
- `/readyz` passes only once the replicas vote, so clients behind a load balancer that checks it gain nothing from the early start.
