# Review of transactions across partitions

An engineer who wrote none of the feature wrote `TestLedgerIsStrictlySerializable`. It checks the serial, real-time and pipeline order of transfers and whole-ledger reads,
tokens, restored backups, and confirmations near a hold's deadline. It rejects 21 constructed histories, but was not tried on a mutated product.

| One run each, at 358b9420 | Operations | Backups restored whole |
| --- | --- | --- |
| Short, with local reads off and on | 6,286 | 4 |
| Faults | 55,848 | 8 |
| Resizing under faults | 238,496 | 8 |
| Faults with local reads | 51,645 | None: the run failed for lack of ports |
| A partner without a majority | 19,432 | None, likewise |

No history had a violation. Of the confirmations near a deadline, 13,057 succeeded, 4,623 were rejected and 378 had an unknown outcome. None paid for only one show.
About 1,780 commands and transactions over several slots matched Redis 8.8, apart from the find below.

## Find

A command that reads a large collection of another partition fetched one page in each round of inputs. So `SINTERCARD` of two sets of 2,000 reached the limit of 32 rounds, and was refused.
After four rounds a participant now sends whole collections (12028b61). Sets of 20,000 then took 43 ms. A script that alternates over 100 undeclared keys still reaches the limit.

Not checked: `WATCH` in a cart, the outage of ten minutes, salvage, and resizing with local reads.
