# Exact WATCH, and a RESOLVE that does not guess

The options below were decided by reasoning; none of the rejected ones was built.

## WATCH

A version in every record costs about ten bytes on each of 60 million keys and still misses absent, set, deleted.
Tombstones for every deletion would catch that, at the price of a row and a sweep per deletion. Instead `WATCH` is
a write that puts a marker, its position, into the record, and every modification drops the marker. Keys that
nobody watches pay nothing. An absent key gets a record without a value that expires after an hour; a later `EXEC`
then fails, which is the safe direction. The price is that `WATCH` costs a write rather than a read.

## RESOLVE

The first idea was "no record and age below the retention means aborted". That is a guess if the retention was
shorter when the write ran, or differs between nodes, and it needs a safety margin that makes a short retention
useless. Each slot therefore keeps a horizon, the latest creation time of a token that the sweep removed. Only
sweeps and `RESOLVE` declare it, so `ONCE` gains no conflict. The 30 s margin only matters in a slot that really
dropped something that recent. Disabling the horizon fails `TestTokens`.

The remaining assumption is that the protocol clock does not jump forward by more than that margin between a write
and its `RESOLVE` while also passing the record's deadline.

## What a token records

An `INCREX` that finds no stock is recorded. Not recording it would save a row per sold-out reply, but a delayed
duplicate could then take stock after a refund, when the client had been told "sold out". A failed `WATCH` is not
recorded, because clients' retry loops reuse the token. A failed `CHECK` is not either: nothing ran, `TOKEN`
included, and `RESOLVE` can still abort the token.
