# A user with key patterns could use any channel

Row S2: `restricted_user_reads_foreign_channel` and `spublish_reveals_forbidden_key`. Models that tested the documented limits and the access control found them.

## Symptom

A user with the pattern `cart:*` received another service's bookings through `PSUBSCRIBE *`, and published on their channel.
Its scripts also measured the length of any value: a script loads the key that has the name of an `SPUBLISH` channel, which counts towards its limit of copied bytes.

## Cause

The patterns applied only to the channels of notifications.

## Fix

A channel's name must match the patterns, in `KeyPermissions.CheckCommand`, which the dispatch, `FCALL` and scripts share.
`SUBSCRIBE` and `SSUBSCRIBE` get `-NOPERM`, and so does a `PSUBSCRIBE` whose literal prefix excludes every permitted channel. Any other pattern is filtered for each message.
Redis instead requires the pattern to equal one of the user's, which would refuse the documented `PSUBSCRIBE __keyspace@0__:*`.

Replicas run the check inside scripts, so that part starts with cluster version 2. The rest applies as soon as the client's node is upgraded.
A separate setting for channels was not built: its safe default would need the same upgrade step, and it would not close the leak of `SPUBLISH`.

Cost: one match for each message to or from such a user. Operators must add the user's channels to its `key_patterns`.

Tests: `TestKeyPatternsRefuseOtherChannels`, `TestSubscriberReceivesOnlyPermittedChannels`, `TestScriptsPublishOnlyOnPermittedChannels`, `TestScriptsOfClusterVersionOnePublishOnAnyChannel`.
