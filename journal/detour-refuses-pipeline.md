# An idle cluster refused a pipeline that went through another site

Found by a model that tested the clients; 387382e has it too. While a neighbour was stopped, up to half of 3,000 pipelined `SET`s of 10 kB got `-OVERLOADED` within 0.3 s.

A link counted as saturated as soon as one sample found a queue of 400 ms at its recent rate. After an idle period that is 26 kB, which a fast link drains at once.
The router then refused the commands beyond the link's budget for a second.

A queue now counts only once it has not been empty for 80 ms. The finder's script then had no error in four runs, with pipelines of 5 to 200 MB.
The cost is that a slow link takes forwarded commands for up to 80 ms longer. `transport.TestBurstsThatAFastLinkDrainsAreNotSaturation` shows it.

## What remains

A link that does queue for longer, as in TCP's slow start over a real distance, still refuses the excess instead of delaying it. That follows from the code, and was not run.
Holding the flow at its origin was not built: the far end refuses for the same reason, and its requests cannot wait.
`router.TestPipelineWaitsForBrieflySaturatedDetour` is expected to fail.
