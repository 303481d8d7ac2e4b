# An `-UNKNOWN` write overwrote the acknowledged write pipelined behind it

Found at 387382e by a model that tested the clients, and the TLS case by one that followed unconfirmed leads.

## How it showed

A connection pipelined `SET k first` and `SET k second` while the node with the replica paused. The replies were `-UNKNOWN` and `OK`:
the second write had committed through another site. The paused node then resumed and proposed the first, and every site read `first`.
It took either an `MGET` of `k` and a moving slot between the two writes, or a TLS record whose last byte was late.

## Causes

The rule against this was checked in three places, each for the tasks that it could see: at submission, in a flow, and in a hold.

- The second write was in a hold, because of the `MGET`. The hold did not await the first write, whose slot was not moving, and the flow's
  record of the unknown outcome was deleted with the empty flow. No check saw both writes.
- A connection's keys are released when it has no unread input. A partial record in the buffer of `crypto/tls` was not counted.

Looking for the same mistake gave two more cases. A write that was outstanding behind the unknown one, and was then refused as moved, went to
the new owner. And writes that were queued behind `MULTI` did not count as unread input.

## Fix

The router has one table of unknown writes, by session and key, and checks it in `advanceFlow`, where every request leaves for a replica.
An entry holds the number of the last task at that moment, and is deleted only when no such task remains. The flow's record used to expire by time.
Tasks that arrive later are refused at submission until the connection releases its keys, as before. The TLS socket follows record
boundaries from the first byte of the handshake, and an open transaction counts as a partial request.

Checking the connection's blocked keys when a held task is routed would not be enough. The connection releases them once it has sent the
reply, which can be before the hold ends.

## Cost

One length check for each request, as before, and a parse of each TLS record's header. While the table is not empty, each tick visits the unanswered requests.

## Tests

- `router.TestHeldCommandIsRefusedBehindUnknownWrite` and `TestUnknownWriteIsRecordedWhileOnlyHeldTasksRemain`.
- `router.TestNoWriteIsHandedOverBehindUnknownWriteDuringRandomSlotMoves` simulates random pipelines, moves and outcomes. Without the fix its first seed fails.
- `fiber.TestPartialTLSRecordCountsAsInput` splits two records at every offset.
- `server.TestUnknownWriteBlocksTransactionThatIsQueuedBehindIt`.

The finder's reproduction of the slot move reads the owners at a client address, which now shows one master, so it no longer finds a move. Changed to use shard addresses,
it overwrote 20 writes in its first round at f111dd3, and none in 39 rounds with the fix.
