# The delegate of a frozen epoch looks delayed for good

Simulator seed 1015625463 never recovered after its faults had ended. All three replicas ran and sent messages, but two had dropped the third as delayed.

The first guess was the new wait for leases. A trace of each flush showed that the peer counted as delayed on a healthy link. It was a delegate, and had deferred forwarded proposals when the epoch froze.
Only a flush that issues proposals ends a deferral, so the delay in its headers grew without bound. Peers add that delay to the transit, and drop a site above half the request timeout.
One of the other two had rebooted, so the seal needed the delegate.

A frozen epoch now has no forward delay: its proposals wait for a seal, not for a link. The seed fails without that change, and is a test.
