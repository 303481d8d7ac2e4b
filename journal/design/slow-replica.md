# A slow replica stands by

## Problem

Under `advance-close` each write waits for every origin's close, and the other replicas close a stream only behind its
observed lateness. A site that is silent is dropped after 200 ms, but one that stalls for 50 to 150 ms at a time stays.
On shared machines, one replica of seven that lost 40 to 58% of its time to other guests took the partition from 1.16 floors to
between 1.4 and 2.2, and its delay also throttled everybody's admission. Among 35 machines there was always such a one.

## Options

- **Leave it to the synthesizer.** It sees the stalls as jitter and can give the site a delegate. In the runs it mostly raised the close
  slack, up to 214 ms. A delegate also does not help a replica that cannot keep up: its clients still wait for its own execution.
- **Ignore the slowest replica in admission.** It then lags until it is silent, is dropped, returns, and so on. Not built: the
  stalls in between are the same.
- **Let it leave.** A drain already does that by a planned switch, and routers already avoid a replica that does not serve.

## Choice

The last. A replica measures the mean time until its next flush, beyond the interval, which covers its processor and its disk alike. It
stands by after four windows of 500 ms above 12 ms and above three times the voters' median, if the rest keep a spare site. A general
overload or a single pause therefore changes nothing. It keeps executing, in [bounded steps](admission.md#a-starved-node-under-overload), remains a Paxos acceptor, and votes again as soon as it has caught up if it is needed.

| Case | While it votes | While it stands by |
| --- | --- | --- |
| Simulator, one site with syncs of 120 ms: mean at the other sites | 241 ms | 144 ms |
| Seven machines, one node confined to a core with three busy loops: mean of all sites, its own included, by second | 267 to 413 ms | 151 to 156 ms |

The price is that its site's clients go through another site, at about two floors. With 1 of 35 replicas standing by, that is the p99.

## Wrong guesses

- The first version returned after 0.8 s, because it counted the voters that it was connected to, and a starved replica keeps losing
  contact. It now counts those that the epoch names.
- Without its clients a starved replica looks healthy, so it returns and is slow again. The least duration grows from 4 s to a minute.
- The others closed a leaving site's streams as soon as they learned of the next epoch, so its last writes were refused after 2.5 s. They
  now wait for its switch time.
