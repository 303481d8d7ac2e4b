# The length of a Lua table with nil differed from Redis

## Problem

Lua allows `#` to return any border. The runtime returned the last element of its array part, and Redis returns the result of a binary search
over an array part whose size follows from the table's history. `unpack`, `table.insert` and `table.concat` use that length, and the bytes of `cmsgpack.pack` and
`cjson.encode` follow the order of traversal. A script that was tested on Redis could therefore give another answer.

## Options

| Option | Verdict |
| --- | --- |
| Keep insertion order, and track only the sizes that Redis would have | Not built: whether a nil entry is reused, and so when a table grows, depends on its index |
| The same sizes, hash functions and collision rule as Redis | Chosen. It also gives `pairs` and both encoders the order of Redis |

The first guess for the hash of strings, MurmurHash3, was wrong. It is the shift-add-xor hash of Lua 5.1, over all bytes.

Hash values are now predictable, so a script can construct collisions. At first an insertion into a chain of more than eight entries cost the cube of the excess in steps, which also bounded the uncharged reads of constant names.
That refused ordinary data. The index of a number is taken modulo the size minus 1, and 4,095 shares the factor 15 with 60, so a table of 4,000 Unix times a minute apart has chains of 15 and exceeded the step limit.
Every search now pays for each entry that it visits beyond eight. 4,000 times that are five minutes apart take 105,960 steps, and no earlier golden result within the limits changed.

## Evidence

The generator `table` now compares the order, `#` and the packed bytes. 2 of its first 4,000 scripts differed, and both assigned nil to string keys.
The collector of Lua 5.1 marks such keys as dead, which probably explains both. The generator no longer does that.

The golden results were regenerated, since no release has logged a script.
