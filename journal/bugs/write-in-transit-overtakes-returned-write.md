# Writes in transit overtook a returned write, which was then refused

**Found by** a model that tested the [fix for the successors of a returned request](successor-overtakes-returned-piece.md). It is open, and 8ff99cab has it too.

**Symptom.** In five sites of two nodes with round trips of 160 to 200 ms, one node was down, so its site sent that partition's commands through a fallback site. A connection pipelined an `INCR` of one key every 10 ms.
The partition's node at the fallback site was paused for 0.24 to 0.32 s. Up to 10 writes got `-NOQUORUM` within 0.8 s, in 7 of 7 pauses, although the partition had a majority. The order held, and nothing was lost.

**Cause**, confirmed by a trace. The fallback site returns requests for less than a round trip, and then serves again. It runs the successors that were in transit, so `requeueRequests` must refuse the returned ones.
The earlier fix covers only the successors that a replica already has. Two paths keep no record of a return:

- The forwarding router returns a request without a route in `advanceFlow`.
- A replica returns a request on one slot. `interceptResult` calls `recordRefusal` only for an operation on several slots, or after one.

**No fix was attempted.** The first to try: after any return, both the forwarding router and the partition return that session's `IsPipelined` requests on those keys, until one arrives without the flag.

**Test.** `nodesim.TestWriteReturnedByFallbackRouterIsNotOvertaken` is an expected failure. It covers only the first path.
