# Pipelined WATCHes had plain commands refused

**Found by** a model that compared recorded pipelines with those of 387382e. No release had it.

**Symptom.** On an idle cluster, one connection sent a watched transaction and a plain `SET` every 80 ms. Of 100 such `SET`s, 47 got `-OVERLOADED`, against none in 387382e.

**Cause.** The [shared deadline](../design/request-deadline.md) had replaced the promised 0.65 s for a pipeline's `WATCH`es. `EXEC` blocked the reader until the start deadline, which the commands behind it share.

**Failed attempt.** ff17e74 waited for three quarters of that time. The remaining 475 ms did not cover a detour: with a round trip of 300 ms, 48 `SET`s were still refused.
A smaller share would refuse a `WATCH` that is read late without waiting for it at all.

**Fix.** The input of one backlog waits 0.65 s in all, as in 387382e. Input that arrives meanwhile has another 0.65 s, so a command can wait 1.3 s behind `WATCH`es.
Those waits count against its deadline only until it is 0.65 s old, which leaves 1.25 s for forwarding.

| Round trip of the detour | `SET`s and `EXEC`s that succeed, of 100 each: 387382e | ff17e74 | Now |
| --- | --- | --- | --- |
| No detour | 100; 55 | Not run | 100; 55 |
| 300 ms | 100; 12 | 52; 9 | 100; 16 |
| 500 ms | Not run | Not run | 100; 5 |

**Cost.** A pipelined `EXEC` whose `WATCH` takes over 0.65 s is refused again. A command behind two such waits has its deadline up to 3.75 s after its arrival, instead of 3.1 s.

**Tests.** `TestWaitsForWatchesAddUpToTheWatchTimeout`, `TestWatchesOfTwoPipelinesDoNotAddUpAgainstALaterCommand` and `TestWatchWaitAgesInputOnlyUpToItsTimeout` in `internal/server`.
