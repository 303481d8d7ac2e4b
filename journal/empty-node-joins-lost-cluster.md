# `reconfigure` made an empty node join a lost cluster

**Found** by a model that tested [the poll of removed members](new-nodes-ignore-removed-members.md), which caused it. No release has it.

**Symptom.** Two of a lost cluster's three nodes returned. A file that grew the new cluster listed one of them first, with its data, so that one ran the steps.
An added node joined the lost cluster and served its old values, although every site had the new founding.

**Cause.** The lost cluster named its other nodes as removed members, and their answers made a majority.

**Fix.** A removed member is asked only if all polled nodes of its site have answered that they are empty.

**Cost.** One more round trip for such a site.

**Test.** `nodesim.TestRemovedNodesOfLostClusterDoNotOutvoteListedNodes`.
