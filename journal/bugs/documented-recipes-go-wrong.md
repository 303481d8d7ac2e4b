# Five documented recipes went wrong

Rows W4 and R5. A model that followed the guides as an application developer found them. Each fix is in a recipe, so none is gated, and none costs a round trip.

| Script | How it showed | Cause | Fix | Test, which failed before the fix |
| --- | --- | --- | --- | --- |
| `cart_payment_commits_after_refusal` | `ConfirmHolds` returned `ErrLowBalance`, and a delayed duplicate paid after a deposit | The example lacked the `TOKEN` that its guide has | A new token for each call. One for each cart would repeat the refusal after a deposit | `TestRecipes`, "a duplicate of a refused payment pays nothing" |
| `waiting_room_admits_visitor_twice` | A repeated join queued an admitted visitor again | The admission left no record | A set of admitted visitors. A token cannot work, since the join is repeated for a new rank | `TestCollectionsOnACluster`, "waiting room" |
| `retry_helper_raises_for_committed_write` | `run_with_retries` raised after one attempt, and the write committed | redis-py's cluster client reports a lost site by errors that are no `ConnectionError` | It also repeats after `RedisClusterException` and `ClusterError` | `TestDocumentedRetryHelperRepeatsAfterEachConnectionError` |
| `documented_timeout_breaks_blocking_read` | A `BLMOVE` of 5 s moved a job that no worker received | The documented read timeout was 5 s too | The guide sets 10 s, and states the rule | `TestDocumentedReadTimeoutsCoverDocumentedBlockingReads` |
| `booking_guide_fails_after_readme` | After the README's example, the guide's sale never opened | Both used `{s7}:available`, so `MSETNX` set nothing | The README uses another show | `TestReadmeWritesNoKeyOfTheBookingGuide` |

A `ConfirmHolds` that has returned `ErrUnknown` can still pay after a later call's `ErrLowBalance`. Each result is true of its own call, and the cart is paid at most once.
