# Slow name lookups stopped every call between nodes

**Symptom.** With lookups of 1.5 s, open links kept committing, but `verify` and `safe-to-stop` failed, and an emptied node was never repaired. A resolver whose first server is down takes 5 s.

**Cause.** The lookup ran inside the dial's timeout of 1 s, and its late answer was discarded.

**Rejected.**

- A longer timeout. It also bounds the wait for a paused node, and every call would still pay for a lookup.
- Dialing the address of the open link. A restarted node has no link, and most nodes of a large cluster are not linked.
- Always using a cached answer and refreshing it afterwards. The first call after a pod moves would fail, even with a fast resolver.

**Fix.** Each dial starts a lookup that outlives it, and waits 100 ms for it before it takes the previous answer. A name that no longer exists loses its answer.
All members' names are resolved when the transport starts. The handshake names the expected node, so an outdated address can only fail.
`net.Dialer` takes no list of addresses, so the transport staggers the attempts itself.

**Cost.** While lookups are slow, a call takes 100 ms longer, and a node that starts is cut off for one lookup.

**Tests.** `transport.TestDialUsesLatestAvailableLookup` and `TestFirstStreamToUnconnectedNodeWaitsForNoLookup`.
