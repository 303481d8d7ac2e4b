# A connection's key stays refused after one fault

Row O2, scripts `blocking_worker_is_refused_indefinitely` and `acknowledged_cart_blocks_its_keys`. **Found** by models that tested the clients and transactions.

## A worker with blocking commands

**Symptom.** A worker pipelined `INCR done` and `BLPOP jobs 0`. After one `-UNKNOWN`, each later `INCR` got `-NOQUORUM` on a healthy cluster.

**Cause.** The writer releases the keys of an `-UNKNOWN` write only while the reader waits for the socket. Every reply of that worker was written while the reader ran a blocking command.

**Fix.** The reader [waits for the socket during a blocking command too](closed-waiter-pops-member.md). That command counts as submitted from its first attempt:
this one was behind the write or was refused, and each later one follows it.

**Test.** `server.TestUnknownWriteBeforeBlockingCommandReleasesItsKey`.

## An acknowledged transaction

**Symptom.** A node crashed while it had a piece of an `MSET`. The other piece answered `OK`, and for 3 s the connection was refused the lost piece's key.

**Cause.** A lost piece blocked its keys until its deadline, although the transaction's outcome was known.

**Fix.** The first result or refusal of a transaction ends the blocks of its lost pieces, and a piece that is lost later blocks nothing.

**Test.** `router.TestAnsweredTransactionBlocksNoKey`.
