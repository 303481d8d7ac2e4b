# A replaced machine displaced a later node of its name

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** A failed machine was replaced, its name was later given to a new one, and it booted. The two took each other's connections, with three epochs a second.

**Cause.** A node was identified by its name alone. The old machine fetched the newest membership, and found itself in it.

**Fix.** The membership records the version that added each node, and a handshake carries the dialer's version. A dialer from before that addition is refused. The real
node gets the membership from those who dial its address.

A model that tested this fix repeated the symptom in two ways: the name had moved by a change of addresses, or the old machine returned on an empty disk. So a new peer
address counts as an addition too. A dialer of such a name without a membership gets no link, and fetches no membership that gives it another address.

**Cost.** Such a node on an empty disk connects up to 0.8 s later, the longest interval between refused dials.

**Test.** The `TestReplacedNodeIsIgnored` tests in `internal/nodesim`.
