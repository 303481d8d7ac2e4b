# ioredis loses its subscriptions after an outage

Row W7, script `ioredis_loses_subscription_after_outage`. **Found** by a model that tested the clients.

**Symptom.** After its site had been cut off for 10 s, an ioredis subscriber was `ready` and got no further event. The pub/sub thread of an rq worker exited.

**Cause.** The node answered the library's automatic `PSUBSCRIBE` with `-NOQUORUM`. Redis never refuses one, and ioredis keeps only the acknowledged subscriptions.

**Fix.** The node closes the connection without a reply, so the library resends the subscription. It does the same while the client memory is full, unless the subscriptions could never fit.
Keeping the subscription pending was not built: the client would have no sign of the outage, and could not move to another site.

**Cost.** A first subscription during an outage shows a lost connection instead of its cause.

**Tests.** `server.TestSubscribeWithoutFeedClosesWithoutReply`, which replaces one that expected the error, and `TestSubscribeWithoutFreeMemoryClosesWithoutReply`.
