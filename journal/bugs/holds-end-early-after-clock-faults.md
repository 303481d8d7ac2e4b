# Two clock faults that still end holds early

Both were known from the design of [the interval](../design/expiry-interval.md), and both stayed open. [A continuous cluster time](../design/clock-steps.md) later fixed the second, unless most machines reboot.

## Two frozen sites

[Rule T9](../design/frozen-clocks.md) fixed the ordinary case, and [rule T13](seal-commits-outdated-stamp.md) every case with one wrong clock. With two, these five promises conflict:

1. A hold is acknowledged after one round trip to the nearest majority.
2. An acknowledged write stays, with the results that it returned.
3. Any connected majority serves.
4. Expiry is on time once a majority with right clocks can talk.
5. With at most f wrong clocks, nothing expires early.

Take seven sites. The nearest majority of o is o, a, b and c. The others are d, e and g, and get no message about the write until the end.
The write is a transaction with a token, which sets a hold of 30 minutes and returns its `PEXPIRETIME`.

- In run A all clocks are right. By 1, the write is acknowledged on replies that a, b and c sent when they had heard only from o. Then o, b and c fail, and their other messages are lost. Site a freezes for an hour.
- In run B, o and a freeze for an hour at the instant before that write, and b and c fail. As they resume, the client sends the write. Site a receives the proposal, and o fails.

In both, a's clock is then repaired, and a meets d, e and g. Site a has had the same messages at the same clock readings, and so have the other three. By 3 they answer, and they answer alike.
In run A, the token is committed by 2, and the hold has expired by 4. In run B that hold was sent seconds ago, and only two clocks were ever wrong. That contradicts 5. The same runs exist with five or nine sites.

| Promise to give up | Result |
| --- | --- |
| 1 | Built: a commit waits until every majority has logged f checks, and each replica logs them at once. In `TestHealthyClusterAnswersInOneRoundTrip`, seeds 1 to 4, the mean write took 1.32 to 1.33 times its floor instead of 1.04, and the p99 1.63 to 1.65 instead of 1.27. That test fails, so it was undone |
| 2 and 4 | A seal that dates the hold anew makes it an hour late in run A, and changes a deadline that the client has read. Sites b and c may have executed it, so their rows would differ. Every ordinary failover would prolong its holds in flight |
| 3 | A census that waits for f checks stops the whole partition whenever f sites fail with a hold in flight |

Two narrower options were examined later, by reasoning only. Neither was built.

| Option | Gap |
| --- | --- |
| A census waits only if it sees a rejection beside too few checks | In an ordinary failover, the members that get the hold by relay reject it too, so the partition stops as in the last row |
| A census waits only if no checker's clock has been confirmed since its check | Confirmation takes f+1 clocks, so one wrong clock in a bare majority stops the partition. Each promise also needs a new field |

A later attempt looked for anything in the census that tells the runs apart, and found nothing.

| Evidence | Why both runs have it |
| --- | --- |
| Site a learns that it was frozen, and withdraws its check | It learns that from d, e and g, after both its check and its freeze. Nothing on its clocks shows which came first |
| Site a has its clock confirmed before it checks | That takes a round trip from a after the proposal arrives, which is promise 1 |
| The origin is in the census, and knows that it has not acknowledged the hold | Another acceptor may have executed it and answered a read. Forbidding that makes each site wait for the origin, and does not help in run B, where the origin has failed |

The documents exclude exactly this case from their promise. An absolute deadline is not affected. `TestSealCommitsNoOutdatedTimeBoundsWithASecondWrongClock` is expected to fail.

## Most wall clocks step ahead

Take two runs in which all seven clocks agree, and four then step ahead by two hours. In one, all were right. In the other, all were two hours behind, and four have been repaired.
Every clock reading and message is the same. The second run has a majority of right clocks, so a key with an absolute deadline within those hours must expire. In the first run that is early.

Following the holdover instead would keep keys in the first run, and would never end the error of the second. A reboot would also lose the holdover, and with it the protection.

`TestStepOfMostWallClocksExpiresNothingEarly` was then expected to fail; `TestIntervalFollowsARepairedMajority` was the second run.
