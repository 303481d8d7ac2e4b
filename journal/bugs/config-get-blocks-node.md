# `CONFIG GET` with a long pattern blocked a node

Found at 387382e by a model that reviewed concurrency and memory.

Twelve `CONFIG GET`s with a pattern of 4 MB took 13 s at f111dd3, and delayed other clients' writes by a second. Every role may send one.
The handler matched each pattern against ten names on the connection's fiber, and lacked the limit of 4 KiB that `SCAN` has.

That limit now applies to the sum of the patterns, since a limit on each would still allow 4 MB. A longer list gets an error.

`server.TestConfigGetLimitsItsPatterns` shows it.
