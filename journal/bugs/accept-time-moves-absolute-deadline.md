# `accept-time` moved an absolute deadline

Row L12, `accept_time_moves_absolute_deadline`. A model tester found it.

A key was set with `EXAT` while the clocks were two hours ahead. After their repair and `accept-time`, it was deleted two hours before that Unix time.
Deadlines are stored in the cluster time, and a record did not say which had been absolute.

From cluster version 2 on, such a record has format 6 or 7, with the offset of its conversion (rule S9). Whatever loads it converts it again. After a step back, the sweep finds the key at its old time, and only moves its row of the index.
A site that lacks the acceptance has a pending step, and must not convert the deadline back, so in that state it only moves later.

Cost: about three bytes in a record with an absolute deadline. A backup with such records needs cluster version 2.

A rewrite of all records at the acceptance would also remove an unread key on time after a step ahead. It needs a scan of the whole partition, so I did not build it. Such a key is absent for every command, but its refund waits for its old remaining time.

`absolute_deadline_test.go` shows it.

Open: the deadline of an imported key, or one set before cluster version 2, has no such record, and still moves by the step.
`nodesim.TestAcceptTimeKeepsUnixTimeOfImportedDeadline` and `command.TestAcceptedStepKeepsAbsoluteDeadlineOfEarlierRelease` are expected to fail.
