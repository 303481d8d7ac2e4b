# A connection released its keys before it had sent the `-UNKNOWN`

**Found by** a model that read the code, and reproduced by one that tested slot moves. The second release has it too.

**Symptom.** A client had not read 240 kB of replies. Its `SET k first` was delayed between two nodes of a site, whose connection broke at the sender. The socket write with its `-UNKNOWN` blocked.
The client's `SET k second` got `OK`, and the first write then overwrote it, in five of five rounds.

**Cause.** The connection released its blocked keys before the socket write, which waits for a slow reader.

**Fix.** Replies that include an `-UNKNOWN` are first written without waiting, and the keys are released only if the socket took all of them. That happens under the lock of the blocked keys,
so a client that has read the reply never finds the decision pending. The second `SET` was then refused in five of five rounds.

**Cost.** After such a blocked write the keys stay refused until the connection's next replies, so one more attempt can get `-NOQUORUM`.

**Limit.** A reply counts as sent once the kernel has it, even if the client has not read it. From then on the [known issue](unknown-write-takes-effect-late.md) applies.

**Test.** `server.TestUnknownWriteBlocksItsKeyWhileItsReplyIsUnsent`.
