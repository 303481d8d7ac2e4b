# A test expected `STALEGET` to show its own write

**Found** by CI, in which `TestRecipes/cluster/a_refused_hold_takes_nothing` failed once. Its seat map had the four sold seats, and lacked the hold that had just been acknowledged.

**Cause.** The test was wrong. `STALEGET` never promised a client its own writes, but gave them until [several keys were read at the stable position](mget-returns-impossible-state.md).
That position stays below a write that has executed while an earlier proposal on other keys is pending. The fix changed the documents, and not this test.

**Reproduction.** The unchanged test passed 57 runs, 32 of them with a node that paused repeatedly. With writers at the other two sites, 5 of 404 copies of the case failed with the same message.
In a loop of holds and maps from three sites, 13 of 720 maps lacked the hold, for at most 24 ms. From one site, none of 7,440 did, so the proposal that was pending in CI is unknown.

**Fix.** The test now checks all 5,000 seats at once with `MGET`. Each seat map must equal the state after one of the show's writes, and the last one within the documented 5.5 s.
It passed 404 of 404 copies beside the same writers.
