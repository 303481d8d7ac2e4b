# `accept-time` moved an absolute deadline

Row L12, `accept_time_moves_absolute_deadline`. A model tester found it.

A key was set with `EXAT` while the clocks were two hours ahead. After their repair and `accept-time`, it was deleted two hours before that Unix time.
Deadlines are stored in the cluster time, and a record did not say which had been absolute.

From cluster version 2 on, such a record has format 6 or 7, with the offset of its conversion (rule S9). Whatever loads it converts it again. After a step back, the sweep finds the key at its old time, and only moves its row of the index.
A site that lacks the acceptance has a pending step, and must not convert the deadline back, so in that state it only moves later.

Cost: about three bytes in a record with an absolute deadline. A backup with such records needs cluster version 2.

A rewrite of all records at the acceptance would also remove an unread key on time after a step ahead. It needs a scan of the whole partition, so I did not build it. Such a key is absent for every command, but its refund waits for its old remaining time.

`absolute_deadline_test.go` shows it.

## Imports

An imported deadline had no such record, and moved by the step. From cluster version 2 on, the row write of an import marks it, as `nodesim.TestAcceptTimeKeepsUnixTimeOfImportedDeadline` shows.
An export does not say which deadlines were relative, so an imported hold also ends at its `expires_at_ms`.

## Earlier releases

Open, and no fix is possible. Release 05be01f4 stores the same bytes for `SET k 1 EXAT t` and for `SET k 1 EX t-now`. After an accepted step the first must keep its Unix time and the second its remaining time, so any rule is wrong for one.

Taking the later of the two would end neither early, but keeps every earlier hold for the length of a step back. It also needs a new format for each relative deadline of cluster version 2, and the offset at which the old one was set, which is not stored.
Repeating the `EXPIREAT` after the finalization marks the deadline. `command.TestAcceptedStepKeepsAbsoluteDeadlineOfEarlierRelease` is expected to fail.
