# A partition's inbox has no bound on its bytes

**Found** by a model that read the code. It was not seen in a run, since each peer's window already limits its proposals to 6 MiB.

**Cause.** The inbox took 16,384 messages of any size. Headers and Paxos values count toward no window, so they could pile up behind a blocked loop.

**Fix.** It also drops messages beyond 64 MiB.

**Test.** `partition.TestInboxBoundsTheBytesOfItsMessages`.
