# One late command made an idle node refuse other clients

Found at f111dd3 by a model that tested the clients. No release has it.

One connection pipelined 40 watched transactions. For the next 3 s, up to 900 of another connection's 1,000 `SET`s got `-OVERLOADED`.

Each hop's deadline is a tick earlier than the previous one's. One transaction passed the router just in time, and the replica refused it as late.
The router took that for overload, and started its [throttle](../design/credit-throttle.md) for all connections. It now ignores the refusal of a command that
even an idle replica could have refused for its deadline. A command that becomes late while it waits at the replica still counts.

`router.TestRefusalOfLateCommandStartsNoThrottle` shows it.
