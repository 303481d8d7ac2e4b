# A command is refused for an unknown write that its connection never had

**Found** by the recorded histories of a model's checker at 5fc3621d, about once in two runs. A model that reviewed the fixes of outages saw it once too, on a connection that only read.

**Symptom.** While nodes were killed, a read got "NOQUORUM an earlier write of this connection on the same key has an unknown outcome". No command of that connection got `-UNKNOWN`. The refusal had no effect.

**Cause.** A node died with one piece of a transaction. That piece blocked its keys, and every command on them was refused, although the other piece then gave the transaction a result or a refusal.
[The earlier fix](key-stays-refused-after-fault.md#an-acknowledged-transaction) ended the block at that reply, but only for commands that arrived after it.
In the traced history the transaction was a read-only `onetrip_exec`, which ran as a write. It was refused 0.4 s after the kill, and so was a script that had waited for the new route.

**Fix.** If a lost piece has a partner on another route, the session's hold awaits that partner, and takes the commands that must follow. They run in order once the transaction has an outcome, and are refused only if it has none.
The keys of lost writes are now counted apart from those of answered ones, so that an outcome ends exactly the blocks of its own pieces.

**Cost.** Nothing changes until a link fails. Then a command behind such a piece waits, for at most 1.9 s, where it was refused at once. Its reply had to wait for the transaction's anyway.
A later command of that connection that shares a key with a waiting one waits too.

**Tests.** `router.TestCommandsBehindLostPieceRunOnceTheTransactionIsAnswered` failed before. `TestCommandsBehindLostPieceAreRefusedIfNoPieceHasAnOutcome` and `TestAnsweredTransactionReleasesNoKeyOfAnotherLostWrite` guard the order.

The first version of the fix refused some held commands with "the command's hash slot moved", which the next recorded history showed. They get the refusal of a failed route, as before.
`TestRefusalsAfterLostPiecesNameTheirCause` draws pipelines and failures, and failed on that.

**Not covered.** A node in the middle of a fallback route does not know a piece's transaction. By reading, it can still give this refusal if its link to the piece's replica fails and returns within 3 s. That was not seen.

## A piece that times out

A model that tested the core saw the refusal once more at 78ab621e, for an `MGET` on nine starved sites. That run was not traced, but a router test shows this way to it.
A replica answers one piece with `-UNKNOWN`, which blocks its keys for every command that the router has by then. The other piece then gives the transaction a result or a refusal, and the block stays.
An `MGET` is the likely victim, since its parts start only after its watches. The refusal has no effect, and only names the wrong cause.

It is open. Lifting the block at the outcome would leave the commands that start between the two replies. Those need the hold of a lost piece, which would then also run in every overload of transactions.
Neither was built. Expected to fail: `router.TestReadBehindUnknownPieceRunsOnceTheTransactionIsAnswered`.

Another recorded history had the refusal behind a `WATCH` of the same keys that got `-NOQUORUM` after 3 s. By reading, a `WATCH` runs as a write, so its timeout blocks its keys too.
