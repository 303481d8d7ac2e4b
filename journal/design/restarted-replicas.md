# Restarted replicas

## Problem

Recovery preferred replicas that had not restarted or that every peer had checked, and used any majority after one second.
Two reproductions at 358d835 lost an acknowledged sale. In one, the only site that two successive majorities shared came back
from a copy of its directory. In the other, all nodes crashed, one disk was 0.5 s old and one site stayed down: six members
took part, and the one missing acceptance refuted the commit.

## What was chosen

The rules 14 to 16 of docs/safety.md. They follow the initial design, with four corrections.

### The second phase needs the larger quorum too

The design enlarged only the first phase. Counterexample with three sites: A completes the first phase of ballot 1 and accepts
its own value x; its request to B is delayed. B and C, both verified, promise ballot 2 and choose y. B is rolled back to before
that promise, receives the delayed request and accepts x. A now counts two acceptances of x. Both phases therefore use one
`knowledge.Quorum`.

### A check by every peer is no proof

358d835 counted a replica as confirmed once all peers had compared its version. An origin answers its client as soon as the last
vote arrives, and logs the voter's version only in its next flush. After a power loss everywhere, no disk may show the version that
the answer rested on. The comparison remains, since a positive result is true and turns a hidden rollback into a lost disk.

### A counter is not enough

With only a version in the runtime file: restore a copy at version 100, reboot, start (unverified; the version does not rise until
a majority has checked it), kill, restore the same copy. The counter says 100, and the copy says that it is verified. The proof
therefore also has the *lineage*, the last boot that started without a proof. A log more than one version ahead of its proof is
unverified too, since the node then ran with another runtime directory. The file is stamped with the kernel's boot identifier, so
a runtime directory on a persistent disk cannot outlive a reboot.

### Witnesses can need a sixth site

"What an unverified member lacks is no evidence" is unsafe with witnesses, since a witness refutes by lacking a fact. The first
repair was a count: two lacking members refute. That fails when the f+1 refuters are of mixed kinds. Take five members, of which
w1 lacks a witnessed acceptance of the absent b, and nothing else is missing. Either w1 lost that fact and the proposal committed,
or b blocked, w2 logged that and lost it, and the proposal was excluded by b, w1, w2 and the other absent site. The reports are equal.

| Option | Result |
| --- | --- |
| Exclude only by f+1 refuters of one kind, or f+2 of both | Five sites always decide, but the `witness` preset depends on mixed refuters, so it would no longer be the KCensus optimum: a predicted 138.4 ms instead of 128.1 on ring7, and 125.9 instead of 125.2 on atlantic7 |
| Use the mixed rule only for early votes of a committed proposal, which every census holds | At first rejected, since it needs two exclusion rules. Added after the independent check found five sites refusing in one of four rounds under `witness`. It leaves only writes that collide at the moment of the power loss |
| Keep `auto` from choosing witnesses | It loses 2.0% and 4.7% on two of 30 generated topologies, both without conflicts, which is where the previous row removes the case. Not kept |
| **Decide where all hypotheses agree, and otherwise wait for a member** | Chosen. In the simulator under load, six presets resume with five rebooted sites; `witness`, with writes colliding on four keys, refuses, names the cause, and resumes with a sixth |

That left a default cluster able to need six sites, wherever `auto` chose witnesses. The exclusion rule is now part of the scheme
(`RobustExclusion`, a spare bit of the byte of `EarlyVotes`, so stored schemes keep their meaning). `auto` searches only robust schemes, with the
same level search under the stricter rule, and leaves a running scheme that is not robust. The preset `witness` stays the KCensus optimum.
With the preset's requirements and the robust rule, all 21 sets of five sites resume under the load that needed a sixth.

I hoped that the robust optimum would close the gap on the two topologies of five sites. It does not: the mean of `auto` is 2.0% and 4.7% above
the preset's there. `TestAutoIsWithinTwoPercentOfEveryPreset` cannot hold together with the promise, by the counterexample above. It now compares with the
robust optimum at 2%, and bounds the cost against the preset at 5%.

## Two hidden rollbacks

Five rebooted sites must resume, and cannot tell whether two of their disks are old. If the two other holders of a write are the two
unreachable sites, no protocol can keep both promises. Requiring six members whenever two are unverified was rejected for that reason.
Instead the census allows for as many rollbacks as its members cover, waits for every connected acceptor, and five members wait one request
timeout for further sites. Without that wait, the simulator lost the write when two sites started one second late. That choice [lost a sale](../bugs/two-old-disks-lose-a-sale.md), and was reversed.

## Disagreement

A contradicting seal was a panic. After the restart the proposal was below the checkpoint, the check skipped it, and seven replicas served
different data. The check now also reads the checkpoint's outcome tables. A replica that returned after its epoch was discarded
never saw the seal, and installed a snapshot over the only copy of its write. So discarded epochs leave a digest and their seal.

A flag that spreads durably to all replicas would need a command to clear it everywhere at once. Instead only the two parties record the
dispute, by incarnation, and the others halt while they hear one. Moving the losing directories aside then ends it, with no new command.
I expected that to be the usual repair. It is not: the returning peers also detect the rollback, the wrongly trusted site becomes a new
incarnation, and three sites remain on each side. The runbook therefore starts with a salvage of each history.

A digest mismatch halts only the replicas with the rarer digest, since one bad memory module must not stop a partition.

## Tests that changed

The simulator drew a rollback only if f+1 peers could prove it. It now draws them freely, with reboots and moving partitions, within the model of one
hidden rollback at a time. Its healing phase calls `TrustDisk` exactly where the rules promise a refusal. The dormancy test has its own healing
phase, and six of its seeds stayed refused until it made the same call.

## On separate machines

Seven virtual machines of two cores with ring7's delays ran the booking workload at scale 0.01 for 160 s (58e3e0b, one run). Canada lost power and came back from a copy
of its directory between two 4/3 partitions: both sides refused, and all resumed within 2 s of the healing. Then Mumbai's clock was set back two hours and
Ireland's ahead, all seven lost power, and five returned and resumed by themselves. 967,483 calls had no wrong answer, and the seven digests agreed.
The same faults at 02a04e2, on machines of four cores at scale 0.02, had the same result.

The run showed one fault. While the sites connected one after another, each node saw a bare majority for a moment and logged the advice to run `trust-disk`.
The advice now waits until further sites have had time to start.

## Readiness after a reboot

The independent check cut off three sites 0.3 s after a rebooted one had passed `/readyz`. The other four committed nothing and named no cause: the epoch before the
site's return was unfinished, and the site was unverified for it. A replica now serves only once every such epoch is finished or sealed, and a majority that cannot seal an earlier epoch refuses and says why.

## Votes on the membership

A change that replaced an unreachable acceptor trusted a bare majority by itself, so one rolled-back disk between two such changes could fork the
membership. A local proof for these acceptors would be void after the first reboot and stay so until the next change, which may be years.
The operator now states it, with `reconfigure --trust-disks`. Seven sites with at most two down never need it.
