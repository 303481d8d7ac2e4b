# Earlier releases called an intact backup damaged

**Found by** a model that tested backups, as a lead. A model that audited the leads confirmed it with both released binaries.

**Symptom.** `check-backup` of 358d835 and of 387382e said "the backup is incomplete or damaged" of a backup with one `ONCE` write. The manual promises that an unknown format is never taken for damage.

**Cause.** Rows got new formats while the manifest kept version 2, and every error of a row file was reported as damage.

**Fix.** The manifest has version 3, which both releases refuse by its number. Version 2 is still read. A file that matches its checksum is no longer called damaged if its rows cannot be read.

**Cost.** 387382e now also refuses a new backup that has only rows which it could read.

**Tests.** `TestRowOfUnknownVersionIsNotReportedAsDamage` and `TestRestoreRefusesDamageAndKeepsWritesOfClients` in `internal/transfer`.
