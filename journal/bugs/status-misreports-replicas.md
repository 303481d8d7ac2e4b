# `status` succeeded although replicas differed, and called lost disks "catching up"

Row R1: `status_succeeds_although_replicas_differ`, and a case without a script. Models that tested the reports and the runbooks found them.

## The exit status

`status` printed that the data differs, and exited with 0. The exit status came from one replica's last comparison, which a restart forgets, while the text came from all nodes' reports.
`Status.Check` now also fails on the conditions `replicas_differ` and `halted`. Test: `TestStatusCheckFailsIfAnyNodeReportsDifferingReplicas`.

## Lost disks

After two of three nodes had returned with empty disks, `status` said that enough replicas run and are catching up. They never would.
An empty replica learns the latest epoch from a survivor, so its report looked like any other's that does not serve.

A replica now reports whether that epoch names another incarnation at its site. If the other voters are no majority, the condition is `lost_disks`, and names the salvage.
A node of release 05be01f4 omits the field, which gives the earlier text. Test: `TestLossOfMostDisksIsNotCalledCatchingUp`.

Neither fix has a cost.
