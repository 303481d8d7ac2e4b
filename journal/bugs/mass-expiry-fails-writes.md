# A mass expiry failed unrelated writes

Found by a model that tested the commands.

## Symptom

When 200,000 holds with 16 refunds each expired together on three cores, 35 of 39 other writes failed, for over 30 s, and the nodes grew to 5 GiB.

## Cause

The sweep bounded its proposals, not their keys, so over a million keys could wait ahead of a client's write. Rows that were still waiting after 2 s were collected again.

## Fix

Unanswered sweeps are bounded by their cost: at most 32,768 keys, and less while the limit on clients is lowered. A scan is shortened to what the last ones took 200 ms to propose.
The sweep does not share the clients' budget, since either could then starve the other.

In one run of the same case no write failed, the refunds took 12 s, and the nodes reached 2.2 GiB.

## Cost

A partition sweeps at most 32,768 keys and counters in a round trip.

## Tests

`TestUnansweredSweepsAreBoundedByTheirKeys`, `TestSweepWindowFollowsTheLimitOfItsAnswers`, `TestSlowSweepProposesEachScanWithinASecond`.
