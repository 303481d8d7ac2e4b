# The lower end of a site that missed a step back, and three impossibility arguments

## Rule S8

[Two wrong answers](../bugs/unrefuted-clock-ends-holds.md#a-site-that-missed-a-step-back) were open by reasoning. `TestSiteWithoutProbesEndsNoHoldAfterAStepBack` shows both without the rule:
two of three sites reboot 40 s back and commit a hold within about a second. At the third, `STALEGET` returns nil, and `SET NX` sells the held seat.

| Option | Result |
| --- | --- |
| Discard a peer's samples when an epoch names its new boot | Not built. A rebooted site's clock can date a hold before any epoch names it, and the previous lower end outlasts the samples |
| Discard all samples then | Not built. Every hold would wait a round trip after any restart |
| Refuse `STALEGET` without an upper end | Not built. It breaks `stale_read_limit` at a site that is merely cut off, and misses the first 3 s |
| Act only when f+1 boots change | Not built. The reboots can be spread over several epochs |
| Mark the lower end until a majority answers later probes (chosen) | No write waits. Scans, and stale reads of expired keys, wait up to about a round trip after a restart |

The rule takes the last free flag of the time bounds. It has one further cost. In a bare majority whose rebooted site is 30 s behind, and not refuted, the running site's lower end was 30 s late too.
That site may have dated holds with an unreachable one, and timely expiry is promised only with f+1 right clocks.

A variant of the test with an outage of 5 s passed without S7 and S8, so I dropped it: a site without an upper end sends its clients elsewhere after 1 s.
With one round of commands, the test caught the removal of S7 in 3 of 6 seeds, since a protocol clock that is ahead also diverts clients for a while. With ten rounds it does in 12 of 12.
The waits of `KEYS` and of an export after their snapshots have no test of their own. They matter only if an epoch arrives between the barrier and the snapshot.

## S7 and ordinary writes

`TestLowerEndCheckRefusesNoWriteWithOneWrongClock` removes the origin's upper end, with right clocks or an acceptor that is 30 s behind, and with two or three of three sites. No write was refused.
With two sites and the wrong clock, four of eight writes took 290 ms instead of 130 ms, because my first version forgot the limit of S8 with the samples. It now keeps it.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestStoredBoundRefutesOnlyClocksBehindIt` | It no longer requires the closed interval that the change gave up, and now checks each refutation and the repair |
| `TestStepIsCompensatedBeforeTheFirstAgreement` | Its limit on the width is looser for the same reason. It still catches its mutation |
| `TestRebootedMajorityWithoutARightClockExpiresNothingEarly` | Stricter than the test that it replaces: it covers one to three refuted clocks, and outlasts the wait for further sites |
| The random sequences and freezes | Stricter: fewer excluded runs, and two further checks |
| `TestSubstituteAcceptsOnlyConnectionsThatMayHaveItsTopology` | Weaker: its case for valkey-glide now presets the flag that the library's name must cause. `TestSoleMasterRefusesGlideOnceOnASubstitutedSlot` restores that check |
| The two client tests with `newMisroutingClient` | Equal assertions, but only after a first refusal. The server's tests cover that refusal |

## The arguments

**[Rebooted clocks that are ahead](../bugs/cluster-time-jumps-after-reboots.md#the-arguments-for-what-remains).** It holds. I tried a running minority as the witness, and rolling reboots of a bare majority.
In each, at most f sites run during the first reboot, so a freeze of those explains the same readings. Trusting them would break timely expiry with f wrong clocks.

**[A misrouted `ONCE`](../bugs/misrouted-once-during-slot-move.md#what-cannot-be-told-from-a-legal-history).** It holds, and its two further windows stay open.
A connection with a refusal can be a plain client that sends everything to this node, or a cluster client that has since reloaded its topology. Both keep their order on the node's own slots.

- A previous owner knows that no topology shows a move only after asking every node of its site, for each command. While one stalls, it must refuse those clients or reopen the window.
- A new owner could refuse a moved slot to such connections forever. On a node that joined later, that is every slot.

**[A refused `ONCE`](../bugs/token-records-refusal.md).** It holds: the docs of 482090b allow the resend. I looked for an unrecorded refusal that has an effect, with a script that catches a limit's error and then writes.
It is recorded and runs once (`TestScriptThatCatchesALimitErrorRunsOnce`).

## A regression of S8

Every row stream waited for a confirmed lower end, so the salvage of a restarted survivor, which has no majority, never returned.
`TestSalvageWaitsForOpeningSurvivor` showed it; it was not among the 48 simulations that had been selected. A salvage now does not wait, and treats an unconfirmed lower end as unknown.
