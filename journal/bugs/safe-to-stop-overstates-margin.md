# `safe-to-stop` overstated the margin with cut links

**Found by** a model that tested leads in the operator's tools.

**Symptom.** With three of 21 links cut, the margin was 2. The stop and two failures then ended service.

**Cause.** The margin was the count of voters less a majority. Writes need a majority in which each reaches each other.

**Fix.** The margin is the largest number of failures that leaves such a majority, whichever voters fail. An existing case expected a margin of 1 from four voters of five
with one cut link. That was the same mistake, and it now expects 0.

**Test.** `node.TestMarginCountsOnlyVotersThatReachAMajority`.
