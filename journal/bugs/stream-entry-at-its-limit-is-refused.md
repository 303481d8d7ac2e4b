# `XADD` refuses an entry of exactly 1 MiB

Row R5. A model that followed the guides found it. It is open.

The manual allows 1 MiB for all fields and values of an entry. The entry is stored as one value of a collection, with the length of each field, and that encoding has the limit of 1 MiB.
A fix must raise the limit of such values by the overhead, under cluster version 2. It was not tried.

Test: `TestStreamEntryOfDocumentedSizeIsAccepted`, an expected failure.
