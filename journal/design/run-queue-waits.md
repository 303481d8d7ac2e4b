# Threads that wait beside idle processors

## The question

At full size, a [saturated node's](../reviews/write-phases-at-full-size.md) threads waited in the kernel's run queue for as long as they ran, while 27% of its machine was idle.
Why, and can the node avoid it? One machine without tunnels does not show it. Three machines of 4 cores with a generator each should, under more load than they carry.

## Measured

Three sites 120 ms apart, 06045ccd with the phases' metric, `booking.json` at `--scale 0.3`: 47,000 executions a second. Two samples of 8 s, in cores:

| Machine | The node runs | It waits in the run queue | Idle | Stolen | Mean at the replica, ms |
| --- | --- | --- | --- | --- | --- |
| First | 1.64, 1.75 | 1.05, 1.20 | 1.38, 1.35 | 0.15, 0.09 | 132, 137 |
| Second | 1.48, 1.60 | 0.54, 0.76 | 1.63, 1.48 | 0.01, 0.01 | 129, 136 |
| Third, which began to refuse | 2.00, 2.11 | 1.54, 1.84 | 0.93, 0.86 | 0.15, 0.06 | 153, 178 |

The four processors were used evenly. The tunnel's process has a nice value of -10, so it preempts the node. The guest kernel is its provider's own build, and boots without preemption and with a parameter that, by its name, packs tasks onto few virtual processors.
That is the likely cause, but it is not proved: those are the provider's settings, and I left them unchanged.

## Consequences

- On such machines a node gets about two of its four cores before it falls behind. "A third of the processors idle" is no reserve.
- Each hand-off between threads can wait, so fewer wake-ups and less work on the serial loop gain more there than their CPU time suggests.
- Waits in the run queue are normal at a load that a node carries, so they cannot be the signal of overload.
