# One wrong clock made a restore lose all later writes

Script `wrong_clock_makes_restore_lose_later_writes`, and a lead in the list of bugs. **Found by** a model that tested the operator's tools.

**Symptom.** A following backup continued for seconds at a rebooted node whose clock was two hours ahead, and which could not check it. A restore to a later time then lacked writes from before that time.

**Cause.** A checkpoint was dated by the node's wall clock, moved into its interval. An open interval does not correct it, and the running maximum of a partition's times passed the error on to every later write.

**Fix.** A checkpoint under an open interval has no time, and is not sent. The follower continues at another replica. Once the interval closes, the monotonic clock dates those checkpoints.
Dating them by the lower end was rejected: a restore to a time would then include a later, mistaken write.

**Cost.** While no replica of a partition can tell the time, the covered time stands still. If their histories overflow meanwhile, the command exits 1.

**Test.** `changehistory.TestChangesWithoutAUnixTimeWaitForTheNextOne` and `clock.TestUnixTimeIsUnknownWhileTheIntervalIsOpen`.
