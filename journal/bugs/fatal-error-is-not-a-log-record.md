# The cause of a failed start was not a log record

Found by a model that tested kinds of fault from public bug reports. With `--log-format json`, an invalid configuration gave only a plain line, so a log collector had no cause.

`serve` loaded the file before it built its logger, and `main` printed every returned error. Now the logger comes first, and a logged error is not printed again.
A wrong flag is still a plain message. Several errors of a file share one record; `onetrip check` prints them on separate lines.

Test: `TestCauseOfFailedStartIsOneLogRecord`.
