# Review of the listings at a cut, and of rows O3 to O7

A model tested these fixes on real processes for about 15 minutes, on four cores of a shared machine.

## Listings

It found and fixed two bugs that 05be01f4 does not have: [`KEYS` omitted a renewed key](../bugs/keys-omits-renewed-key.md), and [listings were refused with a node down](../bugs/listing-cut-takes-two-attempts.md).

Twelve clients renamed keys across partitions while three checked `KEYS` and `DBSIZE`, at round trips of 30 to 350 ms. The runs had kills, pauses, a wipe, an isolated site, a partner's outage, skewed clocks, loss, a growth and a shrink.
No reply was wrong, while 05be01f4 gave wrong ones in every phase. In the shrink, 4 of 616 listings got `-NOQUORUM`, which was not examined. The original script had 0 wrong replies of 288, apart from `STALEGET`.

redis-py, its cluster client, ioredis, node-redis and redis-cli counted 60,000 keys correctly. That run took ten minutes, for a reason that was not examined.

## Rows O3 to O7

These scripts passed once each: `sweep_spreads_partner_outage`, `suspended_script_blocks_resolve`, `site_returns_after_shrink_with_blocked_keys`, `node_failure_refuses_carts_elsewhere`,
`slow_syncs_give_unknown_outcomes` and `small_writes_to_long_values_block_repair`. With split sweeps, 40,000 holds in 10,000 tags were removed 0.4 s after the last deadline (0.3 s unsplit), and every counter was right. Row O5 was not run.

`carts_give_noquorum_without_fault` fails on both binaries at 26,000 writes a second. The first run of the new code shared its cores with a compilation.

| Binary | `-UNKNOWN` in two runs | `-NOQUORUM` |
| --- | --- | --- |
| New | 1,765 and 25,759 | 2,223 and 5,231 |
| 05be01f4 | 1,397 and 10183 | 14,532 and 23470 |

The probable cause of more `-UNKNOWN` is that since 8006f5c9 requests queue behind suspended proposals. [Simulations](../bugs/carts-get-noquorum-with-a-majority.md#the-suspected-regression-of-8006f5c9) later did not confirm it.

## Changed tests

- 833b72ad and 478c6a11 changed none. Those of a30ba33c asserted the failed transfer, and are as strict.
- 8006f5c9 made expected failures into requirements, and one into an intermittent expected failure.
- bffadbdf bounds the total of `-UNKNOWN`, where an expected failure had required none from the fourth second on. That requirement is no longer checked.
- c0b32737 and 1d786638 together are stricter than the earlier expected failure, but exempt the fallback site.
