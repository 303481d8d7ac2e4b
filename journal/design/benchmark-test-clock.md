# The benchmark's tests on a stalled machine

## Problem

The tests of `internal/bench` failed now and then on a busy machine. To reproduce that, I ran the test binary on two
threads and sent it SIGSTOP every 0.1 to 0.9 s, for 0.05 to 3 s. Eight of 12 runs failed.

| Failure | Cause |
| --- | --- |
| "The setup ended after start-at" | The generators had 3 s of real time to connect |
| A stale read passed; an overload run was inconclusive | After a stall, a second's operations are sent at once and all overlap. That permits almost any order, and makes the search explode |
| Too many unsent requests after a kill; an outage not reported | The fault and the load no longer met as planned |
| A timeout during the setup | A reply timeout of 1 s |

## Options

Longer margins only make failures rarer. Skipping an assertion on a slow machine, as commit 51c3751 did for the 80 ms clock
offset, weakens the test silently: its unconditional offset of one minute contradicts any history, so it checks little.

The tests now run in `testing/synctest`, over pipes, with every assertion and limit as before 51c3751. The product needed a seam
for dialing and for the timerfd, and a channel in place of a mutex that is held across a sleep, which stops a simulated clock.
All 14 runs under the same stalls passed, two of them with the race detector. The real dialer and timer are covered by `test/faults`.

## A bug in the product

A false FAILED verdict had been seen once, and did not recur under these stalls. Reading found one way to get it: a generator
read the clock twice to place the start of its load, so a preemption between the readings shifted its whole record, and the
tests merge with an uncertainty of 1 ms. It now reads the clock once. I cannot show that this was that failure.
