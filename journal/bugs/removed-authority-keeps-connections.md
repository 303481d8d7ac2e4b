# Connections under a removed CA stayed open

Row S1, without a script. A model that read the access control found it.

After `ca.crt` had lost a CA, a peer with a certificate of that CA kept its open connections and streams. The manual asked for a restart of every node.

## Cause

A chain was verified only in the handshake.

## Fix

The transport registers each connection with `Identity.WatchTrust`, and a reload verifies every registered chain again. It does so for the time at which the connection was opened,
so a certificate that has expired since does not end it, as before.

Cost: one more verification for each peer connection or stream. The last step of a CA's replacement makes that node reconnect to all peers, which replaces its restart.

Test: `TestRemovalOfAuthorityEndsItsConnections`.
