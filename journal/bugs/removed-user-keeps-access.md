# A removed user kept its access, and a renewed certificate was never loaded

Found at 387382e by a model that tested access control, and the `HELLO` case by one that followed unconfirmed leads.

## How it showed

- A configuration was installed with the wrong owner, which `chown` corrected 4 s later. The user that it removed kept writing.
- A certificate was installed 5 s before it became valid. The node kept the old one until that expired.
- A removed user's connection still got replies to `HELLO`, of any size and for any time.

## Causes

The watcher counted a version of the files as handled before the reload's result was known, and neither the owner nor the time is part of a version.
`HELLO` and the limits on input asked whether a connection had ever logged in, instead of whether it has a role.

## Fix

After a failure, each poll reloads again, unless the files are changing. Only the first failure of a version is logged. Adding the owner to the
version would have missed the certificate, a directory's permissions and a transient read error. `HELLO` and the limits now use the role.

## Cost

While a file is invalid, the node parses it once a second.

## Tests

`security.TestFailedReloadIsRetriedUntilItSucceeds` and `server.TestRemovedUserIsRefusedAndLimitedLikeOneWithoutLogin`.
