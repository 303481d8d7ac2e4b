# BullMQ records successful jobs as failed after a brief refusal

Script `bullmq_fails_successful_job_after_refusal`. **Found** by a model that tested the clients.

**Symptom.** A worker's site was cut off four times for 1.5 s. Of 100 jobs whose processors had returned, 4 to 6 ended in the state `failed`, with a refusal as their `failedReason`.

**Cause.** BullMQ 6.9 retries `moveToCompleted` only after a connection error. It takes any other error for the job's own, and `moveToFailed` commits once the site is back.

**Fix.** BullMQ also treats an error as a connection error if its message contains `ECONNREFUSED`. A node recognizes the script `moveToFinished` by its 14 keys, and appends that word to its
`-NOQUORUM`, `-OVERLOADED` or `-UNKNOWN` (`server/refusal_format.go`). The codes are unchanged. A retry after `-UNKNOWN` repeats nothing, since the script needs the job's lock, which its first run deletes.
Three runs of the script above then had no failed job. One had 3 active jobs at its end after 33 s. Of two longer ones, one completed all jobs within 60 s, and one had 2 active jobs after 100 s.
Their locks had probably expired, but that was not checked.

Closing the connection instead was not built. ioredis would resend every unanswered command of that connection, including later ones that had run.

**Cost.** BullMQ waits `runRetryDelay`, 15 s by default, before each retry, and does not renew the job's lock meanwhile. If the lock expires, the job stalls and runs again.
A refused command of the processor itself, such as `updateProgress`, is still an error of that processor.

**Tests.** `server.TestRefusalOfBullMQResultNamesAConnectionError` and `clients.TestBullMQCompletesAJobWhoseResultWasRefused`.
