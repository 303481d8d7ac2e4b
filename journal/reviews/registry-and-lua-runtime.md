# Review of the command registry, the range commands and the Lua runtime

## As a newcomer

From the docs alone I added a command with two keys and a typed reply, placed a hold with the Python helper, and replaced a killed node (2.6 s).
The command worked under `ONCE` in both protocols and in `onetrip_exec`. I guessed the fields of `KeyRange` wrongly; the page now shows them.

## Find: pipelined SETRANGE overloaded the partition

Flow control charged a key's stored value once for all writes in flight, because checkpoints coalesce them. That holds for `APPEND`, but each
`SETRANGE` copies the value at every replica. Eight connections sent pipelines of 500 for 3 s to seven sites on four cores, while
another client set another key. One run each:

| Value | Replies to `SETRANGE` | The other client |
| --- | --- | --- |
| 100 B, before | 86,500 succeeded | At most 159 ms |
| 100 B, after | 83,000 succeeded | At most 166 ms |
| 64 KiB, before | 28,000 succeeded | At most 607 ms |
| 64 KiB, after | 18,500 succeeded | At most 882 ms |
| 1 MB, before | 1,981 succeeded, 2,019 `-UNKNOWN`, 12,500 `-OVERLOADED` | 2 of 3 refused, up to 1,847 ms |
| 1 MB, after | 3,700 succeeded, 300 `-OVERLOADED`, in 7.4 s | 0 of 34 refused, at most 309 ms |

The connection and the partition now charge each copy. In three more alternating pairs of runs at 1 MB, `-UNKNOWN` fell from 1,944 to 2,709 to none, and the other
client's maximum from 2.5 s to 186 to 227 ms. At 64 KiB, about 20% fewer writes completed, one run had 108 refusals, and that maximum went from 572 to 679 ms to 397 to 647 ms.
A `SETRANGE` still takes time
in proportion to the value; patches in `LargeValue` would remove that, and bitmaps will need them.

## What held

- 10,817 random batches (plain, `MULTI`, `ONCE` twice, `onetrip_exec` with a token twice; RESP2 and RESP3) had the replies of Redis 8.8, and stopped no node.
- 2,087 batches without `ONEXPIRE` were compared with 482090b. One differed, and had a failed check or a reused token; failures are now recorded. With `ONEXPIRE`, the differences
  that I read were the counter that it now creates.
- 1,313 writes under tokens, on values up to 1 MB, each followed by `GETRANGE`, matched a model through a kill, a partition, a pause and a wipe. `verify` then found equal replicas.
- A read-only user could run `GETRANGE`, and `SETRANGE` in no form.
- By reading: each parser's options are within its opcode's mask, and `CompileRows` applies the checks of rows and mode that the executor applies. I ran no restore or import.

## Lua

BullMQ 6.9, rate-limiter-flexible 11.10, redlock 4.2, asynq 0.26, redsync 4.18 and redis_rate 10.0 ran unmodified through a proxy that gave `EVAL` to a `Runner`.
BullMQ's flows failed; the proxy does not queue a script in `MULTI`. A replay of the 576 calls of 66 scripts against `EVAL` differed in 36 replies: 3 by a millisecond of `PTTL`,
and 33 were permutations of the same characters, as the key order of `cjson.encode` gives. The maxima were 24,913 steps and 98 KB.

Of about 90 scripts with common idioms and mistakes, these differed from Redis:

- `#` of a table with holes. It is 2 instead of 4 for the MessagePack array `[1, 2, nil, 4]`, so `unpack` of such arguments is shorter.
- The last bit of `10^23`, and of 1 in 300 other powers. Redis also turns `1/0` into `-inf` after a constant `-0`, and overflows in `math.random(0, 2^31-1)`.
- Building a string of 19 KB by 2,000 concatenations exceeds a memory limit of 16 MiB, because garbage counts. Whoever sets the limit must allow for that.
- Coroutines, and recursion beyond the configured depth.
- Redis has other texts for an unknown command and a wrong arity inside a script. The host must supply them.

Of 37 further loops over library functions with large operands, the slowest took 90 ms for 2 million steps, and none allocated over 64 MiB. None escaped a limit or panicked.

## Changed tests

I read the changes to the differential, fuzz, generator and executor tests of `internal/command`, and the removed lines of its harness and its key table, row, token and compiler tests. A payload of an unknown version
must now be an error of `Execute` instead of a reply, which is as strict. I found no weakened assertion there. The changes for bound refunds are not covered by this review.
