# A lexical range selects the wrong members if scores differ

Row L10, script `lexical_range_selects_wrong_members`. Found by a model that compared collections with Redis.

**Symptom.** With seats scored by their number, `ZREMRANGEBYLEX` deleted 299 members where Redis deletes 2.

**Cause.** Both bounds were sought among the members with the lowest score.

**Fix.** Under cluster version 2, a bound beyond all of those is found by a binary search over the remaining ranks. Equal scores load the same pages as before; others about one more leaf for each halving.

**Test.** `TestLexicalRangeIsExactIfScoresAscendWithTheMembers`.
