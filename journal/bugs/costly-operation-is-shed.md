# A longer route refused costly operations of light connections

`nodesim.TestLongerRouteToLeaderRefusesNoCommand` failed for about one seed in five; a model that ran further seeds found that.

A route that grows from 5 to 130 ms looks like a queue, so the admission limit falls to about 100 for a second. The queue then took about 0.3 s, which is within the allowed 1 s.
But an operation of cost 50 had to save up for seven rounds. With a new connection for most commands, each round took as long as the whole queue.

After 125 ms, a connection with at most four waiting operations may now borrow the cost. It still pays it back while it has a backlog.
My first version let every connection borrow. Eight deep pipelines then delayed a light one by 469 ms, which `TestLightSessionIsNeitherShedNorDelayedByHeavyOnes` caught.

A client that sends one costly command at a time can get more than an equal share, up to eight commands a second.

One seed in 16 still failed, and most had waits of 0.6 to 0.9 s. A larger loan changed nothing: the limit itself was too low. It counts keys, but links carry bytes, and
a read sends none. Below 512, which only slow links cause, a read now counts nothing, and a write at most one unit for each 256 bytes. No wait then exceeded 0.3 s in eight seeds.

Tests: `partition.TestNewSessionsDoNotStarveACostlyOperation` and `TestSlowLinksDoNotLimitWorkThatCrossesNoLink`.
