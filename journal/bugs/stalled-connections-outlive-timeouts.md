# Two kinds of connection outlived their timeouts

Found at f111dd3 by a model that tested the clients. Both were open after 45 s, with a timeout of 30 s.

| Client | Cause | Fix | Test |
| --- | --- | --- | --- |
| Sends half of a TLS record | The server saw no plaintext, so the connection counted as idle | A partial record counts as a partial request | `server.TestReadTimeoutAppliesInsideATLSRecord` |
| Pipelines 580 wrong `AUTH`s | Only a read of the socket checked the deadline, and each buffered failure takes 200 ms | A failed login after the deadline, or during a drain, ends the connection | `server.TestLoginTimeoutEndsAPipelineOfFailedLogins` |

A reader that waits for the rest of a record now keeps its stack, as it does inside a request.
