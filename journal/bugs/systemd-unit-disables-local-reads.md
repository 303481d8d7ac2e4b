# The systemd unit disabled local reads

Row R2: `systemd_unit_disables_local_reads`. A model that tested the deployment found it.

Under the unit's filter of system calls, every node doubted its clock, and no read was local.

## Cause

A node reads the kernel's clock state with `adjtimex`. `ProtectClock=yes` and `~@privileged` both deny that call, even if it only reads.

## Fix

The unit allows `adjtimex`, and drops `ProtectClock`. The node still cannot set a clock: it has no capability, and `PrivateDevices` hides the hardware clock.

Test: `TestUnitLetsNodeReadButNotSetTheKernelClock` checks the unit's text. The script applied the filter to real nodes. Neither runs systemd.
