# Review of the status page and the health

A model that wrote none of this code ran ring7 with two partitions under 150 writes and 400 reads a second. After each fault it compared a `SET` at every site with that
site's `/health`, `/readyz` and metrics, and with `onetrip status` and the page in Chromium at Tokyo. Each state was sampled once, mostly 3 to 10 s after the fault.

## What held

`writes` matched the client's reply at every site in every sample. No margin of `/health` was too high.

| State | Margin | Then | Writes |
| --- | --- | --- | --- |
| Healthy | 3 | A kill, a pause and a power-off; then a fourth failure | Commit; refused |
| Two sites down, one rebooted | 1 | One kill | Commit |
| One link cut | 2 | Two kills; a third | Commit; commit through relays |
| Two sites wiped 4 s earlier | 3 | Three other sites powered off; a fourth rebooted | Commit; refused as `unverified_disks` |
| Two clocks an hour off | 3 | Three other sites killed | Commit |
| 50% loss at two sites | 3 | Three other sites killed | Commit |

An isolated node, both sides of a split into three and four, a chain of links and 20% loss at one site were each named correctly.

## Finds

- **Fixed.** Tokyo, with only its link to Mumbai, said that one more failure can stop writes, while the other six sites had a margin of 2.
  It now says that it cannot confirm the margin, and names the sites that it omits. The number stays 0, since it cannot see whether they have caught up.
- The page is green while two clocks are an hour off. The health has a condition only for a step of most clocks. Fixed afterwards by the condition `wrong_clocks`.
- For about 0.3 s after a restart, the node's links are listed as cut, because they are not connected yet.
- The page lags `/health` by a few seconds, so directly after two sites were wiped it still showed a margin of 3.
- With one cut link, the metric at the other five sites is 1 above `/health`. The documentation says so.
- `/readyz` fails at a node whose writes commit only through another site.

Logins, differing replicas, large sites, the width of 360 px and the leader's prediction were not tried again.

## Changed tests

`verdict.js` was deleted with the function that it tested, and `health_test.go` has its verdicts. The large site's stopped partition became a restoring one, and
`page_faults_test.go` covers a lost majority on real processes. The edits of `poller_test.go` and `cli_test.go` change types and move a helper. None of these is less strict.
