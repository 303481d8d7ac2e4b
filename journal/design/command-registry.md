# A registry of commands, with typed replies

## The problem

Package `command` had 7,100 lines. A command needed a row of the table, a parser, an opcode, a shape, a case of the executor and a function.
Separate lists of opcodes said which return values, rewrite values, store words, refund at once, span slots, need the time or are internal. Each failed
silently if it was missed, and two were masks of 64 bits. `store` imported all of that for the row formats. Collections and scripts will about triple the commands.

## Direction of the imports

| Option | Result |
| --- | --- |
| Families import `command`, and register in `init` | Calls stay static, but each program and test needs a blank import, and has no commands if it forgets. Not built |
| `command` imports the families, which import a small `registry` | Chosen. No caller changes, and a family cannot reach the executor's state. A call on a key is indirect |

The rules of time, tokens and refunds stayed in the executor, behind `registry.KeyRules`. They depend on the payload's version and on the other keys of
the proposal, so moving them would have exported most of the executor. `command` therefore still has 5,500 lines, among them the sweep and the row writes. The families have 930,
`registry` 670 and `rowformat` 1,350.

## The payload of a new command

| Option | Result |
| --- | --- |
| A parser, an opcode and a function for each | It is compact, and refuses a bad argument without a round trip. But it is three things, and four integers with 32 option bits do not describe `ZADD` or `XADD` |
| One opcode, with the name and the arguments | Chosen. It costs about 10 bytes, and two allocations for each decoding. A bad argument costs a round trip, and errors come in Redis's order without `DeferError` |

A revision number for each command was considered, so that an old binary would stop at a new option. A token's fingerprint covers the instruction,
so a retry across an upgrade would have been refused. The version of the time bounds is outside the fingerprint, and has that job instead.

`SETRANGE k 1048575 x` showed that the length of the arguments bounds neither work nor memory: one transaction could have stored 1 GiB. `LoadValue` and
`UpdateValue` therefore count their bytes for every command, and `EstimateLength` tells admission in advance.

## Typed replies

A reply is forwarded, merged and stored with its token as bytes, and a retry may come over another protocol.

| Option | Result |
| --- | --- |
| A tree of values | It allocates for each element, and still needs an encoding. Not built |
| RESP3, converted for RESP2 | Every RESP2 array needs a parse, stored tokens have RESP2, and RESP3 cannot tell which arrays of pairs RESP2 flattens. Not built |
| RESP2 with an annotation before some values | Chosen. Existing replies are unchanged. An annotation starts with 0xff, so for RESP2 one `IndexByte` usually shows that there is nothing to convert |

Maps, sets, pairs and doubles are compared with Redis 8.8 in both protocols. The guess that Redis prints the shortest digits was wrong for 5 of 1,000 random
doubles, all above 2^62: it prints 4e+23 as 399999999999999970000000. Both texts are the same double, and the test skips those.

## Cost

The commit before 967f7f2, without the separate validation of a2aee8e, against the result. The binaries ran alternately on three cores of a machine
with a load average of 40 to 190, so single runs vary by a factor of two. About 2% of the machine's CPU time since its start had been stolen. Times are the median and the range in ns, of 40 runs
(`statemachine`: 20). Instructions are from Cachegrind with the collector off, as the difference between 21,000 and 1,000 iterations; they repeat within about 100.

| Benchmark | Before | After | Instructions | Allocations |
| --- | --- | --- | --- | --- |
| `Execute/HoldFourSeats/noreply` | 3,314 (2,037–3,650) | 3,278 (2,044–3,615) | 34,590 → 35,018 | 1 → 0 |
| `Execute/HoldFourSeats/reply` | 3,388 (2,130–4,028) | 3,432 (2,297–3,931) | | 2 → 1 |
| `Execute/ONCE_INCREX/noreply` | 1,102 (755–1,252) | 1,092 (727–1,233) | 12,180 → 12,227 | 1 → 0 |
| `Execute/SET_EX/noreply` | 514 (313–602) | 540 (318–690) | 4,577 → 4,688 | 0 |
| `Execute/GET` | 419 (268–599) | 443 (301–741) | 3,220 → 3,350 | 1 |
| `Compile/HoldFourSeats` | 3,056 (1,893–3,972) | 3,096 (1,803–3,656) | 26,673 → 26,883 | 4 → 3 |
| `Compile/ONCE_INCREX` | 599 (369–674) | 606 (430–703) | 4,625 → 4,372 | 5 → 4 |
| `Compile/SET_EX` | 466 (308–660) | 474 (318–567) | 3,148 → 3,255 | 3 |
| `Compile/GET` | 263 (190–450) | 290 (194–376) | 2,132 → 2,183 | 3 |
| `statemachine` `BookingWrites` | 4,831 (3,733–6,013) | 4,921 (4,223–5,937) | | 0 |
| `statemachine` `HoldAndRelease` | 2,948 (2,314–3,334) | 3,111 (2,698–3,811) | | 4 |

The goal of no added CPU was missed by a little: indirect calls and validation add about 25 ns to a single command, and 1% of a hold's instructions.
A write with a token is level, because it lost the allocation of the token bound's storage key. An earlier series of 12 runs gave 5,442 → 5,282 for `BookingWrites`,
3,102 → 3,586 for `HoldAndRelease`, and in 30 runs 510 → 572 for `SET_EX`. A quiet machine should repeat this.

Two attempts misled. A first comparison showed `statemachine` 11 to 13% faster, only because its baseline decoded twice. Reading the opcode with
`codec.Byte` instead of `codec.Unsigned` gave no measurable gain, and was dropped.
