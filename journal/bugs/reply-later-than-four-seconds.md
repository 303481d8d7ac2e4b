# Replies came after more than 4 s

Found at 387382e by a model that tested the clients.

With a site's round trips raised twentyfold, an `MGET` of two slots was answered after 5.4 s if two `GET`s followed it 2.2 s later. go-redis
resends after 5 s. A second case, a command behind a slow `WATCH`, had been fixed by the [shared deadline](../design/request-deadline.md).

The second `GET` made the router split the `MGET`, whose parts entered the flow behind the first `GET`. The check of deadlines stopped at the first
request that had time left. Requests that move with their slot join a flow out of order too, and waiting requests were checked in the same way.

Each tick now checks every request, which costs one pass over the requests in flight every 100 ms. A read is also no longer split once its parts would be
refused as late, because the original may still succeed.

The tests are `router.TestPartsOfSplitReadKeepItsDeadlineBehindNewerRequests`, `TestMovedRequestExpiresBehindNewerWaitingRequest` and
`TestReadIsNotSplitOnceItsPartsWouldBeRefused`.
