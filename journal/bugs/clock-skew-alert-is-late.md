# `OnetripClockSkew` missed skews above its threshold

Found by a model that tested kinds of fault from public bug reports. With round trips of 240 ms, a clock that was 180 ms ahead showed 56 ms.

The metric was the distance to the nearer end of the interval, which is about a round trip wide. It is now the distance to the median of the sites' clocks, each read at the middle of its round trip.
The median is limited to the interval, so a node without peers reports what it did before. The interval's middle was not used: one wrong clock in a bare majority moves it by half of its error.

Asymmetric delays now count as skew, by half of their difference. Expiry does not use the value.

Test: `TestWallClockErrorIsIndependentOfRoundTrips`.
