# A replaced machine displaced a later node of its name

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** A failed machine was replaced, its name was later given to a new one, and it booted. The two took each other's connections, with three epochs a second.

**Cause.** A node was identified by its name alone. The old machine fetched the newest membership, and found itself in it.

**Fix.** The membership records the version that added each node, and a handshake carries the dialer's version. A dialer from before that addition is refused. The real
node gets the membership from those who dial its address.

**Cost.** None measured. A machine that returns on an empty disk is not told from a replaced disk.

**Test.** `nodesim.TestReplacedNodeIsIgnoredAfterReuseOfItsName`.
