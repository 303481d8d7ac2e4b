# Review of the rollback rules

A model that had not written rules 14 to 16 of docs/safety.md read them against the code, ran their runbooks, and compared the tests
that changed with their versions at 358d835.

## Faults

| Fault | Evidence | Fix |
| --- | --- | --- |
| A node stops, runs from a copy of its directory on a second machine, and returns to the first. Its old log matches its old proof, so it is verified. With three sites that never heard the copy, it chooses a second history | `TestRule14ReturnToEarlierMachineLosesNoWrite` gave one epoch two configurations | The boots of a lineage share 32 bits. A replica that learns of an epoch which names another lineage of its incarnation is unverified |
| A peer proves a rollback while the replica's promise to itself is being synced. The new incarnation counts that promise as verified | `TestRule6RetiredIncarnationDoesNotCountItsSyncingPromise` | The syncing messages are dropped with the outboxes |
| Only a replica whose own ballot reached a census knew that it had no verdict. Another reported that it served | The first fix changed the order of equal ballots, and `TestFault03SitesResumeAfterEveryNodeStops/witness` failed | Headers name the epoch of an inconclusive census |

For the first fault, a durable list of own boots would grow without bound, and a lineage in each member would change the stored
configurations. The shared bits change no disk format. The copy's actions in earlier epochs need no rule: it was unverified there, so each
quorum that depended on it had f+2 members. A trusted disk is exempt until an epoch names it, since it may learn of epochs that name its boot from before the reboot.

The docs promised that four sites resume if none has rebooted since it last voted. A site can vote while the epoch before its reboot
still needs a seal, for which it is unverified. The table now says so.

## Wrong guesses

- A stale read, because rule 15 does not cover barriers. A replica answers a barrier only while its latest epoch names its present boot,
  and that epoch took a sufficient quorum.
- A false halt from two concurrent foundings. Their cluster identifiers differ, so their messages are dropped before the comparison.

## A reused version

A log that is one version ahead of its proof is copied after a crash, the previous version is restored and runs for one
or two flushes, and the copy is restored. It matched the proof, which named only the lineage. A case of `TestRule14ProofVerifiesOnlyItsOwnLog` reproduced that.
Skipping a version at each start does not help, since two starts from one proof skip to the same version. The proof now names the boot. The log
names its last writer, and the boot whose proof that writer started with, which covers a crash before its first send.

## Runbooks

On seven sites of `onetrip local`, four rebooted sites refused writes, named the cause, and resumed after `trust-disk`. After a wrong
`trust-disk` and a write on each side, all seven halted. Each side's salvage, restored and exported, held that side's write. No step needed a change.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestEverySlotIsShownOnOneServingNode` | Weaker: three cases no longer checked the slots that are shown. Restored for every choice of master |
| `TestClusterCommandsShowThisSite` | As strict. Only the ports differ, and another test covers the single master |
| `TestMispredictedRepliesAreDiscarded` | As strict: it asserts the exact boundary of the new limit |
| go-redis's `topology` | Weaker: it compared an identifier and no port. It now connects to the advertised address |
| `CLUSTER SLOTS` in `slots_test.go` | Weaker: with one random master, the emptied node could pass as a replica. All listed nodes are now checked |
| `TestRandomFaultsStartingInDormancy` and the healing phase | Weaker than the rules: a site that had ever rebooted counted as unverified, and the oracle was the `Quorum` under test. It now has its own counts, and a site that has rejoined needs no trust |
| `test/faults/clock*_test.go` | Weaker: it no longer read at a site that starts later. Restored. The lower bound on `PTTL` at a bare majority is gone with the promise; it checks the hold itself instead |
| `internal/clock` | As strict for expiry, which no longer uses the protocol clock: every step checks that the interval contains the true time. The deleted tests covered the stored lag, and the protocol clock's accuracy under wrong wall clocks, which is no longer promised |
| `internal/transfer/clock_test.go` | Weaker: no refund followed a restore. Restored. The cases on the lag bound and on deleting the clock file are gone with those mechanisms |
| `TestDataOfEveryReleaseOpensWhole` | As strict: two copied disks of three need `trust-disk` by rule 15, and the checks of the data are unchanged |
