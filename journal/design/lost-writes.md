# A lost write with a token is sent again

## Problem

A write that was forwarded to a node which then failed got `-UNKNOWN` at its deadline, after 3.1 s, and its connection's later replies waited behind it. The target was an outcome within 1.2 s.

## Options

| Option | Result |
| --- | --- |
| An ID in each forwarded proposal, and a table of replies at every replica | Covers all writes. But through client addresses four writes in five are forwarded, and six more replicas would build and keep each reply. Not built |
| The ID alone, to prove absence | Most lost writes have reached the peers and commit, so their outcome would stay unknown |
| `RESOLVE` by the router | Needs no order, but aborts the token, which a client may use again after `-UNKNOWN` |
| A token that the router adds | A row for an hour at every replica, for each forwarded write |
| **A duplicate of each write that has a token** | Chosen. It is what the manual asks of a client, and changes no message, so it works at cluster version 2 |

## Design

`router/duplicate.go` sends the copy in a session of its own, with the original's deadline. The original stays a lost write, so anything but a recorded reply still ends in `-UNKNOWN` at the deadline.

- The token's retention must be at least 10 s, so that it outlasts both copies.
- No other write of the connection on its keys may be lost or unknown, and no later command on them answered. The failed replica may have refused the first write and run the second, so a copy of the first would overtake that.
- A transaction is copied once all its pieces are lost. Otherwise its other pieces decide it, as before.

## Measurements

`TestForwardedWriteWithATokenIsSettledSoonAfterItsSiteFails` has five sites 40 to 70 ms apart, and half of its writes are carts. In three seeds the slowest write took 400 to 421 ms after a crash of the site, and 1,166 to 1,204 ms after a pause.

## What remains

- A write without a token, or in a chain of lost writes on one key, still gets `-UNKNOWN` after 3.1 s.
- After a pause or a cut, the copy waits for the link's lease of about 0.9 s. It could leave once the peer is suspected, after 0.25 s, if its flow kept the original outstanding.
- A command that follows on the same keys is refused, and the write then gets `-UNKNOWN` at its deadline. A hold could keep that command instead.
  The first version gave the write its result, and the recorder found four refusals that named an unknown outcome which no client had got.
