# An idle node refused the rest of a pipeline that it was answering steadily

Found at f111dd3 by a model that tested the clients. No release has it.

A client sent 200 `EXPIRE`s of 1 MiB values, and 2,000 `SET`s 5 ms later. Every `SET` got `-OVERLOADED`. In one packet, none did.

The first read emptied the socket, so the second started a new backlog, with the time of its arrival. By then that was seconds ago, and the
[postponement](../design/request-deadline.md#slow-pipelines-on-an-idle-cluster) that the answered commands had earned was discarded. Input now never counts as
older than the input before it, so the result does not depend on how a pipeline is divided into packets.

`server.TestInputThatArrivedDuringProgressKeepsThatProgress` shows it.
