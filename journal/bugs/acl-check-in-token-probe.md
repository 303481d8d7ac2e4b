# `redis.acl_check_cmd` panicked in the compilation of `EVAL`

The client's node runs each `EVAL` without an executor, up to its `TOKEN` or first write. That probe inherited `CheckPermission` from the
script host, which asks the executor for the cluster version. A script that called `redis.acl_check_cmd` before its first write
therefore dereferenced nil in `Compile`, on the connection's reader. No release has scripts.

It was found by reading, while [key patterns](../design/key-permissions.md) were added to that function, and reproduced in a unit test of the earlier code.
The runtime's own tests of the function use another host.

The probe now has its own `CheckPermission`, with the user's patterns. The case `acl_check_cmd` of `TestScriptsObeyThePatternsInTheirPayload` covers it.
