# The documents contradicted one another

Found by a model that listed the promises of 387382e. In eleven places, two pages promised different things.

| Subject | Result |
| --- | --- |
| Two old disks | The stronger promise now holds, however late the other sites start |
| Sites needed after reboots | Six of seven on every page. Five [cannot be safe](../bugs/rebooted-majority-refuses-writes.md), which is a known issue |
| Early expiry | Two cases [remain](../bugs/holds-end-early-after-clock-faults.md), as known issues. docs/commands.md now says so |
| Refunds within a second | The simulator requires it, also through two site crashes and slot moves. A sweep's proposal fails, and is repeated after 2 s, only for overload, a lost majority or a timeout. The 2 s of the check on real processes is that check's limit |
| Commands on moving slots | They wait, except for [one known issue](../bugs/moving-slots-refuse-commands.md) |
| Upgrades | [A wrong instruction](../bugs/documented-procedures-fail.md), corrected |
| Descriptors | A wrong number, corrected |
| `forgotten` | A wrong number in docs/booking.md, corrected. The margin of 30 s covers the time that `RESOLVE` itself is under way. Removing it could turn a committed write into `aborted` |
| Exit status 1 of `import` | A wrong count, replaced by two complete lists |
| Users need no restart | A wrong instruction, corrected: changed users need none, and turning logins on or off does. A reload that turned them off would open a node on a truncated file |
| `cache_bytes` is a ceiling | Open; see below |

## The token index exceeds `cache_bytes`

It now [moves to files](../bugs/token-index-exceeds-cache.md).
