# A read-only transaction across partitions is not local

Row R2: `read_only_transaction_is_not_local`. A model that tested the reads found it. It is open.

With local reads on, a read-only `MULTI`, `EVAL_RO` or `SINTER` of keys in two partitions takes a wide-area round trip. Its reply is right.

## Cause

Only `MGET`, `EXISTS` and `STALEGET` are divided into reads, since their replies can be merged. Any other program needs the rows of all partitions in one place, and only the pieces of a proposal exchange them.

## A possible fix

Each partition would return its input from a watched local read (rule X17), and the client's node would run the program on those, with a proposal after any change.
That needs a new message, and further rounds for a script's other keys and a collection's pages. It was not built.

Test: `TestReadOnlyTransactionAcrossPartitionsIsLocal`, expected to fail.
