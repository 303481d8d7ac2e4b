# Without a most common digest, `status` named the intact site

**Found** by a model that tested the operator's tools.

**Symptom.** One value was wrong at b while a was stopped. b and c halted, and `status` said that the data differs at c. A salvage without c restored the wrong value. No log told the groups apart.

**Cause.** `CompareReplicas` took the first of equally common digests as the common one.

**Fix.** After a tie it lists every site that answered. The log line and the error of `verify` have the groups of equal digests.

**Test.** `admin.TestTieOfDigestsNamesAllSitesThatAnswered`.
