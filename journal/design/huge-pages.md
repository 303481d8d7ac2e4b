# Huge pages for the Go heap

## Problem

The profile at the full load is flat, and its largest leaves outside the kernel are first touches of memory: map probes, row headers and
proposals that were last used 100 ms earlier. In a virtual machine each TLB miss is a two-level page walk. The row table already asked for huge
pages, but the Go heap did not, and the kernel's mode was `madvise`.

## Method

Identical runs on a shared host differed by more than any candidate gain. So both variants ran in one cluster: seven nodes at one partition's full load,
three with one binary and four with the other, and then the reverse. The figure is the geometric mean of the two ratios of CPU time. It still has
about 3% of noise, and an occasional outlier.

| Variant | CPU against the unchanged binary | Resident memory |
| --- | --- | --- |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap's mappings, every second | 0.93 | +245 MiB |
| `MADV_HUGEPAGE` on one untouched allocation of 1 GiB at start (chosen) | 0.86 | +10 MiB |
| Profile-guided optimization | 0.99 | |
| One worker instead of up to four | 0.97 | |
| `GOMAXPROCS=1`, against one worker | 0.98 | |

A first comparison gave 0.81 for `GOMAXPROCS=1`, and I began to design a scheduler with a thread for the loop and one for the clients. The last two rows
showed that one of its two runs had been an outlier.

On one machine with 35 nodes, two sets of three alternating runs of 30 s gave these cold writes:

| | Mean / p99 floors | CPU s per 1,000 writes |
| --- | --- | --- |
| Before (3027e55) | 1.153 / 1.46, 1.285 / 1.86, 1.147 / 1.45; 1.230 / 1.68, 1.144 / 1.74, 1.126 / 1.44 | 0.127 to 0.135 |
| After | 1.112 / 1.32, 1.127 / 1.43, 1.100 / 1.34; 1.135 / 1.50, 1.114 / 1.39, 1.102 / 1.41 | 0.128 to 0.133 |

The CPU time hardly changes there. The machine is 80% busy either way, probably because faster nodes work in smaller batches. The runs of 1.285 and 1.230 also lost
7 to 12% of their time to other guests. The second set includes the change of [congestion control](congestion-control.md).

## Cost

The collection that frees the allocation adds about 30 ms to a start on a busy 32-core machine, so only `serve` and `bench` do it. A fault on a huge page can take
milliseconds, but happens only while the heap grows.
