# A burst on a large value is sometimes refused on a busy host

**Open; the cause is not established.** **Found by** a model that ran `test/faults` with five or more clusters on five shared cores, at a load average of about 100 or more on 32.

**Symptom.** `TestSmallCommandsOnLargeValueTakeBoundedMemoryLiveAndInReplay` got `-OVERLOADED` in its pipeline of 8,000 `EXPIRE`s, in 2 of 9 runs beside other fault tests. One of the two also had injected pauses of up to 150 ms.
It passed 22 of 22 runs alone or beside two copies of itself. No answer was wrong.

**Trace.** Both times the other sites dropped the client's site about when the burst began, and admitted it again about a second later. Its replica returned or refused the commands in flight, and admission shed those that had waited for 1 s.

**Lead.** A node used 0.1 to 0.3 s of user time in passing runs, but from 0.08 to 0.6 s of system time, with about 4,000 page faults for 100 MiB. Slow faults of huge pages could silence its loop for the 200 ms after which peers drop it. That was not tested.
