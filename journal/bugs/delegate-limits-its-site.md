# A site with a delegate was limited to about 2,200 writes a second

**Found** on 21 shared machines. 06045ccd has it too, at a higher rate.

**Symptom.** Stalls during a preload gave Tokyo a delegate in one partition. Under 5,000 writes a second it then executed 2,200, with a growing wait for a proposal. After 4 s it executed none,
and gave `-OVERLOADED` and `-NOQUORUM` until the next scheme, 10 s later. The window saw no delay, and grew.

**Cause.** A flush proposes at most a part of the second lowest send budget, and a link's budget follows its recent rate. A site with a delegate sends its proposals over one link, so the
budgets of the others stayed at their minimum of 13 kB. With a flush every 10 ms, as on a busy node, that is about 650 kB a second. The requests wait in order, so in the end each
was forwarded just before its deadline; the delegate's count of proposals suggests that it voided them.

**Fix.** Only the link to the delegate bounds those bytes. The other links' queues still pause requests.

In the node simulation with five sites, the preset `leader`, slow start and a step to 30,000 writes a second, the farthest site had 44,225 commands refused in 6 s with 06045ccd.
It now has 12,535, all in the first 2 s.

**What remains.** A request that waits for the budget counts as a link delay only once a link has a queue. Any other cause of a low budget would again be invisible to the window.

**Test.** `replica.TestIdleLinksDoNotLimitTheRequestsForADelegate`.
