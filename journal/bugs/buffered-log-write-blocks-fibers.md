# A log write without direct I/O blocks the fibers

The log ignored a refusal of `O_DIRECT`, and still wrote with `io_submit`. Without direct I/O that call returns only after the sync, and it runs on the thread that the fibers share.
Each segment now records whether it has direct I/O. The others use the existing blocking write on another thread. Nothing changes where direct I/O is accepted.

A throwaway test refused direct I/O through a build overlay, appended 64 KiB with pauses of 2 ms, and measured how late another fiber's 2,000 timers were.
The runs alternated, on ext4 and three cores of a shared machine. Stolen time was not recorded.

| Version | p99 of the timers, µs | Appends |
| --- | --- | --- |
| Before | 645, 608, 625, 652 | 712, 713, 694, 696 |
| After | 126, 137, 152, 147 | 624, 616, 595, 609 |

So a cycle of an append and its pause takes about 0.4 ms longer. Wake-ups of the other thread are the likely cause.
