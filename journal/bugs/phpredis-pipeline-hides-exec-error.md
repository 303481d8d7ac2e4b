# phpredis reports no error of an `EXEC` inside `pipeline()`

**Found** by a model that tested the clients. Open.

**Symptom.** `pipeline()->multi()->...->exec()->exec()` returned `[[]]` for `-CHECKFAILED`, `-NOQUORUM` and `-UNKNOWN`, without an exception or a last error. The `-UNKNOWN` transaction had committed.
The manual advised every client to send a `MULTI` as one pipeline.

**Cause.** phpredis 5.3.7 reads one line as the reply to `EXEC`, and takes it for the length of an array, whatever its type. An error has the length 0, so it reads nothing more.
Its request has the bytes of any pipelined transaction without a handshake.

**Attempts,** each with the library against a mock server:

| Reply | phpredis | Why not |
| --- | --- | --- |
| The error, then a close | `[[]]`, and a silent reconnect | No effect |
| The error, then `-CLOSED` | `[[]]`. The next command throws | No effect on this call, and it shifts the replies of every client |
| The error also in place of the last `+QUEUED` | Throws it | In RESP that means that the command was not queued and nothing ran, which is false for `-UNKNOWN` |
| An array that contains the error | Throws it | Other clients take an array for a commit |
| A close without the error | Throws a read error | Every client without a handshake would get an unknown outcome for each failed check |

So each reply that phpredis notices takes the documented one from hiredis, redis-cli and raw sockets.

The mock also showed that the library reads only about 250 bytes of that line. After a `-CHECKFAILED` with a key of 300 bytes, it took the rest for the next reply, and threw a protocol error.

**Workaround.** `onetrip_exec`, whose error phpredis throws inside `pipeline()` too, or `multi()` without `pipeline()`.

**Test.** `clients.TestPhpredisReportsFailedCheckInsideAPipeline`. Its case `MULTI` is an expected failure.
