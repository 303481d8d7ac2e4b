# Listings were refused at a site with a node down

A model that reviewed the [listings at a cut](keys-shows-half-of-transaction.md) found it. That fix caused it, so 05be01f4 does not have it.

Beside `RENAME`s across partitions, at a round trip of 350 ms, every `DBSIZE` at such a site got `-NOQUORUM`.

Only the position of the partition at another site included the delay of its call. Above 400 ms the alignment took that for a difference between clocks, so the first attempt split a transaction, and the second exceeded the deadline.
One delay is now added to all positions after the alignment. The reply takes 2.1 s, with connections whose TCP handshake has no delay.

Test: `TestKeyCountReadsAnotherSiteBesideTransactions`.
