# Two clock faults that still end holds early

Both were known from the design of [the interval](expiry-interval.md), and both stay open.

## A frozen node

[Rule T9](frozen-clocks.md) fixed the ordinary case: acceptors reject a stamp that their clocks have passed. It remains for a proposal that a census decides while f sites are silent.

Take two runs. In one, the origin proposes a hold, the f sites accept it, and the client is answered; then the origin freezes for an hour, with its other messages delayed. In the other it freezes first, and then proposes.
The other f sites see the same in both, and the origin's clocks read the same. In the first run the hold is acknowledged, and its deadline may have been read, so the census must commit exactly that deadline.
In the second run it is an hour early. So no protocol fixes a deadline in one round trip and also excludes this.

A fix exists outside that premise: probe before every relative deadline, as a retry already does. Every hold would take two round trips, which gives up the promise of one. It was not adopted.

`TestSealCommitsNoOutdatedStamp` is expected to fail.

## Most wall clocks step ahead

Take two runs in which all seven clocks agree, and four then step ahead by two hours. In one, all were right. In the other, all were two hours behind, and four have been repaired.
Every clock reading and message is the same. The second run has a majority of right clocks, so a key with an absolute deadline within those hours must expire. In the first run that is early.

Following the holdover instead would keep keys in the first run, and would never end the error of the second. A reboot would also lose the holdover, and with it the protection.

`TestStepOfMostWallClocksExpiresNothingEarly` is expected to fail; `TestIntervalFollowsARepairedMajority` is the second run.
