# A joining node panicked

**Found** by a model that replaced nodes in a loop on real processes: one panic in about 770 started nodes.

**Symptom.** A new node exited with "index out of range" as it adopted its first membership.

**Cause.** A node publishes a membership just before its transport learns the added nodes. A call to one of those in between indexed the old list. `Send` already allowed for that.

**Fix.** `OpenStream` returns an error, as for any node that cannot be reached yet. The reverse order would deliver frames from nodes that the membership lacks.

**Test.** `transport.TestOpenStreamRefusesUnconfiguredNode`.
