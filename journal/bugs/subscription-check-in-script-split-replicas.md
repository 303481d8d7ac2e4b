# A script's check of a subscription made old and new replicas differ

A model that reviewed the fixes of access control found it. Commit 6269e365 caused it, and no release has it.

During a rolling upgrade, a user with key patterns ran a script that stored `redis.acl_check_cmd('PSUBSCRIBE', 'cart:*')`.
The upgraded replica stored `false`, the two of 05be01f4 stored `true`, and `verify` failed. `SUBSCRIBE` to the notifications of another user's key did the same.

## Cause

The new check of subscriptions was meant for the client's node, but `redis.acl_check_cmd` reaches it on every replica, and only its rule for plain channels was gated.
It also read the index of the patterns, which decoded permissions lack, so cluster version 2 denied permitted patterns too.

## Fix

A script's permissions check no subscription, as in 05be01f4. A script cannot subscribe, so this grants nothing.
Checking them from cluster version 2 on would add uncharged work for each pair of an argument and a pattern.

Test: `TestScriptsCheckNoSubscription`.
