# Small commands on long values

## Problem

A record holds a key's deadline and its value in one row. Each `EXPIRE` encoded a new row, and the journal kept every
version until the next checkpoint. Each lookup also copied the row out of the row table, into a buffer that lived as long as the command.
So 8,000 pipelined `EXPIRE`s of a 1 MiB value, about 300 kB of input, needed up to 8 GB at every replica. With a data limit
of 3 GB, all seven nodes of release 358d835 ran out of memory, and the cluster did not start again.

## Options

| Option | Result |
| --- | --- |
| Charge admission for the value's length, and change nothing else | Not built. It does nothing for a replay, and 8,000 commands would take minutes |
| Keep only the last version of a row in the journal | Wrong: a checkpoint or a snapshot needs the version at its position |
| Store the value in a row of its own | Not built. It also removes the rewrite in the store, but changes backups, handovers, digests and scans, and old rows would still need the next option |
| Split the record in memory only | Chosen. No format changes |

A version is a *head*, the record with an empty value, and a *body*: a length of the value in the store, plus a suffix
that successive versions share. The writer joins them once for each batch. Comparisons check the length first, and a
replica that sends no reply loads no value. Admission charges what remains: values in replies, and one rewrite for each key in flight.

## Measurements

Seven nodes on one 32-core machine with a load average of 40 to 60. Each row is one run, with a value of about 1 MiB.

| Input | Result | Largest node |
| --- | --- | --- |
| 8,000 `EXPIRE`s and an `EXISTS` of 1,000 names | No error | 83 MiB |
| 8,000 `EXPIRE`s from each of six sites | No error, 0.9 s | 97 MiB |
| 8,000 `APPEND`s from each of six sites | No error, 0.4 s | 116 MiB |
| `EXISTS` of 16,384 names at seven sites | No error | 110 MiB |
| 1,000 pipelined `GETEX`s | No error | 193 MiB |
| The directories that stopped 358d835 | Equal digests | 68 MB after the start, of three sampled |
| 300 pipelined `STALEGET`s of four values | 45 `-OVERLOADED` | 844 MiB |
| Then `EXPIRE` of 200 different values | 130 `-OVERLOADED` | 957 MiB |
| Then `DEL` of those | No error | 963 MiB |
| Then 400 `ONCE` ... `GETEX` | 334 `-OVERLOADED` | 970 MiB |

A test that creates 16,384 holds with four refunds each and reads them after their deadline took 0.98 s with a
linear search of the declared keys, and 0.39 s with a binary search. Linking a request to its predecessors was quadratic too.

`BenchmarkHoldAndRelease`, ten alternating runs: 3.80 to 4.93 µs before, median 4.42; 4.06 to 5.33 µs after, median 4.64.

## Mistakes

- The first version joined bodies for checkpoints but not for snapshots between two checkpoints, which then held heads.
  The model test compared only replies and the store. Under load from seven sites the background comparison halted two
  healthy replicas. The model test now compares snapshots, and a mutation covers it.
- `APPEND` first extended the shared suffix at once. A transaction that was then discarded left the suffix without spare
  capacity, so 2,000 of them allocated 2.5 GB. Appended bytes now join the suffix at the commit.

## Counterexamples

These followed from the code. [Many long values](many-long-values.md) reproduces and addresses them.

- A batch is atomic, so the writer holds every distinct value that one checkpoint rewrites. Admission cannot see the length of a value
  that is only on disk, so a burst of `EXPIRE`s on thousands of evicted long values is bounded only by their total size. So is
  one transaction on 1,024 values, or a replay. Separate value rows would remove this.
- A token stores its reply. Admission limits new ones, but a log of 358d835 with thousands of 1 MiB token replies needs that much memory to replay.
- Reads are bounded by the connection's prediction of reply sizes, not by the partition. A new connection may have 256 replies of 4 MiB built at once.
