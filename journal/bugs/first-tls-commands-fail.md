# The first commands of a TLS connection failed at once

Found at f111dd3 by a model that tested the clients. No release has it.

On a healthy cluster, commands that arrived with the last message of the TLS handshake got `-UNKNOWN` or `-NOQUORUM` within 100 ms.
node-redis sends them so if they are queued while it connects.

A request's deadline counts from its arrival, which the socket reports. `crypto/tls` had read these requests before that socket existed, so
their arrival time was zero. A connection's first arrival time is now its start. That costs nothing.

`server.TestRequestThatArrivesWithTheTLSHandshakeHasItsFullTimeout` sends both in one write.
