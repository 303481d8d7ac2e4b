# A `CHECK` of a key that is a suffix of the written key is refused

Script `check_of_a_suffix_key_is_refused`. **Found** by a model that reviewed 7fb135f9, which caused it. Open.

**Symptom.** phpredis without `OPT_PREFIX` sent `MULTI`, `CHECK user:42 EXISTS`, `SET session:user:42 token` and `EXEC`, and got `-EXECABORT` in every run. redis-cli with its input from a pipe got it for such keys too.
Release 05be01f4 commits that transaction, and so does this one with `SET session:42`.

**Cause.** It has the bytes of a program with the `OPT_PREFIX` `session:` [whose `CHECK` lacks it](phpredis-prefix-disables-check.md). With one written key, every checked key that is a suffix of it matches.
Keys that all start with their hash tag, as in the booking recipes, do not.

**Workaround.** `onetrip_exec`. A library name is none for phpredis 5: it also ends the [handling of a failed `EXEC`](phpredis-mishandles-exec-errors.md), so a false `CHECK` took 20 s, twice the read timeout, and threw a read error.

**Not built.** Removing the test restores the wrong answer with `OPT_PREFIX`. A node could exempt a connection that has used a key without the prefix, but that inspects every command, and misses a transaction that is its connection's first.

**Test.** `server.TestCheckOfASuffixOfTheWrittenKeyCommits`, an expected failure.
