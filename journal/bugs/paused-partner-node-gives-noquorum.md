# One paused partner node gives carts at its site `-NOQUORUM`

**State.** Open. No fix was attempted.

**Finder.** A model that [reviewed df0f77e9](../reviews/suspended-step-offer-timeouts-and-late-resumption.md) on real processes.

**Symptom.** With three sites of three nodes, one node of partition 1 was paused for 3 s. About 15 carts on partitions 0 and 1 got `-NOQUORUM` after 1.0 s, although every partition had a majority.
Only clients at that node's site got it. That showed in each of five pauses, equally without df0f77e9, and not without a pause.

**Cause.** The router sends both pieces to its own site, until it detects that the paused node is silent.

1. When that link fails, `deferUnknownReply` removes the piece of partition 1 from its transaction, since the paused node may still hold it.
2. The replica of partition 0 gets no offer from its partner, and returns its piece after 1 s.
3. `advanceTransaction` cannot dispatch a transaction that lacks a piece, and refuses the returned one with `ReplyNoQuorum`, whatever the reason.

The conversion to `-OVERLOADED` of df0f77e9 does not apply. It needs a request that is too late to start, and a site that serves every participant.

A trace of seed 1 showed that all 27 refusals came from step 3, for a returned piece of partition 0, after one dispatch and 1.0 s. Step 1 and the missing offer are inferred from the code.

**Test.** `nodesim.TestPausedPartnerNodeCausesNoNoquorumAtItsSite` is an expected failure. It sends a cart every 10 ms, and accepts `-OVERLOADED` and `-UNKNOWN`. With seeds 1 to 4, 26 to 31 of its 100 carts got `-NOQUORUM`, and the others `OK`.
Its control, `TestPausedPartnerNodeCausesNoNoquorumAtAnotherSite`, has the same pause and a client at another site. All its carts got `OK`.
