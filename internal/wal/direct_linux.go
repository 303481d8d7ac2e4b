package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectIO makes writes to file bypass the page cache, which saves 7 to 27% of a
// commit's CPU time (journal/log-layout.md). It is only a hint: durability comes from the sync.
func enableDirectIO(file vfs.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT) }
