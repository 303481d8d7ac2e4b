package main

// importMutations breaks the checks that make a successful import equal to its source, and a PEM file whole.
var importMutations = []mutation{
	{"import: a SCAN cursor is used in another process", "transfer/redis_server.go",
		`case s.info != nil && info["Server"]`, `case false && info["Server"]`,
		"transfer.TestRedisImportDetectsAnotherProcess"},
	{"import: a replica need not hear from its primary", "transfer/redis_server.go",
		"s.getReplicationOffset() == startOffset", "false",
		"transfer.TestRedisImportChecksTheServer"},
	{"import: a job is resumed with other rows", "transfer/import_job.go",
		" && previous.Progress.Checksum == plan.checksum", "",
		"transfer.TestFileImportChecksTheFile"},
	{"import: the source is not compared after the writes", "transfer/import.go",
		"source.checkUnchanged(ctx, c, rows); err != nil", "ctx.Err(); err != nil",
		"transfer.TestFileImportChecksTheFile"},
	{"import: a pending refund is replaced", "transfer/import_target.go",
		"case t.conflictCount > 0:", "case false:",
		"transfer.TestJobIsNotResumedAfterItsTokensExpire"},
	{"PEM: a damaged block is skipped", "security/pem.go",
		` || bytes.Count(encoded, []byte("-----BEGIN")) > 1`, "",
		"security.TestDamagedPEMBlockIsRefused"},
}
