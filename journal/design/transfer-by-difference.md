# Transfer by difference

## Problem

After an outage of four minutes, a replica received the whole store: 544 MB, for about 80 MB of changed rows.

## Options

Only the last was built.

| Option | Finding |
| --- | --- |
| Send the layers that are newer than the receiver's position | Wrong. A layer starts before that position, and lacks the rows that were inserted before it and deleted after it. Merges also end the history at any time |
| A position in each row, and retained tombstones | Costs every write, and still bounds the outage |
| Set reconciliation with an invertible filter | Traffic proportional to the difference in both directions, but about 25 random memory accesses for each row, and memory for the whole difference |
| **The receiver sends a hash of each row, in key order** | 8 bytes a row upstream. It streams in constant memory, needs no history, and also repairs wrong rows |

The hash is a GMAC with a random key. Clients choose values, and a collision would make replicas differ, so XXH64 is not enough.

The sender requests frames of hashes, 64 at a time. Otherwise the receiver's write would wait, and time out, while the sender streams a long range that the receiver lacks.
That window covers 64 MiB of rows a round trip.

## Result

Three nodes had a million rows of 520 bytes. While one was down, a quarter of the rows of every slot were overwritten, which is 130 MB.
In one run it received 131.5 MB, by samples of its sockets every 30 ms or more. It was ready after 5 s, and the digests were equal.

Both replicas still read all their rows and tokens, and the receiver writes a new generation, so it needs the disk space of a second copy.
