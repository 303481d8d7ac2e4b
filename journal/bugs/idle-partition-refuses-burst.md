# An idle partition refused a burst that the second release served

Found by a model that tested the [slow start of admission](unknown-writes-under-cpu-overload.md#the-onset). No release has it.
When 200 connections pipelined 110 `GET`s or `SET`s each, about 3,200 got `-OVERLOADED`. 387382e answered all of them in 0.6 s.

Slow start admits 2,048 operations at rest instead of 8,192, and the other 6,144 took entries of the queue. The largest burst without a refusal thus fell from 24,576 to 18,432.

The queue is now longer by what slow start withholds. Operations in flight and waiting have the same sum as in 387382e, and the wait is still at most 1 s.
The cost is that up to 22,528 operations wait, where the manual said 16,384. Starting them instead would bring back the unknown outcomes on starved processors.

`partition.TestAdmissionRefusesOperationsBeyondItsQueue` has its released bound again, and shows it.

The docs therefore state 22,528, and `partition.TestBurstOnAnIdlePartitionQueuesTheDocumentedCount` checks it.
Each of those 6,144 operations must start, wait or be refused, and waiting is the only choice that gives no client an error.
