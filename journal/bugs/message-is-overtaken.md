# A transaction's message is overtaken

Row W6, scripts `cart_message_is_overtaken` and `keyless_transaction_reorders_channel`. **Found** by models that tested pipelines and pub/sub.

**Symptom.** Subscribers got "released" before "held", and each got another order. The same happened to the second channel of a `MULTI` that only published.

**Cause.** A message was in the feed of the partition of the transaction's first key, and feeds are delivered independently. A transaction without keys ran only in the partition of its first channel.

**Fix.** From cluster version 2 a message has the slot of its channel if the transaction covers that slot, and that piece declares the channel. It is gated because exactly one participant must
record the message, whichever replicas a node follows. A transaction without keys takes all its channels as keys.

**Cost.** Such a transaction on channels of several partitions now runs across them, and shares the limit of transactions on hot keys. So [a pipeline of them is refused](pipelined-publications-are-refused.md).

**Test.** `command.TestMessageIsOrderedInTheSlotOfItsChannel`.
