# A read-only user stored data through `WATCH`

Found by a model that tested access control.

`WATCH` of 30,000 absent keys of 4 kB added over 300 MB at every site. It stores a marker for an hour, but the check of roles did not count it as a write.

It does now. A quota for each user would need replicated accounting, and a read-only transaction is a snapshot without `WATCH`. The cost is an upgrade step for such a user's programs.

Test: `TestEveryCommandRequiresItsRole`, which had asserted that this `WATCH` succeeds.
