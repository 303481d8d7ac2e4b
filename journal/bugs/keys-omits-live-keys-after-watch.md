# `KEYS` omits live keys after a `WATCH` of an absent key

**Found** by a model that tested the core. The [fix for half a cart](keys-shows-half-of-expired-cart.md) caused it, so no release has it.

**Symptom.** After `SET {s7}:seat:1 held EX 600` and `WATCH {s7}:seat:99`, `KEYS {s7}:seat:*` was empty at every site, while `GET` found the seat.
Every matching key that expires within an hour was hidden. A script that calls `TIME` with an absent first key hid those within 10 s.

**Cause.** `runListKeys` took the deadline of each record that is not live as a time that has passed. A record without a value has the future deadline of its watch marker or script time.

**Fix.** Only the deadline of an expired value counts. `FindExpiryBounds`, the other source of such bounds, takes no deadline as a tombstone. Only a read changes, and it costs nothing.

**Test.** `command.TestKeysListsExpiringKeysBesideAWatchedAbsentKey`.
