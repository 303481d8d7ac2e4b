# One computation of health

## Problem

A model tester used the status page as an operator would, and found it wrong in most failures.

| State | The page said | Cause |
| --- | --- | --- |
| Four of seven sites dead | A write commits with their votes | Without a majority no epoch removes them, and the page drew the last scheme |
| One or three dead | The same yellow verdict | Only `safe-to-stop` computed a margin |
| Its own site cut off | Six sites down | A failed call counted as a dead node |
| One key written from three sites | No traffic | The default class left out contended writes |
| 20% loss at one site | Green, at 0.62 floors | See below |
| A click or selection during a refresh | Lost | Each refresh replaced the elements |
| A width of 360 px | Text of 6 px | The charts scaled a fixed `viewBox` |

The page's script, `status`, `/readyz`, the metrics and `safe-to-stop` each read the replicas by rules of their own.

## Decision

`admin/report` describes a replica in one function. `admin/health` is a pure function of such reports. The callers differ only in how many they have:

| Caller | Reports |
| --- | --- |
| `/readyz`, metrics | The node's own. A probe or a scrape must not wait for the network |
| The page | Five nodes of each site in each round |
| `status`, `/health` | Every node |

A serving replica stands in for a missing or older report, since it knows its epoch's voters. A site that fails every call of a round counts as silent,
and an older report of a majority with such sites is dropped. Otherwise a cluster of 142 nodes a site would show commits for a minute after it lost its majority.

The margin is the function of `safe-to-stop`, moved. It needs no term for reboots: a rebooted site is no caught-up voter until an epoch has admitted its new boot,
and any set of sites within the margin leaves a majority that has not rebooted. The larger quorum matters only beyond the margin, so the remedies there name it.

## Options that were rejected

- **Health inside `GET /status`.** Tools and tests poll that route during faults, and each poll would wait 2 s for a silent node. The command calls a second route instead.
- **Telling a dead site from a cut by the error of the call.** A firewall refuses connections too, and a dead machine times out. The text says what the node cannot know.
- **The kernel's retransmission counters for loss.** They exist only on Linux and only for a node's own links, and injected loss is a delay that does not move them.
- **Jitter alone for loss.** Four seconds into 20% loss, Milan's jitter was only 9 to 22 ms, while its round trips had already doubled or tripled, such as from 216 to 618 ms.
- **A library that patches the DOM.** The page has no build step, and the patch is 25 lines.

## Loss

TCP delivers in order, so at 20% loss nearly every probe waits for a retransmission. The floor, computed from those probes, rose from 126 to as much as 366 ms.
Writes use relays and rose less, so they seemed faster than the floor. The page now takes its floors from a baseline, the lowest median of 30 to 60 minutes.
With that loss and one cut link, it shows Milan at 2.0 floors. A node that starts during the loss learns a high baseline, and then notices only the jitter.
The metrics keep the current floor, as documented, and gain `onetrip_link_degraded`.

## The wrong prediction

The report was 193 ms predicted and 221 measured at Mumbai under `leader`. On a healthy cluster it did not reproduce. With a prediction of 191 ms, the medians were:

| Guess | Mumbai, ms |
| --- | --- |
| A switch from `auto` leaves stale state | 196 |
| Idle sites flush late: only Mumbai writes | 197 |
| The same, with pauses of up to 9 s | 200 |
| One key from three sites | 196 |
| 140 connections | 198 |
| Singapore has restarted | 197 |
| The link from Singapore to Mumbai is cut | **224**, at least 219 |

Singapore's vote completes Mumbai's majority at 191 ms, and Canada's comes at 216. The report also has a case with a cut link, so this is the likely cause, although its steps for this case name no cut.
The model's input keeps the last round trip of a silent link. Predictions now give such a link the round trip through its best relay.
A replica asks its nearest peer to relay, which may not be the best, so a prediction that depends on the relay can still be low.
The planner's input is unchanged: new delays there would change which scheme runs during a cut, and that was not measured.
