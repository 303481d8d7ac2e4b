# The scheduler and the transactions as packages

## Problem

`replica` had 14,888 lines, and its type `Replica` 475 methods. The key queues and the transactions across partitions read and wrote the
fields of proposals, requests and the replica directly. Neither could be changed without knowing all of them, and the transactions were about to get verdicts.

## The scheduler

The key queues pointed to proposals, and each proposal had eight fields of the queues. A proposal fills exactly four cache lines, and a hold has five keys.

| Option | Result |
| --- | --- |
| An interface, or a type parameter with methods, for the proposal | Not built. Go calls either indirectly, once for each visit of a queue |
| An embedded `Entry` with the keys and a pointer to its proposal | Not built. It needs 8 more bytes, which the fifth inline key would have paid for |
| An embedded `Entry` with only the flags and counts. The table of arrivals has the keys and the pointer | Chosen. The proposal stays at 256 bytes, which a test now checks. An arrival grows from 24 to 56 bytes |

The scheduler never accesses a proposal. It has its own flag for the commit, and reads the frontier through a pointer.
The keys under which a proposal is queued are an argument, so they need not be those of its encoding.

## The transactions

`Exchange` and `Negotiator` each declare the interface that they need of the replica, with ten methods and four. Those calls are for each subtransaction, message or tick, and never for each key.
`SuspensionTable`, `InputLog`, `Rows`, `Windows` and `GarbageCollector` need none. A refusal has a type of its own, so `replica.Outcome` no longer determines the format.
Five serializers that both packages use moved to `codec` and `order`.

## Measurements

The digest of the simulator covers every log record and its time. It was equal before and after the first move on 600 seeds of one partition, and before and after the second on
those and on 600 seeds with transactions. The first move was not compared on the latter.

Instructions are counted by cachegrind, since elapsed times on the shared machine varied from 2.3 to 4.3 µs a write. `BenchmarkBookingShare` ran 1,000 rounds. It has replication without execution.

| Change | Workload | Million instructions before | After |
| --- | --- | --- | --- |
| The scheduler (a8ea4d50) | `BenchmarkBookingShare` | 5,452 | 5,555 |
| The transactions (674e7065), and an inlined `getPending` | The same | 5,563 | 5,541 |
| The transactions | 8 seeds with 1,771 executed pieces | 3,056 | 3,054 |

Allocations a round are unchanged. Replication thus costs 1.5% more instructions, which misses the aim of none: the larger arrival, the lookup of a proposal from its entry, and the assertions.

`replica` has 12,854 lines afterwards, `scheduler` 825 and `transaction` 2,267. The number of methods of `Replica` fell by only 20, because most of the moved ones had other receivers, and the connecting code adds some.

## Tests

- The tests of the key queues, the slots, the heap and `AppendToQueue`, and those of rules X18, X23 and X25's dependencies, of the inputs' retention and of the caches moved with their code. They assert the same.
- `FuzzExchange` has fixed encodings as seeds. Its decoders of rows are now in `FuzzDecodeRows`.
- `TestRuleX25LogHasPartnerInputsUntilTheirResultsAreDurable` and the golden image pass `PartnerInputs` instead of a piece. `TestPartnerInputsOmitTheOwnInput` covers that conversion.
- Three mutations of rules X9, X10 and X16 survived. The cause was 73872038, not the moves: the simulator now runs at cluster version 2, so the consumer's log had the inputs that
  the scenarios meant to lose. Two new scenarios withhold the input, or its sync, and catch all three. The earlier two remain.

## What remains

1. **Batches** are still in `replica` (`batch`, `executor`, `readtask`). `executor` does not refer to `Replica`, but its tasks point to proposals and to the requests of reads.
   Give both kinds of task an opaque handle, as the arrivals have, and move it to `execution/batch`. That is easiest once reads are a package.
2. **The terms of an offer and the assignment of a piece** (`offer`, `piece_issue`, `piece_predecessors`) read streams and the predecessors of requests. They belong with a package for requests.
3. **The copy of a suspended proposal** (`suspension`) uses the encoding of proposals, substitute streams and the tables of outcomes.
4. `buildBatch` tests `LeadsAllQueues` itself, and `findDelay` has the reasons to delay a candidate. They could become one `BuildBatch` of the scheduler with a callback.
5. `replica`, its counters, the state machine and the manual still say *piece*.
