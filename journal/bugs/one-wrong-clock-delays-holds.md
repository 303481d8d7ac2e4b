# One wrong clock made holds last hours, or delayed all refunds

Row W13. Model testers found both.

| Script | Cause | Fix |
| --- | --- | --- |
| `settlement_takes_wrong_clock` | The coordinator's interval was closed at its snapshot, and opened while it waited for later samples. A clock two hours ahead then raised the bound, and the settlement made that final | The bound is withdrawn unless the interval is still closed. A later sweep settles the deadline |
| `one_wrong_clock_delays_all_refunds` | The coordinator had rebooted with a wrong clock, and heard too few right ones to close its interval. Only it sweeps | The sweep's watchdog counts that as no progress if the node lacks a holdover and a peer has one, so it resigns after 2 s |

The second costs a change of epoch for each such coordinator. Giving the node its peer's holdover would be faster, but a frozen peer would then make a right clock wrong.

My first version of the first fix confirmed nothing while the interval was open. `TestFrozenNodeConfirmsNoEarlyUpperEnd` rightly expects a safe bound there, so only the settlement discards it.

`open_interval_test.go` and `TestCoordinatorWithoutAgreedTimeResigns` show them.
