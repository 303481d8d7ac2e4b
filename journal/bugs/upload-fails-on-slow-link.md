# A restore or import never finished over 20 Mbit/s

## Symptom

Found by a model that tested backup, restore, import and upgrade. With five partitions, the command ended after 79 s with 2% of the keys stored.

## Cause

Eighty chunks shared the link, so each took over 15 s. Only the response restarted the idle timeout, so all were canceled and sent again.

## Fix

While a chunk's bytes arrive, the node sends the status 102 each second, and extends its own read deadline. Counting the bytes sent would not do, since the socket's buffer accepts them long before they arrive.

## Test

`TestSlowUploadRestartsTheIdleTimeout`.
