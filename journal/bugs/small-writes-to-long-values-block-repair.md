# A node never catches up beside small writes to long values

Row O7, `small_writes_to_long_values_block_repair`, found by a model that tested membership changes.

A snapshot transfer carries each changed row whole, so one `SETBIT` cost 64 KiB. Once the unsent changes reached their limit, the transfer failed and began again, for as long as the writes lasted.

Every prefix of the changes gives a valid checkpoint, and the peers keep the log from the last one that the receiver reports. So the sender now drops the later changes and finishes the rows.
The stream's format is the same. If even the log is too fast for the link, the receiver needs another snapshot, which it now learns only after this one.

`TestTransferEndsBesideSmallChangesOfLongRows` failed before. Two tests expected the failed transfer, and now expect the same error in the queue of changes.
