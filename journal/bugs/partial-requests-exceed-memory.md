# Partial requests exceeded a small node's memory

**Found** by a model that tested the clients, at c147650.

**Symptom.** 9,000 connections each sent a request of 30 kB whose end came 0.6 s later. A node with the settings for 256 MiB grew to between 382 and 464 MiB.

**Cause.** The client memory was checked only for buffers above 32 KiB, while the connection limit assumes 8 KiB each.

**Fix.** Every buffer above 1 KiB is checked. Without memory, a pipeline of short requests is read through the small buffer, and a longer request gets `-OVERLOADED`.
The first 512 bytes are never refused, since the server must know whether a refused command was a `WATCH` or a `CHECK`. The same load then peaked at 162 MiB.

A model that tested this fix sent the requests inline, and saw 327 and 344 MiB. They are now refused in the same way, and that load peaks at 133 MiB.

**Cost.** While the client memory is full and the equal share is below 32 KiB, requests from 512 bytes on can be refused.

**Test.** `resp.TestReaderWithoutMemoryKeepsItsSmallBuffer` and `TestReaderWithoutMemoryRefusesLongInlineRequest`.
