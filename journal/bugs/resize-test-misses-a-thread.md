# The test of a CPU resize misses a new thread

**Found** by a model that repeated the tests on oversubscribed cores. `fiber.TestProcessorCountFollowsResize` failed with "GOMAXPROCS is 5 after a restriction to one CPU".

**Cause.** The test listed its threads once, while the scheduler was starting further ones. Such a thread kept its affinity, and the runtime reads that of the calling thread.
Of 600 runs, 64 missed a thread, and 16 of those failed. No other run failed. The product is not affected by a resize of its cgroup, which changes every thread.

**Fix.** The test repeats the pass until it changes no thread, and restricts the main thread last. Its assertion is unchanged. It passed 400 of 400 runs on oversubscribed cores.
