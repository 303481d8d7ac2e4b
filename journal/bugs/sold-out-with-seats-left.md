# The recipe said "sold out" while seats were left

Found by reading docs/booking.md. A hold of four seats fails `CHECK unsold GE 4` when three remain, and both the page and `examples/booking` called that sold out.

After that failure the example now reads `unsold`, which never rises. It returns `ErrSoldOut` only for 0, and `ErrTooFewUnsold` otherwise. A hold of one seat needs no read.

A further `CHECK unsold GE 1` would save the read, but it would shift the indexes in `-CHECKFAILED` and add work to every hold. The read costs one round trip, and only after this refusal.

Test: the recipe "a show is sold out only without unsold seats" in `examples/booking`.
