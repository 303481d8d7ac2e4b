# A failover on long links fails commands at other sites

**Found by** the model that fixed [retransmissions](retransmissions-exclude-distant-sites.md) and [failures during a switch](failure-during-switch-refuses-commands.md).

**Symptom.** One of five sites crashes under reads and writes of eight keys. The others form a connected majority, but answer `-NOQUORUM` or `-UNKNOWN`. Runs with such a reply:

| Preset and loss | Simulator, of 4 seeds at round trips of 300, 400, 500 and 600 ms | Real processes |
| --- | --- | --- |
| `auto` | 0, 0, 0, 0 | 0 of 1 at 600 ms |
| `leader`, whose leader crashes | 0, 3, 4, 4 | 0 of 1 at 500 ms, with 2.36 s; 2 of 2 at 600 ms |
| `leaderless` | 0, 0, 2, 3 | 0 of 1 at 600 ms, with 2.18 s |
| `auto`, 1% | 0, 0, 2, 4 | 1 of 2 at 600 ms |
| `leader`, 1% | 3, 2, 1, 4 | 0 of 1 at 300 ms, with 2.25 s |
| `leaderless`, 1% | 3, 4, 4, 4 | 1 of 1 at 500 ms, where one write also failed before the crash |

On real processes, the crashed site's round trips were a tenth shorter, so that it led.

**Cause.** An epoch that cannot commit without the site needs a seal. Detection, the seal and the retry take about five round trips, and each retransmission adds one. The request timeout is a fixed 2.5 s.

**Open.** No fix was tried. A longer timeout would break the reply within 4 s, and a shorter recovery is a change of the protocol.

**Tests.** `sim.TestCrashOfNeededSiteOnLongLinksFailsNoCommandElsewhere` and `TestCrashDuringLossOnLongLinksFailsNoCommandElsewhere` are expected to fail.

**A request timeout from the measured round** was considered and not built. The other timeouts already derive from the round. This one would have to exceed the documented 4 s exactly where it helps,
and clients choose their own timeouts, and the moment at which they read after a lost reply, from that figure.

## A shorter failover, and a timeout from the round

The paragraphs above were wrong twice. The replica's 2.5 s left half a second of the command's deadline unused, and the recovery had an avoidable wait.
Under `leader`, the survivors' closes kept the stable position moving, so no stall started the seal. It began only once the next epoch had dropped the leader, two round trips later.

An epoch that needs a failed voter is now sealed at once. The request timeout is nine rounds, from 2.5 to 3 s, so ring7 keeps 2.5 s.
In the simulator, the slowest command after the leader's crash at 600 ms fell from 3.0 to 3.85 s, without any timeout, to 2.9 s. Seeds of eight with a failed command:

| Fault | 300 ms | 500 ms | 600 ms |
| --- | --- | --- | --- |
| A crash under `auto` or `leader` | 0 | 0 | 0 |
| Under `leaderless` | 0 | 0 | 3, one command each |
| With 1% loss, under `auto` | 0 | 0 | 0 |
| Under `leader` | 0 | 4 | 1 |
| Under `leaderless` | 0 | 3 | 8 |
| The onset of 1% loss, under `auto` | 0 | 0 | 3 |

The rows with loss include [fewer packets on lossy links](../design/packet-loss.md). With messages 8 ms apart instead of 25, the third row had 3 at 600 ms.
Sealing a split vote at once, too, started an epoch at the onset of loss and gained nothing, so it was removed.

Without any timeout, and before these changes, `leaderless` with loss took up to 5.3 s. No timeout within the promised 4 s covers that.
The two tests above are ordinary ones now. `TestSealDuringLossOnLongLinksFailsNoCommandElsewhere` covers what remains.
