# A slot move refuses a read of several partitions

**Found** by `test/promises -long -seed 31`, in the `maintenance` scenario: one of 539,133 commands.

**Symptom.** While a cluster without faults shrank, a pipelined `MGET` of two slots got "NOQUORUM no majority of sites is reachable" within 240 ms. It followed a `ONCE` on one of its keys, whose slot was moving.

**Cause.** Such a read sends a [preliminary read](later-mget-sees-earlier-state.md) once its watches have started. If the router had learned of a move meanwhile, that read had outdated claims, and no hold awaited it.
The former owner refused it as moved, which the router then took for a malformed reply. The parts already had a check for that. The path was found by reading, and the test gives the same reply.

**Fix.** A read with a moved slot sends no preliminary read, and is repeated as before. It costs nothing.

**Test.** `router.TestSlotMoveBeforePreliminaryReadRefusesNoRead`.

## The closed connections of seed 21

An earlier run of this scenario with seed 21 lost 41 commands at one node to closed connections. Its host's ephemeral ports overlapped those of the tests, and its logs were not kept.
On a host without that overlap, seed 21 passed with 531,437 commands, and seed 31 had no closed connection. The cause is unknown.
