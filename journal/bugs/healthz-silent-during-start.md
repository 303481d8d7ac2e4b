# `/healthz` was silent while a node opened its data

Found by a model that tested the operator's tools: with three million keys, the response took up to 2 s. A warm-up can take 20 s, so a liveness probe could end a large node at every start.

The admin server started only after the replicas. It now starts as soon as its address is bound, behind a gate that answers `/healthz` with 200 and `/readyz` with 503.

Other requests wait at the gate, as they used to in the listener's backlog. A 503 would break the scripts that send a command as soon as `/healthz` passes.
`onetrip local` needs to know that a start has succeeded, and asks for `/healthz?opened`.

The cost is one channel poll for each admin request. Test: `TestHealthChecksAreAnsweredWhileDataOpens`, with a store that takes 10 simulated seconds to open.
