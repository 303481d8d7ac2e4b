package main

// storageMutations breaks each rule that keeps the log durable, or a repair from destroying data.
var storageMutations = []mutation{
	{"log: an asynchronous write is not synced", "openSegmentFile",
		"os.O_CREATE|unix.O_DSYNC", "os.O_CREATE",
		"storage/wal.TestLongLogHoldsFewDescriptorsAndEachIsSynchronous"},
	{"repair: unreadable data is quarantined without a majority", "quarantineDirectory",
		"} else if errors.Is(cause, diskfile.ErrUnreadable) {", "} else if false {",
		"storage/datadir.TestUnreadableStoreIsKeptWithoutRedundancy"},
	{"repair: an earlier copy is deleted without a majority", "quarantineDirectory",
		"d.CheckRedundancy(ids); err == nil {", "d.CheckRedundancy(ids); err == nil || !errors.Is(cause, diskfile.ErrUnreadable) {",
		"storage/datadir.TestEarlierQuarantinedCopyIsKeptWithoutRedundancy"},
	{"repair: a malformed store is deleted without a majority", "removeUnusedData",
		" || s.isMalformedStoreKept(v, id)", "",
		"backup.TestMalformedStoreIsReplacedOnceAMajorityReturns"},
	{"start: an existing directory needs a readable parent", "CreateDirectory",
		"case !errors.Is(err, fs.ErrPermission):", "case statError == nil || !errors.Is(err, fs.ErrPermission):",
		"platform/diskfile.TestUnreadableParentAllowsOnlyExistingDirectory"},
}
