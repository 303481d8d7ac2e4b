# A replica that served again returned a request without end

**Found by** a model that read the code. It was reproduced in the replica's test harness, not on real processes.

**Symptom.** A write got `-UNKNOWN` and stayed undecided, and the next one on its connection and key was returned to the router. Once the replica served again, the router resent that write to it, and it was returned at every flush until its deadline. Each copy stayed in the request table.

**Cause.** A request is returned if its predecessor was, so that it does not overtake it. The first copy cannot finish before the undecided write, so it was the predecessor of its own resend.

**Fix.** A replica that serves again forgets which requests it has returned. The router keeps the order by itself: it refuses a returned request that a later one has overtaken.

**Test.** `replica.TestServingReplicaRunsRequestThatItHasReturned`.
