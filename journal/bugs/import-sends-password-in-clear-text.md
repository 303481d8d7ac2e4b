# An import sent the Redis password in clear text

## Symptom

Found by a model that tested access control. `import --from-redis` sent `$REDISCLI_AUTH` to any host without TLS.

## Cause

The Redis client used its own dialer.

## Fix

Without TLS or `--insecure`, it dials through the check of the admin client, which also covers the primaries that a Redis cluster names.

## Test

`TestRedisImportChecksTheServer`.
