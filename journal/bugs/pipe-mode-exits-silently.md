# `redis-cli --pipe` exits during a long load

**Found by** models that tested 387382e, twice, and once in a later load script. None kept redis-cli's output or the node's log.

**Symptom.** redis-cli ends before its input does, and the program that feeds it gets a broken pipe.

**Cause.** `--pipe-timeout` applies only after the end of the input, so an earlier exit means that the connection has ended.
redis-cli passes its input on in blocks, which rarely end with a command. If the producer then pauses for 30 s, the node closes the connection, as it promises to for any stalled request.
redis-cli dies of SIGPIPE without a message, and the node logged nothing.

| The producer of 20,000 `SET`s pauses | Onetrip | Redis 8.8 |
| --- | --- | --- |
| 35 s between two commands | Complete | Complete |
| 25 s inside one | Complete | Complete |
| 35 s inside one | SIGPIPE | Complete |

That is the only trigger found. Whether the three original exits had it is unknown: that script writes whole commands, so redis-cli itself would have had to stall. The end of a node would look the same.

**Fix.** The node logs that close with the client's address, and docs/clients.md advises loading from a file. The limit stays, since it frees the memory of abandoned requests.

**Test.** `server.TestReadTimeoutIsLogged`.
