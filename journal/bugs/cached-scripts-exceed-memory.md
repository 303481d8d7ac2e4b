# Cached scripts exceed a node's memory

Row C7, script `cached_scripts_exceed_memory`. Found by a model that tested the limits of memory.

**Symptom.** Under 4 MiB of distinct scripts took more than a whole node of 256 MiB, at every site.

**Cause.** The cache counted the sources, and retained their compiled forms, which were 60 times as large.

**Fix.** Compiled forms have their own queue of 8 MiB, counted at 3 bytes for each step of their compilation. Nine kinds of dense source retained 1.6 to 7.3 MiB under that estimate.
Sources stay for `EVALSHA` as before. The latest script stays compiled whatever its size, so that a large one is not compiled at each call. No result changes.

**Cost.** An application whose active scripts have over about 50,000 tokens together compiles some again.

**Test.** `TestScriptCacheBoundsItsCompiledScriptsAndKeepsTheirSources`.
