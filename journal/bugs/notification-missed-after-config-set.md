# A notification is missed silently around `CONFIG SET`

## Problem

A node filtered key events by the latest `notify-keyspace-events` that it had received. The setting is a row of slot 0 and conflicts with no write, so a lagging replica can deliver it
after the event of a later write. [A review](../reviews/streams-and-pubsub.md#finds) found that. The reverse order loses an event too: a change that removes a flag can overtake the event of an earlier write.

## Options

| Option | Verdict |
| --- | --- |
| `CONFIG SET` waits for every node, or for a lease | Not built. A node that is cut off cannot answer, and a timeout proves nothing about its clock |
| Compare the timestamps of the write and of the setting | Not built. Across partitions they follow real time only if the clocks agree |
| Write the setting to every partition | Not built. A replica executes different keys in any order, so it needs a proposal that conflicts with all writes, and a rule for new partitions |
| Read the setting before dropping a matching event | Not built. Under the seat map's `Kg$x`, each hold has a dropped `new` event, so the feed would always be a round trip late |
| Disconnect all keyspace subscribers at each change | Not built. It breaks subscribing first and enabling later |
| Record the drops of each topic, and disconnect its subscribers if another revision selects one (chosen) | No new format, and no delay of a delivery |

## Design

- A topic has the union of the flags of all revisions since its first subscription. Dropping a notification in that union disconnects its subscribers.
- Any other drop that matches a topic is recorded. A revision that selects it disconnects them. Every revision arrives in the feed, or the session ends, so no clock is involved.
- A linearizable read of the setting releases the drops before it, if the feed has delivered the revision that it returns. The read only avoids disconnections. It runs at most every 100 ms, and only after such a drop.
- A node's own `CONFIG SET` first opens a second stream of each partition as a barrier, waits until the feed has passed it, and releases the drops. Earlier revisions then no longer count.
  If that takes over half of the request's time, the command continues under the first two rules.

A node without a keyspace subscriber receives no key events, so none of this runs there. With one, a dropped notification costs a lookup in the topic index. That cost was not measured.

## Wrong guesses

- The first three rules seemed enough. But `TestPubSubMatchesRedis` changes the flags between two writes under a live subscriber, as a user at two terminals would, and allows no disconnection. The fourth rule keeps that exact.
- Treating a skipped revision as having all flags looked simpler than waiting for the feed. Two application servers that set the same flags at their start would then have disconnected every seat map.

## What remains

Removing a flag disconnects the matching subscribers of other nodes once, even if that write comes much later. A barrier at each node after a removal would limit that to a few round trips.
