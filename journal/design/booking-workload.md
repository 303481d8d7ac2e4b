# The booking workload and its checker

## Problem

The full load was tuned on bare `SET` and `INCR`, and the main job is the booking flow. Two tools sent that flow, and
neither could judge a long run at the full rates:

- `bench booking` used a goroutine and a go-redis call for each session, at 200 sessions/s. It kept every session until the
  end, and compared each with every other session of its show.
- A separate load tool was fast, but had no contended seats, quota or customers, checked little, and only added keys.

The new workload had to check every answer, keep the key count and its own memory level for hours, and work with one
generator a site, where generators do not talk to each other.

## Decisions

The rejected options were judged by arithmetic, and not built.

### The unit of checking is a sale

| Option | Why not, or why |
| --- | --- |
| Record a sample of keys and check at the end, as for plain commands | An hour at 550,000 operations/s is 2 billion records. A limit of 4 million checks 0.2%. |
| Check each reply online against a shared model | A refusal may be justified by a hold whose reply has not arrived, so each check needs a deferred queue. A merge needs a second checker. |
| Porcupine over a show | One state holds all seats and counters, and a hot show has thousands of concurrent calls. |
| Shows of 5,000 seats that are replaced when sold out | On a single show at 60,000 writes/s the counter would change ten times a second, which hides its contention. |
| **Sales of a fixed length, sized by popularity** | Generators agree on them from the time alone. A closed sale is a complete history, so one batch checker serves the run, the merge and the example's test. |

The checker bounds the time of five events of each hold: placement, sale, release, removal and refund. Reads narrow the
bounds. Each answer must fit them. Sorted prefix sums bound the show's counters in O(log n) for each call. `unsold` and the
stock only fall, so the existing chain checker decides their linearizability exactly.

Counterexample: the other conditions are necessary, not sufficient. Two concurrent holds that both reply with the same value of
`available` fit the bounds. If that was a lost update, later reads and the audit find it. If only the reply was wrong, nothing does.

### Keys are deleted explicitly

At scale 1 the flow creates roughly 180,000 lasting keys a second, so a level count needs as many removals.

- A deadline on sold seats would change the documented recipe, and double the sweep's work.
- Overwriting a ring of order records would turn the lookup of an absent key into that of a cold one.
- **Chosen:** `DEL` of 64 orders, or of up to 128 audited keys. The count in its reply is one more check. The audit is spread over half
  of a sale's length, since a single show's sale can have a million keys.

Auditing every seat would read 20 keys for each hold, 1.4 million a second. Only the seats that some hold named are read. Reading
them at all seven sites would take several times the load's own reads, so only the show's three counters are.

### One generator a site

A generator cannot justify "seat taken" by a hold that it does not know. Exchanging histories through the store would add
40 bytes for each call to the measured system, and would fail during the faults under test. So sampled sales share their
seats and are merged, and the others partition seats and customers but share the counters. A checksum over all sales would make
their balance O(1) in memory, but one unknown outcome would void it. A summary for each sale takes about 65 MB an hour at scale 1.

### Refusals are not retried

Retrying `-OVERLOADED` would multiply the offered load during an overload, so that two builds would not get the same load. An
extension with an unknown outcome is not retried either: a late attempt moves the deadline whatever the retry says.

## Measurements

All were taken on a shared 32-core machine with a load average of 17 to 53, so they say nothing about the nodes' latency.

| Run | Result |
| --- | --- |
| Scale 0.6 for 82 s against an in-memory mock with 125 ms of delay, `GOMAXPROCS=5`, two runs | 3.5 and 2.7 cores; 2.0 and 2.2 GiB resident; 30 million calls checked |
| Its profile | 24% system calls, 22% building calls, 20% decoding and recording, 10% scheduler, 4% closing and checking sales |
| Scale 0.2 on three nodes of 358d835, `GOMAXPROCS=32` | 2.8 cores, 39% of it in the scheduler. The cluster refused 1.9 million requests with `-OVERLOADED`; no wrong answer. |
| A single show at scale 0.01 with 20,000 orders, `DBSIZE` every 20 s for 140 s | 55,667 to 57,590, with no trend |
| Scale 0.01 with kills, pauses, a partition and a restart of all sites | Passed on 358d835 with one generator and with seven, and on 14 nodes of the current code with one |

## Wrong guesses

- The mock's collector stalled it for up to 3 s, and it expired keys by timers alone. The second run at scale 0.6 therefore
  failed with five confirmations that succeeded 2 to 5 s after their deadline. Those were true findings. The stalls also keep these
  runs from showing the generator's own lateness.
- The queue of granted holds first held pointers to calls, which a deliberate retry still changed. The race detector found it.
- The mock could not carry a single show at scale 0.2, since it has one lock for each slot. It also dropped tokens after 10 s,
  which the delayed retries reported. The generator's cost on a single show is therefore not measured.
- The tests of defects first searched the ten listed violations, and failed in some runs: a hold that runs although refused, or a
  lost extension, breaks the counters before anyone reads its seat. They now search all violations, and the rules also have small
  fixed histories in `internal/history`.
