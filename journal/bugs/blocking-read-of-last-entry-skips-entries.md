# `XREAD BLOCK` with the ID `+` skips entries

Row W11, script `blocking_read_of_last_entry_skips_entries`. **Found** by a model that compared streams with Redis.

**Symptom.** A consumer waited on an empty stream with `+`, and got only the last entry of a burst.

**Cause.** Each attempt resolved `+` again, a round trip after the first `XADD`.

**Fix.** A null reply shows that the stream was empty, so the later attempts use `0-0`. That needs no further read. The reply can have several entries, where Redis gives the first.

**Test.** `server.TestReadOfLastEntryOfEmptyStreamSkipsNoEntry`.
