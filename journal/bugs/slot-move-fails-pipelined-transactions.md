# Pipelined commands across slots failed while slots moved

**Found by** one failure of `faults.TestTransactionsKeepTheirOrderAndFailNoCommandWhileSlotsMove` in CI. No release has it.

**Symptom.** During a slot move without any fault, an `MGET` got `-NOQUORUM`. On starved cores, transactions and one-key commands got it too, and once `-UNKNOWN`.

**Wrong guess.** The logs suggested a read that waited for its whole timeout. A temporary trace of each session's requests in the router showed that it was refused at once, and that there were three causes.

## A read was sent with outdated claims

A read of several partitions is divided into parts, starts a watch at each partition, and then sends the parts. If the router learned of a move between the two steps,
a part went to the former owner. A hold awaits only the requests that exist when the table changes, so the router took the reply "moved" for a malformed one, and refused the read.
One reproduction failed at the same command as CI.

**Fix.** The router compares the claims with its table before it sends the parts, and otherwise repeats the read as a transaction. The watch is at the former owner, so a new division would not suffice.

## A partition returned an operation, and then ran its successor

After it refuses an operation on several slots, a partition returns the session's later operations on those keys, which would overtake it. It stopped at the first
operation with a higher resend count. But that count does not show what the router knows. An operation that had only waited in the router had the count 0, and was returned
although its flow had drained. The next resent one deleted the record, and a successor ran. The router then had to refuse the returned one as overtaken. No order was violated.

**Fix.** One flag, `IsPipelined`, replaces the count. It is clear if the flow has no outstanding request, so that the router has seen every refusal. Only such an operation clears the record.
The record now also takes the returned one-slot operations of that session. That case came from reading the code, and was not observed.

## Pieces on the retry lane made each other late

Take transactions A and B on the same two partitions, where B follows A in partition 0 only. A piece was due one lead before its timestamp, and B had the longer lead: 355 ms against 44 ms.
So partition 1 issued B first, which moved the stream's horizon past A. Partition 0 could not issue B without A. Both started another round, with the same result, up to 90 times until the deadline.
The flow could not drain meanwhile, so every returned request of the session failed too. An abort on the main lane is enough to start this.

**Fix.**

- The retry lane issues its pieces in the order of their timestamps. A piece that is thereby issued early is checked against its deadline by its timestamp (rule 7).
- An offer's lead covers the horizon. Before, such pieces all got the first timestamp above it, and waited while any other retry could take it.
- A partner's new round no longer doubles the lead. That had produced the factor of eight without a second abort.

These three were not measured separately.

## Results

The process test ran unchanged, three to six copies at once on four cores, beside builds and other tests. Its nodes had the temporary trace.

| Code | Failed runs |
| --- | --- |
| Before | 11 of 92: seven by the first cause, three by the second, one by the third |
| With the first two fixes, six copies | 3 of 38, all by the third cause |
| With all three | 0 of 141 |

In one of those 141 runs, three transactions took 1.05 s and up to 25 rounds, while their partition forwarded to a leader and then changed its epoch twice. That was not investigated further.

The node simulation failed 5 of 8 seeds before, though not the default one, and 0 of 60 afterwards. With twelve clients instead of six it found less: 2 of 12 before, and 0 of 30 afterwards.

**Tests.** `nodesim.TestPipelinesAcrossSlotsFailNoCommandWhileSlotsMove` shares its transfers with the process test. Each cause has unit tests and a mutation:
`router.TestReadOfSeveralPartitionsIsRepeatedIfASlotMovesWhileItsWatchesStart`, `router.TestOperationIsPipelinedUnlessItsFlowHasDrained`,
`partition.TestSuccessorsOfARefusedPieceAreReturnedUntilTheirFlowHasDrained`, which replaces the test of the resend count, and the two in `replica/piece_issue_test.go`.

## A refused read counted as overtaking

**Found by** another failure of the same process test, in a run of `.ci/run` beside other load. One `MGET` got `-NOQUORUM the command's hash slot moved while its connection used the same key`.
Seed 40 of the node simulation gave the same reply, as the only one of seeds 1 to 60, and a temporary trace of the flow showed the cause.

**Cause.** A `GET` behind a read of several partitions had been repeated, because a write followed it. Its first request was still in the flow, and its reply no longer reached anyone.
That request was returned, and was then refused, since a repeated earlier read of its key had run behind it. The router took each answer of an awaited request, also a refusal, as overtaking the held tasks before it. So it refused an `MGET` that had moved.

**Fix.** A read that is answered without a result overtakes nothing, neither in a hold nor among the returned requests of its flow. It has no effect, and shows no state.
A piece still counts, since its partner may answer for it. A refused write still counts too, which is unchanged. No message changes, and the cost is one flag in each request.

**Tests.** `router.TestRefusedReadOvertakesNoHeldOperation` and `TestRefusedReadOvertakesNoReturnedOperation`, each with a mutation.
