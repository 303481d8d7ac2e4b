# `status` and the log named a site that had been replaced

**Found by** a model that tested `init`, `reconfigure` and draining.

**Symptom.** After singapore was replaced by paris, `status` asked for `trust-disk` at singapore.

**Cause.** A replica kept the site names with which it was opened.

**Fix.** Each new membership passes its names to the running replicas.

**Test.** `nodesim.TestStatusUsesNewNameOfReplacedSite`.
