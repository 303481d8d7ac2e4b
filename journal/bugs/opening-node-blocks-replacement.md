# A node that hung while opening its stores could not be replaced

**Found by** a model that tested the membership fixes.

**Symptom.** `reconfigure` stayed at "start partition 0" until its timeout.

**Cause.** An [opening node](opening-node-is-half-started.md) follows the membership, so it counted as reachable. Its successor [needed its log](replacement-ends-partition.md), which it sends only after the opening.

**Fix.** The successor skips a node that sends nothing for 15 s, if a majority of the sites have caught-up voters. Otherwise it keeps waiting.

**Cost.** A node that opens for longer than that is replaced like one that is down, so its successor is a new incarnation.

**Test.** `nodesim.TestOpeningNodeThatHangsIsReplaced`.
