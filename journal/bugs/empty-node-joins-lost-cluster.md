# `reconfigure` made an empty node join a lost cluster

**Found** by a model that tested [the poll of removed members](new-nodes-ignore-removed-members.md), which caused it. No release has it.

**Symptom.** Two of a lost cluster's three nodes returned. A file that grew the new cluster listed one of them first, with its data, so that one ran the steps.
An added node joined the lost cluster and served its old values, although every site had the new founding.

**Cause.** The lost cluster named its other nodes as removed members, and their answers made a majority.

**Fix.** A removed member is asked only if all polled nodes of its site have answered that they are empty.

**Cost.** One more round trip for such a site.

**Test.** `nodesim.TestRemovedNodesOfLostClusterDoNotOutvoteListedNodes`.

## A replacement still joined

Another model listed the empty node in place of its site's node. It then polled the lost cluster's node at that site, and joined in three runs of three. With 387382e it did in none of four.

Ignoring removed members' support after an answer with another founding was not enough: the new cluster's members refuse the handshake of a node that they do not know. Such a refusal now has the same effect.
The cost is that a poll which depends on removed members waits for every site's answer or timeout, and fails while a listed node refuses.

**Test.** `nodesim.TestRemovedNodeOfLostClusterDoesNotRecruitReplacement`. The first fix's mutation now removes both guards, since either stops its scenario.

## A third case, and the undoing

A third model repeated that replacement while both listed members of the new cluster were down. The empty node joined the lost cluster in three runs of three, and still served its values after they had returned.
It joined nothing if either ran, or with 387382e, whose bare majority refused the change.

**Cause.** An unreachable node refuses no handshake, so the removed node completes a majority with the listed node of the lost cluster.

**Fix.** The poll gets the same answers in an ordinary replacement with a site down, so no guard can tell the two apart. The poll of removed members is undone, with both guards and their three mutations.

**Test.** `nodesim.TestReplacementJoinsNoLostClusterWhileListedNodesAreDown`. The tests of the earlier cases stay.
