# `onetrip_exec` published a notification about another user's key

Row S2, script `fcall_publishes_forbidden_notification`. A model that tested access control found it.

A user with the pattern `cart:*` sent `FCALL onetrip_exec 0 3 PUBLISH __keyevent@0__:expired seat:12`, and subscribers could not tell it from an expiry.

The server checked the keys of the `FCALL` itself, which cover every key of its commands, but not a channel. `addCallCommands` now passes each command to `KeyPermissions.CheckCommand`, as `MULTI` and scripts do, so the rule has one place.
Checking the compiled program instead would decode every transaction of a restricted user again. The fix is on the client's node, and is not gated. It costs a restricted user a second match of each key, and others nothing.

Test: `TestCallPublishesNoNotificationAboutRefusedKey`.
